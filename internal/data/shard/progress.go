package shard

import (
	"container/heap"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// progress publishes the applied version to waiting reads, and their demand to the feed poll.
type progress struct {
	applied atomic.Uint64

	mutex   sync.Mutex
	waiters waiterHeap
	// promptCount counts the calls of BeginPrompting without an EndPrompting.
	promptCount int
	// cancelPoll ends the current read of the feed. isPollUrgent and isPollPrompt tell which demand that read has.
	cancelPoll                 context.CancelFunc
	isPollUrgent, isPollPrompt bool
}

type waiter struct {
	version   keyspace.Version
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
	close(w.reached)
}

// waitForVersion reports whether the applied version reaches version before timeout passes or ctx
// ends. The first waiter replaces an idle poll with one that returns on any progress, and
// all others share that poll.
func (p *progress) waitForVersion(ctx context.Context, version keyspace.Version, timeout time.Duration) bool {
	p.mutex.Lock()
	if isReached := p.getApplied() >= version; isReached || timeout <= 0 {
		p.mutex.Unlock()
		return isReached
	}
	own := &waiter{version: version, reached: make(chan struct{}), startTime: time.Now()}
	heap.Push(&p.waiters, own)
	if !p.isPollUrgent {
		p.cancelPollLocked()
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

// beginPoll registers the cancellation of a new poll, and returns its demand. See feed.Request.
func (p *progress) beginPoll(cancel context.CancelFunc) (awaitedVersion keyspace.Version, isPrompt bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// The maximum of a min-heap is a leaf.
	for _, leaf := range p.waiters[len(p.waiters)/2:] {
		awaitedVersion = max(awaitedVersion, leaf.version)
	}
	p.cancelPoll, p.isPollUrgent, p.isPollPrompt = cancel, awaitedVersion > 0, p.promptCount > 0
	return awaitedVersion, p.isPollPrompt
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

// addPrompts changes promptCount, and replaces a poll that has no demand.
func (p *progress) addPrompts(difference int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.promptCount += difference; p.promptCount > 0 && !p.isPollPrompt && !p.isPollUrgent {
		p.cancelPollLocked()
	}
}

// BeginPrompting implements turn.Replica.
func (r *Replica) BeginPrompting() { r.progress.addPrompts(1) }

// EndPrompting implements turn.Replica.
func (r *Replica) EndPrompting() { r.progress.addPrompts(-1) }
