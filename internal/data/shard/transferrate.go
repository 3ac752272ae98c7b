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

// Each byte that a replica applies lets it export repairCreditFactor further bytes for repairs, since a value may be copied
// as an old version and as a row, and to two targets. Unused credit is kept up to maxRepairCreditBytes.
const (
	repairCreditFactor   = 8
	maxRepairCreditBytes = 32 << 20
)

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

// isRepairTransfer reports whether the shard of key lacks a copy until its transfer to the node target ends.
func (r *Replica) isRepairTransfer(target topology.NodeID, key string) bool {
	return r.isListedAsReplica(target, key) || r.lacksReplica(key)
}

// takeRepairCredit returns how many of byteCount bytes of a repair need no pacing. A repair copies old versions and history
// rows, which grow with the writes, so at a fixed rate it might never end.
func (r *Replica) takeRepairCredit(byteCount int) int {
	for {
		earnedBytes, spentBytes := repairCreditFactor*r.appendedBytes.Load(), r.spentCreditBytes.Load()
		usedBytes := max(spentBytes, earnedBytes-maxRepairCreditBytes)
		if takenBytes := min(int64(byteCount), max(0, earnedBytes-usedBytes)); r.spentCreditBytes.CompareAndSwap(spentBytes, usedBytes+takenBytes) {
			return int(takenBytes)
		}
	}
}

// waitForTransferBytes paces byteCount bytes of a transfer of the shard of key to the node target.
func (r *Replica) waitForTransferBytes(ctx context.Context, target topology.NodeID, key string, byteCount int) error {
	if r.isRepairTransfer(target, key) {
		return r.env.Background.Repair.WaitForBytes(ctx, byteCount/reseedRateFactor)
	}
	return r.env.Background.Maintenance.WaitForBytes(ctx, byteCount)
}

// waitForBackfillBytes paces byteCount bytes of a backfill, which pauses while the replica reseeds a range.
func (r *Replica) waitForBackfillBytes(ctx context.Context, byteCount int) error {
	for {
		state := r.ranges.Load()
		imported := state.tracked.Subtract(state.held)
		if len(imported) == 0 || !r.isListedAsReplica(r.env.NodeID, imported[0].Start) || !lifetime.Sleep(ctx, maintenanceInterval) {
			return r.env.Background.Maintenance.WaitForBytes(ctx, byteCount)
		}
	}
}
