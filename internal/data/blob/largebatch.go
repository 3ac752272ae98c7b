package blob

import (
	"cmp"
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/heapsize"
	"github.com/palisade-docs/quire/internal/base/object"
)

// A larger node may have admitted a batch of which only a few copies fit into this node's memory. A caller
// therefore learns the size of a large batch first, and reserves it before it asks for the content.

const (
	// maxUnreservedBatchBytes is the size above which a batch is large.
	maxUnreservedBatchBytes = 8 << 20
	// A largeBatchBudget has the node's memory divided by largeBatchMemoryDivisor.
	largeBatchMemoryDivisor = 8
)

// largeBatchBudget bounds the large batches in memory. Serving and fetching have separate ones, so that two
// nodes never wait for each other.
type largeBatchBudget struct {
	semaphore *semaphore.Weighted
	capacity  int64
}

func newLargeBatchBudget(memoryBytes int64) largeBatchBudget {
	capacity := memoryBytes / largeBatchMemoryDivisor
	return largeBatchBudget{semaphore.NewWeighted(capacity), capacity}
}

// runReserved runs operation, which loads a batch of batchBytes. One that exceeds the capacity runs alone.
func (b largeBatchBudget) runReserved(ctx context.Context, batchBytes uint64, operation func() error) error {
	if batchBytes > maxUnreservedBatchBytes {
		cost := min(int64(batchBytes), b.capacity)
		if b.semaphore.Acquire(ctx, cost) != nil {
			return errcode.New(errcode.Unavailable, "the request ended while it was waiting for the memory for a batch of %d bytes", batchBytes)
		}
		defer b.semaphore.Release(cost)
		heapsize.PrepareAllocation(int(batchBytes))
	}
	return operation()
}

// getBatchBytes returns the stored plus the decompressed size of a batch, or 0 if the store lacks it.
func (s *batchStore) getBatchBytes(groupID, batchID uint64) uint64 {
	ref := object.BatchRef{GroupID: groupID, BatchID: batchID}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry := cmp.Or(s.entries[ref], s.damaged[ref])
	return uint64(entry.position.Length) + uint64(entry.decompressedBytes)
}

// exceedsBatchLimit interprets the max_batch_bytes of a request.
func exceedsBatchLimit(batchBytes, maxBatchBytes uint64) bool {
	return maxBatchBytes > 0 && batchBytes > maxBatchBytes
}
