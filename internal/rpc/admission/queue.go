package admission

import (
	"cmp"
	"math"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
)

const (
	expiryPeriod = 50 * time.Millisecond
	// A ticket that holds under 1/largeTicketDivisor of the capacity does not keep a waiter from its room.
	largeTicketDivisor = 256
)

// Queue limits the total cost of the work in progress. Its exported fields are set before its first use.
type Queue struct {
	// Name is the resource, as errors name it.
	Name     string
	Capacity int64
	// MaxDelay bounds the wait for admission, unless it is 0.
	MaxDelay time.Duration
	// HasExpiry makes work stop counting after 50 to 100 ms, so that work which waits for one failed
	// shard cannot keep out the rest. It suits processor time, and not memory.
	HasExpiry bool
	// MinExpiry, unless it is 0, replaces those 50 ms.
	MinExpiry time.Duration
	// isAdaptive marks the Queue of a Controller, which changes Capacity and MinExpiry under mutex. All its costs are 1.
	isAdaptive bool
	// finishPeriod, if set, runs under mutex before the tickets of a period expire.
	finishPeriod func()

	mutex    sync.Mutex
	heldCost int64
	// Only the work of this period and the one before counts. Without HasExpiry the period stays 0.
	period      uint64
	periodStart time.Time
	expiryTimer *time.Timer

	principals, flows accountTable
	waitingPrincipals accountHeap
	sequence          uint64
	waiterCount       int
	refusalCount      uint64
}

// Ticket is admitted work. Its owner passes it to Release once. The zero value holds nothing.
type Ticket struct {
	flow   *account
	cost   int64
	period uint64
	// waiter is nil unless the work had to wait.
	waiter *waiter
}

// GetCost returns the cost that the ticket holds.
func (t Ticket) GetCost() int64 { return t.cost }

// Usage is the state of a Queue, for metrics.
type Usage struct {
	Capacity     int64
	HeldCost     int64
	WaiterCount  int
	RefusalCount uint64
}

// GetUsage returns the current usage.
func (q *Queue) GetUsage() Usage {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return Usage{Capacity: q.Capacity, HeldCost: q.heldCost, WaiterCount: q.waiterCount, RefusalCount: q.refusalCount}
}

// GetMaxCost returns the highest cost of one ticket. A higher one fails with TooLarge.
func (q *Queue) GetMaxCost() int64 { return max(1, q.Capacity*3/4) }

// CheckCost returns TooLarge if no ticket can hold cost.
func (q *Queue) CheckCost(cost int64) error {
	if cost <= q.GetMaxCost() {
		return nil
	}
	return errcode.New(errcode.TooLarge, "the request needs at least %d %s; with this node's memory, the limit for one request is %d", cost, q.Name, q.GetMaxCost())
}

// AdmitAtOnce counts work that must neither wait nor fail. It requires HasExpiry.
func (q *Queue) AdmitAtOnce(flow Flow, cost int64) Ticket {
	q.lockAndExpire()
	defer q.mutex.Unlock()
	return q.issueTicket(q.openAccount(flow), cost)
}

// TryAdmit is WaitForAdmission for work that cannot wait.
func (q *Queue) TryAdmit(flow Flow, cost int64) (ticket Ticket, err error) {
	err = q.TryGrow(&ticket, flow, cost)
	return ticket, err
}

// TryGrow adds cost to ticket without waiting, and moves it to flow. After an error it is unchanged.
func (q *Queue) TryGrow(ticket *Ticket, flow Flow, cost int64) error {
	q.lockAndExpire()
	defer q.mutex.Unlock()
	if err := q.CheckCost(ticket.cost + cost); err != nil {
		return err
	}
	owner := q.openAccount(flow)
	if !q.hasRoomFor(owner, cost) || owner.waiters.Len() > 0 && q.isLarge(ticket.cost+cost) {
		q.updateAccount(owner)
		return q.refuseRequest("has no room for the request within the caller's share")
	}
	q.mergeTickets(ticket, q.issueTicket(owner, cost))
	return nil
}

// Release ends admitted work.
func (q *Queue) Release(ticket Ticket) {
	if ticket.cost == 0 {
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isExpired(ticket) {
		return
	}
	if ticket.waiter != nil {
		holdTime := time.Since(ticket.waiter.admittedAt)
		ticket.flow.holdTime += (min(holdTime, cmp.Or(q.MaxDelay, holdTime)) - ticket.flow.holdTime) / 4
	}
	q.addCost(ticket.flow, ticket.period, -ticket.cost)
	q.dispatchWaiters()
}

// HasWaiters reports whether a request of flow is waiting, so that a holder can release early.
func (q *Queue) HasWaiters(flow Flow) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	owner := q.flows.accounts[flow.getKey()]
	return owner != nil && owner.waiters.Len() > 0
}

