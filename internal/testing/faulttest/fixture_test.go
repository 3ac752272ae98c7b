package faulttest

import (
	"os"
	"testing"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/chaos/processcluster"
	"github.com/palisade-docs/quire/internal/testing/scenario"
	"github.com/palisade-docs/quire/internal/tools/devcluster"
)

// fixture carries the steps that several tests of this package share.
type fixture struct{ *scenario.Fixture }

func runScenario(t *testing.T, nodeCount int, seed uint64, run func(*testing.T, *fixture)) {
	scenario.Run(t, scenario.Options{NodeCount: nodeCount, Seed: seed}, func(t *testing.T, f *scenario.Fixture) { run(t, &fixture{f}) })
}

// startProcesses starts a cluster of real processes, and stops it when the test ends.
func startProcesses(t *testing.T, nodeCount int) *processcluster.Cluster {
	return startConfiguredProcesses(t, nodeCount, quire.InitOptions{})
}

func startConfiguredProcesses(t *testing.T, nodeCount int, init quire.InitOptions) *processcluster.Cluster {
	executable, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	cluster, err := processcluster.Start(t.Context(), devcluster.Options{Binary: executable, Directory: t.TempDir(), NodeCount: nodeCount, Init: init})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := cluster.Close(); err != nil {
			t.Error(err)
		}
	})
	return cluster
}
