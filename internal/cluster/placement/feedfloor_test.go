package placement

import (
	"testing"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

func TestStalledReplicaHoldsTheFeedFloorForTheReadWindow(t *testing.T) {
	const version, stalledVersion = 1000, 100
	health := Health{}
	for id, durable := range map[uint64]keyspace.Version{1: version, 2: version, 3: stalledVersion} {
		report := &topologypb.NodeReport{DurableVersion: durable, IsDiskStalled: durable == stalledVersion}
		health[id] = NodeHealth{IsUp: true, Report: report, HeldRanges: keyspace.NewRangeSet(keyspace.FullRange)}
	}
	for readFloor, expected := range map[keyspace.Version]keyspace.Version{stalledVersion: stalledVersion, stalledVersion + 1: version} {
		watermarks := &topologypb.Watermarks{Version: version, FeedFloor: 10, ReadFloor: readFloor}
		if floor := ComputeFeedFloor(Input{Map: newMap(t, 3, nil), Watermarks: watermarks, Health: health}); floor != expected {
			t.Errorf("read floor %d gives feed floor %d, expected %d", readFloor, floor, expected)
		}
	}
}
