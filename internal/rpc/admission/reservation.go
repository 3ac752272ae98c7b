package admission

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// Reservation is the memory of one request, from before it is read until its response has been sent.
// It is the request's context, so that code which is about to allocate can call ReserveMemory.
type Reservation struct {
	context.Context
	// Queue counts bytes, and has no expiry.
	Queue *Queue
	// ResponseFactor is the memory for each byte of a response's binary encoding.
	ResponseFactor int

	mutex      sync.Mutex
	flow       Flow
	ticket     Ticket
	isReleased bool
	// addedCost is a time.Duration.
	addedCost atomic.Int64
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

// OpenEmpty sets the flow of a reservation that most often stays empty.
func (r *Reservation) OpenEmpty(flow Flow) { r.flow = flow }

// OpenWithin is Open that waits for up to timeout.
func (r *Reservation) OpenWithin(timeout time.Duration, flow Flow, byteCount int64) (err error) {
	ctx, cancel := context.WithTimeout(r.Context, timeout)
	defer cancel()
	r.flow = flow
	if r.ticket, err = r.Queue.WaitForAdmission(ctx, flow, byteCount); errors.Is(err, context.DeadlineExceeded) {
		return r.Open(flow, byteCount)
	}
	return err
}

// Grow adds byteCount. Its errors are those of WaitForAdmission.
func (r *Reservation) Grow(ctx context.Context, byteCount int64) error {
	r.mutex.Lock()
	flow, heldBytes := r.flow, r.ticket.cost
	r.mutex.Unlock()
	return r.addTicket(r.Queue.waitToGrow(ctx, flow, max(heldBytes, 1), byteCount))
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

// ReserveMemory adds byteCount to the reservation of ctx, if it has one. The caller allocates only after
// a success. A reservation that is still small moves to the flow of key, and waits in order of arrival.
func ReserveMemory(ctx context.Context, key string, byteCount int64) error {
	r, _ := ctx.Value(reservationKey{}).(*Reservation)
	if r == nil {
		return nil
	}
	if heldBytes := r.GetBytes(); r.Queue.isLarge(heldBytes) || heldBytes+byteCount > r.Queue.GetMaxCost() {
		return r.Grow(ctx, byteCount)
	}
	r.mutex.Lock()
	r.flow.prefix = NewFlow("", key).prefix
	flow := r.flow
	r.mutex.Unlock()
	return r.addTicket(r.Queue.WaitForAdmission(ctx, flow, byteCount))
}

// ReserveAllocatedMemory is ReserveMemory for memory that the caller has already, and frees after an error.
// Only one request of a flow waits for it.
func ReserveAllocatedMemory(ctx context.Context, byteCount int64) error {
	if r, _ := ctx.Value(reservationKey{}).(*Reservation); r != nil {
		return r.Grow(ctx, byteCount)
	}
	return nil
}

// WithoutReservation returns a context under which no memory is reserved.
func WithoutReservation(ctx context.Context) context.Context {
	return context.WithValue(ctx, reservationKey{}, (*Reservation)(nil))
}

// AddCost records work of the request of ctx that its messages do not show, for the Scheduler.
func AddCost(ctx context.Context, cost time.Duration) {
	if r, _ := ctx.Value(reservationKey{}).(*Reservation); r != nil {
		r.addedCost.Add(int64(cost))
	}
}

// TakeCost returns and resets the sum of AddCost.
func TakeCost(ctx context.Context) time.Duration {
	if r, _ := ctx.Value(reservationKey{}).(*Reservation); r != nil {
		return time.Duration(r.addedCost.Swap(0))
	}
	return 0
}

// GetMaxRequestMemory returns the size above which the reservation of ctx fails with TooLarge.
func GetMaxRequestMemory(ctx context.Context) int {
	if r, _ := ctx.Value(reservationKey{}).(*Reservation); r != nil {
		return int(r.Queue.GetMaxCost())
	}
	return math.MaxInt
}

// GetReservedMemory returns the size of the reservation of ctx, or 0.
func GetReservedMemory(ctx context.Context) int {
	if r, _ := ctx.Value(reservationKey{}).(*Reservation); r != nil {
		return int(r.GetBytes())
	}
	return 0
}

// EstimateResponseMemory returns the memory that a response of byteCount takes on the protocol of ctx.
func EstimateResponseMemory(ctx context.Context, byteCount int) int {
	if r, _ := ctx.Value(reservationKey{}).(*Reservation); r != nil {
		return max(r.ResponseFactor, 1) * byteCount
	}
	return byteCount
}

func (r *Reservation) addTicket(added Ticket, err error) error {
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