func (q *Queue) isLarge(cost int64) bool { return cost >= q.Capacity/largeTicketDivisor }

func (q *Queue) getExpiryPeriod() time.Duration { return cmp.Or(q.MinExpiry, expiryPeriod) }

func (q *Queue) lockAndExpire() {
	if !q.HasExpiry {
		q.mutex.Lock()
		return
	}
	now := time.Now()
	q.mutex.Lock()
	if now.Sub(q.periodStart) < q.getExpiryPeriod() {
		return
	}
	if q.finishPeriod != nil {
		q.finishPeriod()
	}
	q.period, q.periodStart = q.period+1, now
	for _, owner := range q.flows.accounts {
		q.addCost(owner, q.period, -owner.periodCosts[q.period%2])
	}
	q.dispatchWaiters()
}

// The remaining methods require q.mutex.

func (q *Queue) isExpired(ticket Ticket) bool { return q.period-ticket.period >= 2 }

func (q *Queue) refuseRequest(reason string) error {
	q.refusalCount++
	return &errcode.Error{Code: errcode.Overloaded, Message: "the queue for " + q.Name + " " + reason + "; retry later"}
}

func (q *Queue) hasRoom(rank int64) bool {
	return q.heldCost+rank/reserveDivisor <= q.Capacity
}

func (q *Queue) hasRoomFor(owner *account, cost int64) bool {
	return q.hasRoom(computeRank(cost, owner.heldCost+owner.principal.heldCost))
}

func (q *Queue) issueTicket(owner *account, cost int64) Ticket {
	q.addCost(owner, q.period, cost)
	return Ticket{flow: owner, cost: cost, period: q.period}
}

// mergeTickets adds a new ticket to an earlier one of the same flow, which takes the new one's period.
func (q *Queue) mergeTickets(ticket *Ticket, added Ticket) {
	if added.cost == 0 {
		return
	}
	if ticket.cost > 0 && !q.isExpired(*ticket) {
		q.addCost(added.flow, added.period, ticket.cost)
		q.addCost(ticket.flow, ticket.period, -ticket.cost)
		added.cost += ticket.cost
	}
	*ticket = added
}

// openAccount returns the account of flow. The caller must add a cost or call updateAccount.
func (q *Queue) openAccount(flow Flow) *account {
	owner, isAdded := q.flows.findOrAdd(flow.getKey())
	if isAdded {
		owner.principal, _ = q.principals.findOrAdd(flow.principal)
		owner.principal.flowCount++
	}
	return owner
}

// addCost counts what AdmitAtOnce adds beyond the share of a flow or a principal against that account
// alone, so that it cannot keep out the others.
func (q *Queue) addCost(owner *account, period uint64, cost int64) {
	flowShare, principalShare := int64(math.MaxInt64), int64(math.MaxInt64)
	// The shares of a Controller change while its tickets are held, so it counts them in full.
	if q.HasExpiry && !q.isAdaptive {
		flowShare, principalShare = q.Capacity-q.Capacity*2/(reserveDivisor+2), q.Capacity-q.Capacity/(reserveDivisor+1)
	}
	owner.periodCosts[period%2] += cost
	q.heldCost += owner.principal.addHeldCost(owner.addHeldCost(cost, flowShare), principalShare)
	q.updateAccount(owner)
}

// updateAccount restores the order of the heaps after a change to a flow, and removes idle accounts.
func (q *Queue) updateAccount(owner *account) {
	principal := owner.principal
	q.sequence++
	if owner.waiters.Len() > 0 {
		principal.waitingFlows.setRank(owner, computeRank(owner.getFirstWaiter().cost, owner.heldCost), q.sequence)
	} else {
		principal.waitingFlows.removeAccount(owner)
	}
	if len(principal.waitingFlows) > 0 {
		q.waitingPrincipals.setRank(principal, principal.waitingFlows[0].rank+principal.heldCost, q.sequence)
	} else {
		q.waitingPrincipals.removeAccount(principal)
	}
	if owner.waiters.Len() == 0 && owner.heldCost == 0 {
		q.flows.removeAccount(owner)
		if principal.flowCount--; principal.flowCount == 0 {
			q.principals.removeAccount(principal)
		}
	}
}
