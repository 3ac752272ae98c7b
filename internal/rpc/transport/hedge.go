package transport

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
)

// Hedge runs attempt for index 0, and starts the next index below candidateCount whenever an
// attempt fails or delay has passed since the last start. It returns the first success and cancels
// the other attempts. If none succeeds, it returns their errors joined in index order. No further
// attempt starts once ctx has ended.
//
// Attempt 0 runs on the calling goroutine, and Hedge waits for every attempt that it started.
// So attempt must return promptly when its context ends.
func Hedge[T any](ctx context.Context, candidateCount int, delay time.Duration, attempt func(ctx context.Context, index int) (T, error)) (T, error) {
	var zero T
	if candidateCount <= 0 {
		return zero, errcode.New(errcode.Unavailable, "no candidate is available for the request")
	}
	if candidateCount == 1 {
		return attempt(ctx, 0)
	}
	state := &hedgeState[T]{candidateCount: candidateCount, delay: delay, attempt: attempt, startedCount: 1}
	state.ctx, state.cancel = context.WithCancel(ctx)
	defer state.cancel()
	state.running.Add(1)
	state.mutex.Lock()
	state.timer = time.AfterFunc(delay, state.handleDelay)
	state.mutex.Unlock()

	state.runAttempts(0)
	state.running.Wait()
	state.timer.Stop()
	if state.hasSucceeded {
		return state.result, nil
	}
	return zero, errors.Join(state.errs...)
}

// hedgeState is one execution of Hedge. While further attempts may start, at least one is running.
type hedgeState[T any] struct {
	ctx            context.Context
	cancel         context.CancelFunc
	candidateCount int
	delay          time.Duration
	attempt        func(ctx context.Context, index int) (T, error)
	running        sync.WaitGroup

	mutex        sync.Mutex
	timer        *time.Timer
	startedCount int
	hasSucceeded bool
	result       T
	errs         []error
}

// runAttempts runs the attempt at index and, after each failure, the next unstarted one.
func (h *hedgeState[T]) runAttempts(index int) {
	defer h.running.Done()
	for hasNext := true; hasNext; {
		result, err := h.attempt(h.ctx, index)
		h.mutex.Lock()
		h.recordResultLocked(index, result, err)
		index, hasNext = h.claimNextLocked()
		h.mutex.Unlock()
	}
}

func (h *hedgeState[T]) recordResultLocked(index int, result T, err error) {
	switch {
	case h.hasSucceeded:
	case err == nil:
		h.hasSucceeded, h.result = true, result
		h.cancel()
	default:
		if h.errs == nil {
			h.errs = make([]error, h.candidateCount)
		}
		h.errs[index] = err
	}
}

func (h *hedgeState[T]) claimNextLocked() (index int, hasNext bool) {
	if h.startedCount == h.candidateCount || h.ctx.Err() != nil {
		return 0, false
	}
	h.startedCount++
	h.timer.Reset(h.delay)
	return h.startedCount - 1, true
}

// handleDelay runs on the timer's goroutine.
func (h *hedgeState[T]) handleDelay() {
	h.mutex.Lock()
	index, hasNext := h.claimNextLocked()
	if hasNext {
		h.running.Add(1)
	}
	h.mutex.Unlock()
	if hasNext {
		h.runAttempts(index)
	}
}
