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

// arrivalOrder holds a proposal at the leader until the commits that it should follow have arrived, so that it enters
// the log directly behind them. It is advisory: the order only avoids aborts. See journal/arrival-order.md.
type arrivalOrder struct {
	mutex sync.Mutex
	// recent is a direct-mapped set of the tickets that have arrived.
	recent []uint64
	// waiters has the held proposals by the ticket that they await.
	waiters map[uint64][]*heldProposal
}

type heldProposal struct {
	tickets  []uint64
	released chan struct{}
}

// getSlot requires the mutex.
func (o *arrivalOrder) getSlot(ticket uint64) *uint64 {
	if o.recent == nil {
		o.recent, o.waiters = make([]uint64, recentTicketCount), map[uint64][]*heldProposal{}
	}
	return &o.recent[ticket*0x9e3779b97f4a7c15>>32%recentTicketCount]
}

// waitForPredecessors returns when the predecessors of order have arrived, its timeout has passed or ctx has ended.
func (o *arrivalOrder) waitForPredecessors(ctx context.Context, order *sequencerpb.Order) {
	if len(order.GetPredecessors()) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, time.Duration(order.TimeoutUs)*time.Microsecond)
	defer cancel()
	for _, predecessor := range order.Predecessors {
		if held := o.holdProposal(order.Tickets, predecessor); held != nil {
			select {
			case <-held.released:
			case <-ctx.Done():
				o.removeProposal(held, predecessor)
				return
			}
		}
	}
}

// holdProposal returns nil if predecessor has arrived, or itself awaits one of tickets. One of those two must abort in any order.
func (o *arrivalOrder) holdProposal(tickets []uint64, predecessor uint64) *heldProposal {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if *o.getSlot(predecessor) == predecessor {
		return nil
	}
	for _, ticket := range tickets {
		if slices.ContainsFunc(o.waiters[ticket], func(other *heldProposal) bool { return slices.Contains(other.tickets, predecessor) }) {
			return nil
		}
	}
	held := &heldProposal{tickets: tickets, released: make(chan struct{})}
	o.waiters[predecessor] = append(o.waiters[predecessor], held)
	return held
}

func (o *arrivalOrder) removeProposal(held *heldProposal, predecessor uint64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.waiters[predecessor] = slices.DeleteFunc(o.waiters[predecessor], func(other *heldProposal) bool { return other == held }); len(o.waiters[predecessor]) == 0 {
		delete(o.waiters, predecessor)
	}
}

// recordArrivals is called once the commits of tickets have their position in an entry.
func (o *arrivalOrder) recordArrivals(tickets []uint64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, ticket := range tickets {
		*o.getSlot(ticket) = ticket
		for _, held := range o.waiters[ticket] {
			close(held.released)
		}
		delete(o.waiters, ticket)
	}
}
