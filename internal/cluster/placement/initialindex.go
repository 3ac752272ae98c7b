package placement

import (
	"slices"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// placeInitialIndexPartitions gives each storage node an equal share of the two-letter prefixes.
// Each partition goes to the free node that holds the most of its shards, whose journal is local.
func (p *planner) placeInitialIndexPartitions() {
	const letterCount = 26
	clusterMap, freeNodes := topology.NewMap(p.next), p.shardPool.candidates
	partitionCount := min(len(freeNodes), letterCount*letterCount)
	partitionRange := keyspace.Range{}
	for number := 1; number <= partitionCount; number++ {
		partitionRange = keyspace.Range{Start: partitionRange.End, End: keyspace.MaxBound}
		if number < partitionCount {
			position := number * letterCount * letterCount / partitionCount
			partitionRange.End = string([]byte{'a' + byte(position/letterCount), 'a' + byte(position%letterCount)})
		}
		shardCounts := countHeldShards(clusterMap, partitionRange)
		builder := slices.MaxFunc(freeNodes, func(a, b *member) int { return shardCounts[a.Id] - shardCounts[b.Id] })
		freeNodes = subtractItems(freeNodes, builder)
		partition := &topologypb.IndexPartition{Id: clusterMap.NextIndexPartitionId, Range: topology.EncodeRange(partitionRange), Builder: builder.Id}
		clusterMap.IndexPartitions = append(clusterMap.IndexPartitions, partition)
		clusterMap.NextIndexPartitionId++
	}
	p.planIndexPartitions() // This adds the standbys.
}

// countHeldShards returns, for each node, how many of the shards that overlap keyRange it replicates.
func countHeldShards(clusterMap *topology.Map, keyRange keyspace.Range) map[topology.NodeID]int {
	counts := map[topology.NodeID]int{}
	for shard := range clusterMap.SplitRange(keyRange) {
		for _, id := range shard.Replicas {
			counts[id]++
		}
	}
	return counts
}
