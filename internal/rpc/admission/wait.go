package admission

import (
	"container/list"
	"context"
	"time"
)

// waiter is a queued request. The queue's mutex guards it until done is closed.
type waiter struct {
	cost int64
	// heldCost is what the request holds already, if it is growing.
	heldCost int64
	queuedAt time.Time
	deadline time.Time // zero if the caller has none
	flow     *account
	element  *list.Element // nil once it has left the queue

	done       chan struct{}
	admittedAt time.Time
	ticket     Ticket
	err        error
}

func (w *waiter) missesDeadline(endTime time.Time) bool {
	return !w.deadline.IsZero() && endTime.After(w.deadline)
}

// WaitForAdmission returns a ticket, or else TooLarge, Overloaded or the error of ctx. It refuses at
// once if a request ahead has waited for half of MaxDelay, and as soon as the work cannot end by
// the deadline of ctx. A Controller refuses no arrival, and another queue without MaxDelay never returns Overloaded.
func (q *Queue) WaitForAdmission(ctx context.Context, flow Flow, cost int64) (Ticket, error) {
	deadline, _ := ctx.Deadline()
	return q.WaitWithDeadline(ctx, flow, cost, deadline)
}

// WaitWithDeadline is WaitForAdmission for work that must end by deadline instead of that of ctx. The zero time is no deadline.
func (q *Queue) WaitWithDeadline(ctx context.Context, flow Flow, cost int64, deadline time.Time) (Ticket, error) {
	ticket, queued, err := q.admitOrEnqueue(flow, cost, deadline)
	if queued == nil {
		return ticket, err
	}
	return q.waitInQueue(ctx, queued)
}

// waitToGrow admits cost for a request that holds heldCost. If all such requests waited they would
// deadlock, and if none did they could all fail for ever. So only the largest of a flow waits, ahead of the rest.
func (q *Queue) waitToGrow(ctx context.Context, flow Flow, heldCost, cost int64) (Ticket, error) {
	ticket, queued, err := q.growOrEnqueue(flow, heldCost, cost)
	if queued == nil {
		return ticket, err
	}
	return q.waitInQueue(ctx, queued)
}

func (q *Queue) growOrEnqueue(flow Flow, heldCost, cost int64) (Ticket, *waiter, error) {
	const reason = "needs its room for a larger request of the caller"
	q.lockAndExpire()
	defer q.mutex.Unlock()
	if err := q.CheckCost(heldCost + cost); err != nil {
		return Ticket{}, nil, err
	}
	owner := q.openAccount(flow)
	var rival *waiter
	if owner.waiters.Len() > 0 && owner.getFirstWaiter().heldCost > 0 {
		rival = owner.getFirstWaiter()
	}
	switch hasRoom := q.hasRoomFor(owner, cost); {
	case rival != nil && rival.heldCost >= heldCost && (!hasRoom || q.isLarge(heldCost+cost)):
		return Ticket{}, nil, q.refuseRequest(reason)
	case hasRoom:
		return q.issueTicket(owner, cost), nil, nil
	}
	queued := &waiter{cost: cost, heldCost: heldCost, queuedAt: time.Now(), flow: owner, done: make(chan struct{})}
	queued.element, owner.advancedAt = owner.waiters.PushFront(queued), queued.queuedAt
	q.waiterCount++
	q.updateAccount(owner)
	if rival != nil {
		rival.err = q.refuseRequest(reason)
		q.removeWaiter(rival)
		close(rival.done)
	}
	return Ticket{}, queued, nil
}

