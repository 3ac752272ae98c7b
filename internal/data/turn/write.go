package turn

import (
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
	// isBehindTurn is set until the write becomes active.
	isBehindTurn bool
	// deadline is set when the write becomes active.
	deadline time.Time
	timeout  time.Duration
}

// Write describes what one commit writes directly into one folder.
type Write struct {
	// Key is the commit's first key in that folder.
	Key string
	// Ticket is the commit's own turn, or 0.
	Ticket Ticket
	// MaxWait is the age of a turn up to which its commit is expected at the leader.
	MaxWait time.Duration
}

// Registration is the result of BeginWrite.
type Registration struct {
	// IsContended reports that transactions queue for the folder.
	IsContended bool
	// Predecessor, unless it is 0, is the turn whose commit should precede this one in the log. That is worth
	// waiting for until PredecessorTimeout.
	Predecessor        Ticket
	PredecessorTimeout time.Duration
}

// BeginWrite registers a commit. The write ends when the commit is applied, or with EndWrite.
func (t *Table) BeginWrite(w Write) (result Registration) {
	name := keyspace.GetFolder(w.Key)
	nameHash := computeStableHash(name)
	p := t.lockPartition(nameHash)
	defer p.mutex.Unlock()
	if len(p.writes) >= maxEntryCount {
		return result
	}
	q := p.openQueue(name, nameHash)
	if result.IsContended = len(q.waiters) > 0 || q.holder != nil && q.holder.isRetry; q.holder != nil && q.holder.ticket == w.Ticket {
		return result
	}
	own := p.writes[writeID{q, w.Key}]
	if own == nil {
		own = &write{writeID: writeID{q, strings.Clone(w.Key)}, timeout: max(minWriteTimeout, 2*w.MaxWait)}
		p.writes[own.writeID] = own
		if q.overtakeCount += min(len(q.waiters), 1); q.holder != nil || q.overtakeCount > maxOvertakeCount {
			own.isBehindTurn, q.blockedWrites = true, append(q.blockedWrites, own)
		} else {
			p.activateWrite(own)
		}
	}
	switch {
	case !own.isBehindTurn:
	case q.holder == nil:
		result.Predecessor, result.PredecessorTimeout = q.waiters[0].ticket, w.MaxWait
	case time.Since(q.grantTime) < w.MaxWait:
		result.Predecessor, result.PredecessorTimeout = q.holder.ticket, max(0, w.MaxWait-time.Since(q.grantTime))
	}
	return result
}

// HasTurn reports whether the turn of ticket is granted or waiting.
func (t *Table) HasTurn(ticket Ticket) bool {
	p := t.lockPartition(uint64(ticket))
	defer p.mutex.Unlock()
	return p.turns[ticket] != nil
}

// EndWrite ends the registration with Write.Key key. version is 0 or includes its commit.
func (t *Table) EndWrite(key string, version keyspace.Version) {
	name := keyspace.GetFolder(key)
	p := t.lockPartition(computeStableHash(name))
	defer p.mutex.Unlock()
	if own := p.writes[writeID{p.queues[name], key}]; own != nil {
		p.endWrite(own, version)
	}
}

func (p *partition) endWrite(own *write, version keyspace.Version) {
	delete(p.writes, own.writeID)
	p.stopIdleTimer()
	q := own.queue
	if own.isBehindTurn {
		q.blockedWrites = slices.DeleteFunc(q.blockedWrites, func(other *write) bool { return other == own })
	} else {
		q.activeWriteCount--
	}
	q.version = max(q.version, version)
	p.advanceQueue(q)
}

func (p *partition) activateWrite(own *write) {
	own.queue.activeWriteCount++
	own.deadline = p.scheduleExpiry(own.timeout)
}

// releaseWrites activates the blocked writes of a queue without a holder.
func (p *partition) releaseWrites(q *queue) {
	for _, blocked := range q.blockedWrites {
		blocked.isBehindTurn = false
		p.activateWrite(blocked)
	}
	q.blockedWrites, q.overtakeCount = nil, 0
}
