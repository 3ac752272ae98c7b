package membership

import (
	"context"
	"slices"

	"github.com/palisade-docs/quire/internal/cluster/membership/membershippb"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// endLegacySuspension confirms the tokens that a leader of release 0.5.0 has suspended because it took a resumption for a forced recovery.
func (f *Fence) endLegacySuspension(ctx context.Context) {
	if !isSuspendedOnlyByResumptions(f.env.View.GetState().Map.ClusterMap, f.getRecoveries().Recoveries) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	_ = f.observer.ConfirmTokens(ctx) // The next call retries.
}

// isSuspendedOnlyByResumptions reports whether the gap of a resumption suspends the tokens, and no other of recoveries does or may.
func isSuspendedOnlyByResumptions(clusterMap *topologypb.ClusterMap, recoveries []*membershippb.Recovery) (isSuspended bool) {
	for _, recovery := range recoveries {
		index := slices.IndexFunc(clusterMap.VersionGaps, func(gap *topologypb.VersionGap) bool { return gap.Id == recovery.Id })
		isAwaiting := index >= 0 && len(clusterMap.VersionGaps[index].AwaitedNodeIds) > 0
		if mayDropCommits(recovery) && (index < 0 || isAwaiting) {
			return false
		}
		isSuspended = isSuspended || isAwaiting
	}
	return isSuspended
}
