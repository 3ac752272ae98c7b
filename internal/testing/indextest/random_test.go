package indextest

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/testing/chaos"
)

var (
	firstSeed     = flag.Uint64("fault.seed", 1, "first seed of TestRandomIndexFaults")
	seedCount     = flag.Uint64("fault.seed-count", 1, "number of consecutive seeds of TestRandomIndexFaults")
	faultDuration = flag.Duration("fault.duration", time.Minute, "simulated time in which TestRandomIndexFaults injects faults")
)

func TestRandomIndexFaults(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{1, 3, 5} {
		for offset := range *seedCount {
			seed := *firstSeed + offset
			t.Run(fmt.Sprintf("nodes=%d,seed=%d", nodeCount, seed), func(t *testing.T) {
				runScenario(t, scenarioOptions{nodeCount: nodeCount, seed: seed}, func(f *fixture) {
					f.Logf("replay: go test ./internal/testing/indextest -run 'TestRandomIndexFaults/nodes=%d,' -fault.seed=%d -fault.duration=%v", nodeCount, seed, *faultDuration)
					_, err := chaos.InjectFaults(f.Context(), f.cluster, f.load, chaos.Schedule{
						Seed: seed, Duration: *faultDuration, Progress: f.Output(), Kinds: []chaos.FaultKind{
							chaos.FaultIndexDrop, chaos.FaultIndexRebuild, chaos.FaultIndexFileLoss,
							chaos.FaultKill, chaos.FaultPowerLoss, chaos.FaultPause, chaos.FaultPartition,
						},
					})
					f.requireNoError(err)
				})
			})
		}
	}
}
