package latewrite_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/rpc/latewrite"
)

func TestRequestAfterAPauseReplacesOnlyWritesBeforeIt(t *testing.T) {
	const pause, tick = 5 * time.Second, 750 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		var pauses latewrite.PauseDetector
		for index, step := range []struct {
			delay    time.Duration
			expected uint64
		}{{pause, 0}, {tick, 1}, {pause, 1}, {tick, 1}, {pause, 1}, {tick, 1}, {tick, 1}, {tick, 7}} {
			time.Sleep(step.delay)
			arrivalTime, knownVersion := pauses.EstimateArrival(uint64(index), time.Second)
			guard := latewrite.NewGuard(nil, time.Second, arrivalTime, knownVersion)
			if guard.ObserveVersion(uint64(index)); guard.GetKnownVersion() != step.expected {
				t.Errorf("at version %d the known version is %d, expected %d", index, guard.GetKnownVersion(), step.expected)
			}
		}
	})
}

func TestOnlyAPauseDelaysWritesForUnreadCancellations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pauses latewrite.PauseDetector
		for _, intervalCount := range []int{1, 1, 2, 1} {
			time.Sleep(time.Duration(intervalCount) * latewrite.PauseCheckInterval)
			if pauses.EstimateArrival(1, time.Second); pauses.GetCancellationDelay() > 0 != (intervalCount > 1) {
				t.Errorf("the delay after a gap of %d intervals is %v", intervalCount, pauses.GetCancellationDelay())
			}
		}
	})
}
