package turn

import (
	"context"
	"slices"
	"sort"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
)

const (
	// MaxHold bounds the time from the grant of a turn until its commit is applied.
	MaxHold = 2 * time.Second
	// MaxPollWait bounds the wait of one read for a turn.
	MaxPollWait = 2 * time.Second
	// SlotQueueName is in the message with which a saturated home refuses a turn. Clients recognize it.
	SlotQueueName = "turn slots"
	// A write that is never applied delays the next turn for minWriteTimeout, or twice its MaxWait.
	minWriteTimeout = 250 * time.Millisecond
	// partitionCount divides 65,536, so that a ticket selects the partition of its name.
	partitionCount = 64
)

// Replica is the node's shard replica.
type Replica interface {
	GetAppliedVersion() keyspace.Version
	// BeginPrompting makes the replica apply the commits under prefix without delay, until ended is closed or endPrompting is called.
	BeginPrompting(prefix string, ended <-chan struct{}) (endPrompting func())
}

// Table holds the queues of the folders whose home is one node.
type Table struct {
	nodeID     uint64
	replica    Replica
	partitions [partitionCount]partition
}

// NewTable returns an empty Table. The replica must pass the commits that it applies to ObserveCommits.
func NewTable(nodeID uint64, replica Replica) *Table {
	t := &Table{nodeID: nodeID, replica: replica}
	for index := range t.partitions {
		p := &t.partitions[index]
		p.queues, p.turns, p.writes = map[string]*queue{}, map[Ticket]*turn{}, map[writeID]*write{}
	}
	return t
}

// lockPartition returns the locked partition of a name's hash or of a ticket.
func (t *Table) lockPartition(selector uint64) *partition {
	p := &t.partitions[selector%partitionCount]
	p.mutex.Lock()
	return p
}

// Request asks for a turn.
type Request struct {
	// Name is a folder.
	Name string
	// ID, unless it is 0, is equal in the copies of a hedged request. They share one turn.
	ID uint32
	// Hold is the time from the grant at which the turn expires.
	Hold time.Duration
	// Deadline, unless it is zero, is when the caller gives up.
	Deadline time.Time
	// IsRetry marks a transaction that has had a conflict. It goes before first attempts, and gets a turn on a shared folder too.
	IsRetry bool
	// HasLease makes the ticket the id of a range lease too.
	HasLease bool
	// OnEnd, unless it is nil, is called when a turn with a ticket has ended, or at once for a further copy. It must not call the Table.
	OnEnd func()
}

// RequestTurn queues a turn. The ticket is 0 if the folder is shared, or if other queues, none of them longer,
// fill its partition; the transaction then runs without a turn. position is 0 for a turn that is
// granted at once, and 1 for the first waiter. The error is Overloaded.
func (t *Table) RequestTurn(request Request) (ticket Ticket, position int, err error) {
	nameHash := computeStableHash(request.Name)
	own := &turn{
		ticket: newTicket(t.nodeID, request), hold: min(request.Hold, MaxHold), callerDeadline: request.Deadline,
		isRetry: request.IsRetry, onEnd: request.OnEnd,
	}
	p := t.lockPartition(nameHash)
	defer p.mutex.Unlock()
	// Only a chosen id identifies a repeated request.
	for request.ID == 0 && p.turns[own.ticket] != nil {
		own.ticket = newTicket(t.nodeID, request)
	}
	if first := p.turns[own.ticket]; first != nil {
		if first.extraCopyCount++; request.OnEnd != nil {
			request.OnEnd()
		}
		return own.ticket, 1, nil
	}
	if !request.IsRetry && p.isShared(nameHash) {
		return 0, 0, nil
	}
	if len(p.turns) >= maxEntryCount {
		waiterCount := 0
		if q := p.queues[request.Name]; q != nil {
			waiterCount = len(q.waiters)
		}
		if waiterCount >= maxEntryCount/2 {
			return 0, 0, errcode.New(errcode.Overloaded, "no turn on %q: its queue is full, with %d waiting transactions", request.Name, waiterCount)
		}
		if !p.evictWaiter(waiterCount + 2) {
			return 0, 0, nil
		}
	}
	q := p.openQueue(request.Name, nameHash)
	if own.queue = q; q.holder == nil && q.activeWriteCount == 0 {
		p.turns[own.ticket] = own
		p.grantTurn(own)
		return own.ticket, 0, nil
	}
	index := len(q.waiters)
	if request.IsRetry {
		index = sort.Search(index, func(index int) bool { return !q.waiters[index].isRetry })
	}
	if wait := time.Duration(index+1) * min(q.meanInterval, maxPredictedInterval); index > 0 && own.missesDeadline(wait+q.meanInterval) {
		return 0, 0, errcode.New(errcode.Overloaded, "%d transactions wait for a turn on %q, which takes at least %v and exceeds the caller's deadline",
			index, request.Name, wait.Round(time.Millisecond))
	}
	own.waitEnded, own.leftAt = make(chan struct{}), time.Now()
	p.turns[own.ticket], q.waiters = own, slices.Insert(q.waiters, index, own)
	return own.ticket, index + 1, nil
}

