package builder

import (
	"context"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
)

const (
	minRetryDelay = 50 * time.Millisecond
	maxRetryDelay = 3200 * time.Millisecond
)

// semaphore bounds concurrent work, and may be held during I/O.
type semaphore chan struct{}

func (s semaphore) acquire(ctx context.Context) error {
	select {
	case s <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s semaphore) release() { <-s }

// channelMutex has capacity 1. Unlike a sync.Mutex, it lets simulated time pass while its holder waits for a disk.
type channelMutex chan struct{}

func (m channelMutex) Lock()   { m <- struct{}{} }
func (m channelMutex) Unlock() { <-m }

// backoff spaces the attempts of a failing loop. Its zero value is the state after a success.
type backoff struct {
	delay time.Duration
}

// sleep waits longer than it did the last time. It reports whether the delay has just reached its
// maximum, which is the moment for a single warning.
func (b *backoff) sleep(ctx context.Context) (isPersistent bool) {
	previous := b.delay
	b.delay = min(max(2*b.delay, minRetryDelay), maxRetryDelay)
	return lifetime.Sleep(ctx, b.delay) && b.delay == maxRetryDelay && previous != maxRetryDelay
}
