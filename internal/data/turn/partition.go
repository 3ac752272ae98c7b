package turn

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

const (
	// maxEntryCount bounds the turns of a partition, and separately its writes.
	maxEntryCount = 4096
	// A folder is shared once sharedTurnCount consecutive turns have not written into it. Its readers
	// do not conflict with each other, so it gives turns only to retries until a holder writes.
	sharedTurnCount  = 4
	sharingSlotCount = 64
	// maxInitialInterval bounds the start value of meanInterval, because a queue often forms behind one stalled turn.
	maxInitialInterval = 50 * time.Millisecond
	// maxPredictedInterval bounds the predicted time of each waiter. Slower turns mostly come from a transient overload.
	maxPredictedInterval = 100 * time.Millisecond
)

// partition is the part of a Table that one mutex guards. Its methods require that mutex.
type partition struct {
	mutex  sync.Mutex
	queues map[string]*queue
	turns  map[Ticket]*turn
	writes map[writeID]*write
	// expiryTimer fires at expiryTime, which is not after any deadline, or is zero if none is set.
	expiryTimer *time.Timer
	expiryTime  time.Time
	// sharingSlots is a direct-mapped cache.
	sharingSlots [sharingSlotCount]sharingSlot
}

type sharingSlot struct {
	nameHash          uint64
	readOnlyTurnCount int
}

// queue exists while its name has a holder, a waiter or a write.
type queue struct {
	name     string
	nameHash uint64
	holder   *turn
	waiters  []*turn
	// The next turn begins when no write is active.
	blockedWrites    []*write
	activeWriteCount int
	// overtakeCount counts the writes that have registered since the last turn while a turn was waiting.
	overtakeCount int
	// meanInterval is a moving average of the time from one grant to the next while turns are waiting.
	meanInterval time.Duration
	grantTime    time.Time
	// version is the newest that a turn or a write has ended with.
	version keyspace.Version
}

type turn struct {
	ticket             Ticket
	queue              *queue
	hold               time.Duration
	isRetry, isRefused bool
	callerDeadline     time.Time
	onEnd              func()
	// extraCopyCount counts the requests that share the turn, less one.
	extraCopyCount int
	// deadline is set by the grant, and snapshot when the holder learns of it.
	deadline time.Time
	snapshot keyspace.Version
	// waitEnded is closed when a waiter is granted or removed. It is nil if the turn never waited.
	waitEnded chan struct{}
	// A waiter is removed if it has been outside WaitForTurn for longer than hold when its turn comes.
	waitCallCount int
	leftAt        time.Time
}

func (t *turn) missesDeadline(remainingWork time.Duration) bool {
	return !t.callerDeadline.IsZero() && time.Until(t.callerDeadline) < remainingWork
}

// scheduleExpiry returns the deadline that is timeout from now, and makes the timer fire by then.
func (p *partition) scheduleExpiry(timeout time.Duration) time.Time {
	deadline := time.Now().Add(timeout)
	switch {
	case p.expiryTimer == nil:
		p.expiryTimer, p.expiryTime = time.AfterFunc(timeout, p.lockAndExpire), deadline
	case p.expiryTime.IsZero() || deadline.Before(p.expiryTime):
		p.expiryTimer.Reset(timeout)
		p.expiryTime = deadline
	}
	return deadline
}

// stopIdleTimer saves the wake-up for a deadline that no turn or write has any more.
func (p *partition) stopIdleTimer() {
	if len(p.turns) == 0 && len(p.writes) == 0 && !p.expiryTime.IsZero() {
		p.expiryTimer.Stop()
		p.expiryTime = time.Time{}
	}
}

// lockAndExpire ends the turns and writes that are past their deadline.
func (p *partition) lockAndExpire() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.expiryTime = time.Time{}
	checkExpiry := func(deadline time.Time) (isExpired bool) {
		if deadline.IsZero() {
			return false
		}
		remaining := time.Until(deadline)
		if remaining > 0 {
			p.scheduleExpiry(remaining)
		}
		return remaining <= 0
	}
	for _, own := range p.turns {
		if checkExpiry(own.deadline) {
			p.endTurn(own, 0)
		}
	}
	for _, own := range p.writes {
		if checkExpiry(own.deadline) {
			p.endWrite(own, 0)
		}
	}
}

