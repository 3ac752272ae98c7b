package admission

import (
	"cmp"
	"context"

	"golang.org/x/sync/semaphore"
)

// Work is large above the capacity divided by largeCostDivisor. Eight small tickets leave room for half of the capacity.
const largeCostDivisor = 32

// OrderedQueue admits large work in order of arrival. A Queue alone always prefers the lower cost, and so can starve the highest.
type OrderedQueue struct {
	*Queue
	// largeWaiter is held by the one large request that waits in Queue.
	largeWaiter *semaphore.Weighted
}

// NewOrderedQueue wraps queue.
func NewOrderedQueue(queue *Queue) OrderedQueue { return OrderedQueue{queue, semaphore.NewWeighted(1)} }

// WaitForAdmission is that of Queue, with cost lowered to at most half of the capacity. Small work may overtake large work.
func (q OrderedQueue) WaitForAdmission(ctx context.Context, flow Flow, cost int64) (Ticket, error) {
	if cost = min(cost, q.Capacity/2); cost > q.Capacity/largeCostDivisor {
		if err := q.waitForEarlierWork(ctx); err != nil {
			return Ticket{}, err
		}
		defer q.largeWaiter.Release(1)
	}
	return q.Queue.WaitForAdmission(ctx, flow, cost)
}

func (q OrderedQueue) waitForEarlierWork(ctx context.Context) error {
	if q.MaxDelay == 0 {
		return q.largeWaiter.Acquire(ctx, 1)
	}
	limited, cancel := context.WithTimeout(ctx, q.MaxDelay/2)
	defer cancel()
	if q.largeWaiter.Acquire(limited, 1) == nil {
		return nil
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return cmp.Or(ctx.Err(), q.refuseRequest("has an earlier large request waiting"))
}
