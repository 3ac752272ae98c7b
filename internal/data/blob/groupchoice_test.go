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
			if isResponsive := lane.getFitness(id, time.Now()) == fitnessFast; isResponsive != expected {
				t.Errorf("isResponsive of member %d is %v, expected %v", id, isResponsive, expected)
			}
		}
		if lane.getFitness(3, time.Now().Add(failurePenalty)) != fitnessFast {
			t.Error("the slow member is still avoided after failurePenalty")
		}
	})
}

func TestBundlesStayOnTheirGroupWhileItHasAQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bundleGroup, regularGroup := newGroup(1, 3, 1, 2, 3, 4), newGroup(2, 3, 5, 6, 7)
		bundleGroup.IsForBundles = true
		f := newFixture(t, 7, bundleGroup, regularGroup)
		for _, step := range []struct{ isolatedID, expectedGroupID uint64 }{{4, 1}, {3, 2}} {
			f.setIsolated(step.isolatedID, true)
			for range 3 {
				if groupID := f.putSmallBatch(1, 1).refs[0].Batch.GroupID; groupID != step.expectedGroupID {
					t.Errorf("without node %d the batch went to group %d, expected %d", step.isolatedID, groupID, step.expectedGroupID)
				}
				time.Sleep(failurePenalty / 4)
			}
		}
	})
}

func TestWriteTakesSlowMembersWhenTheOtherGroupsHaveDeadOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 5, newFiveNodeGroups()...)
		f.stopNode(4)
		f.stopNode(5)
		lane := &f.clients[1].bundleLane
		for range 20 {
			lane.mutex.Lock()
			for id := range topology.NodeID(3) {
				lane.getMember(id + 1).slowUntil = time.Now().Add(failurePenalty)
			}
			lane.mutex.Unlock()
			startTime := time.Now()
			if f.putSmallBatch(1, 1); time.Since(startTime) > 0 {
				t.Fatalf("the write took %v of simulated time, expected no wait", time.Since(startTime))
			}
		}
	})
}
