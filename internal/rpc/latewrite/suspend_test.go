package latewrite

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestSuspendThatStopsTheMonotonicClockIsAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var suspendedDuration time.Duration
		readWallClock := func() time.Time { return time.Now().Add(suspendedDuration) }
		pauses := PauseDetector{wallClock: readWallClock}
		arrivalTime, knownVersion := pauses.EstimateArrival(1, DefaultStallThreshold)
		running := NewGuard(nil, DefaultStallThreshold, arrivalTime, knownVersion)
		running.wallClock = readWallClock

		suspendedDuration = time.Minute
		arrivalTime, knownVersion = pauses.EstimateArrival(2, DefaultStallThreshold)
		for name, guard := range map[string]*Guard{"running": running, "unread": NewGuard(nil, DefaultStallThreshold, arrivalTime, knownVersion)} {
			if guard.ObserveVersion(3); guard.GetKnownVersion() != 1 {
				t.Errorf("the %s request may replace the writes through version %d, expected 1", name, guard.GetKnownVersion())
			}
		}
	})
}
