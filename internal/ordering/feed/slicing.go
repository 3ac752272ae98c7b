package feed

import (
	"slices"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
)

// maxSlicedBundleBytes leaves memory for the copy that object.OpenBundle makes.
const maxSlicedBundleBytes = keyspace.MaxBundleBytes / 2

// EncodeBundle returns the bundle of mutations. It has a slice for each intersection of a stripe and an index partition,
// unless all nodes that apply or index it need all of it.
func EncodeBundle(clusterMap *topology.Map, mutations []object.Mutation, fields codec.Fields) []byte {
	bundleSlices, isUniform := cutSlices(make([]object.Slice, 0, 4), clusterMap, mutations, 1)
	if len(bundleSlices) > object.MaxSliceCount {
		bundleSlices, isUniform = cutSlices(bundleSlices[:0], clusterMap, mutations, 1+len(bundleSlices)/object.MaxSliceCount)
	}
	const sliceHeaderBytes = 32
	buffer := make([]byte, 0, estimateBundleBytes(mutations)+len(fields)+len(bundleSlices)*sliceHeaderBytes)
	if isUniform || cap(buffer) > maxSlicedBundleBytes {
		return object.AppendBundle(buffer, mutations, fields)
	}
	return object.AppendSlicedBundle(buffer, bundleSlices, fields)
}

// cutSlices appends one slice for each joinedCount intersections. isUniform is set if these all have the same readers.
func cutSlices(bundleSlices []object.Slice, clusterMap *topology.Map, mutations []object.Mutation, joinedCount int) (_ []object.Slice, isUniform bool) {
	isUniform = true
	readerIDs, previousIDs := make([]topology.NodeID, 0, 8), make([]topology.NodeID, 0, 8)
	for start, end, count := 0, 0, 0; end < len(mutations); readerIDs, previousIDs, count = previousIDs[:0], readerIDs, count+1 {
		var limits keyspace.Range
		readerIDs, limits = appendReaders(readerIDs, clusterMap, mutations[end].Key)
		isUniform = isUniform && (count == 0 || slices.Equal(readerIDs, previousIDs))
		if count%joinedCount == 0 {
			bundleSlices, start = append(bundleSlices, object.Slice{Limits: limits}), end
		}
		for end++; end < len(mutations) && mutations[end].Key < limits.End; {
			end++
		}
		index := len(bundleSlices) - 1
		bundleSlices[index].Limits.End, bundleSlices[index].Mutations = limits.End, mutations[start:end]
	}
	return bundleSlices, isUniform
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

// estimateBundleBytes is an upper bound for a bundle without fields or slices.
func estimateBundleBytes(mutations []object.Mutation) int {
	const headerBytes, lengthBytes = 16, 7
	byteCount, previous := headerBytes, ""
	for _, mutation := range mutations {
		byteCount += lengthBytes + len(mutation.Key) - keyspace.GetCommonPrefixLength(previous, mutation.Key) + len(mutation.Descriptor)
		previous = mutation.Key
	}
	return byteCount
}
