package shard

import (
	"context"
	"slices"

	"github.com/palisade-docs/quire/internal/cluster/topology"
)

// reseedRateFactor multiplies the background rate for a replica that the map already counts as a
// copy. At the lowest background rate it would need longer than half of the absence that left it behind.
const reseedRateFactor = 4

// waitForTransferBytes paces byteCount bytes of a transfer of the shard of key to the node target.
func (r *Replica) waitForTransferBytes(ctx context.Context, target topology.NodeID, key string, byteCount int) error {
	if shard, _ := r.env.View.GetState().Map.FindShard(key); slices.Contains(shard.Replicas, target) {
		byteCount /= reseedRateFactor
	}
	return r.env.Background.WaitForBytes(ctx, byteCount)
}
