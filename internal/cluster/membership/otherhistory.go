package membership

import (
	"context"
	"slices"
	"sync"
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

// HistoryRelation compares the forced recoveries of a member with those of this node.
type HistoryRelation int

const (
	// HistoryUnknown covers a silent member, and each case that is not listed below.
	HistoryUnknown HistoryRelation = iota
	// HistoryAhead means that the member has all recoveries of this node, and a further one.
	HistoryAhead
	// HistoryExcluded means that the member has no leader and no recovery of its own, and refuses one whose version gap is in this
	// node's map. Its disk then holds no vote or entry of this history after that recovery.
	HistoryExcluded
)

// CompareHistory exchanges recoveries with the member id, which adopts those that retain what it has seen.
func (f *Fence) CompareHistory(ctx context.Context, id topology.NodeID) HistoryRelation {
	own, target := f.getRecoveries(), f.env.Peers.GetPeer(id).GetTarget()
	response, err := f.member.describeMemberAddress(ctx, target.Address)
	if err != nil || response.ClusterId != own.ClusterId || response.NodeId != id || response.Lineage.GetRecoveryDigest() == sumRecoveryIDs(own) {
		return HistoryUnknown
	}
	answer, err := f.exchangeRecoveries(ctx, target, own)
	switch {
	case err != nil || answer.ClusterId != own.ClusterId:
		return HistoryUnknown
	case len(subtractRecoveries(answer, own)) > 0:
		if len(subtractRecoveries(own, answer)) == 0 {
			return HistoryAhead
		}
	case !answer.IsConfirmed && slices.ContainsFunc(f.listOwnMaps(), func(ownMap *topologypb.ClusterMap) bool { return hasExclusiveRecovery(ownMap, own, answer) }):
		return HistoryExcluded
	}
	return HistoryUnknown
}

// hasExclusiveRecovery reports whether a recovery of set that other lacks has taken effect in clusterMap, which may be nil.
func hasExclusiveRecovery(clusterMap *topologypb.ClusterMap, set, other *membershippb.Recoveries) bool {
	return slices.ContainsFunc(subtractRecoveries(set, other), func(recovery *membershippb.Recovery) bool {
		return topology.HasVersionGap(clusterMap, recovery.Id)
	})
}

// hasExclusiveGap reports whether clusterMap, which may be nil, has a version gap of a recovery of set that otherMap lacks.
// Voters that merge another history's recovery before their election record their own gap with its id, so the id alone proves nothing.
func hasExclusiveGap(clusterMap *topologypb.ClusterMap, set *membershippb.Recoveries, otherMap *topologypb.ClusterMap) bool {
	return slices.ContainsFunc(clusterMap.GetVersionGaps(), func(gap *topologypb.VersionGap) bool {
		return hasRecovery(set, gap.Id) &&
			!slices.ContainsFunc(otherMap.GetVersionGaps(), func(other *topologypb.VersionGap) bool { return other.Id == gap.Id && other.End == gap.End })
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
	// Nothing proves that the other history supersedes a recovery which it lacks.
	hasOwnRecovery := slices.ContainsFunc(f.listOwnMaps(), func(ownMap *topologypb.ClusterMap) bool { return hasExclusiveGap(ownMap, own, answer.Map) })
	return !hasOwnRecovery && !slices.ContainsFunc(subtractRecoveries(answer, own), hasRetiredVoter)
}

// listOwnMaps returns the node's stored, published and applied maps, of which any may be the newest. The last may be nil.
func (f *Fence) listOwnMaps() []*topologypb.ClusterMap {
	return []*topologypb.ClusterMap{f.member.getIdentity().Map, f.env.View.GetState().Map.ClusterMap, f.member.config.GetAppliedMap()}
}

// areVotersReplaced reports whether nodes with the recoveries of answer serve the addresses of a majority of the node's voters.
// The operator has then emptied or reverted those, and the node's own history can have no leader, unless its voters have changed after
// the node's map. So no member or seed may have a newer map, and those that do not answer must be fewer than a quorum.
func (f *Fence) areVotersReplaced(ctx context.Context, answer *membershippb.Recoveries) bool {
	if f.observer.HasHeardLeader() {
		return false
	}
	clusterMap := f.env.View.GetState().Map
	var voterAddresses, otherAddresses []string
	for _, node := range clusterMap.Nodes {
		if node.IsVoter {
			voterAddresses = append(voterAddresses, node.Address)
		} else {
			otherAddresses = append(otherAddresses, node.Address)
		}
	}
	for _, seed := range f.member.config.Seeds {
		if f.member.isUnknownSeed(clusterMap, seed) {
			otherAddresses = append(otherAddresses, seed)
		}
	}
	replacement := &membershippb.Lineage{Map: answer.Map, RecoveryDigest: sumRecoveryIDs(answer)}
	responses, quorumSize := f.member.probeAddresses(ctx, voterAddresses), len(voterAddresses)/2+1
	replacedCount, silentCount := 0, 0
	for _, response := range responses {
		if response != nil && areComparable(replacement, response.Lineage) {
			replacedCount++
		}
	}
	if replacedCount < quorumSize {
		return false
	}
	own := f.member.describeLineage()
	for _, response := range append(responses, f.member.probeAddresses(ctx, otherAddresses)...) {
		if response == nil {
			silentCount++
		} else if areComparable(own, response.Lineage) && response.Lineage.Map.Epoch > clusterMap.Epoch {
			return false
		}
	}
	return silentCount < getMinQuorumSize(clusterMap.ClusterMap)
}

// probeAddresses returns the response of each of addresses, which is nil if there is none within probeTimeout,
// or if the address of a member leads to another node.
func (m *Member) probeAddresses(ctx context.Context, addresses []string) []*membershippb.DescribeResponse {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	responses := make([]*membershippb.DescribeResponse, len(addresses))
	var calls sync.WaitGroup
	for index, address := range addresses {
		calls.Go(func() {
			describe := m.describeNode
			if findMemberAt(m.getIdentity().Map, address) != nil {
				describe = m.describeMemberAddress
			}
			if response, err := describe(ctx, address); err == nil {
				responses[index] = response
			}
		})
	}
	calls.Wait()
	return responses
}

// isRemovedIn reports whether the node was a member in the history of clusterMap, and is none now.
func (f *Fence) isRemovedIn(clusterMap *topologypb.ClusterMap) bool {
	identity := f.member.getIdentity()
	self := findNode(identity)
	return placement.FindNodeByDisk(clusterMap, self.GetDiskId()) == nil && (self == nil || !isJoinDropped(self, identity.Map, clusterMap))
}