// State is the state of a requested turn.
type State uint8

// The states of a requested turn.
const (
	StateEnded State = iota
	StateWaiting
	StateGranted
	// StateRefused is a turn that came too late for its caller's deadline.
	StateRefused
)

// WaitForTurn returns when the turn no longer waits, timeout passes or ctx ends. It may be repeated.
// The holder reads at the returned version, which is at least minVersion and includes its predecessors.
func (t *Table) WaitForTurn(ctx context.Context, ticket Ticket, minVersion keyspace.Version, timeout time.Duration) (State, keyspace.Version) {
	p := t.lockPartition(uint64(ticket))
	defer p.mutex.Unlock()
	own := p.turns[ticket]
	if own == nil {
		return StateEnded, 0
	}
	if own.queue.holder != own {
		own.waitCallCount++
		t.waitUnlocked(ctx, p, own.queue.name, own.waitEnded, timeout)
		own.waitCallCount, own.leftAt = own.waitCallCount-1, time.Now()
	}
	switch {
	case own.isRefused:
		return StateRefused, 0
	case p.turns[ticket] == nil:
		return StateEnded, 0
	case own.queue.holder != own:
		return StateWaiting, 0
	}
	own.snapshot = max(minVersion, own.queue.version, t.replica.GetAppliedVersion())
	return StateGranted, own.snapshot
}

// waitUnlocked releases the mutex of p until ended is closed, timeout passes or ctx ends.
func (t *Table) waitUnlocked(ctx context.Context, p *partition, name string, ended <-chan struct{}, timeout time.Duration) {
	p.mutex.Unlock()
	defer p.mutex.Lock()
	defer t.replica.BeginPrompting(name, ended)()
	select {
	case <-ended:
	case <-time.After(timeout):
	case <-ctx.Done():
	}
}

// EndTurn ends a turn or the wait for it, and ignores an unknown ticket. version is 0 or includes the
// holder's commit. isReader reports a holder that has finished without writing under the turn's name.
func (t *Table) EndTurn(ticket Ticket, version keyspace.Version, isReader bool) {
	p := t.lockPartition(uint64(ticket))
	defer p.mutex.Unlock()
	if own := p.turns[ticket]; own != nil {
		if isReader && own.queue.holder == own {
			p.countReader(own.queue)
		}
		p.endTurn(own, version)
	}
}

// CancelRequest reverts one call of RequestTurn. It ends the turn unless another copy of the request shares it.
func (t *Table) CancelRequest(ticket Ticket) {
	p := t.lockPartition(uint64(ticket))
	defer p.mutex.Unlock()
	if own := p.turns[ticket]; own != nil && own.extraCopyCount > 0 {
		own.extraCopyCount--
	} else if own != nil {
		p.endTurn(own, 0)
	}
}

// ObserveCommits ends the writes of commits that the replica has applied and published. It also ends
// the turns under which they wrote: either a commit is the holder's, or the holder will abort.
func (t *Table) ObserveCommits(commits []object.Commit) {
	for _, commit := range commits {
		previousFolder := keyspace.MaxBound
		for _, mutation := range commit.Mutations {
			if folder := keyspace.GetFolder(mutation.Key); folder != previousFolder {
				t.observeWrite(folder, mutation.Key, commit.Version)
				previousFolder = folder
			}
		}
	}
}

func (t *Table) observeWrite(name, key string, version keyspace.Version) {
	p := t.lockPartition(computeStableHash(name))
	defer p.mutex.Unlock()
	q := p.queues[name]
	if q == nil {
		return
	}
	if holder := q.holder; holder != nil && holder.snapshot != 0 && holder.snapshot < version {
		p.resetSharing(q.nameHash)
		p.endTurn(holder, version)
	}
	if own := p.writes[writeID{q, key}]; own != nil {
		p.endWrite(own, version)
	}
}
