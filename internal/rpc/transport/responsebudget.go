package transport

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

const (
	// The responses of one connection hold 1/connectionBudgetDivisor of their lane's budget, and at most
	// maxConnectionBudgetBytes, so that peers which have stopped reading leave capacity for the others.
	connectionBudgetDivisor  = 8
	maxConnectionBudgetBytes = 32 << 20
	// One response is charged at most 1/responseBudgetDivisor of its lane's budget.
	responseBudgetDivisor = 4
	// Charges are multiples of chargeUnitBytes, so that responses which differ only in their varints have the same.
	chargeUnitBytes = 4 << 10
)

// AsRepeatable marks a method whose handler may run again if its response exceeds 64 KiB and finds no capacity
// in the budget of SetPeerMemory. Every method of LaneBulk is repeatable.
func (m Method[Request, Response, RequestPointer, ResponsePointer]) AsRepeatable() Method[Request, Response, RequestPointer, ResponsePointer] {
	m.info.isRepeatable = true
	return m
}

// WithOptionalPayload marks a method whose handler calls ReserveResponse for a part of its response, and omits
// that part after an error. Its calls never wait for the budget.
func (m Method[Request, Response, RequestPointer, ResponsePointer]) WithOptionalPayload() Method[Request, Response, RequestPointer, ResponsePointer] {
	m.info.hasOptionalPayload = true
	return m
}

// byteBudget admits in order of arrival, so that small responses cannot starve a large one.
type byteBudget struct {
	*semaphore.Weighted
	capacity int64
}

func newByteBudget(capacity int64) byteBudget {
	return byteBudget{semaphore.NewWeighted(capacity), capacity}
}

// responseBudget bounds the unwritten responses of repeatable methods on one connection.
type responseBudget struct {
	lane, connection byteBudget
	waiterCount      atomic.Int32
}

// newResponseBudget returns nil if lane is the zero value.
func newResponseBudget(lane byteBudget) *responseBudget {
	if lane.capacity == 0 {
		return nil
	}
	// maxUnchargedPeerBytes covers the encoding of full chunks.
	return &responseBudget{lane: lane, connection: newByteBudget(min(lane.capacity/connectionBudgetDivisor, maxConnectionBudgetBytes) + maxUnchargedPeerBytes)}
}

// isLaneContended reports whether a call of any connection waits for the lane's budget. b may be nil.
func (b *responseBudget) isLaneContended() bool { return b != nil && !b.lane.TryAcquire(0) }

// responseReservation is the part of a responseBudget that one call holds.
type responseReservation struct {
	budget                     *responseBudget
	laneBytes, connectionBytes int64
}

func (b *responseBudget) computeCharges(responseBytes int64) (laneBytes, connectionBytes int64) {
	if responseBytes <= maxUnchargedPeerBytes {
		return 0, 0
	}
	responseBytes = (responseBytes + chargeUnitBytes - 1) / chargeUnitBytes * chargeUnitBytes
	return min(responseBytes, b.lane.capacity/responseBudgetDivisor), min(responseBytes, b.connection.capacity)
}

// tryResize makes the reservation cover exactly responseBytes. It is unchanged if that would require a wait.
func (r *responseReservation) tryResize(responseBytes int64) bool {
	laneBytes, connectionBytes := r.budget.computeCharges(responseBytes)
	laneGrowth, connectionGrowth := laneBytes-r.laneBytes, connectionBytes-r.connectionBytes
	switch {
	case laneGrowth == 0 && connectionGrowth == 0:
	case laneGrowth < 0 || connectionGrowth < 0:
		r.budget.lane.Release(-laneGrowth)
		r.budget.connection.Release(-connectionGrowth)
	case !r.budget.connection.TryAcquire(connectionGrowth):
		return false
	case !r.budget.lane.TryAcquire(laneGrowth):
		r.budget.connection.Release(connectionGrowth)
		return false
	}
	r.laneBytes, r.connectionBytes = laneBytes, connectionBytes
	return true
}

// waitForCapacity replaces the reservation with one for responseBytes. It fails only if ctx ends.
func (r *responseReservation) waitForCapacity(ctx context.Context, responseBytes int64) error {
	r.Release()
	laneBytes, connectionBytes := r.budget.computeCharges(responseBytes)
	if laneBytes == 0 {
		return nil
	}
	r.budget.waiterCount.Add(1)
	defer r.budget.waiterCount.Add(-1)
	if err := r.budget.connection.Acquire(ctx, connectionBytes); err != nil {
		return err
	}
	if err := r.budget.lane.Acquire(ctx, laneBytes); err != nil {
		r.budget.connection.Release(connectionBytes)
		return err
	}
	r.laneBytes, r.connectionBytes = laneBytes, connectionBytes
	return nil
}

func (r *responseReservation) Release() { r.tryResize(0) }

type reservationKey struct{}

type capacityError struct{ responseBytes int64 }

func (e capacityError) Error() string {
	return fmt.Sprintf("the budget has no capacity for a response of %d bytes", e.responseBytes)
}

// ReserveResponse charges a response before the handler of a repeatable method allocates it. The handler calls it
// on its own goroutine, and returns its error. It then runs again once there is capacity. See also WithOptionalPayload.
func ReserveResponse(ctx context.Context, responseBytes int) error {
	r, hasBudget := ctx.Value(reservationKey{}).(*responseReservation)
	if !hasBudget {
		return nil
	}
	if laneBytes, _ := r.budget.computeCharges(int64(responseBytes)); laneBytes > r.laneBytes && !r.tryResize(int64(responseBytes)) {
		return capacityError{int64(responseBytes)}
	}
	return nil
}

// invokeHandler returns a response that the reservation covers. Its size is unknown until the handler returns,
// so one that does not fit is discarded, and computed again once there is capacity for it.
func (r *responseReservation) invokeHandler(ctx context.Context, call *serverCall) (Message, error) {
	handler := call.handler
	ctx = context.WithValue(ctx, reservationKey{}, r)
	if handler.hasOptionalPayload {
		return call.invokeHandler(ctx)
	}
	var expectedBytes int64
	if !handler.isLongPoll && r.budget.waiterCount.Load() > 0 {
		// Under sustained overload, each handler would otherwise run twice.
		expectedBytes = handler.lastResponseBytes.Load()
	}
	for {
		if err := r.waitForCapacity(ctx, expectedBytes); err != nil {
			return nil, err
		}
		response, err := call.invokeHandler(ctx)
		if excess, isExcess := errors.AsType[capacityError](err); isExcess {
			expectedBytes = max(excess.responseBytes, 2*expectedBytes)
			continue
		} else if err != nil {
			r.Release()
			return nil, err
		}
		responseBytes := int64(response.SizeVT())
		if handler.lastResponseBytes.Store(responseBytes); r.tryResize(responseBytes) {
			return response, nil
		}
		// Doubling bounds the attempts for a response that grows meanwhile.
		expectedBytes = max(responseBytes, 2*expectedBytes)
	}
}
