package lifetime

import (
	"context"
	"time"
)

// Signal wakes one loop. Signals that the loop has not received yet are merged.
type Signal chan struct{}

// NewSignal returns a Signal that is not pending.
func NewSignal() Signal { return make(Signal, 1) }

// Send never blocks.
func (s Signal) Send() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Clear discards a pending signal.
func (s Signal) Clear() {
	select {
	case <-s:
	default:
	}
}

// Wait returns true on a signal, and false when ctx has ended.
func (s Signal) Wait(ctx context.Context) bool {
	select {
	case <-s:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// WaitWithTimeout is Wait that also returns true after timeout.
func (s Signal) WaitWithTimeout(ctx context.Context, timeout time.Duration) bool {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-s:
	case <-timer.C:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
