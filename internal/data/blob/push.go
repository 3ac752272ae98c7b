package blob

import (
	"math/rand/v2"
	"slices"

	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
)

// maxDirectPushCount bounds the pushes that a gateway sends for one batch. Above it one recipient
// forwards them, since gateways are few and their message rate limits the cluster.
const maxDirectPushCount = 4

// pushBundles is best effort: a recipient fetches the bundles that do not reach it.
func (c *Client) pushBundles(batchID uint64, batch Batch, encoded []byte, holders []topology.NodeID) {
	isServed := func(id topology.NodeID) bool { return id == c.env.NodeID || slices.Contains(holders, id) }
	var recipients []topology.NodeID
	for _, ids := range batch.Recipients {
		for _, id := range ids {
			if !isServed(id) {
				recipients = append(recipients, id)
			}
		}
	}
	if len(recipients) == 0 {
		return
	}
	slices.Sort(recipients)
	if recipients = slices.Compact(recipients); len(recipients) > maxDirectPushCount && len(encoded) <= maxBundleLaneBytes {
		if relay := recipients[rand.N(len(recipients))]; c.env.Peers.IsHealthy(relay) {
			request := &blobpb.PushRequest{BatchId: batchID, Batch: encoded}
			for _, ids := range batch.Recipients {
				request.ForwardTo = append(request.ForwardTo, &blobpb.NodeList{NodeIds: slices.DeleteFunc(slices.Clone(ids), isServed)})
			}
			_ = pushMethod.Send(c.env.Peers.GetPeer(relay), request)
			return
		}
	}
	sendPushes(c.env.Peers, batchID, batch, isServed)
}

// sendPushes sends each recipient its bundles, unless isServed reports that it has the batch.
func sendPushes(peers *topology.Peers, batchID uint64, batch Batch, isServed func(topology.NodeID) bool) {
	pushes := map[topology.NodeID][]byte{}
	for index, recipients := range batch.Recipients[:min(len(batch.Recipients), len(batch.Bundles))] {
		bundle := batch.Bundles[index]
		for _, recipient := range recipients {
			push := pushes[recipient]
			if isServed(recipient) || len(push)+len(bundle) > maxBundleLaneBytes {
				continue
			}
			if push == nil {
				push = newBatchBuffer(len(bundle) + 8)
			}
			pushes[recipient] = appendBundle(push, index, bundle)
		}
	}
	for recipient, push := range pushes {
		_ = pushMethod.Send(peers.GetPeer(recipient), &blobpb.PushRequest{BatchId: batchID, Batch: push})
	}
}

func (h *Holder) handlePush(request *blobpb.PushRequest) {
	h.cache.insertBatch(request.BatchId, request.Batch)
	if len(request.ForwardTo) == 0 {
		return
	}
	reader, err := newBatchReader(request.Batch)
	if err != nil {
		return
	}
	var batch Batch
	for index, recipients := range request.ForwardTo {
		batch.Bundles = append(batch.Bundles, reader.findBundle(uint32(index)))
		batch.Recipients = append(batch.Recipients, recipients.GetNodeIds())
	}
	sendPushes(h.env.Peers, request.BatchId, batch, func(id topology.NodeID) bool { return id == h.env.NodeID })
}
