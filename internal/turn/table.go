package turn

import (
	"container/list"
	"context"
	"math/rand/v2"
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
	// MaxWait bounds the wait for a turn.
	MaxWait        = 10 * time.Second
	maxWaiterCount = 8192
	// From minBusyWaiterCount waiters on, every turn of a queue is exclusive.
	minBusyWaiterCount = 2
)

// Ticket identifies a granted turn. 0 is no turn.
type Ticket = uint64

// Table holds the queues of one gateway. The zero value is ready for use.
type Table struct {
	// queueCount lets commits skip the mutex while nothing is contended.
	queueCount atomic.Int64

	mutex        sync.Mutex
	queues       map[string]*queue
	heldByTicket map[Ticket]*queue
	waiterCount  int
}

// queue exists while its name has a holder, a waiter or a writer.
type queue struct {
	name    string
	waiters list.List
	// ticket is the current turn, which expiry ends. It is 0 between turns.
	ticket Ticket
	expiry *time.Timer
	// isExclusive reports that the current turn asked for other writers to wait.
	isExclusive bool
	// gate is closed to release the blockedWriterCount writers. They then count as active, and the
	// next turn begins when they have finished, so that its snapshot includes their writes.
	gate                                  chan struct{}
	blockedWriterCount, activeWriterCount int
}

type waiter struct {
	hold        time.Duration
	isExclusive bool
	granted     chan Ticket
}

// TakeTurn waits for a turn on name, which is a folder or a key. The turn ends with EndTurn, or
// after hold unless BeginCommit was called. If isExclusive, other writers wait for its commit.
func (t *Table) TakeTurn(ctx context.Context, name string, hold time.Duration, isExclusive bool) (Ticket, error) {
	own := &waiter{hold: min(hold, MaxHold), isExclusive: isExclusive, granted: make(chan Ticket, 1)}
	t.mutex.Lock()
	if t.waiterCount >= maxWaiterCount {
		t.mutex.Unlock()
		return 0, errcode.New(errcode.Overloaded, "%d transactions are waiting for a turn at the gateway", maxWaiterCount)
	}
	q := t.openQueue(name)
	element := q.waiters.PushBack(own)
	t.waiterCount++
	t.advanceQueue(q)
	t.mutex.Unlock()

	ctx, cancel := context.WithTimeout(ctx, MaxWait)
	defer cancel()
	select {
	case ticket := <-own.granted:
		return ticket, nil
	case <-ctx.Done():
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(own.granted) > 0 {
		t.endTurnLocked(<-own.granted)
	} else {
		q.waiters.Remove(element)
		t.waiterCount--
		t.advanceQueue(q)
	}
	return 0, errcode.New(errcode.Overloaded, "no turn on %q within %v: more transactions arrive than can commit one after another", name, MaxWait)
}

func (t *Table) openQueue(name string) *queue {
	if t.queues == nil {
		t.queues, t.heldByTicket = map[string]*queue{}, map[Ticket]*queue{}
	}
	q := t.queues[name]
	if q == nil {
		q = &queue{name: strings.Clone(name), gate: make(chan struct{})}
		t.queues[q.name] = q
		t.queueCount.Add(1)
	}
	return q
}

// advanceQueue grants the next turn, or removes the queue, once the previous turn is over.
func (t *Table) advanceQueue(q *queue) {
	if q.ticket != 0 || q.activeWriterCount > 0 {
		return
	}
	if first := q.waiters.Front(); first != nil {
		next, ticket := q.waiters.Remove(first).(*waiter), rand.Uint64()|1
		t.waiterCount--
		q.ticket, q.isExclusive, t.heldByTicket[ticket] = ticket, next.isExclusive, q
		q.expiry = time.AfterFunc(next.hold, func() { t.EndTurn(ticket) })
		next.granted <- ticket
		return
	}
	if q.releaseWriters(); q.activeWriterCount == 0 {
		delete(t.queues, q.name)
		t.queueCount.Add(-1)
	}
}

func (q *queue) releaseWriters() {
	if q.blockedWriterCount > 0 {
		close(q.gate)
		q.gate = make(chan struct{})
		q.activeWriterCount, q.blockedWriterCount = q.activeWriterCount+q.blockedWriterCount, 0
	}
}

// EndTurn ends a turn. An unknown or expired ticket is ignored.
func (t *Table) EndTurn(ticket Ticket) {
	if ticket == 0 {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.endTurnLocked(ticket)
}

func (t *Table) endTurnLocked(ticket Ticket) {
	q := t.heldByTicket[ticket]
	if q == nil {
		return
	}
	delete(t.heldByTicket, ticket)
	// The writers of a turn that reached its commit were released then.
	if q.expiry != nil {
		q.expiry.Stop()
		q.releaseWriters()
	}
	q.ticket, q.expiry, q.isExclusive = 0, nil, false
	t.advanceQueue(q)
}

// isBlocking reports whether writers wait. Waiting ages their own snapshots, so if they waited for
// every turn, a few conflicts would spread from folder to folder.
func (q *queue) isBlocking() bool { return q.isExclusive || q.waiters.Len() >= minBusyWaiterCount }

// IsContended reports whether a commit without a turn would wait for one on name.
func (t *Table) IsContended(name string) bool {
	if t.queueCount.Load() == 0 {
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	q := t.queues[name]
	return q != nil && q.isBlocking()
}

// BeginCommit returns when a commit of the sorted writeKeys may be proposed. The caller calls
// endCommit once the commit is decided, and EndTurn too if it has a ticket.
func (t *Table) BeginCommit(ticket Ticket, writeKeys []string) (endCommit func()) {
	if t.queueCount.Load() == 0 {
		return func() {}
	}
	t.mutex.Lock()
	if q := t.heldByTicket[ticket]; q != nil {
		defer t.mutex.Unlock()
		if q.expiry != nil {
			q.expiry.Stop()
			q.expiry = nil
			q.releaseWriters()
		}
		return func() {}
	}
	q := t.findQueue(writeKeys)
	if q == nil {
		t.mutex.Unlock()
		return func() {}
	}
	gate := q.gate
	q.blockedWriterCount++
	if q.expiry == nil && q.waiters.Len() == 0 {
		// No transaction has a snapshot to protect, or is about to take one.
		q.releaseWriters()
	}
	t.mutex.Unlock()
	<-gate
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		q.activeWriterCount--
		t.advanceQueue(q)
	}
}

func (t *Table) findQueue(writeKeys []string) *queue {
	for index, key := range writeKeys {
		if q := t.queues[key]; q != nil && q.isBlocking() {
			return q
		}
		if folder := keyspace.GetFolder(key); index == 0 || folder != keyspace.GetFolder(writeKeys[index-1]) {
			if q := t.queues[folder]; q != nil && q.isBlocking() {
				return q
			}
		}
	}
	return nil
}
