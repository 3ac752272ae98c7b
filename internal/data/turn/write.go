package turn

import (
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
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
	// deadline is set when the write becomes active.
	deadline time.Time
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
	p := t.lockPartition(ticket)
	defer p.mutex.Unlock()
	if own := p.findHolder(ticket); own != nil {
		own.phase = phase
		p.releaseWrites(own.queue)
	}
}

// BeginWrite registers a commit that writes directly into the folder name, or writes the key name.
// The commit may be proposed once released is closed, or at once if it is nil. The caller chooses
// ticket with NewTicket, may repeat the call, and calls EndWrite when the commit is decided.
func (t *Table) BeginWrite(ticket Ticket, name string, isRemote bool) (released <-chan struct{}) {
	nameHash := t.hashName(name)
	p := t.lockPartition(nameHash)
	defer p.mutex.Unlock()
	if own := p.writes[ticket]; own != nil {
		return own.released
	}
	if len(p.writes) >= maxEntryCount {
		return nil
	}
	q := p.openQueue(name, nameHash)
	own := &write{ticket: ticket, queue: q, isRemote: isRemote, isLate: q.holder != nil && q.holder.phase != phaseReading}
	p.writes[ticket] = own
	if own.isBlocked() {
		own.released, q.blockedWrites = make(chan struct{}), append(q.blockedWrites, own)
	} else {
		p.activateWrite(own)
	}
	return own.released
}

// EndWrite ends a write, and ignores an unknown ticket. version is 0 or includes its commit.
func (t *Table) EndWrite(ticket Ticket, name string, version keyspace.Version) {
	p := t.lockPartition(t.hashName(name))
	defer p.mutex.Unlock()
	if own := p.writes[ticket]; own != nil {
		p.endWrite(own, version)
	}
}

func (p *partition) endWrite(own *write, version keyspace.Version) {
	delete(p.writes, own.ticket)
	q := own.queue
	if own.released != nil {
		close(own.released)
		q.blockedWrites = slices.DeleteFunc(q.blockedWrites, func(other *write) bool { return other == own })
	} else {
		q.activeWriteCount--
	}
	q.version = max(q.version, version)
	p.advanceQueue(q)
}

// FindContendedKey returns one of keys for which IsContended is true.
func (t *Table) FindContendedKey(keys []string) (key string, isFound bool) {
	if t.keyQueueCount.Load() > 0 {
		if index := slices.IndexFunc(keys, func(key string) bool { return isKeyName(key) && t.IsContended(key) }); index >= 0 {
			return keys[index], true
		}
	}
	return "", false
}

func (p *partition) activateWrite(own *write) {
	own.queue.activeWriteCount++
	own.deadline = p.scheduleExpiry(maxCommitHold)
}

// releaseWrites activates the writes that need not wait any longer. The end of a turn releases all.
func (p *partition) releaseWrites(q *queue) {
	q.blockedWrites = slices.DeleteFunc(q.blockedWrites, func(blocked *write) bool {
		if q.holder != nil && blocked.isBlocked() {
			return false
		}
		close(blocked.released)
		blocked.released = nil
		p.activateWrite(blocked)
		return true
	})
}
