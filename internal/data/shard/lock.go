package shard

import "context"

// lock is a mutex that may be held during I/O, and whose wait ends with a context.
type lock chan struct{}

func newLock() lock { return make(lock, 1) }

func (l lock) acquire() { l <- struct{}{} }
func (l lock) release() { <-l }

// run calls action while it holds the lock.
func (l lock) run(ctx context.Context, action func() error) error {
	select {
	case l <- struct{}{}:
		defer l.release()
		return action()
	case <-ctx.Done():
		return ctx.Err()
	}
}
