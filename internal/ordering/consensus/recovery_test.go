package consensus_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/ordering/consensus/logstore"

	"github.com/palisade-docs/quire/internal/ordering/consensus"
)

func TestRestartedMinorityRecoversWithoutElection(t *testing.T) {
	for _, voterCount := range []uint64{3, 5} {
		runCluster(t, voterCount, voterCount, func(t *testing.T, c *cluster) {
			c.commitValues(3, 0)
			term := c.getMember(c.findLeader()).GetStatus().Term
			ids := c.listRunningExcept(c.findLeader())[:voterCount/2]
			c.cutPower(ids...)
			c.commitValues(3, 0)
			// With five voters, the first recovers while the second is still down.
			for _, id := range ids {
				c.restartNodes(id)
				c.waitForCatchUp(id)
			}
			if newTerm := c.getMember(c.findLeader()).GetStatus().Term; newTerm != term {
				t.Errorf("the term changed from %d to %d", term, newTerm)
			}
			c.cutPower(append(c.listRunningExcept(append(ids, c.findLeader())...)[1:], c.findLeader())...)
			c.commitValues(1, 0)
		})
	}
}

func TestLeaderRepairsShortenedLogWithinItsTerm(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		c.commitValues(1, 0)
		followerID := c.listRunningExcept(c.findLeader())[0]
		image := c.copyDisk(followerID)
		c.commitValues(10, 0)
		c.waitForCatchUp(followerID)
		term := c.getMember(followerID).GetStatus().Term
		c.cutPower(followerID)
		c.disks[followerID] = image
		c.restartNodes(followerID)
		c.waitForCatchUp(followerID)
		if newTerm := c.getMember(followerID).GetStatus().Term; newTerm != term {
			t.Errorf("the term changed from %d to %d", term, newTerm)
		}
	})
}

func TestOldImageWithUncommittedEntriesIsOverwritten(t *testing.T) {
	runCluster(t, 3, 3, func(_ *testing.T, c *cluster) {
		c.commitValues(1, 0)
		staleID := c.findLeader()
		c.setIsolated(true, staleID)
		for range 10 {
			go func() { _ = c.proposeValue(c.getMember(staleID), 0) }()
		}
		time.Sleep(time.Millisecond)
		image := c.copyDisk(staleID)
		c.commitValues(3, 0, staleID)
		c.setIsolated(false, staleID)
		c.waitForCatchUp(staleID)
		time.Sleep(time.Second)
		c.cutPower(staleID)
		c.disks[staleID] = image
		c.restartNodes(staleID)
		c.waitForCatchUp(staleID)
	})
}

// loseCommitOnMinority commits values on a bare quorum, stops its leader, and returns the rest of
// that quorum on images from before the commit. It returns the stopped leader.
func loseCommitOnMinority(c *cluster, isEmpty bool) (leaderID uint64) {
	c.commitValues(2, 0)
	c.waitForCatchUp(c.initialVoters...)
	leaderID = c.findLeader()
	followerIDs := c.listRunningExcept(leaderID)
	isolatedIDs, rolledBackIDs := followerIDs[:len(followerIDs)/2], followerIDs[len(followerIDs)/2:]
	images := map[uint64]*vfs.MemFS{}
	for _, id := range rolledBackIDs {
		if images[id] = c.copyDisk(id); isEmpty {
			images[id] = vfs.NewCrashableMem()
		}
	}
	c.setIsolated(true, isolatedIDs...)
	c.commitValues(3, 0)
	time.Sleep(10 * time.Millisecond)
	c.cutPower(slices.Concat(rolledBackIDs, []uint64{leaderID})...)
	for _, id := range isolatedIDs {
		c.Network.ResetConnections(c.Environments[id].View.GetState().Map.FindNode(id).Address)
	}
	for _, id := range rolledBackIDs {
		c.disks[id] = images[id]
	}
	c.restartNodes(rolledBackIDs...)
	c.setIsolated(false, isolatedIDs...)
	return leaderID
}

func TestOldImagesFormNoMajority(t *testing.T) {
	for _, voterCount := range []uint64{3, 5} {
		for _, isEmpty := range []bool{false, true} {
			t.Run(fmt.Sprintf("voters=%d,empty=%v", voterCount, isEmpty), func(t *testing.T) {
				runCluster(t, voterCount, voterCount, func(t *testing.T, c *cluster) {
					leaderID := loseCommitOnMinority(c, isEmpty)
					c.requireNoLeader(20*time.Second, c.listRunning()...)
					status := c.getMember(slices.Max(c.listRunning())).GetStatus()
					if !status.IsRecovering || !strings.Contains(status.WaitReason, fmt.Sprintf("voters [%d] have not answered", leaderID)) {
						t.Errorf("got status %+v", status)
					}
					c.restartNodes(leaderID)
					c.commitValues(1, 0)
					c.waitForCatchUp(c.initialVoters...)
				})
			})
		}
	}
}

