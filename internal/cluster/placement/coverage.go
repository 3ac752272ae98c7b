package placement

import (
	"maps"
	"slices"
	"sync"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
)

// CoverageCache keeps the cost of a pass independent of the number of stripes while neither those nor the held
// ranges change. It changes no result. The zero value is usable.
type CoverageCache struct {
	mutex   sync.Mutex
	stripes *topology.Map
	health  Health
}

// AnnotateInput returns input with the cached results. It modifies input.Health.
func (c *CoverageCache) AnnotateInput(input Input) Input {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	input.indexed = c.stripes.IndexSuccessor(input.Map)
	shardIDs := map[topology.NodeID][]uint64{}
	for _, shard := range input.Map.Shards {
		for _, id := range slices.Concat(shard.Replicas, shard.Joining) {
			shardIDs[id] = append(shardIDs[id], shard.Id)
		}
	}
	for id, health := range input.Health {
		if previous := c.health[id]; previous.HeldRanges.IsEqual(health.HeldRanges) {
			health.heldShards = previous.heldShards
		}
		heldShards := make(map[uint64]keyspace.RangeSet, len(shardIDs[id]))
		for _, shardID := range shardIDs[id] {
			if ranges := input.indexed.GetShardRanges(shardID); health.holdsShard(shardID, ranges) {
				heldShards[shardID] = ranges
			}
		}
		health.heldShards = heldShards
		input.Health[id] = health
	}
	c.stripes, c.health = input.indexed, maps.Clone(input.Health)
	return input
}

// holdsShard reports whether HeldRanges covers ranges, the stripes of the shard with the given id.
func (h *NodeHealth) holdsShard(id uint64, ranges keyspace.RangeSet) bool {
	return h.heldShards[id].IsEqual(ranges) || h.HeldRanges.CoversSet(ranges)
}
