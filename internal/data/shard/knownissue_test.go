package shard

import (
	"path"
	"strings"
	"testing"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/shard/store/storetest"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
)

// The damaged range of node 1 has an intact copy on node 2. Its other range has no other replica.
func TestKnownIssueRangeWithoutASourceBlocksTheRepairOfOthers(t *testing.T) {
	knownissue.ExpectFailure(t, "timeout while waiting until the damaged range is readable")
	runCluster(t, 2, []shardSpec{newShard("", 1, 2), newShard("m", 1)}, func(t *testing.T, c *testCluster) {
		c.put("a", strings.Repeat("descriptor", 10_000))
		c.put("b", "descriptor")
		c.put("z", "descriptor")
		version, disk := c.fillAndTruncate(0), c.stopNode(1)
		if err := storetest.CorruptLargestFile(disk, path.Join(replicaDirectory, storeDirectory)); err != nil {
			t.Fatal(err)
		}
		c.startNode(1, disk)
		c.waitUntil("the damaged range is readable", func() bool {
			_, err := c.replicas[1].listEntries(version, ListOptions{Range: keyspace.NewPrefixRange("a"), Limit: 1, MaxBytes: 1})
			return err == nil
		})
	})
}
