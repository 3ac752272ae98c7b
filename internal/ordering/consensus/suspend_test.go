package consensus_test

import (
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/testing/knownissue"
)

// A first start on an old image skips the recovery, and so has the memory of a machine snapshot.
func TestRevertToMachineSnapshotFormsNoMajority(t *testing.T) {
	runCluster(t, 3, 3, func(_ *testing.T, c *cluster) {
		c.commitValues(2, 0)
		c.waitForCatchUp(1, 2, 3)
		leaderID := c.findLeader()
		followerIDs := c.listRunningExcept(leaderID)
		revertedID, laggingID := followerIDs[0], followerIDs[1]
		image := c.copyDisk(revertedID)
		c.setIsolated(true, laggingID)
		c.commitValues(3, 0)
		c.cutPower(leaderID, revertedID)
		c.Network.ResetConnections(c.Environments[laggingID].View.GetState().Map.FindNode(laggingID).Address)
		c.disks[revertedID] = image
		c.startFresh(revertedID)
		c.getMember(revertedID).stepWallClock(time.Minute)
		c.setIsolated(false, laggingID)
		c.requireNoLeader(20*time.Second, followerIDs...)
		c.restartNodes(leaderID)
		c.commitValues(1, 0)
		c.waitForCatchUp(1, 2, 3)
	})
}

// Neither the clock nor the memory of the reverted voter shows that it had acknowledged the last entries.
func TestKnownIssueShortRevertToAMachineSnapshotFormsAMajority(t *testing.T) {
	knownissue.ExpectFailure(t, "leads without the acknowledged entries")
	runCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		c.commitValues(2, 0)
		c.waitForCatchUp(1, 2, 3)
		leaderID := c.findLeader()
		followerIDs := c.listRunningExcept(leaderID)
		revertedID, laggingID := followerIDs[0], followerIDs[1]
		image := c.copyDisk(revertedID)
		c.setIsolated(true, laggingID)
		c.commitValues(3, 0)
		c.cutPower(leaderID, revertedID)
		c.Network.ResetConnections(c.Environments[laggingID].View.GetState().Map.FindNode(laggingID).Address)
		c.disks[revertedID] = image
		c.startFresh(revertedID)
		c.setIsolated(false, laggingID)
		time.Sleep(20 * time.Second)
		for _, id := range followerIDs {
			if c.getMember(id).IsLeader() {
				t.Errorf("node %d leads without the acknowledged entries", id)
			}
		}
	})
}

func TestResumedVoterCountsTowardNoQuorum(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		c.commitValues(1, 0)
		c.waitForCatchUp(1, 2, 3)
		for _, id := range c.listRunning() {
			c.setIsolated(true, id)
		}
		for _, id := range c.listRunning() {
			c.getMember(id).stepWallClock(time.Minute)
			if status := c.getMember(id).GetCurrentStatus(); status.IsLeader || status.LeaderID != 0 || !status.IsRecovering {
				t.Errorf("node %d has status %+v after a suspend, expected a recovering voter without a leader", id, status)
			}
		}
		for _, id := range c.listRunning() {
			c.setIsolated(false, id)
		}
		c.commitValues(1, 0)
		c.waitForCatchUp(1, 2, 3)
	})
}

func TestOnlyALongGapRestartsTheRecovery(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		c.commitValues(1, 0)
		leader := c.getMember(c.findLeader())
		for _, step := range []time.Duration{-time.Hour, 4 * time.Second, 4 * time.Second} {
			leader.stepWallClock(step)
			if time.Sleep(100 * time.Millisecond); !leader.IsLeader() {
				t.Fatalf("the leader stepped down after a clock step of %v", step)
			}
		}
	})
}

func TestResumedFollowerRecoversWithoutElection(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		c.commitValues(1, 0)
		electionCount, followerID := c.countElections(), c.listRunningExcept(c.findLeader())[0]
		c.getMember(followerID).stepWallClock(time.Hour)
		c.commitValues(3, 0)
		if c.waitForCatchUp(followerID); c.countElections() != electionCount {
			t.Errorf("got %d elections, expected %d", c.countElections(), electionCount)
		}
	})
}

// To a machine that is reverted with its clocks, the clocks of all others have jumped.
func TestRevertWithRestoredClocksFormsNoMajority(t *testing.T) {
	runCluster(t, 3, 3, func(_ *testing.T, c *cluster) {
		c.commitValues(2, 0)
		time.Sleep(3 * time.Second)
		leaderID := c.findLeader()
		followerIDs := c.listRunningExcept(leaderID)
		c.cutPower(leaderID)
		c.getMember(followerIDs[1]).AdvanceUptime(time.Minute)
		c.requireNoLeader(20*time.Second, followerIDs...)

		c.restartNodes(leaderID)
		c.commitValues(1, 0)
		c.waitForCatchUp(1, 2, 3)
	})
}
