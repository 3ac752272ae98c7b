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

// transferBudget is the memory of the transfers in flight.
type transferBudget struct {
	available  *semaphore.Weighted
	totalBytes int64
}

func (o Options) newTransferBudget() *transferBudget {
	totalBytes := int64(o.getWorkerCount()) * workerMemoryBytes
	return &transferBudget{semaphore.NewWeighted(totalBytes), totalBytes}
}

// acquireMemory waits also after a cancellation, so that no transfer is skipped without an error.
func (b *transferBudget) acquireMemory(memoryBytes int64) (release func()) {
	memoryBytes = min(max(memoryBytes, minTransferMemoryBytes), b.totalBytes)
	_ = b.available.Acquire(context.Background(), memoryBytes)
	return func() { b.available.Release(memoryBytes) }
}

// runTransfers calls dispatch, waits for its tasks, and returns the first error.
func (o Options) runTransfers(ctx context.Context, dispatch func(ctx context.Context, submit transferSubmitter) error) error {
	group, ctx := errgroup.WithContext(ctx)
	budget := o.newTransferBudget()
	group.Go(func() error {
		return dispatch(ctx, func(memoryBytes int64, task func() error) {
			release := budget.acquireMemory(memoryBytes)
			group.Go(func() error {
				defer release()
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
