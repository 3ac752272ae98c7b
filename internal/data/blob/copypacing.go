package blob

import (
	"context"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
	"github.com/palisade-docs/quire/internal/rpc/admission"
	"github.com/palisade-docs/quire/internal/storage/throttle"
)

const (
	// copyTargetDuration bounds the time in which a node copies what it lacks, however busy it and its sources are.
	copyTargetDuration = 24 * time.Hour
	// copySlotCount bounds the memory and the disk queue of a node's copy steps, however many groups it repairs.
	copySlotCount = 4
)

// newCopySlots returns slots that expire, so that a stalled source cannot keep the copies from the others waiting.
func newCopySlots() *admission.Queue {
	return &admission.Queue{Name: "copy slots", Capacity: admission.ComputeSlotCapacity(copySlotCount), HasExpiry: true, MinExpiry: healthPollInterval}
}

// getCopyShare returns the share of the budget for copies of group. A move that replaces only running nodes which stay in the cluster is no repair.
func (h *Holder) getCopyShare(group *topologypb.BlobGroup) *throttle.Limiter {
	state := h.env.View.GetState()
	needsSuccessor := func(id topology.NodeID) bool {
		node := state.Map.FindNode(id)
		return node == nil || node.IsDraining || state.IsDown(id)
	}
	if slices.Contains(group.Joining, h.env.NodeID) && len(group.Joining) == len(group.Leaving) && !slices.ContainsFunc(group.Members, needsSuccessor) {
		return h.env.Background.Maintenance
	}
	return h.env.Background.Repair
}

// estimateMissingBytes returns the bytes that source has beyond target in each bucket.
func estimateMissingBytes(target, source []*blobpb.Digest) (byteCount uint64) {
	targetBytes := make(map[uint64]uint64, len(target))
	for _, digest := range target {
		targetBytes[digest.Bucket] = digest.ByteCount
	}
	for _, digest := range source {
		byteCount += digest.ByteCount - min(digest.ByteCount, targetBytes[digest.Bucket])
	}
	return byteCount
}

// paceCopy waits after step for the budgets of this node and of the source. The source cannot slow the copy of
// missingBytes beyond copyTargetDuration.
func paceCopy(ctx context.Context, share *throttle.Limiter, step copyStep, missingBytes uint64) error {
	maxDelay := float64(copyTargetDuration) * float64(step.byteCount) / float64(missingBytes+1)
	resumeTime := time.Now().Add(time.Duration(min(float64(step.sourceDelay), maxDelay)))
	if err := share.WaitForBytes(ctx, step.byteCount); err != nil {
		return err
	}
	lifetime.Sleep(ctx, time.Until(resumeTime))
	return ctx.Err()
}
