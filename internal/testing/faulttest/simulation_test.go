package faulttest

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/chaos"
	"github.com/palisade-docs/quire/internal/testing/scenario"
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
					injectRandomFaults(t, f.Fixture, seed)
				})
			})
		}
	}
}

// With separate roles, moves use sealed sources and remote absence checks, and voters relay the bundles.
func TestSeparateRolesUnderRandomFaults(t *testing.T) {
	t.Parallel()
	roles := slices.Concat(
		slices.Repeat([]string{placement.RoleVoter}, 3), slices.Repeat([]string{placement.RoleGateway}, 2), slices.Repeat([]string{placement.RoleStorage}, 4))
	for offset := range *seedCount {
		options := scenario.Options{
			NodeCount: len(roles), Seed: *firstSeed + offset, FaultTolerance: new(1),
			ConfigureNode: func(index int, config *node.Config) { config.Role = roles[index] },
		}
		t.Run(fmt.Sprintf("seed=%d", options.Seed), func(t *testing.T) {
			scenario.Run(t, options, func(t *testing.T, f *scenario.Fixture) { injectRandomFaults(t, f, options.Seed) })
		})
	}
}

func TestOutagesWithDiskLoss(t *testing.T) {
	t.Parallel()
	separateRoles := slices.Concat(slices.Repeat([]string{placement.RoleVoter}, 5), slices.Repeat([]string{placement.RoleStorage}, 5))
	for _, roles := range [][]string{make([]string, 3), make([]string, 5), separateRoles} {
		options := scenario.Options{
			NodeCount: len(roles), Seed: *firstSeed, IsLight: true, ConfigureNode: func(index int, config *node.Config) { config.Role = roles[index] },
		}
		t.Run(fmt.Sprintf("nodes=%d,seed=%d", len(roles), options.Seed), func(t *testing.T) {
			scenario.Run(t, options, func(t *testing.T, f *scenario.Fixture) {
				schedule := chaos.Schedule{Seed: options.Seed, Duration: *faultDuration, Progress: t.Output(), Kinds: []chaos.FaultKind{chaos.FaultOutageWithDiskLoss}}
				if _, err := chaos.InjectFaults(t.Context(), f.Cluster, f.Load, schedule); err != nil {
					t.Error(err)
				}
			})
		})
	}
}

func injectRandomFaults(t *testing.T, f *scenario.Fixture, seed uint64) {
	t.Logf("replay: go test ./internal/testing/faulttest -run '%s' -fault.seed=%d -fault.seed-count=1 -fault.duration=%v", t.Name(), seed, *faultDuration)
	_, err := chaos.InjectFaults(t.Context(), f.Cluster, f.Load, chaos.Schedule{
		Seed: seed, Duration: *faultDuration, Progress: t.Output(),
		Kinds: []chaos.FaultKind{chaos.FaultPowerLoss, chaos.FaultPartition, chaos.FaultKill, chaos.FaultPause},
	})
	if err != nil {
		t.Error(err)
	}
}
