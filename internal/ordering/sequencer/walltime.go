package sequencer

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/topology"
)

// clockPollInterval is the longest time between two samples of a voter's wall clock. The search for a leader takes others.
const clockPollInterval = 10 * time.Second

// clockToleranceMs is the difference between the samples and the local clock that causes no additional poll.
const clockToleranceMs = 100

// voterClocks extrapolates the latest sample of each voter's wall clock with the local monotonic clock.
type voterClocks struct {
	// startTime is constant.
	startTime time.Time
	// medianKnown is closed once medianMs is set.
	medianKnown chan struct{}

	mutex    sync.Mutex
	pollTime time.Time
	// startTimesMs holds each voter's Unix time at startTime.
	startTimesMs map[topology.NodeID]int64
	// medianMs is the latest of them that a majority has reached, or 0.
	medianMs int64
}

func (v *voterClocks) addSample(voters []topology.NodeID, voter topology.NodeID, wallTimeMs int64) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	// One millisecond less covers the rounding.
	v.startTimesMs[voter] = wallTimeMs - time.Since(v.startTime).Milliseconds() - 1
	maps.DeleteFunc(v.startTimesMs, func(id topology.NodeID, _ int64) bool { return !slices.Contains(voters, id) })
	if index := len(v.startTimesMs) - (len(voters)/2 + 1); index >= 0 {
		if v.medianMs == 0 {
			close(v.medianKnown)
		}
		v.medianMs = max(slices.Sorted(maps.Values(v.startTimesMs))[index], 1)
	}
}

// getMedianMs returns the latest Unix time that a majority of the voters has reached.
func (v *voterClocks) getMedianMs() (timeMs int64, isKnown bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.medianMs + time.Since(v.startTime).Milliseconds(), v.medianMs != 0
}

// beginPoll reports whether clockPollInterval has passed since the last true result, or one of voters has no sample.
// So it does while the samples differ from localTimeMs, because they may precede a step of the clocks.
func (v *voterClocks) beginPoll(voters []topology.NodeID, localTimeMs int64) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	skewMs := v.medianMs + time.Since(v.startTime).Milliseconds() - localTimeMs
	if max(skewMs, -skewMs) <= clockToleranceMs && time.Since(v.pollTime) < clockPollInterval && !slices.ContainsFunc(voters, func(id topology.NodeID) bool { return v.startTimesMs[id] == 0 }) {
		return false
	}
	v.pollTime = time.Now()
	return true
}

func (t *leaderTracker) pollClocks(context.Context) {
	voters := t.view.GetState().Map.GetVoterIDs()
	if !t.clocks.beginPoll(voters, t.clock.ReadInstant().GetUnixMilli()) {
		return
	}
	for _, voter := range voters {
		t.tasks.Start(func(ctx context.Context) { t.callVoter(ctx, voter) })
	}
}

// GetWallTimeMs returns the Unix time of this node, or that of a majority of the voters if it is later.
// A stale or delayed sample is too early, so it cannot move the time of a node whose clock is right.
func (c *Client) GetWallTimeMs() uint64 {
	medianMs, _ := c.leader.clocks.getMedianMs()
	return uint64(max(c.clock.ReadInstant().GetUnixMilli(), medianMs, 0))
}
