package topology

import (
	"testing"

	"github.com/palisade-docs/quire/internal/base/release"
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
