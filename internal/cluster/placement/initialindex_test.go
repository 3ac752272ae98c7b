package placement

import (
	"testing"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
)

func TestInitialIndexPartitionsCoverKeySpaceWithOnePerStorageNode(t *testing.T) {
	for _, nodeCount := range []int{1, 2, 3, 5, 9, 30, 300} {
		clusterMap := topology.NewMap(newMap(t, nodeCount, new(uint32(min(2, (nodeCount-1)/2)))))
		end, localCount, isBuilder := "", 0, map[topology.NodeID]bool{}
		for _, partition := range clusterMap.IndexPartitions {
			keyRange := topology.DecodeRange(partition.Range)
			builder, standby := clusterMap.FindNode(partition.Builder), clusterMap.FindNode(partition.Standby)
			if keyRange.Start != end || keyRange.IsEmpty() || isBuilder[builder.Id] || !builder.IsStorage {
				t.Fatalf("%d nodes: partition %v follows %q", nodeCount, partition, end)
			}
			if nodeCount > 1 && (!standby.GetIsStorage() || standby.Host == builder.Host) {
				t.Fatalf("%d nodes: partition %v has no standby on another host", nodeCount, partition)
			}
			if clusterMap.GetAssignedRanges(builder.Id).Overlaps(keyRange) {
				localCount++
			}
			end, isBuilder[builder.Id] = keyRange.End, true
		}
		if end != keyspace.MaxBound || 4*localCount < 3*len(isBuilder) {
			t.Errorf("%d nodes: partitions end at %q, and %d of %d builders hold a source shard", nodeCount, end, localCount, len(isBuilder))
		}
	}
}
