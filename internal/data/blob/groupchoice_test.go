package blob

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/topology"
)

func TestOnlyAPersistentlySlowMemberIsAvoided(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lane := &writeLane{members: map[topology.NodeID]*memberState{}, maxStragglerBytes: 1}
		for range 50 {
			lane.recordCallLatency(lane.getMember(1), 4*time.Millisecond)
			lane.recordCallLatency(lane.getMember(2), 6*time.Millisecond)
			lane.recordCallLatency(lane.getMember(3), 40*time.Millisecond)
		}
		lane.recordCallLatency(lane.getMember(1), time.Second)
		for id, expected := range map[topology.NodeID]bool{1: true, 2: true, 3: false} {
			if isResponsive := lane.isResponsive(id, time.Now()); isResponsive != expected {
				t.Errorf("isResponsive of member %d is %v, expected %v", id, isResponsive, expected)
			}
		}
		if !lane.isResponsive(3, time.Now().Add(failurePenalty)) {
			t.Error("the slow member is still avoided after failurePenalty")
		}
	})
}
