package membership

import (
	"cmp"
	"context"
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
	seenAt  time.Time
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
	ownGap, peerGap := findLastGap(f.member.getIdentity().Map, offer, answer), findLastGap(answer.Map, answer, offer)
	// Both sides compute the same order, so only one of them yields.
	if peerGap != nil && (ownGap == nil || cmp.Or(cmp.Compare(peerGap.TimeMs, ownGap.TimeMs), cmp.Compare(peerGap.Id, ownGap.Id)) > 0) {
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

// findLastGap returns the last version gap of clusterMap whose recovery is in set and not in excluded, or nil.
func findLastGap(clusterMap *topologypb.ClusterMap, set, excluded *membershippb.Recoveries) (last *topologypb.VersionGap) {
	for _, gap := range clusterMap.GetVersionGaps() {
		if hasRecovery(set, gap.Id) && !hasRecovery(excluded, gap.Id) {
			last = gap
		}
	}
	return last
}
