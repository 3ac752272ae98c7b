package membership

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/membership/membershippb"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

// If a forced recovery has dropped a change of the voters, the nodes that missed it may be a quorum by themselves. So
// even a node with a leader exchanges recoveries with a peer that has shown other ones.

// exchangeWaitDuration covers the first exchange with such a peer.
const exchangeWaitDuration = listenDuration + recoveryPollInterval + exchangeTimeout

// fencedPeer is a node of this cluster that has shown another set of recoveries.
type fencedPeer struct {
	address string
	// seenAt is the last time at which such a peer had a recovery.
	seenAt time.Time
}

// pollFencedPeer adopts the recoveries of the latest fencedPeer, if they supersede the node's own history.
func (f *Fence) pollFencedPeer(ctx context.Context) {
	peer := f.member.fencedPeer.Load()
	if peer == f.polledPeer {
		return
	}
	f.polledPeer = peer
	offer := f.getRecoveries()
	exchangeContext, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	answer, err := f.exchangeRecoveries(exchangeContext, transport.Target{Address: peer.address}, offer)
	if err != nil || !answer.IsConfirmed {
		return
	}
	if hasExclusiveRecovery(answer.Map, answer, offer) || f.isRemovedIn(answer.Map) {
		_ = f.adoptRecoveries(ctx, answer, offer) // The next contact retries.
	}
}

// CheckNotFencedBy returns Unavailable if the member id answers in time, with this node's recoveries and further ones.
func (f *Fence) CheckNotFencedBy(ctx context.Context, id topology.NodeID) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryPollInterval)
	defer cancel()
	own := f.getRecoveries()
	answer, err := f.exchangeRecoveries(ctx, f.env.Peers.GetPeer(id).GetTarget(), own)
	if err == nil && answer.ClusterId == own.ClusterId && len(subtractRecoveries(answer, own)) > 0 && len(subtractRecoveries(own, answer)) == 0 {
		return errcode.New(errcode.Unavailable, "node %d has missed a forced recovery of node %d; send the request to that node", f.env.NodeID, id)
	}
	return nil
}

// hasExclusiveRecovery reports whether a recovery of set that other lacks has taken effect in clusterMap, which may be nil.
func hasExclusiveRecovery(clusterMap *topologypb.ClusterMap, set, other *membershippb.Recoveries) bool {
	return slices.ContainsFunc(subtractRecoveries(set, other), func(recovery *membershippb.Recovery) bool {
		return topology.HasVersionGap(clusterMap, recovery.Id)
	})
}

// mayFollowHistory reports whether the node may give up the history of own for that of the confirmed answer.
func (f *Fence) mayFollowHistory(own, answer *membershippb.Recoveries) bool {
	if f.isRemovedIn(answer.Map) {
		return true // The node then stops, and keeps its files.
	}
	clusterMap := topology.NewMap(f.member.getIdentity().Map)
	hasRetiredVoter := func(recovery *membershippb.Recovery) bool {
		return slices.ContainsFunc(recovery.VoterIds, func(id topology.NodeID) bool { return id < clusterMap.NextNodeId && clusterMap.FindNode(id) == nil })
	}
	// Nothing proves that the other history supersedes a recovery which it lacks. The stored map may lag behind the others.
	ownMaps := []*topologypb.ClusterMap{clusterMap.ClusterMap, f.env.View.GetState().Map.ClusterMap, f.member.config.GetAppliedMap()}
	hasOwnRecovery := slices.ContainsFunc(ownMaps, func(ownMap *topologypb.ClusterMap) bool { return hasExclusiveRecovery(ownMap, own, answer) })
	return !hasOwnRecovery && !slices.ContainsFunc(subtractRecoveries(answer, own), hasRetiredVoter)
}

// areVotersReplaced reports whether nodes with the recoveries of answer serve the addresses of a majority of the node's voters.
// The operator has then emptied or reverted those, and the node's own history can have no leader.
func (f *Fence) areVotersReplaced(ctx context.Context, answer *membershippb.Recoveries) bool {
	if f.observer.HasHeardLeader() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	clusterMap := f.env.View.GetState().Map
	replacement := &membershippb.Lineage{Map: answer.Map, RecoveryDigest: sumRecoveryIDs(answer)}
	var replacedCount atomic.Int64
	var calls sync.WaitGroup
	for _, id := range clusterMap.GetVoterIDs() {
		calls.Go(func() {
			address := clusterMap.FindNode(id).Address
			if response, err := f.member.describeNode(ctx, address); err == nil && response.Node.GetAddress() == address && areComparable(replacement, response.Lineage) {
				replacedCount.Add(1)
			}
		})
	}
	calls.Wait()
	return 2*int(replacedCount.Load()) > len(clusterMap.GetVoterIDs())
}

// isRemovedIn reports whether the node was a member in the history of clusterMap, and is none now.
func (f *Fence) isRemovedIn(clusterMap *topologypb.ClusterMap) bool {
	identity := f.member.getIdentity()
	self := findNode(identity)
	return placement.FindNodeByDisk(clusterMap, self.GetDiskId()) == nil && (self == nil || !isJoinDropped(self, identity.Map, clusterMap))
}
