package topology

import "testing"

func TestSubtractDurationSkipsJumps(t *testing.T) {
	var jumps TimeJumps
	for index := range uint64(maxTimeJumpCount + 1) {
		jumps = jumps.AddJump(1000+100*index, 90)
	}
	for _, test := range []struct{ timeMs, durationMs, expectedMs uint64 }{{1805, 5, 1800}, {1805, 6, 1709}, {1705, 4, 1701}, {1805, 180, 815}, {1805, 5000, 0}} {
		if actual := jumps.SubtractDuration(test.timeMs, test.durationMs); actual != test.expectedMs || len(jumps) != maxTimeJumpCount {
			t.Errorf("%+v: the result is %d with %d jumps", test, actual, len(jumps))
		}
	}
}
