package collector

import (
	"slices"
	"testing"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/collector/collectorpb"
)

func TestDifferenceLastsUntilAllReplicasAreEqual(t *testing.T) {
	stored := differenceRecords{}
	for _, step := range []struct {
		name       string
		replicaIDs []uint64
		// keyCounts has the nodes that scan.
		keyCounts          map[uint64]uint64
		expectsDifference  bool
		expectedLackingIDs []uint64
	}{
		{"equal, and node 3 is down", []uint64{1, 2, 3}, map[uint64]uint64{1: 5, 2: 5}, false, nil},
		{"two lack keys", []uint64{1, 2, 3}, map[uint64]uint64{1: 0, 2: 0, 3: 5}, true, []uint64{1, 2}},
		{"the correct replica is down", []uint64{1, 2, 3}, map[uint64]uint64{1: 0, 2: 0}, true, []uint64{1, 2}},
		{"its replacement has no copy", []uint64{1, 2, 4}, map[uint64]uint64{1: 0, 2: 0}, true, []uint64{1, 2}},
		{"only the wrong replicas are assigned", []uint64{1, 2}, map[uint64]uint64{1: 0, 2: 0}, true, []uint64{1, 2}},
		{"one is repaired", []uint64{1, 2, 3}, map[uint64]uint64{1: 5, 2: 0, 3: 5}, true, []uint64{2}},
		{"the wrong replica is down", []uint64{1, 2, 3}, map[uint64]uint64{1: 5, 3: 5}, true, []uint64{2}},
		{"all are equal", []uint64{1, 2, 3}, map[uint64]uint64{1: 5, 2: 5, 3: 5}, false, nil},
	} {
		parts := []topology.ShardPart{{Shard: &topologypb.Shard{Id: 1, Replicas: step.replicaIDs}, Ranges: keyspace.RangeSet{keyspace.FullRange}}}
		reported, digests := differenceRecords{}, shardDigests{}
		for id, keyCount := range step.keyCounts {
			reported[id] = decodeDifferenceRecord(encodeDifferenceRecord(stored[id]))
			digests[1] = append(digests[1], replicaDigest{&collectorpb.MarkTask{NodeId: id}, keyCount, keyCount})
		}
		next, differing := reported.applyDigests(parts, digests)
		for id, record := range next {
			stored[id] = record
		}
		var lackingIDs []uint64
		for id := range uint64(5) {
			if len(stored[id].LackingRanges) > 0 {
				lackingIDs = append(lackingIDs, id)
			}
		}
		if (len(differing) > 0) != step.expectsDifference || !slices.Equal(lackingIDs, step.expectedLackingIDs) {
			t.Fatalf("%s: the differing ranges are %v and nodes %v lack keys, expected a difference: %t, and nodes %v", step.name, differing, lackingIDs, step.expectsDifference, step.expectedLackingIDs)
		}
	}
}

func TestRangeIsSourcelessOnceNoMemberMayHaveAllKeys(t *testing.T) {
	allKeys := keyspace.RangeSet{keyspace.FullRange}
	for _, isRemoved := range []bool{false, true} {
		clusterMap := &topologypb.ClusterMap{Nodes: []*topologypb.Node{{Id: 1}, {Id: 2}, {Id: 3}}, Shards: []*topologypb.Shard{{Id: 1, Replicas: []uint64{1, 2, 3}}}}
		clusterMap.Shards[0].Range = topology.EncodeRange(keyspace.FullRange)
		if isRemoved {
			clusterMap.Nodes = clusterMap.Nodes[:2]
		}
		records := differenceRecords{1: {LackingRanges: allKeys}, 2: {LackingRanges: allKeys}}
		records.setSourcelessRanges(topology.NewMap(clusterMap))
		if sourceless := decodeDifferenceRecord(encodeDifferenceRecord(records[1])).SourcelessRanges; sourceless.IsEqual(allKeys) != isRemoved {
			t.Errorf("isRemoved %t: SourcelessRanges is %v", isRemoved, sourceless)
		}
	}
}
