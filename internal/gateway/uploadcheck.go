package gateway

import (
	"cmp"
	"context"

	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
)

// checkNewChunks confirms that the members of their blob groups have those chunks of the new bodies that
// may have been only on former members, and records which UploadCheck that covers.
func (g *Gateway) checkNewChunks(ctx context.Context, attempt *commitAttempt, written []keyState) error {
	clusterMap := g.config.View.GetState().Map
	checkedEpoch := topology.GetLastUploadCheck(clusterMap.ClusterMap)
	attempt.record.CheckedLeaseEpoch = checkedEpoch
	idsByGroup, isListed := map[uint64][]object.ChunkID{}, map[*newBody]bool{}
	for _, state := range written {
		if state.body == nil || state.body.encoded != nil {
			continue
		}
		body := cmp.Or(state.body.origin, state.body)
		if isListed[body] {
			continue
		}
		for _, chunk := range body.descriptor.Chunks {
			if chunk.ID.LeaseEpoch < checkedEpoch {
				idsByGroup[chunk.GroupID], isListed[body] = append(idsByGroup[chunk.GroupID], chunk.ID), true
			}
		}
	}
	if len(idsByGroup) == 0 {
		return nil
	}
	return g.config.Blobs.ConfirmChunks(ctx, clusterMap, idsByGroup)
}
