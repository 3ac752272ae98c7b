package consensus_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/ordering/consensus"
)

// fakeWitnesses stands for storage nodes that have seen no commit.
type fakeWitnesses struct {
	lostID atomic.Uint64
	// confirmLostVoters calls ConfirmLostVoters on each running node.
	confirmLostVoters func(ids []uint64, last consensus.LogPosition)
}

func (w *fakeWitnesses) IsDiskLost(_ context.Context, id uint64) bool { return id == w.lostID.Load() }

func (*fakeWitnesses) IsExcluded(context.Context, uint64) bool { return false }

func (*fakeWitnesses) CompareWithLog(context.Context, time.Time, consensus.LogPosition, []uint64) consensus.WitnessReport {
	return consensus.WitnessReport{AnsweredIDs: []uint64{99}, CoversShards: true}
}

func (w *fakeWitnesses) ResumeWithout(_ context.Context, lostIDs []uint64, last consensus.LogPosition) error {
	w.confirmLostVoters(lostIDs, last)
	return nil
}

// A leader that is taken for lost may still run. No voter may accept its entries once a recovery relies on that loss.
func TestRecoveryWithoutALostLeaderWaitsForASyncedFence(t *testing.T) {
	runCluster(t, 5, 5, func(t *testing.T, c *cluster) {
		c.commitValues(3, 0)
		c.waitForCatchUp(c.listRunning()...)
		leaderID := c.findLeader()
		term, survivorIDs := c.getMember(leaderID).GetStatus().Term, c.listRunningExcept(leaderID)
		c.cutPower(c.listRunning()...)
		c.restartNodes(survivorIDs...)
		c.requireNoLeader(5*time.Second, survivorIDs...)

		stalled := c.getMember(survivorIDs[0])
		stalled.isStalled.Store(true)
		c.witnesses.lostID.Store(leaderID)
		time.Sleep(10 * time.Second)
		for _, id := range survivorIDs[1:] {
			if status := c.getMember(id).GetStatus(); status.Term <= term || !status.IsRecovering {
				t.Errorf("node %d has status %+v, expected a recovery in a term above %d", id, status, term)
			}
		}
		if reason, expected := c.getMember(survivorIDs[1]).GetStatus().WaitReason, fmt.Sprintf("voters %v to sync term", survivorIDs[:1]); !strings.Contains(reason, expected) {
			t.Errorf("WaitReason is %q, expected it to contain %q", reason, expected)
		}
		stalled.isStalled.Store(false)
		c.commitValues(1, 0)
		c.waitForCatchUp(survivorIDs...)
	})
}

func TestLostDiskAndOldImageOfFiveVotersLoseNoCommit(t *testing.T) {
	runCluster(t, 5, 5, func(_ *testing.T, c *cluster) {
		c.commitValues(1, 0)
		leaderID := c.findLeader()
		followerIDs := c.listRunningExcept(leaderID)
		image := c.copyDisk(followerIDs[0])
		c.cutPower(followerIDs[2:]...)
		c.commitValues(3, 0)
		c.cutPower(c.listRunning()...)
		c.disks[followerIDs[0]] = image
		c.witnesses.lostID.Store(leaderID)
		c.restartNodes(followerIDs[0], followerIDs[2], followerIDs[3])
		c.requireNoLeader(10*time.Second, c.listRunning()...)
		c.restartNodes(followerIDs[1])
		c.commitValues(1, 0)
		c.waitForCatchUp(followerIDs...)
	})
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
		c.witnesses.lostID.Store(leaderID)
		damageKinds["segment bit"](t, c.disks[followerIDs[0]])
		c.restartNodes(followerIDs[0])
		// The link from the leader stays blocked, since it still holds the appends.
		c.setBlocked(followerIDs[0], followerIDs[1], false)
		c.setBlocked(followerIDs[1], followerIDs[0], false)
		c.requireNoLeader(20*time.Second, followerIDs...)
	})
}
