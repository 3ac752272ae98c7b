package faulttest

import (
	"testing"

	"github.com/palisade-docs/quire/internal/scenario"
)

// fixture carries the steps that several tests of this package share.
type fixture struct{ *scenario.Fixture }

func runScenario(t *testing.T, nodeCount int, seed uint64, run func(*testing.T, *fixture)) {
	scenario.Run(t, scenario.Options{NodeCount: nodeCount, Seed: seed}, func(t *testing.T, f *scenario.Fixture) { run(t, &fixture{f}) })
}
