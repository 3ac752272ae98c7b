package turn

import (
	"context"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/errcode"
	"github.com/palisade-docs/quire/internal/keyspace"
)

const (
	// MaxHold bounds the time from the grant of a turn to its commit.
	MaxHold = 2 * time.Second
	// maxCommitHold bounds how long a commit without a decision delays the next turn.
	maxCommitHold = 250 * time.Millisecond
	// maxEntryCount bounds the turns of a Table, and separately its writes.
	maxEntryCount = 16384

	// A folder is shared once sharedTurnCount consecutive turns have not written into it. Its readers
	// do not conflict with each other, so it gets no optional turns until ResetSharing.
	sharedTurnCount  = 4
	sharingSlotCount = 4096
)

// Ticket identifies a turn or a write. 0 is none.
type Ticket = uint64

// NewTicket returns a ticket that cannot be guessed.
func NewTicket() Ticket { return rand.Uint64() | 1 }

// Table holds the queues of one gateway.
type Table struct {
	seed maphash.Seed
	// keyQueueCount counts the queues whose name is a key, so that most commits look up only folders.
	keyQueueCount atomic.Int64

	mutex        sync.Mutex
	queues       map[string]*queue
	turns        map[Ticket]*turn
	writes       map[Ticket]*write
	listingBytes int
	// sharingSlots is a direct-mapped cache.
	sharingSlots [sharingSlotCount]sharingSlot
}

type sharingSlot struct {
	nameHash          uint64
	readOnlyTurnCount int
}

// queue exists while its name has a holder, a waiter or a write.
type queue struct {
	name    string
	holder  *turn
	waiters []*turn
	// The next turn begins when no write is active.
	blockedWrites    []*write
	activeWriteCount int
	// version is the newest that a turn or a write has ended with.
	version keyspace.Version
}

type turn struct {
	ticket     Ticket
	queue      *queue
	hold       time.Duration
	isOptional bool
	phase      Phase
	// expiry is set by the grant.
	expiry *time.Timer
	// waitEnded is closed when a waiter is granted or removed. It is nil if the turn never waited.
	waitEnded chan struct{}
	// A waiter is removed if it has been outside WaitForTurn for longer than hold when its turn comes.
	waitCallCount int
	leftAt        time.Time
	listing       Listing
}

// NewTable returns an empty Table.
func NewTable() *Table {
	return &Table{seed: maphash.MakeSeed(), queues: map[string]*queue{}, turns: map[Ticket]*turn{}, writes: map[Ticket]*write{}}
}

// RequestTurn queues a turn on name, which is a folder or a key. The turn ends with EndTurn, or hold
// after its grant unless BeginCommit was called. The ticket is 0 if isOptional and name is shared.
func (t *Table) RequestTurn(name string, hold time.Duration, isOptional bool) (ticket Ticket, isGranted bool, err error) {
	own := &turn{ticket: NewTicket(), hold: min(hold, MaxHold), isOptional: isOptional}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if slot, hash := t.findSharingSlot(name); isOptional && slot.nameHash == hash && slot.readOnlyTurnCount >= sharedTurnCount {
		return 0, false, nil
	}
	if len(t.turns) >= maxEntryCount {
		return 0, false, errcode.New(errcode.Overloaded, "%d transactions have or wait for a turn at the gateway", maxEntryCount)
	}
	q := t.openQueue(name)
	own.queue, t.turns[own.ticket] = q, own
	if q.holder == nil && q.activeWriteCount == 0 {
		t.grantTurn(own)
		return own.ticket, true, nil
	}
	own.waitEnded, own.leftAt = make(chan struct{}), time.Now()
	q.waiters = append(q.waiters, own)
	return own.ticket, false, nil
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
	t.mutex.Lock()
	defer t.mutex.Unlock()
	own := t.turns[ticket]
	if own != nil && own.queue.holder != own {
		own.waitCallCount++
		t.mutex.Unlock()
		select {
		case <-own.waitEnded:
		case <-ctx.Done():
		}
		t.mutex.Lock()
		own.waitCallCount, own.leftAt = own.waitCallCount-1, time.Now()
	}
	switch {
	case t.turns[ticket] == nil:
		return StateEnded, 0
	case own.queue.holder != own:
		return StateWaiting, 0
	}
	return StateGranted, own.queue.version
}

