package heartbeat

import (
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// maxStagnation is the time in which a member that catches up must lower its lag, or else may be replaced.
const maxStagnation = 30 * time.Second

// trackLowestLag sets lowestLag and its time. A further long absence starts anew.
func (b *lastBeat) trackLowestLag(previous lastBeat) {
	b.lowestLag, b.lowestLagTime = b.arrivalVersion-min(b.arrivalVersion, b.report.AppliedVersion), b.at
	if previous.isCatchingUp && b.lowestLag >= previous.lowestLag && b.at.Sub(previous.at) < maxStagnation {
		b.lowestLag, b.lowestLagTime = previous.lowestLag, previous.lowestLagTime
	}
}

// checkCatchingUp reports whether the member that sent b after previous has returned from an absence or a restart, and
// has since lacked more than one heartbeat interval of commits, or a shard that it must copy again. Other lag is no
// reason to avoid a member, since that would move the load that causes it.
func (b lastBeat) checkCatchingUp(previous lastBeat, clusterMap *topology.Map) bool {
	if len(b.ranges.held) == 0 && b.lacksShard(clusterMap) {
		// A replica also discards its store without an absence, after damage or a stall.
		return true
	}
	gap := b.at.Sub(previous.at) - (b.ownDelay - previous.ownDelay)
	hasReturned := gap >= silenceLimit || previous.report != nil && previous.report.Incarnation != b.report.Incarnation
	requiredVersion := b.arrivalVersion
	if !hasReturned {
		requiredVersion = previous.arrivalVersion
	}
	isReplicaBehind := len(b.ranges.held) > 0 && b.report.AppliedVersion < requiredVersion
	isVoterBehind := clusterMap.FindNode(b.report.NodeId).GetIsVoter() && b.report.VoterVersion < requiredVersion
	return (hasReturned || previous.isCatchingUp) && (isReplicaBehind || isVoterBehind || b.lacksShard(clusterMap))
}

// lacksShard reports whether clusterMap lists the member as a replica of a shard that it does not hold.
func (b lastBeat) lacksShard(clusterMap *topology.Map) bool {
	return slices.ContainsFunc(clusterMap.ListShardsOf(b.report.NodeId), func(shard *topologypb.Shard) bool {
		return !b.ranges.held.CoversSet(clusterMap.GetShardRanges(shard.Id))
	})
}
