package shard

import (
	"container/heap"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/ordering/feed"
)

// progress publishes the applied version to waiting reads, and their demand to the feed poll.
type progress struct {
	applied atomic.Uint64

	mutex   sync.Mutex
	waiters waiterHeap
	// urgentCount is the number of urgent waiters.
	urgentCount int
	// cancelPoll ends the current read of the feed. pollVersion is the lowest version that it demands, or 0.
	cancelPoll  context.CancelFunc
	pollVersion keyspace.Version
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
// ends. An urgent waiter replaces the current poll, unless that demands its version or a lower one.
func (p *progress) waitForVersion(ctx context.Context, version keyspace.Version, timeout time.Duration, isUrgent bool) bool {
	p.mutex.Lock()
	if isReached := p.getApplied() >= version; isReached || timeout <= 0 {
		p.mutex.Unlock()
		return isReached
	}
	own := &waiter{version: version, isUrgent: isUrgent, reached: make(chan struct{}), startTime: time.Now()}
	heap.Push(&p.waiters, own)
	if isUrgent {
		if p.urgentCount++; p.pollVersion == 0 || version < p.pollVersion {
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

// beginPoll registers the cancellation of a new poll, and returns its demand.
func (p *progress) beginPoll(cancel context.CancelFunc) (demand feed.Demand) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, w := range p.waiters {
		if w.isUrgent {
			demand = demand.Merge(feed.Demand{MinVersion: w.version, MaxVersion: w.version})
		}
	}
	p.cancelPoll, p.pollVersion = cancel, demand.MinVersion
	return demand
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
