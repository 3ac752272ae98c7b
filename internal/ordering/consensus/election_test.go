package consensus_test

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire/internal/base/errcode"
)

func TestLeaderFailover(t *testing.T) {
	for _, voterCount := range []uint64{3, 5} {
		runCluster(t, voterCount, voterCount, func(t *testing.T, c *cluster) {
			const failoverCount = 20
			var totalDuration, maxDuration time.Duration
			for range failoverCount {
				c.commitValues(2, 0)
				leaderID, startTime := c.findLeader(), time.Now()
				c.cutPower(leaderID)
				c.commitValues(1, 0)
				totalDuration, maxDuration = totalDuration+time.Since(startTime), max(maxDuration, time.Since(startTime))
				c.restartNodes(leaderID)
				c.waitForCatchUp(leaderID)
			}
			t.Logf("%d voters: mean %v, maximum %v of simulated time", voterCount, totalDuration/failoverCount, maxDuration)
			if totalDuration/failoverCount > 600*time.Millisecond {
				t.Error("the mean failover exceeds 600 ms")
			}
		})
	}
}

// An isolated leader is asked before its quorum check can notice the successor, as after a pause.
func TestStaleLeaderRefuses(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		c.commitValues(1, 0)
		staleID := c.findLeader()
		stale := c.getMember(staleID)
		// The transfer elects a successor at once, and the old leader hears nothing of it.
		for _, id := range c.listRunningExcept(staleID) {
			c.setBlocked(id, staleID, true)
		}
		time.Sleep(time.Millisecond)
		var transfer sync.WaitGroup
		transfer.Go(func() { _ = stale.TransferLeadership(t.Context()) })
		c.commitValues(1, 0, staleID)
		if !stale.GetStatus().IsLeader {
			t.Fatal("the old leader has already stepped down")
		}
		if err := c.checkRead(stale); !errcode.Has(err, errcode.NotLeader) {
			t.Errorf("got %v from the stale leader, expected not_leader", err)
		}
		c.setIsolated(false, staleID)
		transfer.Wait()
		c.waitForCatchUp(staleID)
	})
}

func TestIsolatedLeaderFailsProposalsPromptly(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		c.commitValues(1, 0)
		staleID, startTime := c.findLeader(), time.Now()
		c.setIsolated(true, staleID)
		if err := c.proposeValue(c.getMember(staleID), 0); !errcode.Has(err, errcode.OutcomeUnknown) || time.Since(startTime) > time.Second {
			t.Errorf("got %v after %v, expected outcome_unknown within 1 s", err, time.Since(startTime))
		}
		c.commitValues(3, 0, staleID)
		c.setIsolated(false, staleID)
		c.waitForCatchUp(staleID)
	})
}

func TestPartialLinkFailuresCauseFewElections(t *testing.T) {
	// In each link, 0 is the leader and 1 and 2 are followers.
	for name, test := range map[string]struct {
		blockedLinks [][2]int
		maxElections int
	}{
		"leader to one follower":    {[][2]int{{0, 1}}, 0},
		"one follower to leader":    {[][2]int{{1, 0}}, 0},
		"leader and one follower":   {[][2]int{{0, 1}, {1, 0}}, 0},
		"a follower hears nothing":  {[][2]int{{0, 1}, {2, 1}}, 0},
		"the leader hears nothing":  {[][2]int{{1, 0}, {2, 0}}, 12},
		"the leader reaches nobody": {[][2]int{{0, 1}, {0, 2}}, 12},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, 3, func(t *testing.T, c *cluster) {
				c.commitValues(1, 0)
				ids := append([]uint64{c.findLeader()}, c.listRunningExcept(c.findLeader())...)
				initialCount := c.countElections()
				for _, link := range test.blockedLinks {
					c.setBlocked(ids[link[0]], ids[link[1]], true)
				}
				time.Sleep(10 * time.Second)
				settledCount := c.countElections()
				for range 20 {
					c.commitValues(1, 0)
					time.Sleep(time.Second)
				}
				if settledCount-initialCount > test.maxElections || c.countElections() != settledCount {
					t.Errorf("got %d elections at first and %d later", settledCount-initialCount, c.countElections()-settledCount)
				}
				// Pre-votes that were delayed by the fault may still make a candidate, but of an old term.
				leader := c.getMember(c.findLeader())
				term := leader.GetStatus().Term
				c.setIsolated(false, ids[0])
				c.setIsolated(false, ids[1])
				c.waitForCatchUp(ids...)
				time.Sleep(2 * time.Second)
				if status := leader.GetStatus(); !status.IsLeader || status.Term != term {
					t.Errorf("the end of the fault disturbed the leader of term %d: %+v", term, status)
				}
			})
		})
	}
}

