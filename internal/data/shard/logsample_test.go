package shard

import (
	"context"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

func TestOnlyARecentConfirmedPositionMakesAReplicaCurrent(t *testing.T) {
	runCluster(t, 1, []shardSpec{newShard("", 1)}, func(t *testing.T, c *testCluster) {
		replica, version := c.replicas[1], c.put("a", "value")
		requireCurrent := func(description string, expected bool) {
			t.Helper()
			time.Sleep(logSampleInterval)
			if _, isCurrent := replica.retained.readClockMs(); isCurrent != expected {
				t.Errorf("%s: isCurrent is %t, expected %t", description, isCurrent, expected)
			}
		}
		sampleLog := func(version keyspace.Version, logTimeMs uint64, pause time.Duration) {
			replica.SampleLog(t.Context(), func(context.Context) (keyspace.Version, uint64, error) {
				time.Sleep(pause)
				return version, logTimeMs, nil
			})
		}
		c.updateWatermarks(func(marks *topologypb.Watermarks) { marks.Version, marks.LogTimeMs, marks.CommitTimeMs = version, 1, 1 })
		requireCurrent("watermarks alone", false)
		sampleLog(version, 1, 2*maxHistoryLag)
		requireCurrent("a reply from before a pause", false)
		sampleLog(version+1, 1, 0)
		requireCurrent("a version that is not applied", false)
		c.put("a", "other")
		requireCurrent("an applied version", true)
		time.Sleep(maxHistoryLag)
		sampleLog(version+1, 2, 0)
		requireCurrent("old watermarks", false)
		c.updateWatermarks(func(marks *topologypb.Watermarks) { marks.LogTimeMs = 2 })
		requireCurrent("new watermarks", true)
	})
}
