package heartbeat

import (
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

func TestPrimaryNeedsSpareProcessorsAndAFastLink(t *testing.T) {
	policy, now := primaryPolicy{}, time.Unix(1, 0)
	for index, step := range []struct {
		elapsed                  time.Duration
		utilization, roundTripMs float32
		isExpected               bool
	}{
		{0, 0.1, 2, false},
		{0, 0.75, 0.2, true},
		{0, 0.75, 2, true},
		{time.Second, 0.85, 0.2, false},
		{spreadDuration - 1, 0.55, 0.2, false},
		{spreadDuration - 1, 0.1, 0.2, false},
		{1, 0.1, 0.2, true},
		{time.Second, 0.1, 8, false},
		{time.Second, 0.1, 0.2, false},
		{spreadDuration, 0.1, 0.2, true},
	} {
		now = now.Add(step.elapsed)
		// One slow follower says nothing about the leader's link.
		signals := &topologypb.NodeSignals{CpuUtilization: step.utilization, RoundTrips: []*topologypb.RoundTrip{{MinimumMs: 40}, {MinimumMs: step.roundTripMs}}}
		if isPrimary := policy.applySignals(signals, now); isPrimary != step.isExpected {
			t.Errorf("step %d: isPrimary is %v, expected %v", index, isPrimary, step.isExpected)
		}
	}
	if policy.applySignals(nil, now) {
		t.Error("a leader without signals is the primary")
	}
}
