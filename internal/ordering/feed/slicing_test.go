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

func TestRelayOfEachReaderReceivesItsSlices(t *testing.T) {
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
		state := &topology.State{Map: topology.NewMap(clusterMap)}
		bundle, recipients := new(BundleEncoder).EncodeBundle(state, mutations, nil)
		var slicer object.Slicer
		slicer.SetBundle(bundle)
		for id, ranges := range rangesByReader {
			var pushed []byte
			for _, recipient := range recipients {
				if recipient.ReaderID == id && recipient.NodeID == NewRelays(state).FindRelay(id) {
					pushed = slicer.SelectSlices(recipient.Slices)
				}
			}
			if len(mutations) > object.MaxSliceCount {
				// A joined slice may span the ranges of a node that it is not pushed for.
				pushed = object.RestrictBundle(bundle, ranges)
			}
			opened, _ := object.OpenBundle(pushed, object.HashBundle(bundle), ranges)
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
