package feed

import (
	"slices"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
)

// maxSlicedBundleBytes excludes the bundles that no push carries. Opening a sliced bundle copies it.
const maxSlicedBundleBytes = 1 << 20

// EncodeBundle returns the bundle of mutations, and the relays of the nodes that will apply or index it. It has a slice
// for each intersection of a shard and an index partition, unless all those nodes need all of it.
func EncodeBundle(state *topology.State, mutations []object.Mutation, fields codec.Fields) (bundle []byte, recipients []object.Recipient) {
	relays, isUniform := NewRelays(state), true
	recipients = make([]object.Recipient, 0, len(relays.voters))
	bundleSlices, readerIDs, previousIDs := make([]object.Slice, 0, 4), make([]topology.NodeID, 0, 8), make([]topology.NodeID, 0, 8)
	for remaining := mutations; len(remaining) > 0; readerIDs, previousIDs = previousIDs[:0], readerIDs {
		var limits keyspace.Range
		readerIDs, limits = appendReaders(readerIDs, state.Map, remaining[0].Key)
		for _, id := range readerIDs {
			recipients = addRecipient(recipients, relays.FindRelay(id), 1<<len(bundleSlices))
		}
		isUniform = isUniform && (len(bundleSlices) == 0 || slices.Equal(readerIDs, previousIDs))
		count := 1
		for count < len(remaining) && remaining[count].Key < limits.End {
			count++
		}
		bundleSlices, remaining = append(bundleSlices, object.Slice{Limits: limits, Mutations: remaining[:count]}), remaining[count:]
	}
	buffer := make([]byte, 0, estimateBundleBytes(mutations)+len(fields))
	if isUniform || len(bundleSlices) > object.MaxSliceCount || cap(buffer) > maxSlicedBundleBytes {
		return object.AppendBundle(buffer, mutations, fields), recipients
	}
	return object.AppendSlicedBundle(buffer, bundleSlices, fields), recipients
}

// appendReaders appends the sorted set of the nodes that apply or index key. They do so for all keys in limits.
func appendReaders(ids []topology.NodeID, clusterMap *topology.Map, key string) (readerIDs []topology.NodeID, limits keyspace.Range) {
	shard, limits := clusterMap.FindShard(key)
	ids = append(append(ids, shard.Replicas...), shard.Joining...)
	if partition := clusterMap.FindIndexPartition(key); partition != nil {
		ids = append(ids, partition.Builder)
		for _, predecessor := range partition.Predecessors {
			ids = append(ids, predecessor.Builder)
		}
		if start := partition.Range.Start; limits.Start < string(start) && string(start) <= key {
			limits.Start = string(start)
		}
		if end := partition.Range.End; string(end) < limits.End {
			limits.End = string(end)
		}
	} else if count := len(clusterMap.IndexPartitions); count > 0 {
		limits.Start = max(limits.Start, string(clusterMap.IndexPartitions[count-1].Range.End))
	}
	slices.Sort(ids)
	return slices.Compact(ids), limits
}

func addRecipient(recipients []object.Recipient, id topology.NodeID, mask object.SliceMask) []object.Recipient {
	for index := range recipients {
		if recipients[index].NodeID == id {
			recipients[index].Slices |= mask
			return recipients
		}
	}
	return append(recipients, object.Recipient{NodeID: id, Slices: mask})
}

// estimateBundleBytes is an upper bound for a bundle without fields and with few slices.
func estimateBundleBytes(mutations []object.Mutation) int {
	const headerBytes, lengthBytes = 96, 7
	byteCount, previous := headerBytes, ""
	for _, mutation := range mutations {
		byteCount += lengthBytes + len(mutation.Key) - keyspace.GetCommonPrefixLength(previous, mutation.Key) + len(mutation.Descriptor)
		previous = mutation.Key
	}
	return byteCount
}
