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

// clockToleranceMs is the lead of the samples over the local clock that causes no additional poll.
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
}

func (v *voterClocks) addSample(voters []topology.NodeID, voter topology.NodeID, wallTimeMs int64) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	// One millisecond less covers the rounding.
	v.startTimesMs[voter] = wallTimeMs - time.Since(v.startTime).Milliseconds() - 1
	maps.DeleteFunc(v.startTimesMs, func(id topology.NodeID, _ int64) bool { return !slices.Contains(voters, id) })
	if index := len(v.startTimesMs) - (len(voters)/2 + 1); index >= 0 {
		v.medianMs = slices.Sorted(maps.Values(v.startTimesMs))[index]
	}
}

// beginPoll reports whether clockPollInterval has passed since the last true result, or one of voters has no sample.
// So it does while the samples are ahead of localTimeMs, because they may precede a backward step of the clocks.
func (v *voterClocks) beginPoll(voters []topology.NodeID, localTimeMs int64) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	isAhead := v.medianMs+time.Since(v.startTime).Milliseconds() > localTimeMs+clockToleranceMs
	if !isAhead && time.Since(v.pollTime) < clockPollInterval && !slices.ContainsFunc(voters, func(id topology.NodeID) bool { return v.startTimesMs[id] == 0 }) {
		return false
	}
	v.pollTime = time.Now()
	return true
}

func (t *leaderTracker) pollClocks(localTimeMs int64) {
	voters := t.view.GetState().Map.GetVoterIDs()
	if !t.clocks.beginPoll(voters, localTimeMs) {
		return
	}
	for _, voter := range voters {
		t.tasks.Start(func(ctx context.Context) { t.callVoter(ctx, voter) })
	}
}

// GetWallTimeMs returns the Unix time of this node, or that of a majority of the voters if it is later.
// A stale or delayed sample is too early, so it cannot move the time of a node whose clock is right.
func (c *Client) GetWallTimeMs() uint64 {
	clocks := &c.leader.clocks
	clocks.mutex.Lock()
	defer clocks.mutex.Unlock()
	return uint64(max(c.clock.ReadInstant().GetUnixMilli(), clocks.medianMs+time.Since(clocks.startTime).Milliseconds(), 0))
}
