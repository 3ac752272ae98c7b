package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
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

func TestAbsentReplicaHoldsTheFeedFloorWhileTheDisksHaveSpace(t *testing.T) {
	const version, absentVersion, totalBytes = 1000, 100, 1 << 30
	clusterMap := newMap(t, 3, nil)
	readWindow := time.Duration(clusterMap.Settings.ReadWindowMs) * time.Millisecond
	for _, test := range []struct {
		silence   time.Duration
		freeBytes uint64
		expected  keyspace.Version
	}{{readWindow, totalBytes / 2, absentVersion}, {readWindow / 2, totalBytes / 8, absentVersion}, {readWindow, totalBytes / 8, version}} {
		held := keyspace.NewRangeSet(keyspace.FullRange)
		running := NodeHealth{IsUp: true, Report: &topologypb.NodeReport{DurableVersion: version, DiskFreeBytes: test.freeBytes, DiskTotalBytes: totalBytes}, HeldRanges: held}
		health := Health{1: running, 2: running, 3: {Silence: test.silence, Report: &topologypb.NodeReport{DurableVersion: absentVersion}, HeldRanges: held}}
		if floor := ComputeFeedFloor(Input{Map: clusterMap, Watermarks: &topologypb.Watermarks{Version: version, FeedFloor: 10}, Health: health}); floor != test.expected {
			t.Errorf("%+v: got floor %d", test, floor)
		}
	}
}

func TestAbsentReplicaOfAWriteQuorumIsReplacedOnceADiskIsShortOfSpace(t *testing.T) {
	m := newModel(t, 1, 5, 1, new(uint32(2)))
	m.settle()
	m.input.Map.Settings.RepairDelayMs = uint64(time.Hour.Milliseconds())
	id, otherID := m.input.Map.Shards[0].Replicas[0], m.input.Map.Shards[0].Replicas[1]
	health := m.input.Health[id]
	health.IsUp, health.Silence = false, time.Duration(m.input.Map.Settings.ReadWindowMs)*time.Millisecond
	m.input.Health[id] = health
	for _, freeBytes := range []uint64{1 << 29, 1 << 27} {
		m.input.Health[otherID].Report.DiskTotalBytes, m.input.Health[otherID].Report.DiskFreeBytes = 1<<30, freeBytes
		if shard := PlanNextMap(m.input).Shards[0]; (freeBytes == 1<<27) != (slices.Contains(shard.Leaving, id) && len(shard.Joining) == 1) {
			t.Errorf("with %d free bytes, the next map has shard %v", freeBytes, shard)
		}
	}
}

func TestFeedFloorRequiresAZoneOnlyWhileItHasAStorageNode(t *testing.T) {
	const version, absentVersion = 1000, 100
	for layout, expected := range map[[2]string]keyspace.Version{{"a b c dv", "xxyz"}: version, {"a b c d ev", "xxyyz"}: absentVersion} {
		m := newLayoutModel(t, layout[0], layout[1])
		m.settle()
		retention := time.Duration(m.input.Map.Settings.JournalRetentionMs) * time.Millisecond
		for _, shard := range m.input.Map.Shards {
			shard.Replicas = []topology.NodeID{1, 2, 3}
		}
		for id := range m.input.Health {
			m.input.Health[id] = NodeHealth{IsUp: true, Report: &topologypb.NodeReport{DurableVersion: version}, HeldRanges: keyspace.NewRangeSet(keyspace.FullRange)}
		}
		input := Input{Map: m.input.Map, Watermarks: &topologypb.Watermarks{Version: version, FeedFloor: 10}, Health: m.input.Health}
		for silence, expected := range map[time.Duration]keyspace.Version{retention - 1: absentVersion, retention: expected} {
			input.Health[3] = NodeHealth{Silence: silence, Report: &topologypb.NodeReport{DurableVersion: absentVersion}, HeldRanges: keyspace.NewRangeSet(keyspace.FullRange)}
			if floor := ComputeFeedFloor(input); floor != expected {
				t.Errorf("layout %q has floor %d after a silence of %v, expected %d", layout, floor, silence, expected)
			}
		}
	}
}

