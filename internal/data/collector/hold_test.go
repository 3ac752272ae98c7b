package collector

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

func TestSweepRespectsAHoldThatBeganDuringItsScan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		view, initial := topology.NewView(topology.NewMap(&topologypb.ClusterMap{})), &topologypb.Watermarks{LogIndex: 1, Version: 50, LogTimeMs: 8000}
		view.SetWatermarks(initial)
		c := &cycle{Collector: &Collector{config: Config{Environment: environment.Environment{View: view}}}, marks: initial, pinCheckTimeMs: 8000}
		if bound, err := c.readHoldBound(t.Context()); err == nil {
			t.Fatalf("watermarks from before the end of the scan gave the bound %d, expected an error", bound)
		}
		// The marks cover the hold of the cycle's own version.
		holds := []*topologypb.Pin{{Version: 49, EpochBound: 9}, {Version: 50, EpochBound: 10}}
		time.AfterFunc(time.Second, func() {
			view.SetWatermarks(&topologypb.Watermarks{LogIndex: 2, Version: 60, LogTimeMs: 9000, Holds: holds})
		})
		if bound, err := c.readHoldBound(t.Context()); bound != 9 || err != nil {
			t.Fatalf("the bound is %d with error %v, expected 9", bound, err)
		}
	})
}

func TestAddEpochsBelowIsAUnion(t *testing.T) {
	for _, epochs := range []topology.EpochSet{nil, {0, 2}, {3, 5, 6, 9}} {
		for bound := range uint64(12) {
			union := addEpochsBelow(epochs, bound)
			for epoch := range uint64(13) {
				if union.ContainsEpoch(epoch) != (epoch < bound || epochs.ContainsEpoch(epoch)) {
					t.Errorf("the union of %v and the epochs below %d is %v, which is wrong for epoch %d", epochs, bound, union, epoch)
				}
			}
		}
	}
}
