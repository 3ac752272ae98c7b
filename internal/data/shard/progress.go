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

// With more than maxPromptCount prompts, the replica requests every commit without delay.
const maxPromptCount = 32

// progress publishes the applied version to waiting reads, and their demand to the feed poll.
type progress struct {
	applied atomic.Uint64
	// promptSignal reports a prompt outside pollPromptRanges.
	promptSignal lifetime.Signal

	mutex   sync.Mutex
	waiters waiterHeap
	// urgentCount is the number of urgent waiters.
	urgentCount int
	prompts     map[*prompt]struct{}
	// cancelPoll ends the current read of the feed. isPollUrgent and pollPromptRanges describe its demand.
	cancelPoll       context.CancelFunc
	isPollUrgent     bool
	pollPromptRanges keyspace.RangeSet
}

// prompt is a wait for a commit into keyRange. It has no effect once ended is closed.
type prompt struct {
	keyRange keyspace.Range
	ended    <-chan struct{}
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

// beginPoll registers the cancellation of a new poll, and returns its demand. See feed.Request.
func (p *progress) beginPoll(cancel context.CancelFunc) (awaitedVersion keyspace.Version, promptRanges keyspace.RangeSet) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, w := range p.waiters {
		if w.isUrgent {
			awaitedVersion = max(awaitedVersion, w.version)
		}
	}
	p.promptSignal.Clear()
	p.cancelPoll, p.isPollUrgent, p.pollPromptRanges = cancel, p.urgentCount > 0, p.getPromptRangesLocked()
	return awaitedVersion, p.pollPromptRanges
}

func (p *progress) getPromptRangesLocked() keyspace.RangeSet {
	if len(p.prompts) > maxPromptCount {
		return keyspace.RangeSet{keyspace.FullRange}
	}
	var ranges []keyspace.Range
	for waiting := range p.prompts {
		select {
		case <-waiting.ended:
		default:
			ranges = append(ranges, waiting.keyRange)
		}
	}
	return keyspace.NewRangeSet(ranges...)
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

// isEager reports whether the next read probably needs each commit: the replica has all keys, and no other node gets all transactions.
func (r *Replica) isEager() bool {
	primaryID := r.env.View.GetState().PrimaryID
	return (primaryID == 0 || primaryID == r.env.NodeID) && r.ranges.Load().tracked.Covers(keyspace.FullRange)
}
