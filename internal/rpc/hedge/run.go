package hedge

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
)

// unbudgetedDelay is the age at which an attempt counts as failed, so that the next one needs no budget.
const unbudgetedDelay = 500 * time.Millisecond

// Hedger is the state that the calls of one kind share. The zero value is ready for use.
type Hedger struct {
	Policy
	budget Budget
}

// MayHedge reports whether another attempt may start beside a late one of the given age.
func (h *Hedger) MayHedge(age time.Duration) bool {
	return age >= max(unbudgetedDelay, 2*h.GetDelay()) || h.budget.TakeAttempt()
}

// RecordSuccess takes the attempt that answered a call. allowance is as in Run.
func (h *Hedger) RecordSuccess(latency, allowance time.Duration) {
	h.RecordLatency(latency - allowance)
	h.budget.RecordSuccess()
}

// Run calls attempt for index 0, and for the next index below candidateCount whenever an attempt fails or the latest is late.
// allowance is the time that this call may need beyond others of its kind, for its bytes or for a wait that it requests.
// Run returns the first success and cancels the other attempts. If none succeeds, it returns their errors joined in
// index order. No further attempt starts once ctx has ended.
//
// Attempt 0 runs on the calling goroutine, and Run waits for every attempt that it started.
// So attempt must return promptly when its context ends.
func Run[T any](ctx context.Context, hedger *Hedger, candidateCount int, allowance time.Duration, attempt func(ctx context.Context, index int) (T, error)) (T, error) {
	var zero T
	if candidateCount <= 0 {
		return zero, errcode.New(errcode.Unavailable, "no candidate is available for the request")
	}
	if candidateCount == 1 {
		return attempt(ctx, 0)
	}
	state := &runState[T]{hedger: hedger, candidateCount: candidateCount, allowance: allowance, attempt: attempt, startedCount: 1, latestStartTime: time.Now()}
	state.ctx, state.cancel = context.WithCancel(ctx)
	defer state.cancel()
	state.running.Add(1)
	state.mutex.Lock()
	state.timer = time.AfterFunc(hedger.GetDelay()+allowance, state.handleDelay)
	state.mutex.Unlock()

	state.runAttempts(0)
	state.running.Wait()
	state.timer.Stop()
	if state.hasSucceeded {
		return state.result, nil
	}
	return zero, errors.Join(state.errs...)
}

// runState is one execution of Run. While further attempts may start, at least one is running.
type runState[T any] struct {
	ctx            context.Context
	cancel         context.CancelFunc
	hedger         *Hedger
	candidateCount int
	allowance      time.Duration
	attempt        func(ctx context.Context, index int) (T, error)
	running        sync.WaitGroup

	mutex           sync.Mutex
	timer           *time.Timer
	startedCount    int
	latestStartTime time.Time
	hasSucceeded    bool
	result          T
	errs            []error
}

// runAttempts runs the attempt at index and, after each failure, the next unstarted one.
func (r *runState[T]) runAttempts(index int) {
	defer r.running.Done()
	for hasNext := true; hasNext; {
		startTime := time.Now()
		result, err := r.attempt(r.ctx, index)
		r.mutex.Lock()
		r.recordResultLocked(index, result, err, startTime)
		if hasNext = r.hasCandidateLocked(); hasNext {
			index = r.claimNextLocked()
		}
		r.mutex.Unlock()
	}
}

func (r *runState[T]) recordResultLocked(index int, result T, err error, startTime time.Time) {
	switch {
	case r.hasSucceeded:
	case err == nil:
		r.hasSucceeded, r.result = true, result
		r.hedger.RecordSuccess(time.Since(startTime), r.allowance)
		r.cancel()
	default:
		if r.errs == nil {
			r.errs = make([]error, r.candidateCount)
		}
		r.errs[index] = err
	}
}

func (r *runState[T]) hasCandidateLocked() bool {
	return r.startedCount < r.candidateCount && r.ctx.Err() == nil
}

func (r *runState[T]) claimNextLocked() (index int) {
	r.startedCount, r.latestStartTime = r.startedCount+1, time.Now()
	r.timer.Reset(r.hedger.GetDelay() + r.allowance)
	return r.startedCount - 1
}

// handleDelay runs on the timer's goroutine.
func (r *runState[T]) handleDelay() {
	r.mutex.Lock()
	age := time.Since(r.latestStartTime) - r.allowance
	switch {
	case !r.hasCandidateLocked():
	case r.hedger.MayHedge(age):
		index := r.claimNextLocked()
		r.running.Add(1)
		defer r.runAttempts(index)
	default:
		r.timer.Reset(max(age, MinDelay))
	}
	r.mutex.Unlock()
}