// BeginCommit returns the name of the turn, if ticket holds one. The holder then reports its
// progress with SetPhase.
func (t *Table) BeginCommit(ticket Ticket) (name string, isHeld bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	own := t.findHolder(ticket)
	if own == nil {
		return "", false
	}
	if own.phase == phaseReading {
		own.phase = phaseCommitting
		own.expiry.Reset(maxCommitHold)
	}
	return own.queue.name, true
}

// EndTurn ends a turn or the wait for it, and ignores an unknown ticket. version is 0 or includes
// the holder's commit. isWriter reports that the holder has tried to write under the turn's name.
func (t *Table) EndTurn(ticket Ticket, version keyspace.Version, isWriter bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	own := t.turns[ticket]
	if own == nil {
		return
	}
	q := own.queue
	if q.holder != own {
		t.removeWaiters(q, func(waiter *turn) bool { return waiter == own })
	} else {
		delete(t.turns, ticket)
		own.expiry.Stop()
		t.listingBytes -= own.listing.getByteCount()
		q.holder, q.version = nil, max(q.version, version)
		t.releaseWrites(q)
		t.updateSharing(q, isWriter)
	}
	t.advanceQueue(q)
}

// ResetSharing reports a transaction that has read name and writes under it.
func (t *Table) ResetSharing(name string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.resetSharingLocked(name)
}

// IsContended reports whether a transaction waits for a turn on name, or has one that is not optional.
func (t *Table) IsContended(name string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	q := t.queues[name]
	return q != nil && (len(q.waiters) > 0 || q.holder != nil && !q.holder.isOptional)
}

// findHolder returns the turn of ticket if it is granted, or nil.
func (t *Table) findHolder(ticket Ticket) *turn {
	if own := t.turns[ticket]; own != nil && own.queue.holder == own {
		return own
	}
	return nil
}

func (t *Table) findSharingSlot(name string) (slot *sharingSlot, nameHash uint64) {
	nameHash = maphash.String(t.seed, name)
	return &t.sharingSlots[nameHash%sharingSlotCount], nameHash
}

func (t *Table) resetSharingLocked(name string) {
	if slot, hash := t.findSharingSlot(name); slot.nameHash == hash {
		*slot = sharingSlot{}
	}
}

func (t *Table) updateSharing(q *queue, isWriter bool) {
	if isWriter {
		t.resetSharingLocked(q.name)
		return
	}
	slot, hash := t.findSharingSlot(q.name)
	if slot.nameHash != hash {
		*slot = sharingSlot{nameHash: hash}
	}
	if slot.readOnlyTurnCount++; slot.readOnlyTurnCount >= sharedTurnCount {
		t.removeWaiters(q, func(waiter *turn) bool { return waiter.isOptional })
	}
}

func isKeyName(name string) bool { return name != "" && name[len(name)-1] != keyspace.Delimiter }

func (t *Table) openQueue(name string) *queue {
	q := t.queues[name]
	if q == nil {
		q = &queue{name: strings.Clone(name)}
		t.queues[q.name] = q
		if isKeyName(name) {
			t.keyQueueCount.Add(1)
		}
	}
	return q
}

func (t *Table) grantTurn(next *turn) {
	next.queue.holder = next
	next.expiry = time.AfterFunc(next.hold, func() { t.EndTurn(next.ticket, 0, false) })
}

func (t *Table) removeWaiters(q *queue, isRemoved func(*turn) bool) {
	q.waiters = slices.DeleteFunc(q.waiters, func(waiter *turn) bool {
		if !isRemoved(waiter) {
			return false
		}
		delete(t.turns, waiter.ticket)
		close(waiter.waitEnded)
		return true
	})
}

// advanceQueue grants the next turn if it can, and removes a queue that has become empty.
func (t *Table) advanceQueue(q *queue) {
	for q.holder == nil && q.activeWriteCount == 0 && len(q.waiters) > 0 {
		next := q.waiters[0]
		q.waiters[0], q.waiters = nil, q.waiters[1:]
		if next.waitCallCount > 0 || time.Since(next.leftAt) <= next.hold {
			t.grantTurn(next)
		} else {
			delete(t.turns, next.ticket)
		}
		close(next.waitEnded)
	}
	if q.holder != nil || len(q.waiters) > 0 {
		return
	}
	if t.releaseWrites(q); q.activeWriteCount == 0 {
		delete(t.queues, q.name)
		if isKeyName(q.name) {
			t.keyQueueCount.Add(-1)
		}
	}
}
