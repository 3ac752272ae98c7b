package shard

import (
	"context"
	"slices"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/topology"
)

// reseedRateFactor multiplies the background rate for a replica that the map already counts as a
// copy, and for a shard that lacks one. At the lowest background rate it would need longer than half of the absence that left it behind.
const reseedRateFactor = 4

func (r *Replica) isListedAsReplica(id topology.NodeID, key string) bool {
	shard, _ := r.env.View.GetState().Map.FindShard(key)
	return slices.Contains(shard.Replicas, id)
}

// lacksReplica reports whether a replica of the shard of key is down or has left the cluster.
func (r *Replica) lacksReplica(key string) bool {
	state := r.env.View.GetState()
	shard, _ := state.Map.FindShard(key)
	return slices.ContainsFunc(shard.Replicas, func(id topology.NodeID) bool { return state.Map.FindNode(id) == nil || state.IsDown(id) })
}

// waitForTransferBytes paces byteCount bytes of a transfer of the shard of key to the node target.
func (r *Replica) waitForTransferBytes(ctx context.Context, target topology.NodeID, key string, byteCount int) error {
	if r.isListedAsReplica(target, key) || r.lacksReplica(key) {
		byteCount /= reseedRateFactor
	}
	return r.env.Background.WaitForBytes(ctx, byteCount)
}

// waitForBackfillBytes paces byteCount bytes of a backfill, which pauses while the replica reseeds a range.
func (r *Replica) waitForBackfillBytes(ctx context.Context, byteCount int) error {
	for {
		state := r.ranges.Load()
		imported := state.tracked.Subtract(state.held)
		if len(imported) == 0 || !r.isListedAsReplica(r.env.NodeID, imported[0].Start) || !lifetime.Sleep(ctx, maintenanceInterval) {
			return r.env.Background.WaitForBytes(ctx, byteCount)
		}
	}
}
