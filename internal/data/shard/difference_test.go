package shard

import (
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

func TestReplicaIsNoSourceOfItsLackingRanges(t *testing.T) {
	lower, upper := keyspace.RangeSet{{End: "m"}}, keyspace.RangeSet{{Start: "m", End: keyspace.MaxBound}}
	for name, testCase := range map[string]struct{ heldBefore, expectedHeld keyspace.RangeSet }{
		"the receiver has the retentions":   {keyspace.RangeSet{{End: "c"}}, lower},
		"the receiver needs the retentions": {},
	} {
		t.Run(name, func(t *testing.T) {
			firstShard := newShard("", 1)
			if len(testCase.heldBefore) > 0 {
				firstShard = newShard("", 1, 2)
			}
			runCluster(t, 2, []shardSpec{firstShard, newShard("c", 1), newShard("m", 1)}, func(t *testing.T, c *testCluster) {
				version := c.fillAndTruncate(10)
				c.replicas[1].UpdateDifferenceRecord(func(next *DifferenceRecord) { *next = DifferenceRecord{upper, upper, nil} })
				c.startNode(1, c.cutPower(1))
				c.setShards(newShard("", 1, 2), newShard("c", 1, 2), newShard("m", 1, 2))
				time.Sleep(10 * maxReconcileDelay)
				if held, _ := c.getReport(2); !held.IsEqual(testCase.expectedHeld) {
					t.Fatalf("node 2 holds %v, expected %v", held, testCase.expectedHeld)
				}
				c.replicas[1].UpdateDifferenceRecord(func(next *DifferenceRecord) { *next = DifferenceRecord{} })
				c.waitUntilConverged()
				c.checkReplica(2, version, keyspace.FullRange)
			})
		})
	}
}

func TestResetWaitsForASourceThatLacksNoKeys(t *testing.T) {
	runCluster(t, 3, []shardSpec{newShard("", 1, 2, 3)}, func(t *testing.T, c *testCluster) {
		version := c.fillAndTruncate(10)
		for id := uint64(1); id <= 2; id++ {
			c.replicas[id].UpdateDifferenceRecord(func(next *DifferenceRecord) { *next = DifferenceRecord{allKeys, allKeys, nil} })
		}
		disk, replica := c.stopNode(3), c.replicas[1]
		go replica.ResetForMissingKeys(t.Context())
		time.Sleep(10 * maxReconcileDelay)
		if !replica.isMissingKeys.Load() {
			t.Fatal("node 1 was reset while its only source was node 2, which lacks keys")
		}
		c.startNode(3, disk)
		c.waitUntil("node 1 is reset", func() bool { return len(replica.GetDifferenceRecord().LackingRanges) == 0 })
		c.waitUntilConverged()
		c.checkReplica(1, version, keyspace.FullRange)
	})
}

func TestReportHasTheLackingRanges(t *testing.T) {
	runCluster(t, 1, []shardSpec{newShard("", 1)}, func(t *testing.T, c *testCluster) {
		c.fillAndTruncate(10)
		c.replicas[1].UpdateDifferenceRecord(func(next *DifferenceRecord) { next.LackingRanges = allKeys })
		if _, report := c.getReport(1); len(report.LackingRanges) != 1 {
			t.Errorf("the report has the lacking ranges %v, expected all keys", report.LackingRanges)
		}
	})
}

func TestReplicaRefusesReadsOfLackingRangesThatHaveASource(t *testing.T) {
	runCluster(t, 1, []shardSpec{newShard("", 1)}, func(t *testing.T, c *testCluster) {
		c.put("a", "lower")
		version, upper := c.put("z", "upper"), keyspace.RangeSet{{Start: "m", End: keyspace.MaxBound}}
		c.waitUntilConverged()
		for _, sourceless := range []keyspace.RangeSet{nil, upper} {
			c.replicas[1].UpdateDifferenceRecord(func(next *DifferenceRecord) { *next = DifferenceRecord{upper, upper, sourceless} })
			c.startNode(1, c.stopNode(1))
			c.checkReplica(1, version, keyspace.Range{End: "m"})
			router := NewRouter(c.Environments[1], c.replicas[1])
			_, getErr := router.Get(t.Context(), version, []string{"a", "z"})
			_, listErr := router.List(t.Context(), version, ListOptions{Range: keyspace.FullRange, Limit: 10, MaxBytes: 1 << 20})
			_, usageErr := router.SumUsage(t.Context(), version, keyspace.FullRange)
			for name, err := range map[string]error{"Get": getErr, "List": listErr, "SumUsage": usageErr} {
				if isRefused := sourceless == nil; errcode.Has(err, errcode.Unavailable) != isRefused || !isRefused && err != nil {
					t.Errorf("%s returned %v with SourcelessRanges %v", name, err, sourceless)
				}
			}
		}
	})
}

func TestRewindKeepsTheDifferenceRecord(t *testing.T) {
	runCluster(t, 1, []shardSpec{newShard("", 1)}, func(t *testing.T, c *testCluster) {
		version := c.fillAndTruncate(10)
		c.replicas[1].UpdateDifferenceRecord(func(next *DifferenceRecord) { *next = DifferenceRecord{allKeys, allKeys, nil} })
		if err := RewindReplica(t.Context(), c.RestartNode(1, c.stopNode(1)), replicaDirectory, c.options, version, "preserved"); err != nil {
			t.Fatal(err)
		}
		c.openReplica(1)
		if record := c.replicas[1].GetDifferenceRecord(); !record.DifferingRanges.IsEqual(allKeys) || !record.LackingRanges.IsEqual(allKeys) {
			t.Errorf("the record is %v, expected all keys", record)
		}
	})
}