func (q *Queue) waitInQueue(ctx context.Context, queued *waiter) (Ticket, error) {
	var err error
	var timeout <-chan time.Time
	if q.MaxDelay > 0 {
		timer := time.NewTimer(q.MaxDelay)
		defer timer.Stop()
		timeout = timer.C
	}
	select {
	case <-queued.done:
		return queued.ticket, queued.err
	case <-timeout:
	case <-ctx.Done():
		err = ctx.Err()
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if queued.element == nil {
		return queued.ticket, queued.err
	}
	if err != nil {
		queued.flow.recordDeparture(true)
	}
	q.removeWaiter(queued)
	q.dispatchWaiters()
	if err == nil {
		err = q.refuseRequest("did not admit the request within " + q.MaxDelay.String())
	}
	return Ticket{}, err
}

func (q *Queue) admitOrEnqueue(flow Flow, cost int64, deadline time.Time) (Ticket, *waiter, error) {
	q.lockAndExpire()
	defer q.mutex.Unlock()
	if err := q.CheckCost(cost); err != nil {
		return Ticket{}, nil, err
	}
	owner := q.openAccount(flow)
	if cost == 0 || owner.waiters.Len() == 0 && q.hasRoomFor(owner, cost) {
		return q.issueTicket(owner, cost), nil, nil
	}
	defer q.updateAccount(owner)
	queued := &waiter{cost: cost, queuedAt: time.Now(), flow: owner}
	if q.isAdaptive || q.isNewestFirst(owner, queued.queuedAt) {
		queued.deadline = deadline
	} else if q.MaxDelay > 0 {
		queued.deadline = deadline
		if delay := q.estimateDelay(queued); delay > q.MaxDelay/2 || queued.missesDeadline(queued.queuedAt.Add(delay+owner.holdTime)) {
			return Ticket{}, nil, q.refuseRequest("has a delay of " + delay.Round(time.Millisecond).String())
		}
	}
	if owner.waiters.Len() == 0 {
		owner.advancedAt = queued.queuedAt
	}
	queued.done, queued.element = make(chan struct{}), owner.waiters.PushBack(queued)
	q.waiterCount++
	q.setExpiryTimer()
	return Ticket{}, queued, nil
}

// estimateDelay returns how long the first waiter of arrival's flow has waited. If it is longer, it
// returns how long the next waiter of the principal or of the queue has been the first of its flow,
// provided that it ranks ahead. The backlog of another flow does not delay arrival, and does not count.
func (q *Queue) estimateDelay(arrival *waiter) (delay time.Duration) {
	owner, principal := arrival.flow, arrival.flow.principal
	rank := computeRank(arrival.cost, owner.heldCost)
	if owner.waiters.Len() > 0 {
		delay = arrival.queuedAt.Sub(owner.getFirstWaiter().queuedAt)
	}
	if flows := principal.waitingFlows; len(flows) > 0 && flows[0].rank <= rank {
		delay = max(delay, arrival.queuedAt.Sub(flows[0].advancedAt))
	}
	if principals := q.waitingPrincipals; len(principals) > 0 && principals[0].rank <= rank+principal.heldCost {
		delay = max(delay, arrival.queuedAt.Sub(principals[0].waitingFlows[0].advancedAt))
	}
	return delay
}

func (q *Queue) removeWaiter(removed *waiter) {
	if removed.element.Prev() == nil {
		removed.flow.advancedAt = time.Now()
	}
	removed.flow.waiters.Remove(removed.element)
	removed.element = nil
	q.waiterCount--
	q.updateAccount(removed.flow)
}

// dispatchWaiters admits waiters in order of rank. If the first has no room, none has.
func (q *Queue) dispatchWaiters() {
	for len(q.waitingPrincipals) > 0 && q.hasRoom(q.waitingPrincipals[0].rank) {
		owner, now := q.waitingPrincipals[0].waitingFlows[0], time.Now()
		next := q.getNextWaiter(owner, now)
		// A Controller tries every waiter that has half of its time left, or a long holdTime would never be measured again.
		isLate := next.missesDeadline(now.Add(owner.holdTime)) && (!q.isAdaptive || next.missesDeadline(now.Add(now.Sub(next.queuedAt))))
		if owner.recordDeparture(isLate && q.isAdaptive); isLate {
			next.err = q.refuseRequest("delayed the request until it could not meet its deadline")
		} else {
			q.sequence++
			owner.sequence, owner.principal.sequence = q.sequence, q.sequence
			next.ticket, next.admittedAt = q.issueTicket(owner, next.cost), now
			next.ticket.waiter = next
		}
		q.removeWaiter(next)
		close(next.done)
	}
}

// setExpiryTimer expires tickets while requests wait and no other arrives.
func (q *Queue) setExpiryTimer() {
	if !q.HasExpiry || q.expiryTimer != nil || q.waiterCount == 0 {
		return
	}
	q.expiryTimer = time.AfterFunc(q.getExpiryPeriod()-time.Since(q.periodStart), func() {
		q.lockAndExpire()
		defer q.mutex.Unlock()
		q.expiryTimer = nil
		q.setExpiryTimer()
	})
}
