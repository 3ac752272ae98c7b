package consensus_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/environment/environmenttest"
	"github.com/palisade-docs/quire/internal/ordering/consensus/logstore"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

// Each of these kinds of damage leaves the last entry readable.
func TestIntactVoterRepairsADamagedMajority(t *testing.T) {
	for _, name := range []string{"segment bit", "missing segment", "missing checkpoint"} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, 3, func(t *testing.T, c *cluster) {
				fillLog(c)
				c.waitForCatchUp(1, 2, 3)
				time.Sleep(time.Second)
				c.cutPower(1, 2, 3)
				damageKinds[name](t, c.disks[1])
				damageKinds[name](t, c.disks[2])
				c.restartNodes(1, 2, 3)
				c.commitValues(1, 0)
				c.waitForCatchUp(1, 2, 3)
			})
		})
	}
}

func TestLaggingVoterDoesNotRepairADamagedMajority(t *testing.T) {
	for _, name := range []string{"metadata bit", "missing metadata", "missing checkpoint"} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, 3, func(t *testing.T, c *cluster) {
				fillLog(c)
				c.cutPower(3)
				c.commitValues(1, 0)
				time.Sleep(time.Second)
				c.cutPower(1, 2)
				damageKinds[name](t, c.disks[1])
				damageKinds[name](t, c.disks[2])
				c.restartNodes(1, 2, 3)
				c.requireNoLeader(10*time.Second, 1, 2, 3)
			})
		})
	}
}

// Both followers have discarded their damaged logs, and have not yet recorded the end of the repair.
func TestPowerCutDuringTheRepairOfTwoVoters(t *testing.T) {
	for _, name := range []string{"metadata bit", "missing checkpoint"} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, 3, func(t *testing.T, c *cluster) {
				fillLog(c)
				time.Sleep(time.Second)
				for _, id := range c.listRunningExcept(c.findLeader()) {
					c.cutPower(id)
					damageKinds[name](t, c.disks[id])
					c.restartNodes(id)
					c.waitForCatchUp(id)
				}
				c.cutPower(1, 2, 3)
				c.restartNodes(1, 2, 3)
				c.commitValues(1, 0)
				c.waitForCatchUp(1, 2, 3)
			})
		})
	}
}

func TestCompactionKeepsADamagedLog(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		c.commitValues(10, 10<<10)
		c.waitForCatchUp(1)
		state := c.getMember(1).machine.copyState()
		c.commitValues(40, 10<<10)
		c.waitForCatchUp(1)
		c.cutPower(1, 2, 3)
		// The node had written this checkpoint, and had not yet compacted its log.
		encoded, err := json.Marshal(state)
		c.requireNoError(errors.Join(err, durable.WriteFile(c.disks[1], checkpointPath, 1, encoded)))
		damageKinds["segment bit"](t, c.disks[1])
		c.restartNodes(1)
		if time.Sleep(3 * time.Second); c.getMember(1).GetRetainedDamage() == nil {
			t.Error("the node has discarded its damaged log without a leader")
		}
	})
}

// The uncommitted entries of the former leader have higher indexes than the commits of the next term.
func TestUncommittedTailDoesNotReplaceDamagedCommits(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		fillLog(c)
		c.waitForCatchUp(1, 2, 3)
		time.Sleep(time.Second)
		formerID := c.waitForLeader()
		former, ids := c.getMember(formerID), c.listRunningExcept(formerID)
		image := c.copyDisk(ids[0])
		c.setIsolated(true, formerID)
		var proposals sync.WaitGroup
		for range 30 {
			proposals.Go(func() { _ = c.proposeValue(former, 0) })
		}
		proposals.Wait()
		c.commitValues(5, 0, formerID)
		c.waitForCatchUp(ids...)
		c.cutPower(1, 2, 3)
		c.setIsolated(false, formerID)
		c.disks[ids[0]] = image
		damageKinds["segment bit"](t, c.disks[ids[1]])
		c.restartNodes(1, 2, 3)
		c.requireNoLeader(10*time.Second, 1, 2, 3)
	})
}

// The follower has not restarted, so it has every commit.
func TestRunningVoterAdmitsADamagedLeaderBesideADormantVoter(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		fillLog(c)
		c.cutPower(3)
		time.Sleep(70 * time.Second)
		leaderID := c.waitForLeader()
		c.setIsolated(true, leaderID)
		_ = c.proposeValue(c.getMember(leaderID), 0)
		c.Network.ResetConnections(environmenttest.GetAddress(leaderID))
		c.cutPower(leaderID)
		c.setIsolated(false, leaderID)
		damageKinds["missing checkpoint"](t, c.disks[leaderID])
		c.restartNodes(leaderID)
		c.commitValues(1, 0)
		c.waitForCatchUp(1, 2)
	})
}

// The damaged log has the only copy of the last commits. Patches of single records cannot repair it.
func TestPeerCheckpointRepairsTheLongestLogWithoutALeader(t *testing.T) {
	for _, name := range []string{"segment bit", "missing segment", "missing checkpoint"} {
		for _, ownCheckpoint := range []string{"older", "equal", "newer", "below the damage"} {
			if ownCheckpoint == "newer" && name != "missing checkpoint" || ownCheckpoint == "below the damage" && name != "missing segment" {
				continue
			}
			t.Run(fmt.Sprint(name, "/own_checkpoint=", ownCheckpoint), func(t *testing.T) {
				runCluster(t, 3, 3, func(t *testing.T, c *cluster) {
					fillLog(c)
					c.waitForCatchUp(1, 2, 3)
					leaderID := c.waitForLeader()
					ids, state := c.listRunningExcept(leaderID), c.getMember(leaderID).machine.copyState()
					if ownCheckpoint == "newer" {
						c.checkpointNodes(leaderID)
						c.commitValues(1, 0)
						c.waitForCatchUp(ids...)
					} else if ownCheckpoint != "below the damage" {
						c.checkpointNodes(ids...)
					}
					image := c.copyDisk(ids[0])
					c.cutPower(ids[1])
					c.commitValues(3, 0)
					c.cutPower(leaderID, ids[0])
					if c.disks[ids[0]] = image; ownCheckpoint == "equal" {
						encoded, err := json.Marshal(state)
						c.requireNoError(errors.Join(err, durable.WriteFile(c.disks[leaderID], checkpointPath, 1, encoded)))
					}
					damageKinds[name](t, c.disks[leaderID])
					c.restartNodes(1, 2, 3)
					for range 3 {
						time.Sleep(5 * time.Second)
						if patches, hasProgress := c.getMember(leaderID).FetchPatches(t.Context()); hasProgress {
							c.cutPower(leaderID)
							c.patches = patches
							c.restartNodes(leaderID)
							c.patches = logstore.Patches{}
						}
					}
					for range 2 {
						c.commitValues(1, 0)
						c.waitForCatchUp(1, 2, 3)
						c.cutPower(1, 2, 3)
						c.restartNodes(1, 2, 3)
					}
				})
			})
		}
	}
}
