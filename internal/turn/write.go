package turn

import (
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/keyspace"
)

// Phase is the progress of a holder, which decides the writers that wait for it.
type Phase uint8

const (
	// All writers wait in these two phases.
	phaseReading Phase = iota
	phaseCommitting
	// PhaseBlocked is a holder that may be waiting for another turn. Writers that registered after its
	// BeginCommit proceed, since that turn could be theirs.
	PhaseBlocked
	// PhaseSubmitted is a holder that joins a batch. Local writers proceed, since they join behind it.
	PhaseSubmitted
	// PhaseProposed is a holder whose record goes to the leader. All writers proceed.
	PhaseProposed
)

// write is a commit that writes under the name of its queue without holding the turn.
type write struct {
	ticket Ticket
	queue  *queue
	// released is nil unless the write is blocked. It is closed when the write becomes active or ends.
	released chan struct{}
	// isLate is set if the write registered after the holder began its commit.
	isLate   bool
	isRemote bool
	// expiry is set while the write is active.
	expiry *time.Timer
}

func (w *write) isBlocked() bool {
	holder := w.queue.holder
	switch {
	case holder == nil:
		// A steady stream of writers would otherwise starve the waiters.
		return len(w.queue.waiters) > 0
	case holder.phase == PhaseBlocked:
		return !w.isLate
	case holder.phase == PhaseSubmitted:
		return w.isRemote
	}
	return holder.phase != PhaseProposed
}

// SetPhase records the progress of a holder that has called BeginCommit, and ignores any other ticket.
func (t *Table) SetPhase(ticket Ticket, phase Phase) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if own := t.findHolder(ticket); own != nil {
		own.phase = phase
		t.releaseWrites(own.queue)
	}
}

// BeginWrite registers a commit that writes directly into the folder name, or writes the key name.
// The commit may be proposed once released is closed, or at once if it is nil. The caller chooses
// ticket with NewTicket, may repeat the call, and calls EndWrite when the commit is decided.
func (t *Table) BeginWrite(ticket Ticket, name string, isRemote bool) (released <-chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if own := t.writes[ticket]; own != nil {
		return own.released
	}
	if len(t.writes) >= maxEntryCount {
		return nil
	}
	q := t.openQueue(name)
	own := &write{ticket: ticket, queue: q, isRemote: isRemote, isLate: q.holder != nil && q.holder.phase != phaseReading}
	t.writes[ticket] = own
	if own.isBlocked() {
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

// releaseWrites activates the writes that need not wait any longer. The end of a turn releases all.
func (t *Table) releaseWrites(q *queue) {
	q.blockedWrites = slices.DeleteFunc(q.blockedWrites, func(blocked *write) bool {
		if q.holder != nil && blocked.isBlocked() {
			return false
		}
		close(blocked.released)
		blocked.released = nil
		t.activateWrite(blocked)
		return true
	})
}
