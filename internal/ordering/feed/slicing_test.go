package feed

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

func TestEachReaderReceivesOnlyItsSlices(t *testing.T) {
	keySetGenerator, idGenerator := rapid.MapOfN(rapid.StringMatching(`[a-d/]{1,4}`), rapid.Just(true), 0, 200), rapid.Uint64Range(4, 9)
	drawRanges := func(t *rapid.T) (ranges []keyspace.Range) {
		start := ""
		for _, end := range append(slices.Sorted(maps.Keys(keySetGenerator.Draw(t, "bounds"))), keyspace.MaxBound) {
			ranges, start = append(ranges, keyspace.Range{Start: start, End: end}), end
		}
		return ranges
	}
	rapid.Check(t, func(t *rapid.T) {
		clusterMap := &topologypb.ClusterMap{Nodes: []*topologypb.Node{{Id: 1, IsVoter: true}, {Id: 2, IsVoter: true}, {Id: 3, IsVoter: true}}}
		rangesByReader := map[topology.NodeID]keyspace.RangeSet{}
		drawReader := func(keyRange keyspace.Range) topology.NodeID {
			id := idGenerator.Draw(t, "id")
			rangesByReader[id] = rangesByReader[id].Union(keyspace.RangeSet{keyRange})
			return id
		}
		for index, keyRange := range drawRanges(t) {
			clusterMap.Shards = append(clusterMap.Shards, &topologypb.Shard{Id: uint64(index + 1), Range: topology.EncodeRange(keyRange), Replicas: []uint64{drawReader(keyRange)}})
		}
		for _, keyRange := range drawRanges(t) {
			clusterMap.IndexPartitions = append(clusterMap.IndexPartitions, &topologypb.IndexPartition{Range: topology.EncodeRange(keyRange), Builder: drawReader(keyRange)})
		}
		var mutations []object.Mutation
		for _, key := range slices.Sorted(maps.Keys(keySetGenerator.Draw(t, "keys"))) {
			mutations = append(mutations, object.Mutation{Key: key})
		}
		bundle := EncodeBundle(topology.NewMap(clusterMap), mutations, nil)
		for id, ranges := range rangesByReader {
			opened, _ := object.OpenBundle(object.RestrictBundle(bundle, ranges), object.HashBundle(bundle), ranges)
			actual, _, _ := object.DecodeBundle(nil, opened)
			for _, mutation := range mutations {
				isReceived := slices.ContainsFunc(actual, func(other object.Mutation) bool { return other.Key == mutation.Key })
				if isReceived != ranges.Contains(mutation.Key) && (!isReceived || object.IsSliced(bundle) && len(mutations) <= object.MaxSliceCount) {
					t.Fatalf("isReceived is %v for key %q at node %d with ranges %v", isReceived, mutation.Key, id, ranges)
				}
			}
		}
	})
}
