package hedge

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestLatencyFollowsRepliesSilenceAndFailures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var latency Latency
		callPeer := func(duration time.Duration, isAnswered bool) {
			latency.BeginCall(time.Now())
			if time.Sleep(duration); isAnswered {
				latency.EndCall(duration)
			} else {
				latency.FailCall()
			}
		}
		expectEstimate := func(expected time.Duration) {
			t.Helper()
			if estimate := latency.GetEstimate(time.Now()); estimate != expected {
				t.Errorf("the estimate is %v, expected %v", estimate, expected)
			}
		}
		callPeer(2*time.Millisecond, true)
		expectEstimate(2 * time.Millisecond)
		time.AfterFunc(7*time.Millisecond, func() { expectEstimate(7 * time.Millisecond) })
		callPeer(10*time.Millisecond, true)
		expectEstimate(3 * time.Millisecond)
		time.Sleep(2 * latencyLifetime)
		expectEstimate(0)
		callPeer(0, false)
		expectEstimate(latencyLifetime)
	})
}
