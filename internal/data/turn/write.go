package turn

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// maxOvertakeCount bounds the writers that pass a waiter while it waits for earlier writers.
const maxOvertakeCount = 2

// writeID identifies a write by the first key that its commit writes under the name of queue.
// Concurrent commits with the same first key share a write.
type writeID struct {
	queue *queue
	key   string
}

// write is a commit that writes under the name of its queue without holding the turn.
type write struct {
	writeID
	// released is nil unless the write is behind a turn. It is closed when the write becomes active or ends.
	released chan struct{}
	// deadline is set when the write becomes active.
	deadline time.Time
}

// Write describes what one commit writes directly into one folder.
type Write struct {
	// Keys is not empty, and holds the commit's first keys in that folder, in ascending order.
	Keys []string
	// Ticket is the commit's own turn, or 0.
	Ticket Ticket
	// MaxWait is the age of a turn up to which its commit is expected at the leader. It also bounds the wait
	// of one call for an exclusive turn.
	MaxWait time.Duration
	// IsNonblocking returns IsBlocked instead of waiting.
	IsNonblocking bool
}

// Registration is the result of BeginWrite.
type Registration struct {
	// IsBlocked reports that the commit should wait longer, by calling again.
	IsBlocked bool
	// IsContended reports that transactions queue for the folder or for one of the keys.
	IsContended bool
	// Predecessor, unless it is 0, is the turn whose commit should precede this one in the log. That is worth
	// waiting for until PredecessorTimeout.
	Predecessor        Ticket
	PredecessorTimeout time.Duration
}

// BeginWrite registers a commit, and returns when it may be proposed. It waits only for exclusive turns. The write
// ends when the commit is applied, or with EndWrite.
func (t *Table) BeginWrite(ctx context.Context, w Write) (result Registration) {
	t.registerWrite(ctx, keyspace.GetFolder(w.Keys[0]), w.Keys[0], w, &result)
	if t.keyQueueCount.Load() > 0 {
		for _, key := range w.Keys {
			t.registerWrite(ctx, key, key, w, &result)
		}
	}
	return result
}

func (t *Table) registerWrite(ctx context.Context, name, key string, w Write, result *Registration) {
	nameHash := computeStableHash(name)
	p := t.lockPartition(nameHash)
	defer p.mutex.Unlock()
	if len(p.writes) >= maxEntryCount || isKeyName(name) && p.queues[name] == nil {
		return
	}
	q := p.openQueue(name, nameHash)
	result.IsContended = result.IsContended || len(q.waiters) > 0 || q.holder != nil && q.holder.isExclusive
	if q.holder != nil && q.holder.ticket == w.Ticket {
		return
	}
	own := p.writes[writeID{q, key}]
	if own == nil {
		own = &write{writeID: writeID{q, strings.Clone(key)}}
		p.writes[own.writeID] = own
		if q.overtakeCount += min(len(q.waiters), 1); q.holder != nil || q.overtakeCount > maxOvertakeCount {
			own.released, q.blockedWrites = make(chan struct{}), append(q.blockedWrites, own)
		} else {
			p.activateWrite(own)
		}
	}
	if own.isBehindExclusiveTurn() && !w.IsNonblocking {
		t.waitUnlocked(ctx, p, q.name, own.released, w.MaxWait)
	}
	switch predecessor := own.getPredecessor(); {
	case predecessor == nil:
	case predecessor.isExclusive:
		result.IsBlocked = true
	case predecessor != q.holder:
		result.Predecessor, result.PredecessorTimeout = predecessor.ticket, w.MaxWait
	case time.Since(q.grantTime) < w.MaxWait:
		result.Predecessor, result.PredecessorTimeout = predecessor.ticket, max(0, w.MaxWait-time.Since(q.grantTime))
	}
}

// getPredecessor returns the turn that w is behind, or nil if w is active or has ended.
func (w *write) getPredecessor() *turn {
	switch {
	case w.released == nil:
		return nil
	case w.queue.holder != nil:
		return w.queue.holder
	default:
		return w.queue.waiters[0]
	}
}

func (w *write) isBehindExclusiveTurn() bool {
	predecessor := w.getPredecessor()
	return predecessor != nil && predecessor.isExclusive
}

// EndWrite ends the registration of keys. version is 0 or includes their commit.
func (t *Table) EndWrite(keys []string, version keyspace.Version) {
	endUnder := func(name, key string) {
		p := t.lockPartition(computeStableHash(name))
		defer p.mutex.Unlock()
		if own := p.writes[writeID{p.queues[name], key}]; own != nil {
			p.endWrite(own, version)
		}
	}
	endUnder(keyspace.GetFolder(keys[0]), keys[0])
	if t.keyQueueCount.Load() > 0 {
		for _, key := range keys {
			endUnder(key, key)
		}
	}
}

func (p *partition) endWrite(own *write, version keyspace.Version) {
	delete(p.writes, own.writeID)
	p.stopIdleTimer()
	q := own.queue
	if own.released != nil {
		q.unblockWrite(own)
	} else {
		q.activeWriteCount--
	}
	q.version = max(q.version, version)
	p.advanceQueue(q)
}

func (q *queue) unblockWrite(own *write) {
	close(own.released)
	own.released, q.blockedWrites = nil, slices.DeleteFunc(q.blockedWrites, func(other *write) bool { return other == own })
}

func (p *partition) activateWrite(own *write) {
	own.queue.activeWriteCount++
	own.deadline = p.scheduleExpiry(writeTimeout)
}

// releaseWrites activates the blocked writes of a queue without a holder.
func (p *partition) releaseWrites(q *queue) {
	for _, blocked := range q.blockedWrites {
		close(blocked.released)
		blocked.released = nil
		p.activateWrite(blocked)
	}
	q.blockedWrites, q.overtakeCount = nil, 0
}
