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

	mutex    sync.Mutex
	pollTime time.Time
	// startTimesMs holds each voter's Unix time at startTime.
	startTimesMs map[topology.NodeID]int64
	// medianMs is the latest of them that a majority has reached, or 0.
	medianMs int64
	// localStartMs is the local Unix time at startTime, as of the samples. A step or a suspend changes it.
	localStartMs int64
	// isCurrent reports that medianMs is from samples under localStartMs. updated is closed and replaced when it is set.
	isCurrent bool
	updated   chan struct{}
}

// addSample ignores a reply that is processed more than probeTimeout after requestTime, as after a pause of this
// node. A sample is extrapolated from now, so its error is up to that duration.
func (v *voterClocks) addSample(voters []topology.NodeID, voter topology.NodeID, requestTime time.Time, wallTimeMs, localTimeMs int64) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	now := time.Now()
	if now.Sub(requestTime) > probeTimeout {
		return
	}
	if v.hasLocalStep(localTimeMs) {
		clear(v.startTimesMs)
		v.localStartMs, v.isCurrent = localTimeMs-now.Sub(v.startTime).Milliseconds(), false
	}
	// One millisecond less covers the rounding.
	v.startTimesMs[voter] = wallTimeMs - now.Sub(v.startTime).Milliseconds() - 1
	maps.DeleteFunc(v.startTimesMs, func(id topology.NodeID, _ int64) bool { return !slices.Contains(voters, id) })
	if index := len(v.startTimesMs) - (len(voters)/2 + 1); index >= 0 {
		if !v.isCurrent {
			close(v.updated)
			v.isCurrent, v.updated = true, make(chan struct{})
		}
		v.medianMs = max(slices.Sorted(maps.Values(v.startTimesMs))[index], 1)
	}
}

// hasLocalStep requires the mutex.
func (v *voterClocks) hasLocalStep(localTimeMs int64) bool {
	stepMs := localTimeMs - time.Since(v.startTime).Milliseconds() - v.localStartMs
	return max(stepMs, -stepMs) > maxLeaderSkewMs/2
}

// getPendingUpdate returns nil if the median is from after the last step of the local clock, and otherwise a channel that is closed once it is.
func (v *voterClocks) getPendingUpdate(localTimeMs int64) <-chan struct{} {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.isCurrent && !v.hasLocalStep(localTimeMs) {
		return nil
	}
	return v.updated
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

// GetWallTimeMs returns the Unix time of a majority of the voters, or that of this node if it is at most maxLeaderSkewMs later.
// After a start, a suspend or a forward step it waits for new samples, and without them returns the later of the two.
func (c *Client) GetWallTimeMs(ctx context.Context) uint64 {
	medianMs, _ := c.leader.clocks.getMedianMs()
	if localMs := c.clock.ReadInstant().GetUnixMilli(); localMs <= medianMs+maxLeaderSkewMs {
		return uint64(max(localMs, medianMs, 0))
	}
	isCurrent := c.leader.waitForClockMedian(ctx)
	medianMs, _ = c.leader.clocks.getMedianMs()
	if localMs := c.clock.ReadInstant().GetUnixMilli(); !isCurrent || localMs <= medianMs+maxLeaderSkewMs {
		return uint64(max(localMs, medianMs, 0))
	}
	return uint64(medianMs)
}
