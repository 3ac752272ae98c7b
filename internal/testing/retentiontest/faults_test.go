package retentiontest

import (
	"testing"
	"time"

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
