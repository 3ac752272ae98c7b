package consensus_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/cluster/environment/environmenttest"
)

func TestFollowerSendsALargeSnapshot(t *testing.T) {
	advanceLeaderCheckpoint := func(c *cluster) {
		c.commitValues(1, 0)
		c.checkpointNodes(c.findLeader())
	}
	for name, test := range map[string]struct {
		// prepare runs before the return of the voter, and proceed after it.
		prepare                                func(c *cluster)
		proceed                                func(c *cluster, sourceID uint64, hasStarted <-chan struct{})
		expectsLeaderData, expectsFollowerData bool
	}{
		"current checkpoint": {expectsFollowerData: true},
		"next checkpoint": {prepare: advanceLeaderCheckpoint, expectsFollowerData: true, proceed: func(c *cluster, sourceID uint64, _ <-chan struct{}) {
			time.Sleep(5 * time.Second)
			c.checkpointNodes(sourceID)
		}},
		"no next checkpoint": {prepare: advanceLeaderCheckpoint, expectsLeaderData: true},
		"follower dies": {expectsLeaderData: true, expectsFollowerData: true, proceed: func(c *cluster, sourceID uint64, hasStarted <-chan struct{}) {
			<-hasStarted
			c.cutPower(sourceID)
		}},
		"cluster version 6": {expectsLeaderData: true, prepare: func(c *cluster) { c.setClusterVersion(release.ClusterVersion7 - 1) }},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, 3, func(t *testing.T, c *cluster) {
				returningID := leaveFollowerBehind(c)
				if test.prepare != nil {
					test.prepare(c)
				}
				leaderID, sourceID := c.findLeader(), c.listRunningExcept(c.findLeader())[0]
				const minDataBytes = 1 << 20
				var leaderBytes, followerBytes atomic.Int64
				hasStarted := make(chan struct{})
				reportStart := sync.OnceFunc(func() { close(hasStarted) })
				c.Network.SetDelay(5*time.Millisecond, 0)
				c.Network.SetTap(func(from, to string, _ uint64, data []byte) {
					switch {
					case to != environmenttest.GetAddress(returningID):
					case from == environmenttest.GetAddress(leaderID):
						leaderBytes.Add(int64(len(data)))
					case followerBytes.Add(int64(len(data))) > minDataBytes:
						reportStart()
					}
				})
				if c.restartNodes(returningID); test.proceed != nil {
					test.proceed(c, sourceID, hasStarted)
				}
				c.waitForCatchUp(returningID)
				c.commitValues(1, 0)
				if leaderBytes.Load() > minDataBytes != test.expectsLeaderData || followerBytes.Load() > minDataBytes != test.expectsFollowerData {
					t.Errorf("the leader sent %d bytes and the follower %d, expected a snapshot from them: %t and %t",
						leaderBytes.Load(), followerBytes.Load(), test.expectsLeaderData, test.expectsFollowerData)
				}
			})
		})
	}
}
