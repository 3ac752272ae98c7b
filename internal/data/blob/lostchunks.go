package blob

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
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

// IsChunkLost reports whether a forced removal gave up the chunk: it is older than that removal, every node that may hold it answers
// that it has no replica, and too few have fragments. Any failure makes the result false.
func (c *Client) IsChunkLost(ctx context.Context, ref object.ChunkRef) bool {
	clusterMap := c.env.View.GetState().Map
	group := clusterMap.FindBlobGroup(ref.GroupID)
	if mayBeLost := MayBeLost(clusterMap, ref); !mayBeLost || group == nil {
		return mayBeLost
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	_, err := recoverChunk(ctx, c.env, group, convertChunkID(ref.ID))
	return errors.Is(err, errChunkLost)
}

var (
	errChunkLost   = errors.New("a forced removal has given up the chunk")
	errChunkAbsent = errors.New("every node has answered")
)

// recoverStub is recoverChunk for a chunk that has a stub. An old disk image can bring back the stub of a collected chunk, which
// blocks every audit and decoding of the group until the next sweep.
func (h *Holder) recoverStub(ctx context.Context, group *topologypb.BlobGroup, id itemID) (*blobpb.Item, error) {
	item, err := recoverChunk(ctx, h.env, group, id)
	if errors.Is(err, errChunkAbsent) {
		h.hasStubWithoutSource.Store(true)
	}
	return item, err
}

// TakeCollectionHint reports whether the node has found a stub without a replica or six fragments since the last call.
func (h *Holder) TakeCollectionHint() bool { return h.hasStubWithoutSource.Swap(false) }

// recoverChunk returns a chunk from its fragments, or else from a replica, without a reference to it. It returns errChunkLost
// under the conditions of IsChunkLost.
func recoverChunk(ctx context.Context, env environment.Environment, group *topologypb.BlobGroup, id itemID) (*blobpb.Item, error) {
	isAbsent, clusterMap := true, env.View.GetState().Map
	var errs []error
	if group.Coding != nil {
		read := fragmentRead{env: env, group: group, id: id, isBackground: true}
		item, err := read.readChunk(ctx)
		if err == nil {
			return item, nil
		}
		isAbsent, errs = !read.mayHaveMissedFragment, []error{err}
	}
	request := &blobpb.FetchRequest{GroupId: group.Id, Kind: blobpb.Kind_KIND_CHUNK, Ids: appendItemIDs(nil, id)}
	// A former member deletes its copy only after the members have it, so it is asked first.
	for _, holder := range slices.Concat(group.PendingHandoffs, group.Members, group.Joining) {
		if clusterMap.FindNode(holder) == nil {
			continue
		} else if !env.Peers.IsHealthy(holder) {
			isAbsent = false
			continue
		}
		response, err := callWithTimeout(ctx, fetchMethod.Call, env.Peers.GetPeer(holder), request)
		if err == nil && len(response.Items) == 1 && !response.Items[0].IsStub {
			if err = verifyItems(response.Items); err == nil {
				return response.Items[0], nil
			}
		}
		isAbsent, errs = isAbsent && err == nil, append(errs, err)
	}
	if isAbsent && id.epoch < group.MinIntactLeaseEpoch && env.View.GetState().Map.FindBlobGroup(group.Id).GetEpoch() == group.Epoch {
		return nil, errChunkLost
	} else if isAbsent {
		errs = append(errs, errChunkAbsent)
	}
	return nil, errors.Join(append(errs, fmt.Errorf("no reachable member of blob group %d has a replica of chunk %v", group.Id, id))...)
}
