package disk

import (
	"context"
	"errors"
)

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
	if g.IsStalled() || !g.tasks.Start(func(context.Context) {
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
