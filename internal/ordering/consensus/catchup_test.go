package consensus_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/environment/environmenttest"
)

// The absent leader misses more entries than its successor keeps in memory.
func TestReturningLeaderCatchesUpWithoutRepeatedEntries(t *testing.T) {
	const entryBytes, entryInterval, absence = 3 << 10, time.Second / 3000, 10 * time.Second
	if testing.Short() {
		t.Skip("the test replicates 140 MB")
	}
	runCluster(t, 3, 3, func(t *testing.T, c *cluster) {
		c.waitForLeader()
		c.Network.SetDelay(1500*time.Microsecond, 200*time.Microsecond)
		c.readDelay = 20 * time.Microsecond
		c.cutPower(1, 2, 3)
		c.restartNodes(1, 2, 3)
		c.commitValues(1, 0)
		c.waitForCatchUp(1, 2, 3)
		absentID := c.findLeader()
		var receivedBytes atomic.Int64
		c.Network.SetTap(func(_, to string, _ uint64, data []byte) {
			if to == environmenttest.GetAddress(absentID) {
				receivedBytes.Add(int64(len(data)))
			}
		})
		var proposers sync.WaitGroup
		proposeFor := func(duration time.Duration) {
			for range duration / entryInterval {
				if leaderID := c.findLeader(absentID); leaderID != 0 {
					proposers.Go(func() { _ = c.proposeValue(c.getMember(leaderID), entryBytes) })
					proposers.Go(func() { _ = c.getMember(leaderID).ReadIndex(t.Context()) })
				}
				time.Sleep(entryInterval)
			}
		}
		c.setIsolated(true, absentID)
		proposers.Go(func() { _ = c.proposeValue(c.getMember(absentID), entryBytes) })
		proposeFor(absence)
		c.setIsolated(false, absentID)
		proposeFor(absence / 2)
		lagCount := c.getAcknowledgedCount() - len(c.getMember(absentID).machine.getState().Values)
		proposers.Wait()
		logBytes := int64(c.getAcknowledgedCount() * entryBytes)
		t.Logf("lag %d entries, received %d bytes of a log of %d", lagCount, receivedBytes.Load(), logBytes)
		if lagCount > 100 || receivedBytes.Load() > logBytes*11/10 {
			t.Error("expected a lag of at most 100 entries, and at most a tenth more bytes than the log has")
		}
	})
}
