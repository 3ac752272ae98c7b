package gateway

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	// commitTimeout bounds a small commit. The timeouts of its stages add up to much more.
	commitTimeout = 4800 * time.Millisecond
	// prepareTimeout is the part of it before the commit joins a batch, which it cannot leave.
	prepareTimeout = commitTimeout - storeTimeout - 300*time.Millisecond

	maxSmallCommitBytes = 1 << 20
	maxSmallWriteCount  = 1000
)

// isSmallCommit reports whether the work of a request is bounded by its size, and that size is small.
func isSmallCommit(request *quirev1.CommitRequest, requestBytes int) bool {
	return requestBytes <= maxSmallCommitBytes && len(request.Writes) <= maxSmallWriteCount &&
		!slices.ContainsFunc(request.Writes, func(w *quirev1.Write) bool {
			return w.GetDelete().GetRecursive() || w.GetMove().GetRecursive() || w.GetCopy().GetRecursive()
		}) &&
		!slices.ContainsFunc(request.Reads, func(read *quirev1.ReadDependency) bool {
			_, isListing := read.GetTarget().(*quirev1.ReadDependency_Listing)
			return isListing
		})
}

// checkPrepareDeadline refuses a commit whose ctx has ended before its record was sent.
func checkPrepareDeadline(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return errcode.New(errcode.Unavailable, "the transaction was not ready for the log in time: %v", err)
	}
	return nil
}

// lazyDeadline is context.WithDeadline that sets no timer until Done is called. Most commits on a node
// with its own replica wait for nothing before they join a batch.
type lazyDeadline struct {
	parent   context.Context
	deadline time.Time

	once sync.Once
	// started is nil until the first call of Done.
	started atomic.Pointer[startedDeadline]
}

type startedDeadline struct {
	ctx    context.Context
	cancel context.CancelFunc
}

func (c *lazyDeadline) Deadline() (time.Time, bool) {
	if deadline, isSet := c.parent.Deadline(); isSet && deadline.Before(c.deadline) {
		return deadline, true
	}
	return c.deadline, true
}

func (c *lazyDeadline) Done() <-chan struct{} {
	c.once.Do(func() {
		ctx, cancel := context.WithDeadline(c.parent, c.deadline)
		c.started.Store(&startedDeadline{ctx, cancel})
	})
	return c.started.Load().ctx.Done()
}

func (c *lazyDeadline) Err() error {
	if c.started.Load() == nil && c.parent.Err() == nil && time.Now().Before(c.deadline) {
		return nil
	}
	c.Done()
	return c.started.Load().ctx.Err()
}

// Value lets a derived context attach to the started one, so that it needs no goroutine.
func (c *lazyDeadline) Value(key any) any {
	if started := c.started.Load(); started != nil {
		return started.ctx.Value(key)
	}
	return c.parent.Value(key)
}

// stopTimer ends the context if Done has been called.
func (c *lazyDeadline) stopTimer() {
	if started := c.started.Load(); started != nil {
		started.cancel()
	}
}
