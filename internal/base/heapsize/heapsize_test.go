package heapsize

import (
	"testing"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

func TestPercentFollowsTheAllocationRateWithinItsLimits(t *testing.T) {
	const liveBytes = 1 << 30
	for _, test := range []struct {
		memoryLimit     int64
		bytesPerSecond  uint64
		expectedPercent int
	}{
		{128 << 30, 10 << 20, minPercent},
		{128 << 30, 260 << 20, 250},
		{128 << 30, 4 << 30, 800},
		{32 << 30, 4 << 30, 300},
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

func TestSoftLimitRisesOnlyForALargeLiveHeap(t *testing.T) {
	for _, ballastBytes := range []int64{0, 64 << 20, 1 << 30} {
		for residentBytes, expectedLimit := range map[int64]int64{0: 576 << 20, 500 << 20: 576 << 20, 600 << 20: 704 << 20, 2048 << 20: 2368 << 20} {
			if limit := computeSoftLimit(1<<30, residentBytes+ballastBytes, ballastBytes) - ballastBytes; limit != expectedLimit {
				t.Errorf("with %d live bytes and a ballast of %d, %d bytes may be resident; expected %d", residentBytes, ballastBytes, limit, expectedLimit)
			}
		}
	}
}

func TestBallastFollowsTheMemoryLimit(t *testing.T) {
	for memoryLimit, expectedBytes := range map[int64]int64{1 << 30: 64 << 20, 128 << 30: 1 << 30} {
		if ballastBytes := computeBallastBytes(memoryLimit, 32); ballastBytes != expectedBytes {
			t.Errorf("the ballast for 32 processors and %d bytes is %d, expected %d", memoryLimit, ballastBytes, expectedBytes)
		}
	}
}

func TestMemoryLimitIsTheLowestThatIsReported(t *testing.T) {
	getNoLimit := func() (uint64, error) { return 0, memlimit.ErrNoLimit }
	for expectedLimit, providers := range map[int64][2]memlimit.Provider{
		1 << 30:            {memlimit.Limit(8 << 30), memlimit.Limit(1 << 30)},
		2 << 30:            {memlimit.Limit(2 << 30), memlimit.Limit(8 << 30)},
		8 << 30:            {memlimit.Limit(8 << 30), getNoLimit},
		assumedMemoryBytes: {getNoLimit, getNoLimit},
	} {
		if limit := chooseMemoryLimit(providers[0], providers[1]); limit != expectedLimit {
			t.Errorf("the limit is %d, expected %d", limit, expectedLimit)
		}
	}
}

func TestCollectionStartsBeforeTheTargetOfALongCycle(t *testing.T) {
	for _, test := range []struct {
		intervalMiB, objectMiB uint64
		expectedDelay          time.Duration
		expectedIsDue          bool
	}{
		{1000, 7000, 0, false},
		{1000, 8000, 500 * time.Millisecond, true},
		{1000, 8600, 0, true},
		{4000, 5000, 0, false},
		{1, 8999, 0, false},
		{0, 9000, 0, false},
	} {
		delay, isDue := planCollection(heapSample{liveBytes: 1000 << 20, objectBytes: test.objectMiB << 20, goalBytes: 9000 << 20}, test.intervalMiB<<20)
		if isDue != test.expectedIsDue || isDue && delay != test.expectedDelay {
			t.Errorf("%+v: delay is %v and isDue is %t", test, delay, isDue)
		}
	}
}
