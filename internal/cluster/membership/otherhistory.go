package membership

import (
	"context"
	"slices"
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
	if f.compareRecoveries(offer, answer) < 0 || f.isRemovedIn(answer.Map) {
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

// compareRecoveries is positive if own has the last recovery that took effect in only one of the two histories, negative if
// the confirmed answer has it, and 0 if there is none. Both sides compute the same order.
func (f *Fence) compareRecoveries(own, answer *membershippb.Recoveries) int {
	return slices.Compare(rankLastGap(f.member.getIdentity().Map, own, answer), rankLastGap(answer.Map, answer, own))
}

// rankLastGap returns the time and id of the last version gap of clusterMap whose recovery is in set and not in other, or nil.
func rankLastGap(clusterMap *topologypb.ClusterMap, set, other *membershippb.Recoveries) (rank []uint64) {
	for _, gap := range clusterMap.GetVersionGaps() {
		if hasRecovery(set, gap.Id) && !hasRecovery(other, gap.Id) {
			rank = []uint64{gap.TimeMs, gap.Id}
		}
	}
	return rank
}

// mayFollowHistory reports whether the node may give up the history of own for that of the confirmed answer. It requires adoptionSlot.
func (f *Fence) mayFollowHistory(own, answer *membershippb.Recoveries) bool {
	if f.isRemovedIn(answer.Map) {
		return true // The node then stops, and keeps its files.
	}
	clusterMap := topology.NewMap(f.member.getIdentity().Map)
	hasRetiredVoter := func(recovery *membershippb.Recovery) bool {
		return slices.ContainsFunc(recovery.VoterIds, func(id topology.NodeID) bool { return id < clusterMap.NextNodeId && clusterMap.FindNode(id) == nil })
	}
	if f.compareRecoveries(own, answer) <= 0 && !slices.ContainsFunc(subtractRecoveries(answer, own), hasRetiredVoter) {
		return true
	}
	if !f.hasLoggedOtherHistory {
		f.hasLoggedOtherHistory = true
		f.env.Logger.Error("abandoned or removed voters lead another history of this cluster, which this node does not follow; stop them, or empty this node to join them",
			"voters", topology.NewMap(answer.Map).GetVoterIDs())
	}
	return false
}

// isRemovedIn reports whether the node was a member in the history of clusterMap, and is none now.
func (f *Fence) isRemovedIn(clusterMap *topologypb.ClusterMap) bool {
	identity := f.member.getIdentity()
	self := findNode(identity)
	return placement.FindNodeByDisk(clusterMap, self.GetDiskId()) == nil && (self == nil || !isJoinDropped(self, identity.Map, clusterMap))
}
