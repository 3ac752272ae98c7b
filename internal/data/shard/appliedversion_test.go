package shard

import (
	"testing"
	"time"
)

func TestGetAtAppliedVersionReturnsThatOfTheOldestReplica(t *testing.T) {
	for _, missedKey := range []string{"a", "z"} {
		runCluster(t, 3, []shardSpec{newShard("", 1), newShard("m", 2)}, func(t *testing.T, c *testCluster) {
			appliedVersion := c.put("other", "1")
			c.waitUntilConverged()
			time.Sleep(2 * time.Second)
			c.log.update(func() { c.log.missingVersion = appliedVersion + 1 })
			c.put(missedKey, "missed")
			snapshot := c.put("other", "2")
			c.put("a", "later")
			c.put("z", "later")
			time.Sleep(100 * time.Millisecond)
			entries, minVersion, err := c.routers[3].GetAtAppliedVersion(t.Context(), snapshot, []string{"a", "z"}, func(int) error { return nil })
			if err != nil || minVersion != appliedVersion || entries[0].Exists() || entries[1].Exists() {
				t.Errorf("without the write of %q, the entries are %v at minVersion %d with error %v, expected none at %d", missedKey, entries, minVersion, err, appliedVersion)
			}
		})
	}
}
