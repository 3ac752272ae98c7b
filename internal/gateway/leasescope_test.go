package gateway

import (
	"fmt"
	"testing"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/sequencer/sequencerpb"
)

func TestLeaseWidensNoFurtherThanItsConflictsAndTokenAllow(t *testing.T) {
	for _, testCase := range []struct {
		tokenPrefix, heldKey, conflictKey, expectedPrefix string
		missCount                                         uint32
	}{
		{"", "acme/a/b/1", "acme/a/c/2", "acme/a/", maxExactMissCount},
		{"", "acme/a", "globex/a/b", "globex/", maxLocalMissCount - 1},
		{"", "acme/a", "globex/a/b", "", maxLocalMissCount},
		{"acme", "acme/a", "acme-2/a", "acme", maxLocalMissCount},
		{"acme/in", "acme/index", "acme/inbox/a", "acme/in", maxExactMissCount},
	} {
		heldRanges := keyspace.RangeSet{newKeyRange(testCase.heldKey)}
		held := &sequencerpb.LeaseRequest{Protected: topology.EncodeRangeSet(heldRanges), MissCount: testCase.missCount}
		expected := heldRanges.Union(keyspace.RangeSet{keyspace.NewPrefixRange(testCase.expectedPrefix)})
		if ranges, _ := widenLease(held, &certifier.Outcome{ConflictKey: testCase.conflictKey}, testCase.tokenPrefix); !ranges.IsEqual(expected) {
			t.Errorf("%+v leases %v, expected %v", testCase, ranges, expected)
		}
		if ranges, count := widenLease(held, &certifier.Outcome{ConflictKey: testCase.heldKey}, testCase.tokenPrefix); count != held.MissCount || !heldRanges.CoversSet(ranges) {
			t.Errorf("a conflict inside the lease of %+v leases %v with MissCount %d", testCase, ranges, count)
		}
	}
}

func TestSummaryOfALeaseCoversNoTombstoneOfAnotherTenant(t *testing.T) {
	for _, folderCount := range []int{1, 300} {
		keys := []string{keyspace.FolderTombstonePrefix, keyspace.FolderTombstonePrefix + "globex/"}
		for index := range 300 {
			folder := fmt.Sprintf("globex/%d/", index%folderCount)
			keys = append(keys, fmt.Sprint("globex/file", index), keyspace.FolderTombstonePrefix+folder, keyspace.FormatPrefixTombstone(folder))
		}
		ranges := buildRangeSet(keys, nil)
		protected := topology.DecodeRangeSet(newLeaseRequest(ranges, nil).Protected)
		if !protected.CoversSet(ranges) {
			t.Errorf("the lease on %d folders lacks some of its keys", folderCount)
		}
		for _, key := range []string{
			keyspace.FolderTombstonePrefix + "acme/", keyspace.FolderTombstonePrefix + "zeta/", keyspace.FormatPrefixTombstone("acme/"), keyspace.FormatEpochTombstone(1),
		} {
			if protected.Contains(key) {
				t.Errorf("the lease on %d folders covers %q", folderCount, key)
			}
		}
	}
}

func TestLeaseStaysExactAfterAFewConflictsOutsideIt(t *testing.T) {
	held := &sequencerpb.LeaseRequest{Protected: topology.EncodeRangeSet(keyspace.RangeSet{newKeyRange("jobs/1")})}
	// With a chance of 60% to lose, one transaction in 100 loses this often.
	for range 9 {
		var ranges keyspace.RangeSet
		if ranges, held.MissCount = widenLease(held, &certifier.Outcome{ConflictKey: "jobs/2"}, ""); len(ranges) > 0 {
			t.Fatalf("conflict %d adds %v to the lease, expected nothing", held.MissCount, ranges)
		}
	}
}

func TestSummaryOfALeaseCoversNoRetentionKeyOfAnotherTenant(t *testing.T) {
	for _, erasureCount := range []int{1, 1000} {
		keys := []string{keyspace.RetentionRulePrefix, keyspace.RetentionRulePrefix + "globex/", keyspace.VersioningRulePrefix + "globex/"}
		var erasureKeys []string
		for index := range 1000 {
			key := fmt.Sprintf("globex/%03d/file", index)
			if keys = append(keys, key); index < erasureCount {
				keys = append(keys, keyspace.FormatErasureConflictKey(key))
				erasureKeys = append(erasureKeys, keyspace.NewErasure(key, keyspace.Version(1000+2*index)).FormatKey())
			}
		}
		ranges := buildRangeSet(append(erasureKeys, keys...), nil)
		request := newLeaseRequest(ranges, ranges)
		for _, leased := range []keyspace.RangeSet{topology.DecodeRangeSet(request.Protected), topology.DecodeRangeSet(request.Writes)} {
			if !leased.CoversSet(buildRangeSet(keys, nil)) {
				t.Errorf("the lease with %d erasures lacks some of its keys", erasureCount)
			}
			for _, key := range []string{
				keyspace.RetentionChangeKey, keyspace.RetentionRulePrefix + "acme/", keyspace.VersioningRulePrefix + "acme/", keyspace.PurgePrefix + "acme/",
				keyspace.FormatErasureConflictKey("zeta/a"), keyspace.NewErasure("zeta/a", 1001).FormatKey(), keyspace.NewErasure("zeta/a", 2997).FormatKey(),
			} {
				if leased.Contains(key) {
					t.Errorf("the lease with %d erasures covers %q", erasureCount, key)
				}
			}
		}
	}
}
