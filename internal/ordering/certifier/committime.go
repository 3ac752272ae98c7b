package certifier

import (
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/cluster/topology"
)

// slewDivisor is the ratio of log time to commit time while commit time is ahead of the wall clocks.
const slewDivisor = 16

// advanceCommitTime precedes the entry's increment of log time. After a backward step of the wall clocks, commit time
// advances slowly until they reach it, so that times still distinguish commits. See journal/extensible-formats.md.
func (s *state) advanceCommitTime(entryTime EntryTime) {
	marks := s.Watermarks
	// Concurrent proposals and a new leader's clock cause smaller differences, which must not move the time.
	if entryTime.WallTimeMs != 0 && entryTime.WallTimeMs+maxElapsedMs < marks.CommitTimeMs {
		marks.CommitTimeMs += (marks.LogTimeMs%slewDivisor + entryTime.ElapsedMs) / slewDivisor
		if topology.GetClusterVersion(s.Map) >= release.ClusterVersion6 {
			marks.TimeJumps = topology.TimeJumps(marks.TimeJumps).MarkReversed(entryTime.WallTimeMs + topology.MinTimeJumpMs)
		}
	}
	if expectedMs := marks.CommitTimeMs + entryTime.ElapsedMs; marks.CommitTimeMs != 0 && entryTime.WallTimeMs >= expectedMs+topology.MinTimeJumpMs {
		marks.TimeJumps = topology.TimeJumps(marks.TimeJumps).AddJump(entryTime.WallTimeMs, entryTime.WallTimeMs-expectedMs, topology.GetClusterVersion(s.Map))
	}
	marks.CommitTimeMs = max(marks.CommitTimeMs, entryTime.WallTimeMs)
}
