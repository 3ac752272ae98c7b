package controller

import (
	"context"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/lifetime"
)

// sharedCall serves any number of callers with spaced runs of one operation. Each caller gets the result of a run that
// started after its arrival, so it observes its own changes. The zero value is usable.
type sharedCall[Result any] struct {
	mutex sync.Mutex
	// pending has yet to start, and latest has started.
	pending, latest *sharedRun[Result]
}

type sharedRun[Result any] struct {
	callerCount int
	cancel      context.CancelFunc
	startTime   time.Time
	// result and err are set when done is closed.
	done   chan struct{}
	result Result
	err    error
}

// runSpacing is the time from the start of a run to that of the next one.
type runSpacing struct {
	// afterEnd applies once the run has ended. A run that waits for a silent node thus delays the next by beforeEnd at most.
	afterEnd, beforeEnd time.Duration
}

// getResult returns a result that the caller must not modify. A run is canceled once its last caller has left, and that caller waits for its end.
func (s *sharedCall[Result]) getResult(ctx context.Context, spacing runSpacing, operation func(context.Context) (Result, error)) (result Result, err error) {
	s.mutex.Lock()
	if s.pending == nil {
		runContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
		s.pending = &sharedRun[Result]{cancel: cancel, done: make(chan struct{})}
		go s.executeRun(runContext, s.pending, s.latest, spacing, operation)
	}
	run := s.pending
	run.callerCount++
	s.mutex.Unlock()
	select {
	case <-run.done:
		return run.result, run.err
	case <-ctx.Done():
	}
	s.mutex.Lock()
	run.callerCount--
	isLast := run.callerCount == 0
	if isLast && s.pending == run {
		s.pending = nil
	}
	s.mutex.Unlock()
	if !isLast {
		return result, newAbandonedError(ctx)
	}
	run.cancel()
	<-run.done
	return run.result, run.err
}

func (s *sharedCall[Result]) executeRun(ctx context.Context, run, previous *sharedRun[Result], spacing runSpacing, operation func(context.Context) (Result, error)) {
	defer close(run.done)
	defer run.cancel()
	if previous != nil && lifetime.Sleep(ctx, spacing.afterEnd-time.Since(previous.startTime)) {
		if remaining := spacing.beforeEnd - time.Since(previous.startTime); remaining > 0 {
			select {
			case <-previous.done:
			case <-ctx.Done():
			case <-time.After(remaining):
			}
		}
	}
	s.mutex.Lock()
	hasCallers := s.pending == run
	if hasCallers {
		s.pending, s.latest, run.startTime = nil, run, time.Now()
	}
	s.mutex.Unlock()
	if run.err = newAbandonedError(ctx); hasCallers {
		run.result, run.err = operation(ctx)
	}
}

func newAbandonedError(ctx context.Context) error {
	return errcode.New(errcode.Unavailable, "the request ended (%v) while it waited for the leader's controller", ctx.Err())
}
