package consensus_test

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// setDesiredVoters publishes the voters in the map first, as the controller does.
func (c *cluster) setDesiredVoters(ids ...uint64) {
	clusterMap := c.Environments[1].View.GetState().Map.CloneVT()
	clusterMap.Epoch++
	for _, node := range clusterMap.Nodes {
		node.IsVoter = slices.Contains(ids, node.Id)
	}
	c.SetMap(clusterMap)
	for _, id := range c.listRunning() {
		c.getMember(id).SetDesiredVoters(ids)
	}
}

// changeVoters waits until the nodes ids are the voters, and commits a value through them.
func (c *cluster) changeVoters(ids ...uint64) {
	c.t.Helper()
	c.setDesiredVoters(ids...)
	c.waitUntil(fmt.Sprint("the voters are ", ids), 20*time.Second, func() bool {
		return !slices.ContainsFunc(ids, func(id uint64) bool {
			status := c.getMember(id).GetStatus()
			return !slices.Equal(status.Voters, ids) || len(status.Learners) > 0
		})
	})
	c.commitValues(1, 0)
	c.waitForCatchUp(ids...)
}

func TestGrowAndShrink(t *testing.T) {
	runCluster(t, 1, 5, func(_ *testing.T, c *cluster) {
		c.commitValues(5, 0)
		c.startFresh(2)
		c.restartNodes(3)
		c.changeVoters(1, 2, 3)
		// The snapshot's configuration does not name the next two nodes.
		c.checkpointNodes(1, 2, 3)
		c.startFresh(4)
		c.restartNodes(5)
		c.changeVoters(1, 2, 3, 4, 5)
		c.cutPower(1, 2, 3, 4, 5)
		c.restartNodes(1, 2, 3, 4, 5)
		c.commitValues(1, 0)
		lastID := c.listRunningExcept(c.findLeader())[0]
		c.changeVoters(lastID)
		c.cutPower(1, 2, 3, 4, 5)
		c.restartNodes(lastID)
		c.requireNoError(c.checkRead(c.getMember(c.waitForLeader())))
	})
}

func TestReplaceEveryVoterAfterItIsDestroyed(t *testing.T) {
	runCluster(t, 3, 7, func(_ *testing.T, c *cluster) {
		for id := uint64(1); id <= 4; id++ {
			c.commitValues(3, 0)
			c.checkpointNodes(c.listRunning()...)
			c.cutPower(id)
			c.startFresh(id + 3)
			c.changeVoters(id+1, id+2, id+3)
			c.cutPower(id+1, id+2, id+3)
			c.restartNodes(id+1, id+2, id+3)
		}
		c.commitValues(1, 0)
	})
}

func TestReplaceTwoDeadVotersOfFive(t *testing.T) {
	runCluster(t, 5, 7, func(_ *testing.T, c *cluster) {
		c.commitValues(3, 0)
		c.cutPower(1, 2)
		c.startFresh(6)
		c.startFresh(7)
		c.changeVoters(3, 4, 5, 6, 7)
	})
}

func TestRemovedVoterIsAddedAgain(t *testing.T) {
	for _, isStopped := range []bool{false, true} {
		runCluster(t, 3, 4, func(t *testing.T, c *cluster) {
			c.commitValues(3, 0)
			c.startFresh(4)
			if isStopped {
				c.cutPower(1)
			}
			c.changeVoters(2, 3, 4)
			c.checkpointNodes(2, 3, 4)
			if isStopped {
				c.restartNodes(1)
			}
			electionCount := c.countElections()
			c.requireNoLeader(10*time.Second, 1)
			if status := c.getMember(1).GetStatus(); c.countElections() != electionCount || status.LeaderID != 0 {
				t.Errorf("the removed node caused %d elections and has status %+v", c.countElections()-electionCount, status)
			}
			c.changeVoters(1, 3, 4)
			c.cutPower(3)
			c.commitValues(1, 0)
		})
	}
}

func TestVoterStaysUntilItsReplacementCatchesUp(t *testing.T) {
	runCluster(t, 3, 4, func(t *testing.T, c *cluster) {
		c.setDesiredVoters(1, 2, 4)
		time.Sleep(10 * time.Second)
		status := c.getMember(c.waitForLeader()).GetStatus()
		if !slices.Equal(status.Voters, []uint64{1, 2, 3}) || !slices.Equal(status.Learners, []uint64{4}) {
			t.Errorf("got voters %v and learners %v", status.Voters, status.Learners)
		}
		c.changeVoters(1, 2, 3)
	})
}

// A recovery takes only the logs of known voters for its floor.
func TestNewVoterCountsOnlyOnceItKnowsOfItsPromotion(t *testing.T) {
	runCluster(t, 1, 3, func(t *testing.T, c *cluster) {
		const slowSyncDelay = 50 * time.Millisecond
		c.syncDelay = slowSyncDelay
		c.startFresh(2)
		c.changeVoters(1, 2)
		c.syncDelay = 0
		c.startFresh(3)
		c.setDesiredVoters(1, 2, 3)
		var proposers sync.WaitGroup
		var fastCount atomic.Int64
		for range 500 {
			proposers.Go(func() {
				startTime := time.Now()
				if err := c.proposeValue(c.getMember(1), 0); err != nil || time.Since(startTime) >= slowSyncDelay {
					return
				}
				fastCount.Add(1)
				if voters := c.getMember(3).GetStatus().Voters; !slices.Contains(voters, 3) {
					t.Errorf("a value committed without node 2, while node 3 knows the voters %v", voters)
				}
			})
			time.Sleep(2 * time.Millisecond)
		}
		if proposers.Wait(); fastCount.Load() == 0 {
			t.Error("no value committed without node 2")
		}
	})
}
