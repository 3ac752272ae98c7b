package topology

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// Uptime is commit time without the jumps. After the first exactJumpCount jumps, SubtractDuration rounds its result down
// to a grid of uptime that coarsens with the duration. Old jumps within one cell of that grid can then be merged without
// a change of any result. A higher result would expire history early, and a lower one could make history readable whose
// chunks have been collected. All voters must derive the same list.
const (
	exactJumpCount = 512
	// The last recentJumpCount jumps are not merged, so the results for a time before them do not change either.
	recentJumpCount = 256
	// Above maxTimeJumpCount, the list grows only with the logarithm of the uptime.
	maxTimeJumpCount = 1024
	// A cell of the grid is at most 1/gridDivisor of the duration.
	gridDivisor = 8
	// baseMaxTimeJumpCount is the limit of release 0.5.0, which moves the second jump to the first.
	baseMaxTimeJumpCount = 8
)

// MinTimeJumpMs is the length of the shortest jump. It exceeds the duration of an election.
const MinTimeJumpMs = 30_000

// TimeJumps are the intervals of commit time that log time has not covered, oldest first. The slice is immutable.
type TimeJumps []*topologypb.TimeJump

// AddJump returns a copy of j with a later jump.
func (j TimeJumps) AddJump(endMs, lengthMs uint64, clusterVersion release.ClusterVersion) TimeJumps {
	jumps := append(slices.Clone(j), &topologypb.TimeJump{EndMs: endMs, LengthMs: lengthMs})
	if len(jumps) > baseMaxTimeJumpCount && clusterVersion < release.ClusterVersion6 {
		jumps[1] = &topologypb.TimeJump{EndMs: jumps[0].EndMs, LengthMs: jumps[0].LengthMs + jumps[1].LengthMs}
		return jumps[1:]
	} else if len(jumps) > maxTimeJumpCount {
		return jumps.mergeOldJumps()
	}
	return jumps
}

// MarkReversed returns j with IsReversed in each jump that ends after wallTimeMs.
func (j TimeJumps) MarkReversed(wallTimeMs uint64) TimeJumps {
	for index := len(j) - 1; index >= 0 && j[index].EndMs > wallTimeMs; index-- {
		if jump := j[index]; !jump.IsReversed {
			j = slices.Clone(j)
			j[index] = &topologypb.TimeJump{EndMs: jump.EndMs, LengthMs: jump.LengthMs, IsReversed: true}
		}
	}
	return j
}

// FindReversedJump returns the jump with IsReversed that has skipped timeMs, or nil.
func (j TimeJumps) FindReversedJump(timeMs uint64) *topologypb.TimeJump {
	for _, jump := range j {
		if jump.IsReversed && jump.EndMs-jump.LengthMs < timeMs && timeMs < jump.EndMs {
			return jump
		}
	}
	return nil
}

func getJumpStartMs(jump *topologypb.TimeJump) uint64 {
	return jump.EndMs - min(jump.EndMs, jump.LengthMs)
}

// MergeJumps returns the union of the intervals of j and of other, which may be in any order. It omits IsReversed.
func (j TimeJumps) MergeJumps(other TimeJumps) (merged TimeJumps) {
	sorted := slices.Concat(j, other)
	slices.SortFunc(sorted, func(a, b *topologypb.TimeJump) int { return cmp.Compare(getJumpStartMs(a), getJumpStartMs(b)) })
	for _, jump := range sorted {
		startMs, endMs := getJumpStartMs(jump), jump.EndMs
		if count := len(merged); count > 0 && startMs <= merged[count-1].EndMs {
			startMs, endMs, merged = getJumpStartMs(merged[count-1]), max(endMs, merged[count-1].EndMs), merged[:count-1]
		}
		merged = append(merged, &topologypb.TimeJump{EndMs: endMs, LengthMs: endMs - startMs})
	}
	return merged
}

// ClipToInterval returns the parts of the jumps that lie between startMs and endMs. It omits IsReversed.
func (j TimeJumps) ClipToInterval(startMs, endMs uint64) (clipped TimeJumps) {
	for _, jump := range j {
		if firstMs, lastMs := max(getJumpStartMs(jump), startMs), min(jump.EndMs, endMs); firstMs < lastMs {
			clipped = append(clipped, &topologypb.TimeJump{EndMs: lastMs, LengthMs: lastMs - firstMs})
		}
	}
	return clipped
}

// getGridMs returns a power of two, so that each grid contains those of longer durations.
func getGridMs(durationMs uint64) uint64 { return 1 << (bits.Len64(durationMs/gridDivisor|1) - 1) }

// measureGridUptime returns the uptime from the origin of the grid to timeMs, or 0 before that origin.
func (j TimeJumps) measureGridUptime(timeMs uint64) uint64 {
	if len(j) < exactJumpCount {
		return 0
	}
	uptimeMs := timeMs - min(timeMs, j[exactJumpCount-1].EndMs)
	for _, jump := range j[exactJumpCount:] {
		if jump.EndMs <= timeMs {
			uptimeMs -= min(uptimeMs, jump.LengthMs)
		}
	}
	return uptimeMs
}

// mergeOldJumps modifies j. It moves each old jump to the next one, unless a result of SubtractDuration can lie between them.
func (j TimeJumps) mergeOldJumps() TimeJumps {
	recentIndex := len(j) - recentJumpCount
	recentUptimeMs, merged, previousUptimeMs := j.measureGridUptime(j[recentIndex].EndMs), j[:exactJumpCount], uint64(0)
	for _, jump := range j[exactJumpCount:recentIndex] {
		previous := merged[len(merged)-1]
		uptimeMs := previousUptimeMs + jump.EndMs - jump.LengthMs - previous.EndMs
		// A duration that reaches jump is over half of its age. A cell includes its end, and not its start.
		if gridMs := getGridMs((recentUptimeMs - uptimeMs) / 2); len(merged) > exactJumpCount && (previousUptimeMs+gridMs-1)/gridMs == (uptimeMs+gridMs-1)/gridMs {
			merged[len(merged)-1] = &topologypb.TimeJump{EndMs: jump.EndMs, LengthMs: previous.LengthMs + jump.LengthMs}
		} else {
			merged = append(merged, jump)
		}
		previousUptimeMs = uptimeMs
	}
	return append(merged, j[recentIndex:]...)
}

// SubtractDuration returns the commit time that lies durationMs before timeMs, not counting the jumps. After
// exactJumpCount jumps, it may add up to 1/gridDivisor to the duration.
func (j TimeJumps) SubtractDuration(timeMs, durationMs uint64) uint64 {
	if uptimeMs := j.measureGridUptime(timeMs); uptimeMs > durationMs {
		durationMs += (uptimeMs - durationMs) % getGridMs(durationMs)
	}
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