func TestOldImageDoesNotServeStaleLeader(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		c.commitValues(1, 0)
		time.Sleep(10 * time.Millisecond)
		staleID := c.findLeader()
		stale, followerIDs := c.getMember(staleID), c.listRunningExcept(staleID)
		image := c.copyDisk(followerIDs[0])
		for _, id := range followerIDs {
			c.setBlocked(id, staleID, true)
		}
		var transfer sync.WaitGroup
		transfer.Go(func() { _ = stale.TransferLeadership(t.Context()) })
		c.commitValues(1, 0, staleID)
		c.cutPower(followerIDs...)
		c.Network.ResetConnections(c.Environments[staleID].View.GetState().Map.FindNode(staleID).Address)
		c.disks[followerIDs[0]] = image
		c.restartNodes(followerIDs[0])
		c.setIsolated(false, staleID)
		if !stale.GetStatus().IsLeader {
			t.Fatal("the old leader has already stepped down")
		}
		if c.checkRead(stale) == nil || c.proposeValue(stale, 0) == nil {
			t.Error("the stale leader got a quorum")
		}
		c.restartNodes(followerIDs[1])
		c.commitValues(1, 0)
		c.waitForCatchUp(1, 2, 3)
		transfer.Wait()
	})
}

func TestVoteOfRestartedVoterIsNotCounted(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		runCluster(t, 5, 5, func(t *testing.T, c *cluster) {
			c.commitValues(1, 0)
			time.Sleep(time.Second)
			leaderID := c.findLeader()
			// A transfer goes to the lowest id among equally recent followers.
			ids := c.listRunningExcept(leaderID)
			candidateID, earlyVoterID, lateVoterID := ids[0], ids[1], ids[2]
			for _, id := range c.listRunningExcept(candidateID, earlyVoterID) {
				c.setBlocked(candidateID, id, true)
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			defer cancel()
			_ = c.getMember(leaderID).TransferLeadership(ctx)
			time.Sleep(10 * time.Millisecond)
			if isRestarted {
				c.cutPower(earlyVoterID)
				c.restartNodes(earlyVoterID)
			}
			c.setBlocked(candidateID, lateVoterID, false)
			time.Sleep(100 * time.Millisecond)
			if isLeader := c.getMember(candidateID).GetStatus().IsLeader; isLeader == isRestarted {
				t.Errorf("isRestarted is %v and the candidate's IsLeader is %v", isRestarted, isLeader)
			}
			c.setIsolated(false, candidateID)
			c.commitValues(1, 0)
		})
	}
}

func TestOldImageVotesOnlyForLogAtFloor(t *testing.T) {
	runCluster(t, 3, 3, func(_ *testing.T, c *cluster) {
		holderID := loseCommitOnMinority(c, false)
		otherIDs := c.listRunning()
		c.restartNodes(holderID)
		// The holder answers the queries, and stops again before its election timeout.
		c.waitUntil("both nodes are admitted", 250*time.Millisecond, func() bool {
			return !slices.ContainsFunc(otherIDs, func(id uint64) bool {
				return strings.Contains(c.getMember(id).GetStatus().WaitReason, "old image")
			})
		})
		c.cutPower(holderID)
		c.requireNoLeader(10*time.Second, otherIDs...)
		c.restartNodes(holderID)
		c.commitValues(1, 0)
		c.waitForCatchUp(1, 2, 3)
	})
}

func TestForcedRecoveryWithoutLoss(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		c.commitValues(3, 0)
		c.cutPower(1, 2, 3)
		c.restartNodes(2, 3)
		c.requireNoLeader(5*time.Second, 2, 3)
		for _, id := range []uint64{2, 3} {
			retained := c.getMember(id).GetRecoveryReport().RetainedPosition
			if c.getMember(id).ForceRecovery(consensus.LogPosition{Term: retained.Term, Index: retained.Index + 1}) == nil {
				t.Errorf("node %d accepted a position after %+v, which no reachable log has", id, retained)
			}
			if err := c.getMember(id).ForceRecovery(retained); err != nil {
				t.Fatal(err)
			}
		}
		c.commitValues(1, 0)
		c.restartNodes(1)
		c.waitForCatchUp(1, 2, 3)
	})
}

