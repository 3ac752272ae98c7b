package consensus_test

import (
	"testing"
	"time"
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
