package shard

import (
	"container/heap"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
)

// progress publishes the applied version to waiting reads, and their demand to the feed poll.
type progress struct {
	applied atomic.Uint64
	// nextPollTime is the earliest start of a poll that is not urgent. It belongs to the polling goroutine.
	nextPollTime time.Time
	// promptCount counts the calls of BeginPrompting without an EndPrompting. promptSignal ends a pause.
	promptCount  atomic.Int64
	promptSignal lifetime.Signal

	mutex   sync.Mutex
	waiters waiterHeap
	// urgentCount is the number of urgent waiters.
	urgentCount int
	// cancelPoll ends the current poll. isPollUrgent tells whether it returns on any progress.
	cancelPoll   context.CancelFunc
	isPollUrgent bool
}

type waiter struct {
	version   keyspace.Version
	isUrgent  bool
	reached   chan struct{}
	startTime time.Time
	// index is the position in the heap.
	index int
}

// waiterHeap has the lowest version first. A replica that lags has thousands of waiters.
type waiterHeap []*waiter

func (h *waiterHeap) Len() int           { return len(*h) }
func (h *waiterHeap) Less(i, j int) bool { return (*h)[i].version < (*h)[j].version }

func (h *waiterHeap) Swap(i, j int) {
	waiters := *h
	waiters[i], waiters[j] = waiters[j], waiters[i]
	waiters[i].index, waiters[j].index = i, j
}

func (h *waiterHeap) Push(value any) {
	added, _ := value.(*waiter)
	added.index, *h = len(*h), append(*h, added)
}

func (h *waiterHeap) Pop() any {
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return nil
}

func (p *progress) getApplied() keyspace.Version { return p.applied.Load() }

// publish sets the applied version and wakes only the waiters that it satisfies.
func (p *progress) publish(applied keyspace.Version) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.applied.Store(applied)
	for len(p.waiters) > 0 && p.waiters[0].version <= applied {
		p.removeWaiter(p.waiters[0])
	}
}

func (p *progress) removeWaiter(w *waiter) {
	heap.Remove(&p.waiters, w.index)
	if w.isUrgent {
		p.urgentCount--
	}
	close(w.reached)
}

// waitForVersion reports whether the applied version reaches version before timeout passes or ctx
// ends. The first urgent waiter replaces an idle poll with one that returns on any progress, and
// all others share that poll.
func (p *progress) waitForVersion(ctx context.Context, version keyspace.Version, timeout time.Duration, isUrgent bool) bool {
	p.mutex.Lock()
	if isReached := p.getApplied() >= version; isReached || timeout <= 0 {
		p.mutex.Unlock()
		return isReached
	}
	own := &waiter{version: version, isUrgent: isUrgent, reached: make(chan struct{}), startTime: time.Now()}
	heap.Push(&p.waiters, own)
	if isUrgent {
		if p.urgentCount++; !p.isPollUrgent {
			p.cancelPollLocked()
		}
	}
	p.mutex.Unlock()

	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-own.reached:
		return true
	case <-timer.C:
	case <-ctx.Done():
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	select {
	case <-own.reached:
	default:
		p.removeWaiter(own)
	}
	return p.getApplied() >= version
}

// beginPoll registers the cancellation of a new poll, and reports whether a waiter is urgent.
func (p *progress) beginPoll(cancel context.CancelFunc) (isUrgent bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.cancelPoll, p.isPollUrgent = cancel, p.urgentCount > 0
	return p.isPollUrgent
}

// interruptPoll ends the current poll, so that the next one sees changed ranges.
func (p *progress) interruptPoll() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.cancelPollLocked()
}

func (p *progress) cancelPollLocked() {
	if p.cancelPoll != nil {
		p.cancelPoll()
		p.cancelPoll = nil
	}
}

// waitForNextPoll returns at nextPollTime, or earlier if the replica is prompted. It returns false if ctx has ended.
func (p *progress) waitForNextPoll(ctx context.Context) bool {
	p.promptSignal.Clear()
	pause := time.Until(p.nextPollTime)
	return pause <= 0 || p.promptCount.Load() > 0 || p.promptSignal.WaitWithTimeout(ctx, pause)
}

// BeginPrompting implements turn.Replica.
func (r *Replica) BeginPrompting() {
	r.progress.promptCount.Add(1)
	r.progress.promptSignal.Send()
}

// EndPrompting implements turn.Replica.
func (r *Replica) EndPrompting() { r.progress.promptCount.Add(-1) }
