package disk

import (
	"context"
	"errors"
	"time"
)

// readerLifetime is how long a goroutine of RunRead accepts further reads.
const readerLifetime = time.Second

// ErrStalled reports a read that was abandoned because the disk stalled.
var ErrStalled = errors.New("the disk is stalled")

// RunRead returns the result of read, or ErrStalled as soon as the disk becomes stalled. read then
// continues on another goroutine, so it must own its buffers and keep its files open itself.
//
// A read that begins on a stalled disk is not abandoned. Its caller could have used another node.
func RunRead[T any](g *Guard, read func() (T, error)) (T, error) {
	if g == nil {
		return read()
	}
	var zero, value T
	var err error
	stalled, finished := *g.nextStall.Load(), make(chan struct{})
	if g.IsStalled() || !g.startRead(func() {
		value, err = read()
		close(finished)
	}) {
		return read()
	}
	select {
	case <-finished:
		return value, err
	case <-stalled:
		return zero, ErrStalled
	}
}

// startRead returns false after Stop. It reuses goroutines, since growing a new stack costs as much as a cached read.
func (g *Guard) startRead(read func()) bool {
	select {
	case g.reads <- read:
		return true
	default:
	}
	return g.tasks.Start(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, readerLifetime)
		defer cancel()
		for next := read; ; {
			next()
			select {
			case next = <-g.reads:
			case <-ctx.Done():
				return
			}
		}
	})
}
