package admission

import (
	"cmp"
	"context"
	"sync/atomic"
)

// Work is large above the capacity divided by largeCostDivisor. Eight small tickets leave room for half of the capacity.
const largeCostDivisor = 32

// OrderedQueue admits large work round-robin by flow, and in order of arrival within a flow.
// A Queue alone always prefers the lower cost, and so can starve the highest.
type OrderedQueue struct {
	*Queue
	// largeWaiter has one ticket, for the one large request that waits in Queue.
	largeWaiter *Queue
	// largeFlow is the flow that got that ticket last.
	largeFlow *atomic.Pointer[Flow]
}

// NewOrderedQueue wraps queue.
func NewOrderedQueue(queue *Queue) OrderedQueue {
	return OrderedQueue{queue, &Queue{Capacity: 1}, new(atomic.Pointer[Flow])}
}

// WaitForAdmission is that of Queue, with cost lowered to at most half of the capacity. Small work may overtake large work.
func (q OrderedQueue) WaitForAdmission(ctx context.Context, flow Flow, cost int64) (Ticket, error) {
	if cost = min(cost, q.Capacity/2); cost > q.Capacity/largeCostDivisor {
		if ticket, isAdmitted := q.tryAdmitBeforeLargeFlow(flow, cost); isAdmitted {
			return ticket, nil
		}
		waiterTicket, err := q.waitForEarlierWork(ctx, flow)
		if err != nil {
			return Ticket{}, err
		}
		defer q.largeWaiter.Release(waiterTicket)
		q.largeFlow.Store(new(flow))
	}
	return q.Queue.WaitForAdmission(ctx, flow, cost)
}

// tryAdmitBeforeLargeFlow admits work that has room, if flow holds less than largeFlow, which may only wait for its own share.
func (q OrderedQueue) tryAdmitBeforeLargeFlow(flow Flow, cost int64) (ticket Ticket, isAdmitted bool) {
	q.lockAndExpire()
	defer q.mutex.Unlock()
	owner, largeFlow := q.openAccount(flow), q.largeFlow.Load()
	if largeFlow != nil && q.sumHeldCost(flow) < q.sumHeldCost(*largeFlow) && q.hasRoomFor(owner, cost) {
		return q.issueTicket(owner, cost), true
	}
	q.updateAccount(owner)
	return Ticket{}, false
}

// sumHeldCost returns the holdings by which Queue ranks flow: its own plus those of its principal. It requires q.mutex.
func (q OrderedQueue) sumHeldCost(flow Flow) (heldCost int64) {
	for _, owner := range []*account{q.flows.accounts[flow.getKey()], q.principals.accounts[flow.principal]} {
		if owner != nil {
			heldCost += owner.heldCost
		}
	}
	return heldCost
}

func (q OrderedQueue) waitForEarlierWork(ctx context.Context, flow Flow) (Ticket, error) {
	if q.MaxDelay == 0 {
		return q.largeWaiter.WaitForAdmission(ctx, flow, 1)
	}
	limited, cancel := context.WithTimeout(ctx, q.MaxDelay/2)
	defer cancel()
	if ticket, err := q.largeWaiter.WaitForAdmission(limited, flow, 1); err == nil {
		return ticket, nil
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return Ticket{}, cmp.Or(ctx.Err(), q.refuseRequest("has an earlier large request waiting"))
}
