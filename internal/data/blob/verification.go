package blob

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
	"github.com/palisade-docs/quire/internal/storage/disk"
)

// A node cannot tell an older image of its disk from the current one. Its inventory of a group is therefore
// unverified from its start, and from any damage, until a comparison proves it complete.

// comparisonSources counts the members whose inventories a comparison covered, the local node included.
type comparisonSources struct {
	comparedIDs, verifiedIDs []topology.NodeID
	// removedCount is the number of members that have left the cluster, whose data no comparison can cover.
	removedCount int
	// unreadableCount is the number of compared members whose inventories omit unreadable data.
	unreadableCount int
	// unreadableFormerCount is the number of former members with a pending handoff that have unreadable data or do
	// not answer. It is set only if unreadableCount is not 0.
	unreadableFormerCount int
}

func (s *comparisonSources) addMember(id topology.NodeID, isVerified, hasUnreadableData bool) {
	if hasUnreadableData {
		s.unreadableCount++
	}
	if s.comparedIDs = append(s.comparedIDs, id); isVerified {
		s.verifiedIDs = append(s.verifiedIDs, id)
	}
}

// isSufficient reports whether the sources have every acknowledged item unless one of them has lost data.
func (s comparisonSources) isSufficient(group *topologypb.BlobGroup) bool {
	return intersectsEveryQuorum(group, s.comparedIDs)
}

func intersectsEveryQuorum(group *topologypb.BlobGroup, ids []topology.NodeID) bool {
	return !topology.HasWriteQuorum(group, func(id topology.NodeID) bool { return !slices.Contains(ids, id) })
}

// isProof reports whether no other member can have an acknowledged item that the sources lack.
func (s comparisonSources) isProof(group *topologypb.BlobGroup) bool {
	hasReadableCopies := s.unreadableCount == 0 || s.unreadableCount+s.unreadableFormerCount+s.removedCount < int(group.WriteQuorum)
	return intersectsEveryQuorum(group, s.verifiedIDs) || len(s.comparedIDs)+s.removedCount == len(group.Members) && hasReadableCopies
}

func generateVerificationID() uint64 { return rand.Uint64() | 1 }

// getSourceVerificationID returns an id that lasts while the node is known to have lost no item of the group, or 0. The caller holds h.mutex.
func (h *Holder) getSourceVerificationID(groupID uint64) uint64 {
	if state := h.groups[groupID]; state != nil && state.verificationID != 0 {
		return state.verificationID
	}
	return h.getNewGroupVerificationID(groupID)
}

func (h *Holder) handleGetVerification(ctx context.Context, request *blobpb.GetVerificationRequest) (*blobpb.GetVerificationResponse, error) {
	// followView may skip a map. Each copy ends with this RPC, so no repair from this node ends before the update.
	if err := h.awaitUnindexedQuorumUpdate(ctx); err != nil {
		return nil, err
	}
	response := &blobpb.GetVerificationResponse{HasUnreadableData: h.hasUnreadableData(request.GroupId), IsDiskStalled: h.env.Disk.IsStalled()}
	response.UnindexedQuorum = h.unindexedQuorum.Load()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	// A comparison proceeds without a stalled member, and asks it again later.
	response.IsDiskStalled = response.IsDiskStalled || h.isVerifying()
	response.VerificationId, response.FragmentlessEpoch = h.getSourceVerificationID(request.GroupId), h.getFragmentlessEpoch(request.GroupId)
	return response, nil
}

// fetchVerification also adopts the unindexed quorum of a holder with unreadable data if that is lower, since this
// node may have been down while the write quorum rose.
func (h *Holder) fetchVerification(ctx context.Context, holder topology.NodeID, groupID uint64) (*blobpb.GetVerificationResponse, error) {
	response, err := callWithTimeout(ctx, getVerificationMethod.Call, h.env.Peers.GetPeer(holder), &blobpb.GetVerificationRequest{GroupId: groupID})
	if errcode.Has(err, errcode.NoSpace) {
		return nil, errors.Join(err, disk.ErrStalled)
	}
	if err == nil && response.HasUnreadableData && response.UnindexedQuorum != 0 {
		err = h.updateUnindexedQuorum(response.UnindexedQuorum)
	}
	return response, err
}
