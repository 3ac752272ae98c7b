package consensus_test

import (
	"testing"
	"time"
)

// runClusterWithSyncDelay starts three voters whose syncs take 1 ms, and returns the leader.
func runClusterWithSyncDelay(t *testing.T, test func(t *testing.T, c *cluster, leader *member)) {
	runCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		c.syncDelay = time.Millisecond
		c.cutPower(1, 2, 3)
		c.restartNodes(1, 2, 3)
		c.commitValues(1, 0)
		c.waitForCatchUp(1, 2, 3)
		time.Sleep(time.Second)
		test(t, c, c.getMember(c.findLeader()))
	})
}

func (c *cluster) countSyncs() (syncCount int) {
	for _, id := range c.listRunning() {
		syncCount += c.getMember(id).getCounter("sync_seconds")
	}
	return syncCount
}

func TestFrequentEntriesShareTheSyncsBeyondTheQuorum(t *testing.T) {
	runClusterWithSyncDelay(t, func(t *testing.T, c *cluster, leader *member) {
		previousCount := c.countSyncs()
		c.proposeAtInterval(leader, 100, 1500*time.Microsecond)
		time.Sleep(10 * time.Millisecond)
		if syncCount := c.countSyncs() - previousCount; syncCount > 240 {
			t.Errorf("100 entries took %d syncs, expected at most 240", syncCount)
		}
	})
}

func TestAStalledVoterBecomesTheDeferredOne(t *testing.T) {
	runClusterWithSyncDelay(t, func(t *testing.T, c *cluster, leader *member) {
		for _, id := range []uint64{1, 2, 3, 2, 1} {
			c.commitValues(10, 0)
			c.getMember(id).isStalled.Store(true)
			startTime := time.Now()
			for range 20 {
				c.requireNoError(c.proposeValue(leader, 0))
			}
			// An entry takes a sync and a round trip of at most 0.4 ms. One of them also waits for the deferral.
			if elapsed, limit := time.Since(startTime), 20*1400*time.Microsecond+6*time.Millisecond; elapsed > limit {
				t.Errorf("with node %d stalled, 20 entries took %v of simulated time, expected at most %v", id, elapsed, limit)
			}
			c.getMember(id).isStalled.Store(false)
			time.Sleep(100 * time.Millisecond)
		}
	})
}

func TestAcknowledgedEntriesSurvivePowerLossDuringDeferral(t *testing.T) {
	runClusterWithSyncDelay(t, func(_ *testing.T, c *cluster, _ *member) {
		for valueCount := 5; valueCount < 12; valueCount++ {
			c.commitValues(valueCount, 0)
			c.cutPower(1, 2, 3)
			c.restartNodes(1, 2, 3)
			c.commitValues(1, 0)
			c.waitForCatchUp(1, 2, 3)
		}
	})
}
