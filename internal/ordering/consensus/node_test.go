package consensus_test

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/environment/environmenttest"
	"github.com/palisade-docs/quire/internal/ordering/consensus"
)

func TestFreshClusterElectsAtOnce(t *testing.T) {
	for _, voterCount := range []uint64{1, 3, 5} {
		t.Run(fmt.Sprint(voterCount), func(t *testing.T) {
			runCluster(t, voterCount, voterCount, func(t *testing.T, c *cluster) {
				c.waitUntil("a leader is elected", 100*time.Millisecond, func() bool { return c.findLeader() != 0 })
				c.commitValues(3, 0)
				c.requireNoError(c.checkRead(c.getMember(c.findLeader())))
				if electionCount := c.countElections(); electionCount != 1 {
					t.Errorf("got %d elections, expected 1", electionCount)
				}
			})
		})
	}
}

func TestRefusals(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		leaderID := c.waitForLeader()
		leader, follower := c.getMember(leaderID), c.getMember(c.listRunningExcept(leaderID)[0])
		requireCode := func(err error, code errcode.Code) {
			t.Helper()
			if !errcode.Has(err, code) {
				t.Errorf("got %v, expected %s", err, code)
			}
		}
		requireCode(c.proposeValue(follower, 0), errcode.NotLeader)
		requireCode(c.checkRead(follower), errcode.NotLeader)
		requireCode(c.proposeValue(leader, consensus.MaxProposalBytes+1), errcode.TooLarge)
		_, err := leader.Propose(t.Context(), nil)
		requireCode(err, errcode.InvalidArgument)
		c.cutPower(leaderID)
		requireCode(c.proposeValue(leader, 0), errcode.NotLeader)
		requireCode(c.checkRead(leader), errcode.NotLeader)
	})
}

func TestFollowersLearnCommitWithoutTickOrSync(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		c.commitValues(1, 0)
		time.Sleep(time.Second)
		follower := c.getMember(c.listRunningExcept(c.findLeader())[0])
		// Entries that are further apart than the deferral of a sync share none.
		for _, pause := range []time.Duration{10 * time.Millisecond, 0} {
			syncCount := follower.getCounter("sync_seconds")
			for range 20 {
				c.commitValues(1, 0)
				time.Sleep(time.Millisecond)
				if valueCount := len(follower.machine.getState().Values); valueCount != c.getAcknowledgedCount() {
					t.Fatalf("the follower has %d values, expected %d", valueCount, c.getAcknowledgedCount())
				}
				time.Sleep(pause)
			}
			time.Sleep(time.Second)
			if addedCount := follower.getCounter("sync_seconds") - syncCount; addedCount > 20 || pause > 0 && addedCount != 20 {
				t.Errorf("got %d syncs for 20 entries with pauses of %v", addedCount, pause)
			}
		}
	})
}

func TestPipelinedEntriesCarryTheCommitIndex(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		c.commitValues(1, 0)
		time.Sleep(time.Second)
		leaderID := c.findLeader()
		var writeCount atomic.Int64
		c.Network.SetTap(func(from, _ string, _ uint64, _ []byte) {
			if from == environmenttest.GetAddress(leaderID) {
				writeCount.Add(1)
			}
		})
		c.proposeAtInterval(c.getMember(leaderID), 100, 50*time.Microsecond)
		time.Sleep(time.Millisecond)
		for _, id := range c.listRunning() {
			if valueCount := len(c.getMember(id).machine.getState().Values); valueCount != 101 {
				t.Errorf("node %d has %d values, expected 101", id, valueCount)
			}
		}
		if count := writeCount.Load(); count > 210 {
			t.Errorf("the leader wrote %d messages for 100 entries, expected at most 210", count)
		}
	})
}

func TestConcurrentReadsShareRounds(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		c.commitValues(1, 0)
		leader := c.getMember(c.findLeader())
		var waitGroup sync.WaitGroup
		for range 100 {
			waitGroup.Go(func() {
				if err := c.checkRead(leader); err != nil {
					t.Error(err)
				}
			})
		}
		waitGroup.Wait()
		if roundCount := leader.getCounter("read_index_seconds"); roundCount != 2 {
			t.Errorf("got %d rounds, expected 2", roundCount)
		}
	})
}

func TestPowerLossOnAllVoters(t *testing.T) {
	for _, voterCount := range []uint64{1, 2, 3, 5} {
		t.Run(fmt.Sprint(voterCount), func(t *testing.T) {
			runCluster(t, voterCount, voterCount, func(_ *testing.T, c *cluster) {
				for round := range 4 {
					c.commitValues(20, 10<<10)
					if round == 2 {
						c.checkpointNodes(c.initialVoters...)
						c.commitValues(1, 0)
					}
					c.cutPower(c.initialVoters...)
					c.restartNodes(c.initialVoters...)
					c.requireNoError(c.checkRead(c.getMember(c.waitForLeader())))
					c.waitForCatchUp(c.initialVoters...)
				}
			})
		})
	}
}

func TestSoleVoterReadWaitsForFirstEntryOfTerm(t *testing.T) {
	runCluster(t, 1, 1, func(_ *testing.T, c *cluster) {
		c.commitValues(1, 0)
		c.cutPower(1)
		c.syncDelay = 50 * time.Millisecond
		c.restartNodes(1)
		c.requireNoError(c.checkRead(c.getMember(c.waitForLeader())))
	})
}

