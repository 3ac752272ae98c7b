package controller

import (
	"context"
	"slices"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/cluster/membership/membershippb"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// A leader of release 0.5.0 takes a resumption for a forced recovery, and records a gap that refuses the versions of the last kept commits.

// listLegacyCandidates returns the voters of release 0.5.0 whose logs let them win the election after a resumption from resumed.
func (s memberSurvey) listLegacyCandidates(voterIDs []topology.NodeID, resumed topology.CommitPosition) []topology.NodeID {
	return slices.DeleteFunc(slices.Clone(voterIDs), func(id topology.NodeID) bool {
		voter := s.voters[id]
		return voter == nil || release.ClusterVersion(voter.MaxClusterVersion) >= release.ClusterVersion6 ||
			voter.LastLogTerm != resumed.Term || voter.LastLogIndex < resumed.LogIndex
	})
}

// checkNoLegacyCandidate returns an error if a voter of release 0.5.0 may record the gap of the resumption.
func (p *recoveryPlan) checkNoLegacyCandidate() error {
	if len(p.legacyCandidateIDs) == 0 {
		return nil
	}
	return errcode.New(errcode.InvalidArgument, "cannot resume: voters %v run release 0.5.0, and as the leader would refuse the versions of the last commits; "+
		"restart them on the new release, and repeat `quire cluster resume`", p.legacyCandidateIDs)
}

// acceptResumedVersions corrects such gaps, which an automatic return can still cause.
func (c *Controller) acceptResumedVersions(ctx context.Context) {
	correctGaps := func(current *topologypb.ClusterMap) (*topologypb.ClusterMap, error) {
		return correctLegacyGaps(current, c.config.GapGate.listRecoveries()), nil
	}
	if current := c.config.Machine.GetMap(); !c.config.Log.IsLeader() || correctLegacyGaps(current, c.config.GapGate.listRecoveries()) == current {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, passTimeout)
	defer cancel()
	if _, err := c.editMap(ctx, correctGaps); err != nil {
		c.config.Logger.Debug("accepting the versions that a resumption kept failed", "error", err)
	}
}

// correctLegacyGaps returns the next map if the gap of a resumption among recoveries refuses kept versions, and otherwise current.
func correctLegacyGaps(current *topologypb.ClusterMap, recoveries []*membershippb.Recovery) *topologypb.ClusterMap {
	next := current
	for index, gap := range current.GetVersionGaps() {
		if gap.LastShared >= gap.LastAssigned ||
			!slices.ContainsFunc(recoveries, func(recovery *membershippb.Recovery) bool { return recovery.Id == gap.Id && recovery.IsResumption }) {
			continue
		}
		if next == current {
			next = current.CloneVT()
			next.Epoch++
		}
		acceptKeptVersions(next.VersionGaps[index], gap.LastAssigned)
	}
	return next
}
