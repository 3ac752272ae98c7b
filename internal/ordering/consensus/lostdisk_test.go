package consensus_test

import (
	"testing"
	"time"
)

// The damaged voter and the lost one may have been the only holders of a committed entry.
func TestLostDiskAndDamagedLogFormNoMajority(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		c.commitValues(1, 0)
		leaderID := c.findLeader()
		followerIDs := c.listRunningExcept(leaderID)
		c.setIsolated(true, followerIDs[1])
		c.commitValues(40, 10<<10)
		c.cutPower(leaderID, followerIDs[0])
		damageKinds["segment bit"](t, c.disks[followerIDs[0]])
		c.restartNodes(followerIDs[0])
		c.setIsolated(false, followerIDs[1])
		c.requireNoLeader(20*time.Second, followerIDs...)
	})
}
