package placement

import (
	"fmt"
	"testing"

	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

func (m *model) countShardsWithoutWitness() int {
	voterIDs := GetDesiredVoters(m.input.Map)
	return countIf(m.input.Map.Shards, func(shard *topologypb.Shard) bool { return len(subtractItems(shard.Replicas, voterIDs...)) == 0 })
}

func TestEachShardOfAHealthyClusterHasAWitness(t *testing.T) {
	for nodeCount := 6; nodeCount <= 12; nodeCount++ {
		for _, zoneCount := range []int{1, 3} {
			t.Run(fmt.Sprintf("%d nodes in %d zones", nodeCount, zoneCount), func(t *testing.T) {
				m := newModel(t, 1, nodeCount, zoneCount, new(uint32(1)))
				requireWitnesses := func(event string) {
					for range 60 {
						if count := m.countShardsWithoutWitness(); count > 0 && len(AssessRedundancy(m.annotateInput()).Problems) == 0 {
							t.Fatalf("after %s, the cluster is healthy with %d shards that are only on voters", event, count)
						}
						m.runSteps(1)
					}
					if count := m.countShardsWithoutWitness(); count > 0 {
						t.Fatalf("%d shards stay only on voters after %s", count, event)
					}
				}
				requireWitnesses("initialization")
				m.setFolders("tenant", 100, 1<<19)
				requireWitnesses("a load")
				voter := m.nodes[m.input.RaftVoters[2]]
				voter.isRunning = false
				m.settle()
				voter.restartProcess()
				requireWitnesses("a change of the voters")
			})
		}
	}
}
