package shard

import (
	"strings"
	"testing"
	"time"
)

func TestJournalSyncsFollowTheAppendedBytes(t *testing.T) {
	const commitInterval, duration = 50 * time.Millisecond, 3 * time.Second
	for descriptorBytes, expected := range map[int]struct{ minCount, maxCount int }{100: {2, 4}, journalFlushBytes: {12, 21}} {
		runCluster(t, 1, []shardSpec{newShard("", 1)}, func(t *testing.T, c *testCluster) {
			syncedVersion, syncCount := c.replicas[1].syncedVersion.Load(), 0
			for range duration / commitInterval {
				c.put("key", strings.Repeat("d", descriptorBytes))
				time.Sleep(commitInterval)
				if version := c.replicas[1].syncedVersion.Load(); version != syncedVersion {
					syncedVersion, syncCount = version, syncCount+1
				}
			}
			if syncCount < expected.minCount || syncCount > expected.maxCount {
				t.Errorf("commits of %d bytes caused %d syncs in %v, expected %+v", descriptorBytes, syncCount, duration, expected)
			}
		})
	}
}
