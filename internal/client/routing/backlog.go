package routing

import (
	"container/heap"
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/data/turn"
)

const (
	// minBacklogTimeLeft covers the queue of a saturated home and the rest of a transaction. A call with less time is served last.
	minBacklogTimeLeft = 1500 * time.Millisecond
	// Once a home has refused no call of a flow for backlogDrainDelay, each success releases one more.
	backlogDrainDelay = 100 * time.Millisecond
)

var errBehindBacklog = errcode.New(errcode.Overloaded, "the queue for %s has refused earlier transactions, which go first; retry later", turn.SlotQueueName)

// isSaturationError reports whether err refuses a transaction only for the load of its home, so that any other would have got it too.
func isSaturationError(err error) bool {
	return errcode.Has(err, errcode.Overloaded) && strings.Contains(errcode.From(err).Message, turn.SlotQueueName)
}

// backlog orders the calls that saturated homes have refused. A retry needs the budget and a first attempt does
// not, so new calls would take all capacity while the oldest reach their deadlines. Instead each attempt is passed
// to the waiter with the earliest deadline, which leaves the number of attempts unchanged. The zero value is empty.
type backlog struct {
	// waiterCount spares the calls of an unsaturated cluster the mutex.
	waiterCount atomic.Int64

	mutex  sync.Mutex
	queues map[backlogKey]*backlogQueue
}

// backlogKey separates the flows, since a home shares its capacity between them.
type backlogKey struct {
	home *Gateway
	flow string
}

// backlogQueue is a heap.Interface, and is not empty.
type backlogQueue struct {
	waiters     []*backlogWaiter
	refusalTime time.Time
}

type backlogWaiter struct {
	deadline time.Time
	// released is closed when the waiter may make an attempt.
	released chan struct{}
	// heapIndex is -1 once the waiter has left its queue.
	heapIndex int
}

func (q *backlogQueue) Len() int { return len(q.waiters) }

func (q *backlogQueue) Less(i, j int) bool {
	return q.waiters[i].deadline.Before(q.waiters[j].deadline)
}

func (q *backlogQueue) Swap(i, j int) {
	q.waiters[i], q.waiters[j] = q.waiters[j], q.waiters[i]
	q.waiters[i].heapIndex, q.waiters[j].heapIndex = i, j
}

func (q *backlogQueue) Push(element any) {
	waiter := element.(*backlogWaiter)
	waiter.heapIndex, q.waiters = len(q.waiters), append(q.waiters, waiter)
}

func (q *backlogQueue) Pop() any {
	lastIndex := len(q.waiters) - 1
	waiter := q.waiters[lastIndex]
	waiter.heapIndex, q.waiters[lastIndex], q.waiters = -1, nil, q.waiters[:lastIndex]
	return waiter
}

// addWaiter queues a call that the home has refused if isRefused is set, or else one that has passed its attempt on.
// The caller calls removeWaiter.
func (b *backlog) addWaiter(key backlogKey, deadline time.Time, isRefused bool) *backlogWaiter {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.queues == nil {
		b.queues = map[backlogKey]*backlogQueue{}
	}
	if b.queues[key] == nil {
		b.queues[key] = &backlogQueue{}
	}
	if isRefused {
		b.queues[key].refusalTime = time.Now()
	}
	waiter := &backlogWaiter{deadline: deadline, released: make(chan struct{})}
	heap.Push(b.queues[key], waiter)
	b.waiterCount.Add(1)
	return waiter
}

// waitForRelease reports whether released, which may be nil, is closed before timeout passes and ctx ends.
func waitForRelease(ctx context.Context, released <-chan struct{}, timeout time.Duration) bool {
	if timeout <= 0 {
		return false
	}
	select {
	case <-released:
		return true
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	return false
}

func (b *backlog) removeWaiter(key backlogKey, waiter *backlogWaiter) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.removeLocked(key, waiter)
}

func (b *backlog) removeLocked(key backlogKey, waiter *backlogWaiter) {
	if waiter.heapIndex < 0 {
		return
	}
	queue := b.queues[key]
	if heap.Remove(queue, waiter.heapIndex); queue.Len() == 0 {
		delete(b.queues, key)
	}
	b.waiterCount.Add(-1)
}

// passAttempt reports whether a waiter has taken the attempt of a call with deadline.
func (b *backlog) passAttempt(key backlogKey, deadline time.Time) bool {
	return b.releaseFirst(key, func(_ *backlogQueue, first *backlogWaiter) bool {
		return first.deadline.Before(deadline) || time.Until(deadline) < minBacklogTimeLeft
	})
}

// recordSuccess lets the backlog use the spare capacity of its home, of which the budget would leave most idle.
func (b *backlog) recordSuccess(key backlogKey) {
	b.releaseFirst(key, func(queue *backlogQueue, _ *backlogWaiter) bool {
		return time.Since(queue.refusalTime) >= backlogDrainDelay
	})
}

// releaseFirst releases the first waiter that has minBacklogTimeLeft, if isDue accepts it. Earlier ones leave the queue.
func (b *backlog) releaseFirst(key backlogKey, isDue func(*backlogQueue, *backlogWaiter) bool) bool {
	if b.waiterCount.Load() == 0 {
		return false
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for queue := b.queues[key]; queue != nil; queue = b.queues[key] {
		first := queue.waiters[0]
		hasTimeLeft := time.Until(first.deadline) >= minBacklogTimeLeft
		if hasTimeLeft && !isDue(queue, first) {
			break
		}
		if b.removeLocked(key, first); hasTimeLeft {
			close(first.released)
			return true
		}
	}
	return false
}
