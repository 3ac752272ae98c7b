package backup

import (
	"context"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/palisade-docs/quire"
)

// Transfers are limited by their memory and not by their number, since a file of 300 KB spends its time in round trips.
const (
	// workerMemoryBytes is the share of a pack. Each of Options.WorkerCount adds that much to the budget.
	workerMemoryBytes = 2 * maxPackBytes
	// minTransferMemoryBytes bounds the requests in flight.
	minTransferMemoryBytes = workerMemoryBytes / 8
	// workersPerStream is the share of a body of any size, which buffers several chunks.
	workersPerStream = 4
)

// transferSubmitter starts task once memoryBytes of the budget are free. Tasks start in the order of submission.
type transferSubmitter func(memoryBytes int64, task func() error)

func estimateStreamMemory(info *quire.ObjectInfo) int64 {
	return min(2*info.Size, workersPerStream*workerMemoryBytes)
}

// runTransfers calls dispatch, waits for its tasks, and returns the first error.
func (o Options) runTransfers(ctx context.Context, dispatch func(ctx context.Context, submit transferSubmitter) error) error {
	group, ctx := errgroup.WithContext(ctx)
	budgetBytes := int64(o.getWorkerCount()) * workerMemoryBytes
	budget := semaphore.NewWeighted(budgetBytes)
	group.Go(func() error {
		return dispatch(ctx, func(memoryBytes int64, task func() error) {
			memoryBytes = min(max(memoryBytes, minTransferMemoryBytes), budgetBytes)
			// A task runs also after a cancellation, so that none is skipped without an error.
			_ = budget.Acquire(context.WithoutCancel(ctx), memoryBytes)
			group.Go(func() error {
				defer budget.Release(memoryBytes)
				return task()
			})
		})
	})
	return group.Wait()
}

// runWorkers is runTransfers for tasks of which Options.WorkerCount run at a time.
func (o Options) runWorkers(ctx context.Context, dispatch func(ctx context.Context, submit func(task func() error)) error) error {
	return o.runTransfers(ctx, func(ctx context.Context, submit transferSubmitter) error {
		return dispatch(ctx, func(task func() error) { submit(workerMemoryBytes, task) })
	})
}
