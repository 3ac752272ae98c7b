package membership

import (
	"context"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/membership/membershippb"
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
	if f.compareHistories(offer, answer) < 0 {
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

// compareHistories is positive if an operator chose the history of own after that of the confirmed answer, and negative
// for the reverse. Both sides compute the same order, so only one of them yields.
func (f *Fence) compareHistories(own, answer *membershippb.Recoveries) int {
	return slices.Compare(rankHistory(f.member.getIdentity().Map, own, answer), rankHistory(answer.Map, answer, own))
}

// rankHistory returns the time and a tiebreaker of the last command that chose the history of clusterMap and set over
// that of other, or nil. That is a forced recovery which has taken effect, or the removal of a voter that other has forced.
func rankHistory(clusterMap *topologypb.ClusterMap, set, other *membershippb.Recoveries) (rank []uint64) {
	for _, gap := range clusterMap.GetVersionGaps() {
		if hasRecovery(set, gap.Id) && !hasRecovery(other, gap.Id) {
			rank = []uint64{gap.TimeMs, gap.Id}
		}
	}
	removalRank := []uint64{clusterMap.GetLastRemovalTimeMs()}
	for _, recovery := range subtractRecoveries(other, set) {
		if removalRank[0] != 0 && slices.Compare(removalRank, rank) > 0 && countRetiredVoters(clusterMap, recovery) > 0 {
			return removalRank
		}
	}
	return rank
}

// isRecoveredByRemovedNodes reports whether the node's map has retired every voter of a recovery that only answer has.
// Their old images must not rewind the cluster, whatever the clocks say.
func (f *Fence) isRecoveredByRemovedNodes(own, answer *membershippb.Recoveries) bool {
	for _, recovery := range subtractRecoveries(answer, own) {
		if count := countRetiredVoters(f.member.getIdentity().Map, recovery); count == 0 || count < len(recovery.VoterIds) {
			continue
		}
		if f.refusedRecoveryID != recovery.Id {
			f.refusedRecoveryID = recovery.Id
			f.env.Logger.Error("removed nodes run another history of this cluster after `quire cluster recover`; stop them, or empty this node to join theirs", "voters", recovery.VoterIds)
		}
		return true
	}
	return false
}

func countRetiredVoters(clusterMap *topologypb.ClusterMap, recovery *membershippb.Recovery) (count int) {
	for _, id := range recovery.VoterIds {
		if id < clusterMap.GetNextNodeId() && findNode(&membershippb.Identity{NodeId: id, Map: clusterMap}) == nil {
			count++
		}
	}
	return count
}
