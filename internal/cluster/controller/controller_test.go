package controller

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

func TestMapChangesSlowDownInAMassFailureExceptForDepartures(t *testing.T) {
	for _, test := range []struct {
		downCount     uint64
		hasDepartures bool
		expectedCount int
	}{{1, false, 40}, {10, false, 40 / massFailureSpacingFactor}, {10, true, 40}} {
		synctest.Test(t, func(t *testing.T) {
			input, changeCount := placement.Input{Map: &topologypb.ClusterMap{}, Health: placement.Health{}}, 0
			for id := range uint64(30) {
				input.Health[id] = placement.NodeHealth{IsUp: id >= test.downCount}
			}
			next := &topologypb.ClusterMap{ClusterId: strings.Repeat("x", maxMapBytesPerSecond-100)}
			c := &Controller{config: Config{PlanNextMap: func(placement.Input) *topologypb.ClusterMap { return next }}}
			for range 400 {
				if c.hasUnplannedDeparture = test.hasDepartures; c.planNextMap(input) == next {
					changeCount++
				}
				time.Sleep(100 * time.Millisecond)
			}
			if changeCount != test.expectedCount {
				t.Errorf("%+v: the map changed %d times in 40 s", test, changeCount)
			}
		})
	}
}