func TestUncachedEntriesAreReadFromDisk(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		leaderID := c.waitForLeader()
		leader, followerID := c.getMember(leaderID), c.listRunningExcept(leaderID)[0]
		c.cutPower(followerID)
		c.commitValues(1, 0)
		firstIndex := leader.GetStatus().AppliedIndex
		c.commitValues(5, 8<<20)
		if data, err := leader.ReadEntry(firstIndex); err != nil || !bytes.Equal(data, []byte("value-1")) {
			t.Errorf("ReadEntry returned %q, %v", data, err)
		}
		c.restartNodes(followerID)
		c.waitForCatchUp(followerID)
		c.checkpointNodes(leaderID)
		if _, err := leader.ReadEntry(firstIndex); !errors.Is(err, consensus.ErrCompacted) {
			t.Errorf("got %v after the checkpoint, expected ErrCompacted", err)
		}
		if names, _ := c.disks[leaderID].List(logDirectory + "/log"); len(names) > 6 {
			t.Errorf("the compacted log has the files %v", names)
		}
	})
}

// leaveFollowerBehind stops a follower and compacts the other logs past its last entry.
func leaveFollowerBehind(c *cluster) (followerID uint64) {
	c.commitValues(3, 0)
	followerID = c.listRunningExcept(c.findLeader())[0]
	c.cutPower(followerID)
	c.commitValues(10, 20<<10)
	time.Sleep(time.Second)
	for _, id := range c.listRunning() {
		c.getMember(id).machine.snapshotPadding = 3 << 20
	}
	c.checkpointNodes(c.listRunning()...)
	c.commitValues(3, 0)
	return followerID
}

func TestSnapshotTransfer(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		followerID := leaveFollowerBehind(c)
		for _, expectedCount := range []int{1, 0} {
			c.restartNodes(followerID)
			c.commitValues(1, 0)
			c.waitForCatchUp(followerID)
			if restoreCount := c.getMember(followerID).getCounter("snapshots_restored_total"); restoreCount != expectedCount {
				t.Errorf("got %d restores, expected %d", restoreCount, expectedCount)
			}
			c.cutPower(followerID)
		}
	})
}

func TestPowerLossBetweenRestoreAndLogReset(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		followerID := leaveFollowerBehind(c)
		c.restartNodes(followerID)
		follower, isRestored := c.getMember(followerID), make(chan struct{})
		follower.machine.mutex.Lock()
		follower.machine.afterRestore = func() { follower.isStalled.Store(true); close(isRestored) }
		follower.machine.mutex.Unlock()
		<-isRestored
		c.cutPower(followerID)
		c.restartNodes(followerID)
		c.commitValues(1, 0)
		c.waitForCatchUp(followerID)
		if restoreCount := c.getMember(followerID).getCounter("snapshots_restored_total"); restoreCount != 0 {
			t.Errorf("the machine was restored %d more times", restoreCount)
		}
	})
}

func TestSlowSnapshotTransferOutlastsCheckpoints(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		followerID := leaveFollowerBehind(c)
		c.restartNodes(followerID)
		follower := c.getMember(followerID)
		follower.machine.mutex.Lock()
		follower.machine.afterRestore = func() { time.Sleep(5 * time.Second) }
		follower.machine.mutex.Unlock()
		for range 8 {
			c.commitValues(2, 0)
			c.checkpointNodes(c.listRunningExcept(followerID)...)
		}
		c.waitForCatchUp(followerID)
		if restoreCount := follower.getCounter("snapshots_restored_total"); restoreCount != 1 {
			t.Errorf("got %d restores, expected 1", restoreCount)
		}
	})
}

func TestLeaderFailsDuringSnapshotTransfer(t *testing.T) {
	runCluster(t, 5, 5, func(_ *testing.T, c *cluster) {
		followerID := leaveFollowerBehind(c)
		c.Network.SetDelay(20*time.Millisecond, 0)
		var isTransferring sync.Once
		hasStarted := make(chan struct{})
		c.Network.SetTap(func(_, _ string, _ uint64, data []byte) {
			if bytes.Contains(data, bytes.Repeat([]byte{' '}, 1000)) {
				isTransferring.Do(func() { close(hasStarted) })
			}
		})
		c.restartNodes(followerID)
		<-hasStarted
		time.Sleep(50 * time.Millisecond)
		c.cutPower(c.findLeader())
		c.commitValues(1, 0)
		c.waitForCatchUp(followerID)
	})
}

func TestCheckpointAheadOfLocalLog(t *testing.T) {
	runCluster(t, 3, 3, func(_ *testing.T, c *cluster) {
		c.commitValues(2, 0)
		followerID := c.listRunningExcept(c.findLeader())[0]
		c.getMember(followerID).isStalled.Store(true)
		c.commitValues(5, 0)
		c.waitForCatchUp(followerID)
		c.checkpointNodes(followerID)
		c.cutPower(1, 2, 3)
		c.restartNodes(1, 2, 3)
		c.commitValues(2, 0)
		c.waitForCatchUp(1, 2, 3)
	})
}

// The leader cannot commit before a follower has its snapshot, and after a restart its commit index
// is below its checkpoint.
func TestSnapshotAboveStoredCommitIndex(t *testing.T) {
	runCluster(t, 3, 3, func(_ *testing.T, c *cluster) {
		c.commitValues(1, 0)
		leaderID, followerIDs := c.findLeader(), c.listRunningExcept(c.findLeader())
		c.cutPower(followerIDs[0])
		c.commitValues(3, 0)
		time.Sleep(time.Second)
		c.checkpointNodes(leaderID)
		c.commitValues(1, 0)
		machine := c.getMember(leaderID).machine
		c.requireNoError(machine.storeCheckpoint(machine.getState()))
		c.cutPower(leaderID, followerIDs[1])
		c.disks[followerIDs[1]] = vfs.NewCrashableMem()
		c.restartNodes(1, 2, 3)
		c.commitValues(1, 0)
	})
}