func (p *partition) endTurn(own *turn, version keyspace.Version) {
	q := own.queue
	if q.holder != own {
		p.removeWaiters(q, func(waiter *turn) bool { return waiter == own })
	} else {
		p.removeTurn(own)
		q.holder, q.version = nil, max(q.version, version)
		p.releaseWrites(q)
	}
	p.advanceQueue(q)
}

func (p *partition) removeTurn(own *turn) {
	delete(p.turns, own.ticket)
	if p.stopIdleTimer(); own.onEnd != nil {
		own.onEnd()
	}
}

func (p *partition) getSharingSlot(nameHash uint64) *sharingSlot {
	return &p.sharingSlots[nameHash/partitionCount%sharingSlotCount]
}

func (p *partition) resetSharing(nameHash uint64) {
	if slot := p.getSharingSlot(nameHash); slot.nameHash == nameHash {
		*slot = sharingSlot{}
	}
}

func (p *partition) isShared(nameHash uint64) bool {
	slot := p.getSharingSlot(nameHash)
	return slot.nameHash == nameHash && slot.readOnlyTurnCount >= sharedTurnCount
}

func (p *partition) countReader(q *queue) {
	slot := p.getSharingSlot(q.nameHash)
	if slot.nameHash != q.nameHash {
		*slot = sharingSlot{nameHash: q.nameHash}
	}
	if slot.readOnlyTurnCount++; slot.readOnlyTurnCount >= sharedTurnCount {
		p.removeWaiters(q, func(waiter *turn) bool { return !waiter.isRetry })
	}
}

func (p *partition) openQueue(name string, nameHash uint64) *queue {
	q := p.queues[name]
	if q == nil {
		q = &queue{name: strings.Clone(name), nameHash: nameHash}
		p.queues[q.name] = q
	}
	return q
}

func (p *partition) grantTurn(next *turn) {
	q := next.queue
	q.holder, next.deadline = next, p.scheduleExpiry(next.hold)
	now := next.deadline.Add(-next.hold)
	if interval := now.Sub(q.grantTime); !q.grantTime.IsZero() {
		q.meanInterval = cmp.Or(q.meanInterval, min(interval, maxInitialInterval))
		q.meanInterval += (interval - q.meanInterval) / 8
	}
	q.grantTime = now
}

func (p *partition) removeWaiters(q *queue, isRemoved func(*turn) bool) {
	q.waiters = slices.DeleteFunc(q.waiters, func(waiter *turn) bool {
		if !isRemoved(waiter) {
			return false
		}
		p.removeTurn(waiter)
		close(waiter.waitEnded)
		return true
	})
}

// evictWaiter ends the last waiter of the longest queue, unless that has fewer than minWaiterCount.
func (p *partition) evictWaiter(minWaiterCount int) (isEvicted bool) {
	var last *turn
	for _, q := range p.queues {
		if len(q.waiters) >= minWaiterCount {
			last, minWaiterCount = q.waiters[len(q.waiters)-1], len(q.waiters)+1
		}
	}
	if last != nil {
		p.endTurn(last, 0)
	}
	return last != nil
}

// advanceQueue grants the next turn if it can, and removes a queue that has become empty.
func (p *partition) advanceQueue(q *queue) {
	for q.holder == nil && q.activeWriteCount == 0 && len(q.waiters) > 0 {
		next := q.waiters[0]
		q.waiters[0], q.waiters = nil, q.waiters[1:]
		// The last waiter gets its turn in any case, since it takes it from nobody.
		next.isRefused = len(q.waiters) > 0 && next.missesDeadline(q.meanInterval)
		if !next.isRefused && (next.waitCallCount > 0 || time.Since(next.leftAt) <= next.hold) {
			p.grantTurn(next)
		} else {
			p.removeTurn(next)
		}
		close(next.waitEnded)
	}
	if q.holder != nil || len(q.waiters) > 0 {
		return
	}
	if p.releaseWrites(q); q.activeWriteCount == 0 {
		delete(p.queues, q.name)
	}
}
