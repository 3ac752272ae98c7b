package placement

import (
	"fmt"
	"testing"

	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// Each of four machines has three disks, of one, two and four times unitBytes.
func TestSeveralDisksOfUnequalSizeFillEvenly(t *testing.T) {
	const itemBytes, shardBytes = 64 << 20, 6 << 30
	for name, test := range map[string]struct {
		unitBytes             uint64
		areShardsSpreadBySize bool
	}{"small disks": {4 << 30, true}, "large disks": {1 << 40, false}} {
		t.Run(name, func(t *testing.T) {
			getDiskBytes := func(id topology.NodeID) uint64 { return test.unitBytes << ((id - 1) % 3) }
			m := newModelWithLayout(t, 1, 12, 1, new(uint32(1)), func(index int, node *topologypb.Node) { node.Host = fmt.Sprint("machine-", index/3) })
			m.completeReport = func(report *topologypb.NodeReport) {
				report.DiskTotalBytes, report.DiskFreeBytes, report.GroupBytes = getDiskBytes(report.NodeId), 1<<39, map[uint64]uint64{}
				for groupID, items := range m.nodes[report.NodeId].items {
					report.GroupBytes[groupID] = uint64(len(items)) * itemBytes
				}
			}
			m.setFolders("tenant", 1000, shardBytes/1000)
			m.runSteps(100)
			m.isReadOnly = true
			m.runSteps(100)
			if changeCount := m.runSteps(60); changeCount > 0 {
				t.Errorf("the map still changed in %d of 60 steps", changeCount)
			}
			groupBytes, shardBytes := map[topology.NodeID]uint64{}, m.sumShardBytes()
			for id, health := range m.input.Health {
				for _, byteCount := range health.Report.GroupBytes {
					groupBytes[id] += byteCount / (getDiskBytes(id) / test.unitBytes)
				}
				if test.areShardsSpreadBySize {
					shardBytes[id] /= getDiskBytes(id) / test.unitBytes
				}
			}
			m.checkBalance("chunk bytes for each byte of disk", groupBytes)
			m.checkBalance("shard bytes", shardBytes)
			clusterMap := topology.NewMap(m.input.Map)
			for _, shard := range clusterMap.Shards {
				hosts := map[string]bool{}
				for _, id := range shard.Replicas {
					hosts[clusterMap.FindNode(id).Host] = true
				}
				if len(hosts) != len(shard.Replicas) {
					t.Errorf("shard %v has two replicas on one machine", shard)
				}
			}
		})
	}
}
