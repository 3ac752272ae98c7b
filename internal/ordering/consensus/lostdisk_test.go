package consensus_test

import (
	"testing"
	"time"
)

// A leader that is taken as lost may still run. No voter may accept its entries once a recovery relies on its loss.
func TestRecoveryWithALostDiskFencesItsTerm(t *testing.T) {
	for _, voterCount := range []uint64{3, 5} {
		runCluster(t, voterCount, voterCount, func(t *testing.T, c *cluster) {
			c.commitValues(3, 0)
			c.waitForCatchUp(c.listRunning()...)
			leaderID := c.findLeader()
			term, restartedID := c.getMember(leaderID).GetStatus().Term, c.listRunningExcept(leaderID)[0]
			c.cutPower(leaderID, restartedID)
			c.lostID.Store(leaderID)
			c.restartNodes(restartedID)
			c.waitUntil("the voter has recovered", 10*time.Second, func() bool { return !c.getMember(restartedID).GetStatus().IsRecovering })
			for _, id := range c.listRunning() {
				if newTerm := c.getMember(id).GetStatus().Term; newTerm <= term {
					t.Errorf("node %d of %d has term %d, expected one above the lost leader's %d", id, voterCount, newTerm, term)
				}
			}
			c.commitValues(1, 0)
			c.waitForCatchUp(c.listRunning()...)
		})
	}
}

// The damaged voter and the lost one may have been the only holders of a committed entry.
func TestLostDiskAndDamagedLogFormNoMajority(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		c.commitValues(1, 0)
		leaderID := c.findLeader()
		followerIDs := c.listRunningExcept(leaderID)
		c.setIsolated(true, followerIDs[1])
		c.commitValues(40, 10<<10)
		c.cutPower(leaderID, followerIDs[0])
		c.lostID.Store(leaderID)
		damageKinds["segment bit"](t, c.disks[followerIDs[0]])
		c.restartNodes(followerIDs[0])
		c.setIsolated(false, followerIDs[1])
		c.requireNoLeader(20*time.Second, followerIDs...)
	})
}
