package sequencer

import (
	"context"
	"time"
)

// maxLeaderSkewMs is the largest difference from the voters' median at which a leader uses its own wall clock.
const maxLeaderSkewMs = 1000

// readEntryTimeMs returns the Unix time for a new log entry. Commit times never decrease, so a wrong time in the
// future would persist. The local clock, which is more precise than a sample, counts only if the median confirms it.
func (t *leaderTracker) readEntryTimeMs(ctx context.Context, isLeader bool) uint64 {
	isSoleVoter := len(t.view.GetState().Map.GetVoterIDs()) <= 1
	if _, isKnown := t.clocks.getMedianMs(); isLeader && !isSoleVoter && !isKnown {
		t.waitForClockMedian(ctx)
	}
	timeMs := t.clock.ReadInstant().GetUnixMilli()
	if medianMs, isKnown := t.clocks.getMedianMs(); !isSoleVoter && isKnown && max(timeMs-medianMs, medianMs-timeMs) > maxLeaderSkewMs {
		timeMs = medianMs
	}
	return uint64(max(timeMs, 0))
}

// waitForClockMedian reports whether a majority was sampled since the last step of the local clock. It waits at most probeTimeout for that.
func (t *leaderTracker) waitForClockMedian(ctx context.Context) bool {
	updated := t.clocks.getPendingUpdate(t.clock.ReadInstant().GetUnixMilli())
	if updated == nil {
		return true
	}
	t.pollClocks(ctx)
	select {
	case <-updated:
		return true
	case <-time.After(probeTimeout):
	case <-ctx.Done():
	}
	return false
}
