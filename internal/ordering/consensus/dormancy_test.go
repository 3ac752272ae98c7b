package consensus_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/ordering/consensus"
)

// The leader of a forced recovery hands over to the dormant voter before it has ended that dormancy.
func TestLeaderEndsItsOwnDormancyAfterAForcedRecovery(t *testing.T) {
	runCluster(t, 3, 3, func(_ *testing.T, c *cluster) {
		c.commitValues(1, 0)
		c.cutPower(3)
		time.Sleep(70 * time.Second)
		c.commitValues(1, 0)
		c.waitForCatchUp(1, 2)
		c.cutPower(1, 2)
		c.restartNodes(1, 3)
		time.Sleep(3 * time.Second)
		retained := c.getMember(1).GetRecoveryReport().RetainedPosition
		for _, id := range c.listRunning() {
			c.requireNoError(c.getMember(id).ForceRecovery(retained))
		}
		c.waitUntil("node 3 leads", 10*time.Second, func() bool {
			c.getMember(1).TransferLeadershipTo(3)
			return c.getMember(3).IsLeader()
		})
		c.restartNodes(2)
		time.Sleep(5 * time.Second)
		c.commitValues(1, 0)
		c.waitUntil("no voter is dormant", 10*time.Second, func() bool { return len(c.getMember(2).GetRecoveryReport().DormantVoters) == 0 })
	})
}

// Only the dormant voter has synced the entries of the first recovery's leader.
func TestForcedRecoveryRetainsTheLogOfADormantVoter(t *testing.T) {
	runCluster(t, 3, 3, func(_ *testing.T, c *cluster) {
		c.commitValues(1, 0)
		c.cutPower(3)
		time.Sleep(70 * time.Second)
		c.commitValues(1, 0)
		c.waitForCatchUp(1, 2)
		forceRecovery := func() {
			c.cutPower(c.listRunning()...)
			c.restartNodes(1, 3)
			time.Sleep(3 * time.Second)
			var retained consensus.LogPosition
			for _, replica := range c.getMember(1).GetRecoveryReport().Replicas {
				if retained.IsBefore(replica.LastPosition) {
					retained = replica.LastPosition
				}
			}
			for _, id := range c.listRunning() {
				c.requireNoError(c.getMember(id).ForceRecovery(retained))
			}
		}
		forceRecovery()
		// Node 1 syncs its own vote while that of node 3 is stalled.
		time.Sleep(20 * time.Millisecond)
		term := c.getMember(1).GetStatus().Term
		c.getMember(3).isStalled.Store(true)
		c.waitUntil("node 1 campaigns", 10*time.Second, func() bool { return c.getMember(1).GetStatus().Term > term })
		time.Sleep(20 * time.Millisecond)
		c.getMember(1).isStalled.Store(true)
		c.getMember(3).isStalled.Store(false)
		c.waitUntil("node 1 leads", 10*time.Second, c.getMember(1).IsLeader)
		time.Sleep(500 * time.Millisecond)
		forceRecovery()
		c.commitValues(1, 0)
		c.waitForCatchUp(1, 3)
	})
}

// Node 4 is the only one to keep the first entry after a forced recovery. A restart would not wait for node 5, so node 4 must not count it.
func TestDormantVoterWithTheMostRecentLogCountsNoOtherDormantVoter(t *testing.T) {
	runCluster(t, 5, 5, func(t *testing.T, c *cluster) {
		c.commitValues(1, 0)
		c.cutPower(4, 5)
		time.Sleep(70 * time.Second)
		c.commitValues(1, 0)
		c.waitForCatchUp(1, 2, 3)
		c.cutPower(1, 2, 3)
		images := []*vfs.MemFS{c.copyDisk(1), c.copyDisk(2)}
		c.syncDelay = 100 * time.Millisecond
		c.restartNodes(1, 2, 4)
		time.Sleep(3 * time.Second)
		retained := c.getMember(1).GetRecoveryReport().RetainedPosition
		for _, id := range c.listRunning() {
			c.requireNoError(c.getMember(id).ForceRecovery(retained))
		}
		c.waitUntil("node 4 has an entry of the new leader", 10*time.Second, func() bool { return c.getMember(4).GetRecoveryReport().TermStarts[0].Term > retained.Term })
		// The leader then has no quorum to commit the end of the dormancy.
		c.cutPower(1, 2)
		time.Sleep(time.Second)
		c.cutPower(4)
		c.disks[1], c.disks[2], c.syncDelay = images[0], images[1], 0
		c.restartNodes(1, 2, 3, 4)
		time.Sleep(10 * time.Second)
		if leaderID, dormantIDs := c.waitForLeader(), c.getMember(4).GetRecoveryReport().DormantVoters; leaderID != 4 || !slices.Equal(dormantIDs, []uint64{5}) {
			t.Errorf("node %d leads with the dormant voters %v, expected node 4 with [5]", leaderID, dormantIDs)
		}
		c.restartNodes(5)
		c.commitValues(1, 0)
		c.waitUntil("no voter is dormant", 10*time.Second, func() bool { return len(c.getMember(5).GetRecoveryReport().DormantVoters) == 0 })
		c.waitForCatchUp(1, 2, 3, 4, 5)
	})
}
