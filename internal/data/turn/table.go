package turn

import (
	"context"
	"hash/maphash"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

const (
	// MaxHold bounds the time from the grant of a turn to its commit.
	MaxHold = 2 * time.Second
	// maxCommitHold bounds how long a commit without a decision delays the next turn.
	maxCommitHold = 250 * time.Millisecond
	// partitionCount is a power of 2. A commit locks a partition eight times.
	partitionCount = 64
)

// Ticket identifies a turn or a write. 0 is none. The low bits of a turn's ticket select its partition.
type Ticket = uint64

// NewTicket returns a ticket that cannot be guessed.
func NewTicket() Ticket { return rand.Uint64() | 1<<63 }

// Table holds the queues of one gateway.
type Table struct {
	seed maphash.Seed
	// keyQueueCount counts the queues whose name is a key, so that most commits look up only folders.
	keyQueueCount atomic.Int64
	partitions    [partitionCount]partition
}

// NewTable returns an empty Table.
func NewTable() *Table {
	t := &Table{seed: maphash.MakeSeed()}
	for index := range t.partitions {
		p := &t.partitions[index]
		p.keyQueueCount, p.queues, p.turns, p.writes = &t.keyQueueCount, map[uint64]*queue{}, map[Ticket]*turn{}, map[Ticket]*write{}
	}
	return t
}

func (t *Table) hashName(name string) uint64 { return maphash.String(t.seed, name) }

// lockPartition returns the locked partition of a name's hash or of a turn's ticket.
func (t *Table) lockPartition(selector uint64) *partition {
	p := &t.partitions[selector%partitionCount]
	p.mutex.Lock()
	return p
}

// RequestTurn queues a turn on name, which is a folder or a key. The turn ends with EndTurn, or hold
// after its grant unless BeginCommit was called. The ticket is 0 if isOptional and name is shared.
// position is 0 for a turn that is granted at once, and 1 for the first waiter.
func (t *Table) RequestTurn(name string, hold time.Duration, isOptional bool) (ticket Ticket, position int, err error) {
	nameHash := t.hashName(name)
	own := &turn{ticket: NewTicket()&^(partitionCount-1) | nameHash%partitionCount, hold: min(hold, MaxHold), isOptional: isOptional}
	p := t.lockPartition(nameHash)
	defer p.mutex.Unlock()
	if slot := p.getSharingSlot(nameHash); isOptional && slot.nameHash == nameHash && slot.readOnlyTurnCount >= sharedTurnCount {
		return 0, 0, nil
	}
	if len(p.turns) >= maxEntryCount {
		return 0, 0, errcode.New(errcode.Overloaded, "at least %d transactions have or wait for a turn at the gateway", maxEntryCount)
	}
	q := p.openQueue(name, nameHash)
	own.queue, p.turns[own.ticket] = q, own
	if q.holder == nil && q.activeWriteCount == 0 {
		p.grantTurn(own)
		return own.ticket, 0, nil
	}
	own.waitEnded, own.leftAt = make(chan struct{}), time.Now()
	q.waiters = append(q.waiters, own)
	return own.ticket, len(q.waiters), nil
}

// State is the state of a requested turn.
type State uint8

// The states of a requested turn.
const (
	StateEnded State = iota
	StateWaiting
	StateGranted
)

// WaitForTurn returns when the turn no longer waits, or ctx ends. It may be repeated. The version
// includes the commits for which a granted turn has waited.
func (t *Table) WaitForTurn(ctx context.Context, ticket Ticket) (State, keyspace.Version) {
	p := t.lockPartition(ticket)
	defer p.mutex.Unlock()
	own := p.turns[ticket]
	if own != nil && own.queue.holder != own {
		own.waitCallCount++
		p.mutex.Unlock()
		select {
		case <-own.waitEnded:
		case <-ctx.Done():
		}
		p.mutex.Lock()
		own.waitCallCount, own.leftAt = own.waitCallCount-1, time.Now()
	}
	switch {
	case p.turns[ticket] == nil:
		return StateEnded, 0
	case own.queue.holder != own:
		return StateWaiting, 0
	}
	return StateGranted, own.queue.version
}

// BeginCommit returns the name of the turn, if ticket holds one. The holder then reports its
// progress with SetPhase.
func (t *Table) BeginCommit(ticket Ticket) (name string, isHeld bool) {
	p := t.lockPartition(ticket)
	defer p.mutex.Unlock()
	own := p.findHolder(ticket)
	if own == nil {
		return "", false
	}
	if own.phase == phaseReading {
		own.phase, own.deadline = phaseCommitting, p.scheduleExpiry(maxCommitHold)
	}
	return own.queue.name, true
}

// EndTurn ends a turn or the wait for it, and ignores an unknown ticket. version is 0 or includes
// the holder's commit. isWriter reports that the holder has tried to write under the turn's name.
func (t *Table) EndTurn(ticket Ticket, version keyspace.Version, isWriter bool) {
	p := t.lockPartition(ticket)
	defer p.mutex.Unlock()
	if own := p.turns[ticket]; own != nil {
		p.endTurn(own, version, isWriter)
	}
}

// ResetSharing reports a transaction that has read name and writes under it.
func (t *Table) ResetSharing(name string) {
	nameHash := t.hashName(name)
	p := t.lockPartition(nameHash)
	defer p.mutex.Unlock()
	p.resetSharing(nameHash)
}

// IsContended reports whether a transaction waits for a turn on name, or has one that is not optional.
func (t *Table) IsContended(name string) bool {
	nameHash := t.hashName(name)
	p := t.lockPartition(nameHash)
	defer p.mutex.Unlock()
	q := p.queues[nameHash]
	return q != nil && (len(q.waiters) > 0 || q.holder != nil && !q.holder.isOptional)
}
