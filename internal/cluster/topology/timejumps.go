package topology

import (
	"slices"

	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// A version loses the protection of an outage only after maxTimeJumpCount later ones. Release 0.5.0 has the lower
// limit, and all voters must derive the same list.
const (
	maxTimeJumpCount     = 1024
	baseMaxTimeJumpCount = 8
)

// TimeJumps are the intervals of commit time that log time has not covered, oldest first. The slice is immutable.
type TimeJumps []*topologypb.TimeJump

// AddJump returns a copy of j with a later jump. It bounds the list by moving the second jump to the first, which
// lowers no result of SubtractDuration. A lower one could make history readable whose chunks have been collected.
func (j TimeJumps) AddJump(endMs, lengthMs uint64, clusterVersion release.ClusterVersion) TimeJumps {
	jumps := append(slices.Clone(j), &topologypb.TimeJump{EndMs: endMs, LengthMs: lengthMs})
	if len(jumps) > maxTimeJumpCount || len(jumps) > baseMaxTimeJumpCount && clusterVersion < release.ClusterVersion6 {
		jumps[1] = &topologypb.TimeJump{EndMs: jumps[0].EndMs, LengthMs: jumps[0].LengthMs + jumps[1].LengthMs}
		return jumps[1:]
	}
	return jumps
}

// SubtractDuration returns the commit time that lies durationMs before timeMs, not counting the jumps.
func (j TimeJumps) SubtractDuration(timeMs, durationMs uint64) uint64 {
	earlierMs := timeMs - min(timeMs, durationMs)
	for _, jump := range slices.Backward(j) {
		if jump.EndMs <= earlierMs {
			break
		} else if jump.EndMs <= timeMs {
			earlierMs -= min(earlierMs, jump.LengthMs)
		}
	}
	return earlierMs
}
