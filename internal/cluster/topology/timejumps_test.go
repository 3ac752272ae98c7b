package topology

import (
	"math/rand/v2"
	"testing"

	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

func TestSubtractDurationSkipsJumps(t *testing.T) {
	var jumps TimeJumps
	for index := range uint64(baseMaxTimeJumpCount + 1) {
		jumps = jumps.AddJump(1000+100*index, 90, release.BaseClusterVersion)
	}
	for _, test := range []struct{ timeMs, durationMs, expectedMs uint64 }{{1805, 5, 1800}, {1805, 6, 1709}, {1705, 4, 1701}, {1805, 180, 815}, {1805, 5000, 0}} {
		if actual := jumps.SubtractDuration(test.timeMs, test.durationMs); actual != test.expectedMs || len(jumps) != baseMaxTimeJumpCount {
			t.Errorf("%+v: the result is %d with %d jumps", test, actual, len(jumps))
		}
	}
}

func TestSubtractDurationNeverFallsWhenJumpsAreMerged(t *testing.T) {
	var jumps TimeJumps
	previousMs := uint64(0)
	for index := range uint64(2 * maxTimeJumpCount) {
		jumps = jumps.AddJump(1000+100*index, 90, release.ClusterVersion6)
		actualMs := jumps.SubtractDuration(1005+100*index, 10*maxTimeJumpCount+500)
		if actualMs < previousMs || len(jumps) > maxTimeJumpCount {
			t.Fatalf("jump %d gives %d after %d, with %d jumps", index, actualMs, previousMs, len(jumps))
		}
		previousMs = actualMs
	}
}

func TestMergedJumpsExpireNothingEarly(t *testing.T) {
	const outageCount = 6000
	for seed := range uint64(3) {
		random := rand.New(rand.NewPCG(seed, 0))
		var jumps, allJumps TimeJumps
		// uptimesMs has the uptime at each of allJumps.
		nowMs, uptimeMs, uptimesMs := uint64(1<<40), uint64(0), []uint64(nil)
		previousByDuration := map[uint64]uint64{}
		for index := range outageCount {
			elapsedMs, lengthMs := random.Uint64N(1<<random.IntN(10*int(seed)+5)), 30_000+random.Uint64N(1<<24)
			nowMs, uptimeMs = nowMs+elapsedMs+lengthMs, uptimeMs+elapsedMs
			jumps, uptimesMs = jumps.AddJump(nowMs, lengthMs, release.ClusterVersion6), append(uptimesMs, uptimeMs)
			if allJumps = append(allJumps, &topologypb.TimeJump{EndMs: nowMs, LengthMs: lengthMs}); index%7 != 0 {
				continue
			}
			subtractExactly := func(durationMs uint64) uint64 {
				earlierMs := nowMs - durationMs
				for position := index; position >= 0 && uptimesMs[position]+durationMs > uptimeMs; position-- {
					earlierMs -= allJumps[position].LengthMs
				}
				return earlierMs
			}
			for durationMs := uint64(1); durationMs < 1<<34; durationMs = 3*durationMs + 1 {
				actualMs := jumps.SubtractDuration(nowMs, durationMs)
				minMs, maxMs := max(previousByDuration[durationMs], subtractExactly(durationMs+durationMs/gridDivisor)), subtractExactly(durationMs)
				if previousByDuration[durationMs] = actualMs; actualMs < minMs || actualMs > maxMs || len(jumps) > maxTimeJumpCount {
					t.Fatalf("seed %d, outage %d, duration %d: the result is %d with %d jumps, expected %d to %d", seed, index, durationMs, actualMs, len(jumps), minMs, maxMs)
				}
			}
		}
	}
}

func TestOverAThousandOutagesExpireNothing(t *testing.T) {
	// Each outage of 90 ms follows 10 ms of uptime. The version is replaced 5 ms after the first.
	const outageCount, replacedMs = 1025, 1005
	var jumps TimeJumps
	for index := range uint64(outageCount) {
		jumps = jumps.AddJump(1000+100*index, 90, release.ClusterVersion6)
	}
	if horizonMs := jumps.SubtractDuration(1000+100*(outageCount-1), 10*(outageCount-1)-4); horizonMs > replacedMs {
		t.Fatalf("the horizon has passed the version: it is %d, expected at most %d", horizonMs, replacedMs)
	}
}
