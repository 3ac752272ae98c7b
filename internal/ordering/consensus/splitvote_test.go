package consensus_test

import (
	"fmt"
	"testing"
	"time"
)

// The voters' ticks are aligned, so two of them often reach their election timeouts at one instant.
func TestSimultaneousTimeoutsCauseOneElection(t *testing.T) {
	for _, voterCount := range []uint64{3, 5} {
		t.Run(fmt.Sprint(voterCount), func(t *testing.T) {
			runCluster(t, voterCount, voterCount, func(t *testing.T, c *cluster) {
				// Without a tie-break, 12% of the failovers of 3 voters split, and 18% of those of 5.
				const failoverCount, maxSplitCount = 100, 3
				splitCount := 0
				for range failoverCount {
					c.commitValues(1, 0)
					c.waitForCatchUp(c.listRunning()...)
					leaderID, initialCount := c.findLeader(), c.countElections()
					c.setIsolated(true, leaderID)
					c.waitUntil("a successor leads", 10*time.Second, func() bool { return c.findLeader(leaderID) != 0 })
					if c.countElections()-initialCount > 1 {
						splitCount++
					}
					c.setIsolated(false, leaderID)
					c.waitUntil("the old leader follows", 10*time.Second, func() bool { return !c.getMember(leaderID).GetStatus().IsLeader })
				}
				if splitCount > maxSplitCount {
					t.Errorf("with %d voters, %d of %d failovers had several candidates, expected at most %d", voterCount, splitCount, failoverCount, maxSplitCount)
				}
			})
		})
	}
}
