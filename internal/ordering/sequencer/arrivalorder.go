package sequencer

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/ordering/sequencer/sequencerpb"
)

// recentTicketCount covers over two seconds at 100,000 commits/s. A ticket that is overwritten early costs one timeout.
const recentTicketCount = 1 << 18

// anyArrival is awaited by a proposal whose predecessors have arrived. It has one record, and an entry of its own
// would cost a sync, and delay the next batch.
const anyArrival = 0

// arrivalOrder holds a proposal at the leader until the commits that it should follow have arrived, so that it enters
// the log directly behind them. It is advisory: the order only avoids aborts. See journal/arrival-order.md.
type arrivalOrder struct {
	mutex sync.Mutex
	// recent is a direct-mapped set of the tickets that have arrived.
	recent []uint64
	// waiters has the held proposals by the ticket that they await, or under anyArrival.
	waiters map[uint64][]*heldProposal
}

type heldProposal struct {
	order  *sequencerpb.Order
	submit func()
	// awaitedTicket is its key in waiters.
	awaitedTicket uint64
	// submitted is closed after the call of submit.
	submitted chan struct{}
}

// getSlot requires the mutex.
func (o *arrivalOrder) getSlot(ticket uint64) *uint64 {
	if o.recent == nil {
		o.recent, o.waiters = make([]uint64, recentTicketCount), map[uint64][]*heldProposal{}
	}
	return &o.recent[ticket*0x9e3779b97f4a7c15>>32%recentTicketCount]
}

// submitInOrder returns after submit has given a proposal its position in an entry. That happens when the predecessors of
// order have arrived, its timeout has passed or ctx has ended. submit must not block, and may run on another goroutine.
func (o *arrivalOrder) submitInOrder(ctx context.Context, order *sequencerpb.Order, submit func()) {
	own := &heldProposal{order: order, submit: submit, submitted: make(chan struct{})}
	if len(order.GetPredecessors()) > 0 {
		select {
		case <-own.submitted:
			return
		case <-time.After(o.holdProposal(own)):
		case <-ctx.Done():
		}
		if !o.removeProposal(own) {
			<-own.submitted
			return
		}
	}
	for released := []*heldProposal{own}; len(released) > 0; released = o.recordArrival(released[0], released[1:]) {
		released[0].submit()
		close(released[0].submitted)
	}
}

func (o *arrivalOrder) holdProposal(held *heldProposal) (timeout time.Duration) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.addWaiter(held, o.findMissingPredecessor(held.order)); held.awaitedTicket == anyArrival {
		return entryInterval
	}
	return time.Duration(held.order.TimeoutUs) * time.Microsecond
}

// addWaiter requires the mutex.
func (o *arrivalOrder) addWaiter(held *heldProposal, ticket uint64) {
	held.awaitedTicket, o.waiters[ticket] = ticket, append(o.waiters[ticket], held)
}

// findMissingPredecessor returns anyArrival if each predecessor has arrived, or itself awaits order. One of those two must
// abort in any order. It requires the mutex.
func (o *arrivalOrder) findMissingPredecessor(order *sequencerpb.Order) uint64 {
	for _, predecessor := range order.Predecessors {
		isAwaitedByPredecessor := func(ticket uint64) bool {
			return slices.ContainsFunc(o.waiters[ticket], func(other *heldProposal) bool { return slices.Contains(other.order.Tickets, predecessor) })
		}
		if *o.getSlot(predecessor) != predecessor && !slices.ContainsFunc(order.Tickets, isAwaitedByPredecessor) {
			return predecessor
		}
	}
	return anyArrival
}

// removeProposal returns false if another goroutine has released held.
func (o *arrivalOrder) removeProposal(held *heldProposal) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	waiters := o.waiters[held.awaitedTicket]
	index := slices.Index(waiters, held)
	if index >= 0 {
		if o.waiters[held.awaitedTicket] = slices.Delete(waiters, index, index+1); len(waiters) == 1 {
			delete(o.waiters, held.awaitedTicket)
		}
	}
	return index >= 0
}

// recordArrival appends the proposals that may follow submitted to released.
func (o *arrivalOrder) recordArrival(submitted *heldProposal, released []*heldProposal) []*heldProposal {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, ticket := range submitted.order.GetTickets() {
		*o.getSlot(ticket) = ticket
		for _, held := range o.takeWaiters(ticket) {
			o.addWaiter(held, o.findMissingPredecessor(held.order))
		}
	}
	return append(released, o.takeWaiters(anyArrival)...)
}

// takeWaiters requires the mutex.
func (o *arrivalOrder) takeWaiters(ticket uint64) []*heldProposal {
	defer delete(o.waiters, ticket)
	return o.waiters[ticket]
}
