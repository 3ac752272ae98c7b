package shard

import (
	"context"
	"time"
)

// lock is a mutex that may be held during I/O, and whose wait ends with a context.
type lock chan struct{}

func newLock() lock { return make(lock, 1) }

// run calls action while it holds the lock.
func (l lock) run(ctx context.Context, action func() error) error {
	select {
	case l <- struct{}{}:
		defer func() { <-l }()
		return action()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// signal wakes one loop. Signals that the loop has not received yet are merged.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) send() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// clear discards a pending signal.
func (s signal) clear() {
	select {
	case <-s:
	default:
	}
}

// wait returns when it has received a signal, timeout has passed or ctx has ended.
func (s signal) wait(ctx context.Context, timeout time.Duration) {
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case <-s:
	case <-timer.C:
	case <-ctx.Done():
	}
}
