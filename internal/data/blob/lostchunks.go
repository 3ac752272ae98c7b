package blob

import (
	"context"
	"slices"

	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
)

// MayBeLost reports whether the chunk of ref predates a forced removal of a write quorum of its group.
// A true result also holds for every later clusterMap.
func MayBeLost(clusterMap *topology.Map, ref object.ChunkRef) bool {
	if group := clusterMap.FindBlobGroup(ref.GroupID); group != nil {
		return ref.ID.LeaseEpoch < group.MinIntactLeaseEpoch
	}
	return ref.GroupID < clusterMap.NextBlobGroupId // A group leaves the map only when it is empty.
}

// IsChunkLost reports whether a forced removal gave up the chunk: it is older than that removal, and every node
// that may hold it answers that it has no copy. Any failure makes the result false.
func (c *Client) IsChunkLost(ctx context.Context, ref object.ChunkRef) bool {
	clusterMap := c.env.View.GetState().Map
	group := clusterMap.FindBlobGroup(ref.GroupID)
	if mayBeLost := MayBeLost(clusterMap, ref); !mayBeLost || group == nil {
		return mayBeLost
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	request := &blobpb.FetchRequest{GroupId: ref.GroupID, Kind: blobpb.Kind_KIND_CHUNK, Ids: appendItemIDs(nil, convertChunkID(ref.ID))}
	// A former member deletes its copy only after the members have it, so it is asked first.
	for _, holder := range slices.Concat(group.PendingHandoffs, group.Members, group.Joining) {
		if clusterMap.FindNode(holder) == nil {
			continue
		}
		if response, err := fetchMethod.Call(ctx, c.env.Peers.GetPeer(holder), request); err != nil || len(response.Items) > 0 {
			return false
		}
	}
	return c.env.View.GetState().Map.FindBlobGroup(ref.GroupID).GetEpoch() == group.Epoch
}
