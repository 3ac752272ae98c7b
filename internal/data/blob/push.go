package blob

import (
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
)

// maxRelayedBatchBytes bounds the decompressed batches of one page of the feed.
const maxRelayedBatchBytes = 16 << 20

// wholePushDuration is how long a node pushes whole batches after it was asked for small bundles. The caller probably
// follows a substitute for its relay, and would otherwise fetch from the holders for each frame.
const wholePushDuration = 3 * time.Second

func (h *Holder) wasRecentlyAskedForBundles() bool {
	return h != nil && h.bundleRequestTime.Load() != nil && time.Since(*h.bundleRequestTime.Load()) < wholePushDuration
}

// distributeBatch sends the slices of batch toward their readers. stored is its compressed encoding.
func (c *Client) distributeBatch(batchID uint64, batch Batch, batchBytes int, stored []byte, holders []topology.NodeID) {
	switch {
	case c.SliceRelay.TrySendBatch(batchID, batch.Bundles, batch.Recipients, c.bundleLane.hedger.GetMedian()):
	case c.local.wasRecentlyAskedForBundles() && batchBytes <= maxBundleLaneBytes:
		c.pushWholeBatch(batchID, batch, stored, holders)
	default:
		c.pushBundles(batchID, batch, batchBytes, holders)
	}
}

// pushWholeBatch sends encoded to the recipients of any bundle of batch.
func (c *Client) pushWholeBatch(batchID uint64, batch Batch, encoded []byte, holders []topology.NodeID) {
	servedIDs := append(slices.Clone(holders), c.env.NodeID)
	for _, recipient := range slices.Concat(batch.Recipients...) {
		if !slices.Contains(servedIDs, recipient.NodeID) {
			servedIDs = append(servedIDs, recipient.NodeID)
			_ = pushMethod.Send(c.env.Peers.GetPeer(recipient.NodeID), &blobpb.PushRequest{BatchId: batchID, Batch: encoded})
		}
	}
}

// pushBundles sends each recipient its slices. A reader fetches the bundles whose slices do not reach it.
func (c *Client) pushBundles(batchID uint64, batch Batch, batchBytes int, holders []topology.NodeID) {
	pushes := map[topology.NodeID][]byte{}
	var slicer object.Slicer
	for index, recipients := range batch.Recipients[:min(len(batch.Recipients), len(batch.Bundles))] {
		isParsed := false
		for position, recipient := range recipients {
			hasSameNode := func(other object.Recipient) bool { return other.NodeID == recipient.NodeID }
			if recipient.NodeID == c.env.NodeID || slices.Contains(holders, recipient.NodeID) || slices.ContainsFunc(recipients[:position], hasSameNode) {
				continue
			}
			for _, other := range recipients[position+1:] {
				if hasSameNode(other) {
					recipient.Slices |= other.Slices
				}
			}
			if !isParsed {
				slicer.SetBundle(batch.Bundles[index])
				isParsed = true
			}
			push, content := pushes[recipient.NodeID], slicer.SelectSlices(recipient.Slices)
			if len(push)+len(content) > maxBundleLaneBytes {
				continue
			}
			if push == nil {
				push = newBatchBuffer(min(batchBytes, maxBundleLaneBytes))
			}
			pushes[recipient.NodeID] = appendBundle(push, index, content)
		}
	}
	for recipient, push := range pushes {
		_ = pushMethod.Send(c.env.Peers.GetPeer(recipient), &blobpb.PushRequest{BatchId: batchID, Batch: compressBatch(push)})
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