func TestTransferLeadership(t *testing.T) {
	for _, voterCount := range []uint64{1, 3, 5} {
		runCluster(t, voterCount, voterCount, func(t *testing.T, c *cluster) {
			c.commitValues(1, 0)
			leaderID, startTime := c.findLeader(), time.Now()
			c.requireNoError(c.getMember(leaderID).TransferLeadership(t.Context()))
			if (c.findLeader() == leaderID) != (voterCount == 1) || time.Since(startTime) > 20*time.Millisecond {
				t.Errorf("%d voters: node %d leads after %v", voterCount, c.findLeader(), time.Since(startTime))
			}
		})
	}
}

func TestLeaderWithStalledDiskHandsOver(t *testing.T) {
	runCluster(t, 3, 3, func(_ *testing.T, c *cluster) {
		c.commitValues(1, 0)
		stalledID := c.findLeader()
		stalled := c.getMember(stalledID)
		stalled.isStalled.Store(true)
		c.requireNoError(c.proposeValue(stalled, 0))
		c.requireNoError(c.checkRead(stalled))
		c.waitUntil("another voter leads", 2500*time.Millisecond, func() bool { return c.findLeader(stalledID) != 0 })
		c.requireNoLeader(30*time.Second, stalledID)
		c.commitValues(1, 0)
		stalled.isStalled.Store(false)
		c.cutPower(c.findLeader())
		c.commitValues(1, 0)
	})
}

func TestNothingCommitsWithoutQuorumOfSyncs(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		c.commitValues(1, 0)
		leaderID := c.findLeader()
		for _, id := range c.listRunningExcept(c.listRunningExcept(leaderID)[0]) {
			c.getMember(id).isStalled.Store(true)
		}
		if err := c.proposeValue(c.getMember(leaderID), 0); !errcode.Has(err, errcode.OutcomeUnknown) {
			t.Errorf("got %v, expected outcome_unknown", err)
		}
	})
}

func TestFailedSyncStopsNode(t *testing.T) {
	runCluster(t, 1, 1, func(t *testing.T, c *cluster) {
		c.commitValues(1, 0)
		m := c.getMember(1)
		m.isFailing.Store(true)
		if err := c.proposeValue(m, 0); !errcode.Has(err, errcode.OutcomeUnknown) {
			t.Errorf("got %v, expected outcome_unknown", err)
		}
		m.isFailing.Store(false)
		time.Sleep(time.Second)
		if err := m.fatalError.Swap(nil); err == nil || !errors.Is(*err, errorfs.ErrInjected) {
			t.Error("OnFatal did not get the sync error")
		}
		if err := c.proposeValue(m, 0); !errcode.Has(err, errcode.NotLeader) {
			t.Errorf("got %v after the failure, expected not_leader", err)
		}
	})
}

func TestLeaderLogsOutsideTheMutex(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		c.commitValues(1, 0)
		var lineCount atomic.Int32
		for _, id := range c.listRunningExcept(c.findLeader()) {
			m := c.getMember(id)
			m.onLog.Store(new(func() {
				if lineCount.Add(1); !m.WaitUntilUnlocked() {
					t.Errorf("node %d logs while it holds its mutex", id)
				}
			}))
		}
		c.cutPower(c.findLeader())
		if c.commitValues(1, 0); lineCount.Load() == 0 {
			t.Error("the new leader logged nothing")
		}
	})
}
