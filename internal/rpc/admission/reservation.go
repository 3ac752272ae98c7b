package admission

import (
	"context"
	"sync"
)

// A reservation may wait for more only while it holds under 1/waitingShareDivisor of the capacity.
// Larger ones would wait for each other.
const waitingShareDivisor = 256

// Reservation is the memory of one request, from before it is read until its response has been sent.
// It is the request's context, so that code which is about to allocate can call ReserveMemory.
type Reservation struct {
	context.Context
	// Queue counts bytes, and has no expiry.
	Queue *Queue

	mutex      sync.Mutex
	flow       Flow
	ticket     Ticket
	isReleased bool
}

type reservationKey struct{}

// Value implements context.Context.
func (r *Reservation) Value(key any) any {
	if key == (reservationKey{}) {
		return r
	}
	return r.Context.Value(key)
}

// Open reserves the first byteCount in flow, without waiting.
func (r *Reservation) Open(flow Flow, byteCount int64) (err error) {
	r.flow = flow
	r.ticket, err = r.Queue.TryAdmit(flow, byteCount)
	return err
}

// TryGrow adds byteCount without waiting.
func (r *Reservation) TryGrow(byteCount int64) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isReleased {
		return context.Canceled
	}
	return r.Queue.TryGrow(&r.ticket, r.flow, byteCount)
}

// GetBytes returns the reserved memory.
func (r *Reservation) GetBytes() int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.ticket.cost
}

// Release frees the reservation, which cannot grow afterwards.
func (r *Reservation) Release() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.Queue.Release(r.ticket)
	r.ticket, r.isReleased = Ticket{}, true
}

// ReserveMemory adds byteCount to the reservation of ctx, if it has one, and moves all of it to the
// flow of key. The caller allocates only after a success. The errors are those of WaitForAdmission.
func ReserveMemory(ctx context.Context, key string, byteCount int64) error {
	r, _ := ctx.Value(reservationKey{}).(*Reservation)
	if r == nil {
		return nil
	}
	r.mutex.Lock()
	r.flow.prefix = NewFlow("", key).prefix
	flow, heldBytes := r.flow, r.ticket.cost
	r.mutex.Unlock()
	if heldBytes >= r.Queue.Capacity/waitingShareDivisor || heldBytes+byteCount > r.Queue.GetMaxCost() {
		return r.TryGrow(byteCount)
	}
	added, err := r.Queue.WaitForAdmission(ctx, flow, byteCount)
	if err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isReleased {
		r.Queue.Release(added)
		return context.Canceled
	}
	r.Queue.mutex.Lock()
	defer r.Queue.mutex.Unlock()
	r.Queue.mergeTickets(&r.ticket, added)
	return nil
}
