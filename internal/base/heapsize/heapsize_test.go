package heapsize

import "testing"

func TestPercentFollowsTheAllocationRateWithinItsLimits(t *testing.T) {
	const liveBytes = 1 << 30
	for _, test := range []struct {
		memoryLimit     int64
		bytesPerSecond  uint64
		expectedPercent int
	}{
		{128 << 30, 10 << 20, minPercent},
		{128 << 30, 260 << 20, 250},
		{128 << 30, 4 << 30, maxPercent},
		{32 << 30, 4 << 30, 200},
		{8 << 30, 4 << 30, minPercent},
	} {
		state := tuner{memoryLimit: test.memoryLimit, percent: minPercent}
		for second := range 60 {
			if state.updatePercent(state.allocatedBytes+test.bytesPerSecond, liveBytes) && second >= 30 {
				t.Errorf("%+v: percent changed to %d in second %d of a steady load", test, state.percent, second)
			}
		}
		if state.percent > test.expectedPercent || state.percent < test.expectedPercent-percentStep {
			t.Errorf("%+v: percent is %d", test, state.percent)
		}
		for range 30 {
			state.updatePercent(state.allocatedBytes, liveBytes)
		}
		if state.percent != minPercent {
			t.Errorf("%+v: percent is %d after 30 idle seconds, expected %d", test, state.percent, minPercent)
		}
	}
}

func TestHeapLimitRisesOnlyForALargeLiveHeap(t *testing.T) {
	for liveBytes, expectedLimit := range map[int64]int64{0: 5 << 30, 3 << 30: 5 << 30, 4 << 30: 6 << 30, 16 << 30: 21 << 30} {
		if limit := computeHeapLimit(8<<30, liveBytes); limit != expectedLimit {
			t.Errorf("the limit for %d live bytes is %d, expected %d", liveBytes, limit, expectedLimit)
		}
	}
}
