package faulttest

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/testing/chaos"
)

var (
	firstSeed     = flag.Uint64("fault.seed", 1, "first seed of the random schedules")
	seedCount     = flag.Uint64("fault.seed-count", 2, "number of consecutive seeds of the random schedules")
	faultDuration = flag.Duration("fault.duration", 30*time.Second, "simulated time in which TestRandomFaults injects faults")
)

func TestRandomFaults(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{1, 3, 5, 12} {
		for offset := range *seedCount {
			seed := *firstSeed + offset
			t.Run(fmt.Sprintf("nodes=%d,seed=%d", nodeCount, seed), func(t *testing.T) {
				runScenario(t, nodeCount, seed, func(t *testing.T, f *fixture) {
					t.Logf("replay: go test ./internal/testing/faulttest -run 'TestRandomFaults/nodes=%d,' -fault.seed=%d -fault.seed-count=1 -fault.duration=%v",
						nodeCount, seed, *faultDuration)
					_, err := chaos.InjectFaults(t.Context(), f.Cluster, f.Load, chaos.Schedule{
						Seed: seed, Duration: *faultDuration, Progress: t.Output(),
						Kinds: []chaos.FaultKind{chaos.FaultPowerLoss, chaos.FaultPartition, chaos.FaultKill, chaos.FaultPause},
					})
					if err != nil {
						t.Error(err)
					}
				})
			})
		}
	}
}