func TestLastCompleteReplicaHoldsTheFeedFloor(t *testing.T) {
	const version, absentVersion, oldFloor = 3 * maxLagVersions, 100, 10
	clusterMap, held := newMap(t, 3, nil), keyspace.NewRangeSet(keyspace.FullRange)
	retention := time.Duration(clusterMap.Settings.JournalRetentionMs) * time.Millisecond
	newHealth := func(durable keyspace.Version, silence time.Duration, lacking keyspace.RangeSet) NodeHealth {
		report := &topologypb.NodeReport{DurableVersion: durable, LackingRanges: topology.EncodeRangeSet(lacking)}
		return NodeHealth{IsUp: silence == 0, Silence: silence, Report: report, HeldRanges: held}
	}
	lacking, absent, stalled := newHealth(version, 0, held), newHealth(absentVersion, retention, nil), newHealth(absentVersion, 0, nil)
	stalled.Report.IsDiskStalled = true
	newUnreadableHealth := func(ranges keyspace.RangeSet, version keyspace.Version) NodeHealth {
		return NodeHealth{Silence: retention, Report: &topologypb.NodeReport{UnreadableRanges: topology.EncodeRangeSet(ranges), UnreadableVersion: version}}
	}
	stuck, empty := newHealth(oldFloor-1, 0, nil), NodeHealth{IsUp: true, Report: &topologypb.NodeReport{DurableVersion: oldFloor}}
	quarantined := newHealth(keyspace.InitialVersion, 0, nil)
	stuck.Report.IsReplicaStuck, quarantined.Report.IsReplicaStuck, quarantined.Report.UnreadableRanges = true, true, topology.EncodeRangeSet(held)
	for name, test := range map[string]struct {
		health   Health
		expected keyspace.Version
	}{
		"damaged":                        {Health{1: lacking, 2: lacking, 3: newUnreadableHealth(held, absentVersion)}, absentVersion},
		"damaged below the floor":        {Health{1: lacking, 2: lacking, 3: newUnreadableHealth(held, oldFloor-1)}, oldFloor},
		"damaged, not required":          {Health{1: lacking, 2: newHealth(version, 0, nil), 3: newUnreadableHealth(held, absentVersion)}, version},
		"quarantined":                    {Health{1: lacking, 2: lacking, 3: quarantined}, oldFloor},
		"empty":                          {Health{1: lacking, 2: lacking, 3: empty}, version - maxLagVersions},
		"absent, last reported as empty": {Health{1: lacking, 2: lacking, 3: newUnreadableHealth(nil, 0)}, oldFloor},
		"absent":                         {Health{1: lacking, 2: lacking, 3: absent}, absentVersion},
		"lagging":                        {Health{1: lacking, 2: newHealth(absentVersion, 0, nil), 3: lacking}, absentVersion},
		"stalled":                        {Health{1: stalled, 2: lacking, 3: lacking}, absentVersion},
		"without a report":               {Health{1: lacking, 2: lacking, 3: {Silence: retention}}, oldFloor},
		"all absent":                     {Health{1: newHealth(version, retention, held), 2: newHealth(version, retention, held), 3: absent}, absentVersion},
		"current":                        {Health{1: lacking, 2: lacking, 3: newHealth(version, 0, nil)}, version},
		"removed":                        {Health{1: lacking, 2: lacking}, version},
		"stuck below the floor":          {Health{1: lacking, 2: lacking, 3: stuck}, version},
		"absent with a stale report":     {Health{1: lacking, 2: lacking, 3: newHealth(oldFloor-1, retention, nil)}, oldFloor},
		"up with a stale report":         {Health{1: lacking, 2: lacking, 3: newHealth(oldFloor-1, 0, nil)}, oldFloor},
		"another complete replica":       {Health{1: lacking, 2: newHealth(version, 0, nil), 3: absent}, version},
		"no complete replica":            {Health{1: lacking, 2: lacking, 3: newHealth(oldFloor-1, 0, held)}, version},
		"absent, last seen as lacking":   {Health{1: lacking, 2: lacking, 3: newHealth(absentVersion, retention, held)}, absentVersion},
	} {
		watermarks := &topologypb.Watermarks{Version: version, FeedFloor: oldFloor, ReadFloor: version}
		if floor := ComputeFeedFloor(Input{Map: clusterMap, Watermarks: watermarks, Health: test.health}); floor != test.expected {
			t.Errorf("%s: the feed floor is %d, expected %d", name, floor, test.expected)
		}
	}
}
