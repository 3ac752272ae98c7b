package placement

import (
	"slices"
	"testing"
)

func TestReplicaThatCannotStoreItsLostCopyIsReplaced(t *testing.T) {
	for _, c := range []struct{ isFull, isStalled, hasCopy, expectsMove bool }{
		{isFull: true, expectsMove: true}, {isStalled: true, expectsMove: true}, {isFull: true, isStalled: true, hasCopy: true}, {},
	} {
		m := newModel(t, 1, 5, 1, new(uint32(1)))
		m.settle()
		id := m.input.Map.Shards[0].Replicas[0]
		health := m.input.Health[id]
		health.Report.IsDiskStalled = c.isStalled
		if c.isFull {
			health.Report.DiskTotalBytes = 1 << 30
		}
		if !c.hasCopy {
			health.HeldRanges = nil
		}
		m.input.Health[id] = health
		if shard := PlanNextMap(m.input).Shards[0]; c.expectsMove != (slices.Contains(shard.Leaving, id) && len(shard.Joining) == 1) {
			t.Errorf("%+v for node %d: the next map has shard %v", c, id, shard)
		}
	}
}
