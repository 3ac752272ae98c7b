package consensus_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/environment/environmenttest"
)

func TestBusyLeaderSendsEntriesThroughFollowers(t *testing.T) {
	const entryBytes, entryInterval = 24 << 10, 2 * time.Millisecond
	if testing.Short() {
		t.Skip("the test replicates 100 MB")
	}
	runCluster(t, 5, 5, func(t *testing.T, c *cluster) {
		c.Network.SetDelay(time.Millisecond, time.Millisecond)
		leaderID := c.waitForLeader()
		followerIDs := c.listRunningExcept(leaderID)
		var sentBytes atomic.Int64
		c.Network.SetTap(func(from, _ string, _ uint64, data []byte) {
			if from == environmenttest.GetAddress(leaderID) {
				sentBytes.Add(int64(len(data)))
			}
		})
		var proposers sync.WaitGroup
		proposeFor := func(duration time.Duration) (copyCount float64) {
			sentBytes.Store(0)
			for range duration / entryInterval {
				proposers.Go(func() {
					startTime := time.Now()
					if err := c.proposeValue(c.getMember(leaderID), entryBytes); err != nil || time.Since(startTime) > 350*time.Millisecond {
						t.Errorf("a proposal returned %v after %v of simulated time", err, time.Since(startTime))
					}
				})
				time.Sleep(entryInterval)
			}
			return float64(sentBytes.Load()) / float64(duration/entryInterval*entryBytes)
		}
		proposeFor(400 * time.Millisecond)
		if copyCount := proposeFor(400 * time.Millisecond); copyCount > 2.1 {
			t.Errorf("the leader sent %.2f copies of each entry, expected 2", copyCount)
		}
		for _, from := range followerIDs {
			for _, to := range followerIDs {
				c.setBlocked(from, to, from != to)
			}
		}
		proposeFor(600 * time.Millisecond)
		proposers.Wait()
		c.waitForCatchUp(c.listRunning()...)
	})
}