func TestForcedRecoveryStopsDivergedVoter(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		absentID := loseCommitOnMinority(c, false)
		time.Sleep(5 * time.Second)
		recovering := c.getMember(slices.Max(c.listRunning()))
		report := recovering.GetRecoveryReport()
		if !report.IsRecovering || !slices.Equal(report.MissingVoters, []uint64{absentID}) || len(report.Replicas) != 2 ||
			report.RetainedPosition != report.Replicas[0].LastPosition {
			t.Errorf("got report %+v", report)
		}
		lostSequence := c.sequence
		c.sequence, c.acknowledgedCount = slices.Clone(lostSequence[:2]), 2
		if err := recovering.ForceRecovery(report.RetainedPosition); err != nil {
			t.Fatal(err)
		}
		c.commitValues(5, 0)
		c.waitForCatchUp(c.listRunning()...)
		c.sequence = lostSequence
		c.restartNodes(absentID)
		time.Sleep(5 * time.Second)
		if err := c.getMember(absentID).fatalError.Swap(nil); err == nil || !strings.Contains((*err).Error(), "forced recovery") {
			t.Error("the diverged voter did not stop")
		}
	})
}

// flipBit damages the middle of the file at path.
func flipBit(t *testing.T, disk vfs.FS, path string) {
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	info, _ := file.Stat()
	content := make([]byte, 1)
	_, readErr := file.ReadAt(content, info.Size()/2)
	content[0] ^= 4
	_, writeErr := file.WriteAt(content, info.Size()/2)
	if err := errors.Join(readErr, writeErr, file.Sync(), file.Close()); err != nil {
		t.Fatal(err)
	}
}

func getMiddleSegment(disk vfs.FS) string {
	names, _ := disk.List(logDirectory + "/log")
	names = slices.DeleteFunc(names, func(name string) bool { return strings.Contains(name, "spare") })
	slices.Sort(names)
	return logDirectory + "/log/" + names[len(names)/2]
}

var damageKinds = map[string]func(*testing.T, vfs.FS){
	"segment bit": func(t *testing.T, disk vfs.FS) { flipBit(t, disk, getMiddleSegment(disk)) },
	"metadata bit": func(t *testing.T, disk vfs.FS) {
		flipBit(t, disk, logDirectory+"/metadata")
		flipBit(t, disk, logDirectory+"/metadata.copy")
	},
	"missing segment": func(_ *testing.T, disk vfs.FS) { _ = disk.Remove(getMiddleSegment(disk)) },
	"missing metadata": func(_ *testing.T, disk vfs.FS) {
		_ = disk.Remove(logDirectory + "/metadata")
		_ = disk.Remove(logDirectory + "/metadata.copy")
	},
	"missing log":        func(_ *testing.T, disk vfs.FS) { _ = disk.RemoveAll(logDirectory) },
	"missing checkpoint": func(_ *testing.T, disk vfs.FS) { _ = disk.Remove(checkpointPath) },
}

func fillLog(c *cluster) {
	c.commitValues(10, 10<<10)
	c.waitForCatchUp(c.listRunning()...)
	c.checkpointNodes(c.listRunning()...)
	c.commitValues(40, 10<<10)
}

func TestDamagedLogIsRepairedFromPeers(t *testing.T) {
	for name, damageDisk := range damageKinds {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 1, 3, func(t *testing.T, c *cluster) {
				c.startFresh(2)
				c.startFresh(3)
				c.changeVoters(1, 2, 3)
				fillLog(c)
				c.cutPower(1, 2, 3)
				damageDisk(t, c.disks[1])
				// What remains of the log may name node 1 as the only voter.
				for range 2 {
					c.restartNodes(1)
					c.requireNoLeader(2*time.Second, 1)
					c.cutPower(1)
				}
				c.restartNodes(1, 2, 3)
				c.commitValues(1, 0)
				c.waitForCatchUp(1, 2, 3)
				time.Sleep(2 * time.Second)
				c.changeVoters(1)
				c.cutPower(1, 2, 3)
				c.restartNodes(1)
				c.requireNoError(c.checkRead(c.getMember(c.waitForLeader())))
			})
		})
	}
}

func TestDamagedLogOfSoleVoterFailsOpen(t *testing.T) {
	for name, damageDisk := range damageKinds {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 1, 1, func(t *testing.T, c *cluster) {
				fillLog(c)
				c.cutPower(1)
				damageDisk(t, c.disks[1])
				for range 2 {
					if err := c.openMember(1, false); !errors.Is(err, logstore.ErrUnrepairable) {
						t.Fatalf("got %v, expected ErrUnrepairable", err)
					}
				}
			})
		})
	}
}
