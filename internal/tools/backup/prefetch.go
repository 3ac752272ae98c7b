package backup

import (
	"cmp"
	"context"
	"sync"
)

// tablePrefetchCount hides the latency of a remote storage.
const tablePrefetchCount = 64

// prefetchInOrder visits the result of read for each input in order, with up to prefetchCount reads ahead.
// It stops at the first error, and returns once no read is running.
func prefetchInOrder[Input, Result any](ctx context.Context, inputs []Input, prefetchCount int, read func(Input) (Result, error), visit func(Input, Result) error) error {
	var reads sync.WaitGroup
	defer reads.Wait()
	type outcome struct {
		result Result
		err    error
	}
	var pending []chan outcome
	for index, input := range inputs {
		for _, next := range inputs[index+len(pending) : min(index+prefetchCount, len(inputs))] {
			done := make(chan outcome, 1)
			pending = append(pending, done)
			reads.Go(func() {
				result, err := read(next)
				done <- outcome{result, err}
			})
		}
		first := <-pending[0]
		pending = pending[1:]
		err := cmp.Or(first.err, ctx.Err())
		if err == nil {
			err = visit(input, first.result)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
