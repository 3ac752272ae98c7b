package retentiontest

import (
	"slices"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/chaos"
	"github.com/palisade-docs/quire/internal/testing/scenario"
)

// With five nodes and three copies, some replicas receive the retention without holding its key.
func TestRecordedHistorySurvivesFaultsAndMoves(t *testing.T) {
	options := scenario.Options{NodeCount: 5, FaultTolerance: new(1), Seed: 1, IsRetained: true, IsLight: true, MaxSnapshotLifetime: time.Second}
	scenario.Run(t, options, func(_ *testing.T, f *scenario.Fixture) {
		time.Sleep(2 * scenario.ReadWindow)
		f.Cluster.CutPower(false, 0, 1, 2, 3, 4)
		f.RestartNodes(0, 1, 2, 3, 4)
		for index := range 5 {
			f.Cluster.WaitUntilHealthy(chaos.RecoveryTimeout)
			f.Cluster.CutPower(false, index)
			f.Cluster.WipeDisk(index)
			f.RestartNodes(index)
			time.Sleep(scenario.ReadWindow)
		}
		f.WaitUntil("a collection finishes", time.Minute, func() bool { return f.SumMetric("quire_collector_cycles_total", 0, 1, 2, 3, 4) > 0 })
	})
}

// The load reads its whole past while every range moves to new nodes, whose power fails meanwhile.
func TestRecordedHistoryMovesToNewNodes(t *testing.T) {
	options := scenario.Options{NodeCount: 3, FaultTolerance: new(1), Seed: 2, IsRetained: true, IsLight: true, MaxSnapshotLifetime: time.Second}
	scenario.Run(t, options, func(t *testing.T, f *scenario.Fixture) {
		time.Sleep(2 * scenario.ReadWindow)
		client := f.Cluster.Connect()
		for _, original := range requireValue(client.GetClusterStatus(t.Context())).Nodes {
			added := f.Cluster.AddNode()
			f.Config.Endpoints = append(slices.Clip(f.Config.Endpoints), f.Cluster.GetAddress(added))
			f.Cluster.WaitForStatus(chaos.RecoveryTimeout, func(status *quire.ClusterStatus) bool { return status.Healthy && len(status.Nodes) > added })
			if err := client.DrainNode(t.Context(), original.ID); err != nil {
				t.Fatal(err)
			}
			time.Sleep(300 * time.Millisecond)
			f.Cluster.CutPower(false, added)
			f.RestartNodes(added)
			f.Cluster.WaitForStatus(5*time.Minute, func(status *quire.ClusterStatus) bool {
				return slices.ContainsFunc(status.Nodes, func(node quire.NodeStatus) bool {
					return node.ID == original.ID && !slices.Contains(node.Roles, "shard")
				})
			})
		}
		f.WaitUntil("a collection finishes", time.Minute, func() bool { return f.SumMetric("quire_collector_cycles_total", 0, 1, 2, 3, 4, 5) > 0 })
		time.Sleep(scenario.ReadWindow)
	})
}
