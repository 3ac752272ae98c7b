package membership

import (
	"context"
	"slices"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/membership/membershippb"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

// A stored recovery separates the nodes that have adopted it from those that have seen what it would drop. Until
// it has forced a voter it has dropped nothing, so such a node revokes it. Each of its voters durably decides once
// between being forced and revoking, and the recovery is discarded only if all that still have their disks have revoked it.
// No voter is forced before all have decided for that, so one revocation is proof unless that voter runs on an old image.

var decideMethod = transport.NewMethod[membershippb.DecideRequest, membershippb.Empty]("membership.DecideRecovery", transport.LaneRead)

// CommitRecovery returns nil if the voter nodeID has adopted the recovery recoveryID, and will never revoke it.
func (f *Fence) CommitRecovery(ctx context.Context, recoveryID uint64, nodeID topology.NodeID) error {
	return f.requestDecision(ctx, nodeID, &membershippb.Recovery{Id: recoveryID}, false)
}

func (f *Fence) requestDecision(ctx context.Context, nodeID topology.NodeID, recovery *membershippb.Recovery, isRevoked bool) error {
	request := &membershippb.DecideRequest{ClusterId: f.getRecoveries().ClusterId, Recovery: recovery, IsRevoked: isRevoked}
	_, err := decideMethod.Call(ctx, f.member.config.Pool.GetPeer(f.env.Peers.GetPeer(nodeID).GetTarget()), request)
	return err
}

func (f *Fence) decideRecovery(_ context.Context, request *membershippb.DecideRequest) (*membershippb.Empty, error) {
	f.adoptionSlot <- struct{}{}
	defer func() { <-f.adoptionSlot }()
	identity, id := f.member.getIdentity(), request.Recovery.GetId()
	forcedIDs, revokedIDs := identity.ForcedRecoveryIds, identity.RevokedRecoveryIds
	switch {
	case request.ClusterId != identity.Map.ClusterId:
		return nil, errcode.New(errcode.InvalidArgument, "node %d belongs to cluster %s", f.env.NodeID, identity.Map.ClusterId)
	case request.IsRevoked && slices.Contains(revokedIDs, id):
		return &membershippb.Empty{}, nil
	case request.IsRevoked && hasTakenEffect(identity, id):
		return nil, errcode.New(errcode.InvalidArgument, "recovery %016x has forced voter %d", id, f.env.NodeID)
	case request.IsRevoked:
		revokedIDs = mergeIDs(revokedIDs, id)
	case slices.Contains(revokedIDs, id):
		return nil, errcode.New(errcode.Unavailable, "a node with a commit that the recovery would drop has returned")
	case !hasRecovery(f.getRecoveries(), id):
		return nil, errcode.New(errcode.Unavailable, "node %d follows a leader that was elected without the recovery", f.env.NodeID)
	default:
		// The voter's leader will have the whole set.
		for _, recovery := range identity.Recoveries {
			forcedIDs = mergeIDs(forcedIDs, recovery.Id)
		}
	}
	return &membershippb.Empty{}, f.member.updateIdentity(func(next *membershippb.Identity) {
		next.ForcedRecoveryIds, next.RevokedRecoveryIds = forcedIDs, revokedIDs
	})
}

func hasTakenEffect(identity *membershippb.Identity, recoveryID uint64) bool {
	return slices.Contains(identity.ForcedRecoveryIds, recoveryID) || topology.HasVersionGap(identity.Map, recoveryID)
}

// revokeRecoveries discards recoveries, oldest first, while their voters revoke them. The node's polls spread that.
func (f *Fence) revokeRecoveries(ctx context.Context, recoveries []*membershippb.Recovery) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	revoked := &membershippb.Recoveries{ClusterId: f.getRecoveries().ClusterId}
	for _, recovery := range recoveries {
		revokedCount := 0
		isRefusedBy := func(id topology.NodeID) bool {
			if f.requestDecision(ctx, id, recovery, true) != nil {
				return !f.IsDiskLost(ctx, id)
			}
			revokedCount++
			return false
		}
		if slices.ContainsFunc(recovery.VoterIds, isRefusedBy) || revokedCount == 0 {
			// This one keeps the node fenced, and a later one may be what gives the others a leader.
			break
		}
		revoked.DiscardedIds = append(revoked.DiscardedIds, recovery.Id)
	}
	_ = f.discardRecoveries(revoked) // A failure stops the node.
}

// discardRecoveries removes offer.DiscardedIds from the node's set for good. They have forced no voter, so both
// sets describe one history.
func (f *Fence) discardRecoveries(offer *membershippb.Recoveries) error {
	// A version gap proves that the revoking voters ran on old images.
	ids := slices.DeleteFunc(slices.Clone(offer.DiscardedIds), func(id uint64) bool { return topology.HasVersionGap(f.member.getIdentity().Map, id) })
	if own := f.getRecoveries(); offer.ClusterId != own.ClusterId || len(mergeIDs(own.DiscardedIds, ids...)) == len(own.DiscardedIds) {
		return nil
	}
	f.adoptionSlot <- struct{}{}
	defer func() { <-f.adoptionSlot }()
	err := f.member.updateIdentity(func(next *membershippb.Identity) {
		next.DiscardedRecoveryIds = mergeIDs(next.DiscardedRecoveryIds, ids...)
		next.Recoveries = slices.DeleteFunc(slices.Clone(next.Recoveries), func(recovery *membershippb.Recovery) bool {
			return slices.Contains(ids, recovery.Id)
		})
	})
	if err != nil {
		f.env.OnFatal(err)
		return err
	}
	f.publishRecoveries()
	f.env.Logger.Warn("discarded an unfinished forced recovery, because a node with a commit that it would drop has returned")
	return nil
}

// setRecoveries gives identity the recoveries of set, none of which counts as discarded afterward.
func setRecoveries(identity *membershippb.Identity, set *membershippb.Recoveries) {
	identity.Recoveries = set.Recoveries
	identity.DiscardedRecoveryIds = slices.DeleteFunc(slices.Clone(identity.DiscardedRecoveryIds), func(id uint64) bool { return hasRecovery(set, id) })
}

// mergeIDs returns a new sorted slice without duplicates.
func mergeIDs(ids []uint64, added ...uint64) []uint64 {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(ids, added))))
}
