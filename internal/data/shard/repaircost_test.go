package shard

import (
	"crypto/rand"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/storage/throttle"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
)

// A range counts as held only with every version of the read window, so the time of a repair follows the write rate.
func TestKnownIssueRepairCopiesOldVersionsBeforeItHoldsARange(t *testing.T) {
	knownissue.ExpectFailure(t, "times the live data")
	runLatestCluster(t, 2, []shardSpec{newShard("", 1)}, func(t *testing.T, c *testCluster) {
		const overwriteCount, maxRatio = 200, 20
		var value string
		for range overwriteCount {
			value = strings.Repeat(rand.Text(), 400)
			c.put("manifest", value)
		}
		c.waitUntilConverged()
		c.truncateFeed(c.log.getVersion())
		// Without a journal to copy, only the import sends data.
		c.updateWatermarks(func(marks *topologypb.Watermarks) { marks.JournalFloor = c.log.getVersion() })
		var sentBytes atomic.Int64
		c.Network.SetTap(func(_, _ string, _ uint64, data []byte) { sentBytes.Add(int64(len(data))) })
		c.setShards(newShard("", 1, 2))
		c.waitUntil("the new replica holds the range", func() bool {
			held, _ := c.getReport(2)
			return held.Covers(keyspace.FullRange)
		})
		if ratio := sentBytes.Load() / int64(len(value)); ratio > maxRatio {
			t.Errorf("the repair sent %d times the live data, expected at most %d", ratio, maxRatio)
		}
	})
}

func TestRepairUnderWritesAboveTheBackgroundRateEndsSoonerThanTheyLasted(t *testing.T) {
	t.Run("key order", func(t *testing.T) { runCluster(t, 2, []shardSpec{newShard("", 1)}, checkRepairUnderWrites) })
	t.Run("stages", func(t *testing.T) {
		runLatestCluster(t, 2, []shardSpec{newShard("", 1)}, func(t *testing.T, c *testCluster) {
			// Each page is charged for a read of its whole segment, so pages need their default size.
			c.options.TransferPageBytes = 0
			checkRepairUnderWrites(t, c)
		})
	})
}

func checkRepairUnderWrites(t *testing.T, c *testCluster) {
	const writeCount, writeInterval = 400, 100 * time.Millisecond
	for _, id := range []uint64{1, 2} {
		c.background = throttle.NewLimiter(32 << 10)
		c.startNode(id, c.cutPower(id))
	}
	value := strings.Repeat("d", int(2*reseedRateFactor*c.background.GetRate()*writeInterval.Seconds()))
	writeValue := func() {
		c.put("manifest", value)
		time.Sleep(writeInterval)
	}
	for range writeCount {
		writeValue()
	}
	c.waitUntilConverged()
	c.truncateFeed(c.log.getVersion())
	c.replicas[1].takeRepairCredit(maxRepairCreditBytes)
	c.setShards(newShard("", 1, 2))
	for range writeCount / 2 {
		writeValue()
	}
	if held, _ := c.getReport(2); !held.Covers(keyspace.FullRange) {
		t.Errorf("the repair of %d writes has not ended after %d more", writeCount, writeCount/2)
	}
}
