package gateway

import (
	"testing"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/sequencer/sequencerpb"
)

func TestLeaseWidensNoFurtherThanItsConflictsAndTokenAllow(t *testing.T) {
	for _, testCase := range []struct {
		tokenPrefix, heldKey, conflictKey, expectedPrefix string
		wideningCount                                     uint32
	}{
		{"", "acme/a/b/1", "acme/a/c/2", "acme/a/", 0},
		{"", "acme/a", "globex/a/b", "globex/", maxLocalWideningCount - 1},
		{"", "acme/a", "globex/a/b", "", maxLocalWideningCount},
		{"acme", "acme/a", "acme-2/a", "acme", maxLocalWideningCount},
		{"acme/in", "acme/index", "acme/inbox/a", "acme/in", 0},
	} {
		heldRanges := keyspace.RangeSet{newKeyRange(testCase.heldKey)}
		held := &sequencerpb.LeaseRequest{Protected: topology.EncodeRangeSet(heldRanges), WideningCount: testCase.wideningCount}
		expected := heldRanges.Union(keyspace.RangeSet{keyspace.NewPrefixRange(testCase.expectedPrefix)})
		if ranges, _ := widenLease(held, &certifier.Outcome{ConflictKey: testCase.conflictKey}, testCase.tokenPrefix); !ranges.IsEqual(expected) {
			t.Errorf("%+v leases %v, expected %v", testCase, ranges, expected)
		}
		if ranges, count := widenLease(held, &certifier.Outcome{ConflictKey: testCase.heldKey}, testCase.tokenPrefix); count != held.WideningCount || !heldRanges.CoversSet(ranges) {
			t.Errorf("a conflict inside the lease of %+v leases %v with WideningCount %d", testCase, ranges, count)
		}
	}
}
