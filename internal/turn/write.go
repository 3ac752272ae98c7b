package turn

import (
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/keyspace"
)

// write is a commit that writes under the name of its queue without holding the turn.
type write struct {
	ticket Ticket
	queue  *queue
	// released is nil unless the write is blocked. It is closed when the write becomes active or ends.
	released chan struct{}
	// expiry is set while the write is active.
	expiry *time.Timer
}

// BeginWrite registers a commit that writes directly into the folder name, or writes the key name.
// The commit may be proposed once released is closed, or at once if it is nil. The caller chooses
// ticket with NewTicket, may repeat the call, and calls EndWrite when the commit is decided.
func (t *Table) BeginWrite(ticket Ticket, name string) (released <-chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if own := t.writes[ticket]; own != nil {
		return own.released
	}
	if len(t.writes) >= maxEntryCount {
		return nil
	}
	q := t.openQueue(name)
	own := &write{ticket: ticket, queue: q}
	t.writes[ticket] = own
	// Without the second case, a steady stream of writers would starve the waiters.
	if q.holder != nil && !q.holder.isCommitting || q.holder == nil && len(q.waiters) > 0 {
		own.released, q.blockedWrites = make(chan struct{}), append(q.blockedWrites, own)
	} else {
		t.activateWrite(own)
	}
	return own.released
}

// EndWrite ends a write, and ignores an unknown ticket. version is 0 or includes its commit.
func (t *Table) EndWrite(ticket Ticket, version keyspace.Version) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	own := t.writes[ticket]
	if own == nil {
		return
	}
	delete(t.writes, ticket)
	q := own.queue
	if own.released != nil {
		close(own.released)
		q.blockedWrites = slices.DeleteFunc(q.blockedWrites, func(other *write) bool { return other == own })
	} else {
		own.expiry.Stop()
		q.activeWriteCount--
	}
	q.version = max(q.version, version)
	t.advanceQueue(q)
}

// FindQueuedKey returns one of keys that has a queue of its own.
func (t *Table) FindQueuedKey(keys []string) (key string, isFound bool) {
	if t.keyQueueCount.Load() == 0 {
		return "", false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if index := slices.IndexFunc(keys, func(key string) bool { return isKeyName(key) && t.queues[key] != nil }); index >= 0 {
		return keys[index], true
	}
	return "", false
}

func (t *Table) activateWrite(own *write) {
	own.queue.activeWriteCount++
	own.expiry = time.AfterFunc(maxCommitHold, func() { t.EndWrite(own.ticket, 0) })
}

func (t *Table) releaseWrites(q *queue) {
	for _, blocked := range q.blockedWrites {
		close(blocked.released)
		blocked.released = nil
		t.activateWrite(blocked)
	}
	q.blockedWrites = nil
}
