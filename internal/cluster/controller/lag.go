package controller

import (
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/cluster/topology"
)

// maxVoterLag is the age of an unapplied commit at which a voter counts as lagging. It exceeds the
// age of the report of any node that is up.
const maxVoterLag = 5 * time.Second

type versionSample struct {
	version keyspace.Version
	time    time.Time
}

// lagMonitor finds the voters that are up and lagging. Only listLaggingVoters is safe for concurrent use.
type lagMonitor struct {
	// samples are younger than maxVoterLag, oldest first.
	samples []versionSample
	// requiredVersion is that of the newest sample that has reached maxVoterLag.
	requiredVersion atomic.Uint64
	// loggedIDs are the voters that were lagging at the last logChanges.
	loggedIDs []topology.NodeID
}

// recordVersion notes that this voter has applied version at now.
func (m *lagMonitor) recordVersion(version keyspace.Version, now time.Time) {
	m.samples = append(m.samples, versionSample{version, now})
	for ; now.Sub(m.samples[0].time) >= maxVoterLag; m.samples = m.samples[1:] {
		m.requiredVersion.Store(m.samples[0].version)
	}
}

func (m *lagMonitor) listLaggingVoters(input placement.Input) (ids []topology.NodeID) {
	for _, id := range input.RaftVoters {
		if health := input.Health[id]; id != input.LeaderID && health.IsUp && health.Report.VoterVersion < m.requiredVersion.Load() {
			ids = append(ids, id)
		}
	}
	return ids
}

// logChanges logs each voter that has started or stopped lagging since the last call.
func (m *lagMonitor) logChanges(logger *slog.Logger, input placement.Input) {
	laggingIDs := m.listLaggingVoters(input)
	for _, id := range input.RaftVoters {
		switch isLagging, wasLagging := slices.Contains(laggingIDs, id), slices.Contains(m.loggedIDs, id); {
		case isLagging && !wasLagging:
			commitCount, _ := countLagCommits(input, id)
			logger.Warn("a voter is lagging", "id", id, "lag_commits", commitCount, "max_lag", maxVoterLag)
		case wasLagging && !isLagging && input.Health[id].IsUp:
			logger.Info("a voter is no longer lagging", "id", id)
		}
	}
	m.loggedIDs = laggingIDs
}

// countLagCommits returns the commits that the voter and the shard replica of a node have yet to apply.
func countLagCommits(input placement.Input, id topology.NodeID) (voterLag, replicaLag uint64) {
	health, version := input.Health[id], input.Watermarks.Version
	if health.IsUp {
		// The commits since the arrival of the report are no evidence of lag.
		version = health.ArrivalVersion
	}
	if health.Report != nil && slices.Contains(input.RaftVoters, id) {
		voterLag = topology.CountCommits(input.Map, health.Report.VoterVersion, version)
	}
	if len(health.HeldRanges) > 0 {
		replicaLag = topology.CountCommits(input.Map, health.Report.AppliedVersion, version)
	}
	return voterLag, replicaLag
}
