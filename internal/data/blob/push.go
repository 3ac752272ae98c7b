package blob

import (
	"slices"

	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
)

// maxRelayedBatchBytes bounds the decompressed batches of one page of the feed.
const maxRelayedBatchBytes = 16 << 20

// pushBatch sends the stored form of a batch to the targets that are not among its holders. It ignores errors, and
// omits a large batch, since a reader fetches what it lacks.
func (c *Client) pushBatch(batchID uint64, stored []byte, holderIDs []topology.NodeID) {
	if c.ListPushTargets == nil || len(stored) > maxBundleLaneBytes {
		return
	}
	for _, id := range c.ListPushTargets() {
		if id != c.env.NodeID && !slices.Contains(holderIDs, id) {
			_ = pushMethod.Send(c.env.Peers.GetPeer(id), &blobpb.PushRequest{BatchId: batchID, Batch: stored})
		}
	}
}

// handlePush decompresses the batch, which keeps that work off the relay's routing goroutine.
func (h *Holder) handlePush(request *blobpb.PushRequest) {
	if getDecompressedBytes(request.Batch) > maxCachedBatchBytes {
		return
	}
	if batch, err := decompressBatch(request.Batch); err == nil {
		reader := batchReader{body: batch[batchHeaderBytes:]}
		h.cache.insertIndexedBatch(request.BatchId, batch, reader.listPositions())
	}
}

// FindCachedBundles implements feed.BundleCache. It verifies no hash. A nil Holder has no bundles.
// It omits the bundles after the batch that brings their decompressed size to maxRelayedBatchBytes.
func (h *Holder) FindCachedBundles(refs []object.BundleRef) [][]byte {
	if h == nil {
		return nil
	}
	if h.cache.relayLimitBytes.Load() == 0 {
		h.cache.relayLimitBytes.Store(min(h.env.GetMemoryBytes()/relayMemoryDivisor, maxRelayCacheBytes))
	}
	bundles := make([][]byte, len(refs))
	// The leader interleaves the records of several batches, and a new reader would scan its batch from the start.
	readers, retainedBytes := map[uint64]*batchReader{}, 0
	var reader *batchReader
	for index, ref := range refs {
		if index == 0 || ref.Batch != refs[index-1].Batch {
			reader = readers[ref.Batch.BatchID]
		}
		if reader == nil {
			if retainedBytes >= maxRelayedBatchBytes {
				break
			}
			// The reader of an absent or malformed batch finds nothing.
			reader = &batchReader{}
			if batch, _ := h.cache.findBatch(ref.Batch.BatchID); batch != nil {
				*reader, _ = h.cache.openBatch(ref.Batch.BatchID, batch)
			}
			readers[ref.Batch.BatchID], retainedBytes = reader, retainedBytes+len(reader.body)
		}
		bundles[index] = reader.findBundle(ref.Index)
	}
	return bundles
}
