package blob

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/object"
)

const (
	// Batches of minOpenedBatchBytes, about 11 folder transactions, repay a goroutine.
	minOpenedBatchBytes = 16 << 10
	maxOpenedBatchBytes = compressionBufferBytes - batchHeaderBytes
	maxOpenedBatchCount = 32
)

// OpenedBundle is a result of object.OpenWholeBundle. It retains no other bundle.
type OpenedBundle struct {
	Bundle []byte
	Hash   object.BundleHash
}

type openedBatch struct {
	batchID    uint64
	getBundles func() []OpenedBundle
}

// openedBatches decompresses and hashes the latest batches while they are synced and certified, for a replica of all keys.
// That work would otherwise be a quarter of its serial apply loop. See journal/apply-costs.md.
type openedBatches struct {
	// isEnabled is set while the node's reads ask for all keys.
	isEnabled atomic.Bool

	mutex   sync.Mutex
	batches []openedBatch
}

// startOpening does nothing for a batch whose opening has started.
func (o *openedBatches) startOpening(tasks *lifetime.Group, batchID uint64, batch []byte) {
	if byteCount := max(len(batch), int(getDecompressedBytes(batch))); byteCount < minOpenedBatchBytes || byteCount > maxOpenedBatchBytes || !o.isEnabled.Load() || o.findBatch(batchID) != nil {
		return
	}
	getBundles := sync.OnceValue(func() []OpenedBundle { return openBundles(batch) })
	o.mutex.Lock()
	if o.batches = append(o.batches, openedBatch{batchID, getBundles}); len(o.batches) > maxOpenedBatchCount {
		o.batches = slices.Delete(o.batches, 0, 1)
	}
	o.mutex.Unlock()
	tasks.Start(func(context.Context) { getBundles() })
}

func (o *openedBatches) findBatch(batchID uint64) func() []OpenedBundle {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, batch := range slices.Backward(o.batches) {
		if batch.batchID == batchID {
			return batch.getBundles
		}
	}
	return nil
}

// openBundles returns the bundles of batch up to the first that it lacks.
func openBundles(batch []byte) []OpenedBundle {
	scratch := compressionBufferPool.Get().(*[compressionBufferBytes]byte)
	defer compressionBufferPool.Put(scratch)
	plain, err := decompressBatchInto(scratch[:0], batch)
	if err != nil {
		return nil
	}
	reader, _ := newBatchReader(plain)
	bundles := make([]OpenedBundle, 0, len(plain)>>10)
	for content := reader.findBundle(0); content != nil; content = reader.findBundle(uint32(len(bundles))) {
		if !object.IsSliced(content) {
			content = bytes.Clone(content)
		}
		bundle, hash := object.OpenWholeBundle(content)
		bundles = append(bundles, OpenedBundle{bundle, hash})
	}
	return bundles
}

// fillRun is bundleRun.fillFromBatch for a run without bundles. It sets all of them or none.
func (o *openedBatches) fillRun(run bundleRun) (isComplete bool) {
	getBundles := o.findBatch(run.refs[0].Batch.BatchID)
	if getBundles == nil {
		return false
	}
	opened, foundBytes := getBundles(), 0
	for index, ref := range run.refs {
		if int(ref.Index) >= len(opened) || opened[ref.Index].Bundle == nil || opened[ref.Index].Hash != ref.Hash {
			clear(run.bundles)
			return false
		}
		run.bundles[index] = opened[ref.Index].Bundle
		foundBytes += len(run.bundles[index])
	}
	run.remainingBytes.Add(-int64(foundBytes))
	return true
}
