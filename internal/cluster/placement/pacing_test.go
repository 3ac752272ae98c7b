package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// eventCounts counts what the planner does in one phase. A peak is the highest number at one instant.
type eventCounts struct {
	mapChangeCount, shardMoveCount, groupMoveCount, standbyChangeCount, builderChangeCount int
	peakShardMoveCount, peakHandoverCount, peakShardMovesPerTarget                         int
	// lowestWritablePercent is of the groups for bundles.
	lowestWritablePercent int
}

func (f *fleet) countEvents(seconds int) eventCounts {
	counts := eventCounts{lowestWritablePercent: 100}
	for range seconds {
		previous, next := f.runStep(), f.input.Map
		isChanged := previous != next
		counts.mapChangeCount += convertBool(isChanged)
		movesByTarget, movingCount := map[topology.NodeID]int{}, 0
		for _, shard := range filterItems(next.Shards, isPermanent) {
			counts.shardMoveCount += convertBool(isChanged && shard.MoveEpoch == next.Epoch)
			for _, id := range shard.Joining {
				movesByTarget[id]++
				movingCount, counts.peakShardMovesPerTarget = movingCount+1, max(counts.peakShardMovesPerTarget, movesByTarget[id])
			}
		}
		bundleGroups := filterItems(next.BlobGroups, (*topologypb.BlobGroup).GetIsForBundles)
		writableCount := countIf(bundleGroups, func(group *topologypb.BlobGroup) bool {
			return !topology.IsGroupFenced(group) && topology.HasWriteQuorum(group, func(id topology.NodeID) bool { return f.input.Health[id].IsUp })
		})
		counts.lowestWritablePercent = min(counts.lowestWritablePercent, 100*writableCount/len(bundleGroups))
		counts.groupMoveCount += countIf(next.BlobGroups, func(group *topologypb.BlobGroup) bool { return isChanged && group.MoveEpoch == next.Epoch })
		for index, partition := range next.IndexPartitions {
			before := previous.IndexPartitions[index]
			counts.builderChangeCount += convertBool(partition.Builder != before.Builder)
			counts.standbyChangeCount += convertBool(partition.Standby != before.Standby && partition.Standby != before.Builder)
		}
		handoverCount := countIf(next.IndexPartitions, func(partition *topologypb.IndexPartition) bool { return len(partition.Predecessors) > 0 })
		counts.peakShardMoveCount, counts.peakHandoverCount = max(counts.peakShardMoveCount, movingCount), max(counts.peakHandoverCount, handoverCount)
	}
	return counts
}

func (f *fleet) checkRestored() {
	p := newObserver(f.input)
	if assessment := AssessRedundancy(f.input); len(assessment.Problems) > 0 {
		f.t.Errorf("the cluster has the problems %q, expected none", assessment.Problems)
	}
	if count := countIf(slices.Concat(p.shards, p.groups), func(set *replicaSet) bool { return set.sumConflicts(set.members) > set.getMinConflicts() }); count > 0 {
		f.t.Errorf("%d sets lack their best spread, expected 0", count)
	}
}

func TestZoneLossAndReturnArePaced(t *testing.T) {
	for seed, nodeCount := range []int{120, 300} {
		t.Run(fmt.Sprint("nodes=", nodeCount), func(t *testing.T) {
			f := newFleet(t, uint64(seed), nodeCount, 24, 60e6)
			shardCount, groupCount, partitionCount := len(f.input.Map.Shards), len(f.input.Map.BlobGroups), len(f.input.Map.IndexPartitions)
			f.stopZone()
			waiting, repairing := f.countEvents(59), f.countEvents(121)
			f.startZone()
			catchingUp, restoring := f.countEvents(59), f.countEvents(100)
			t.Logf("%d shards, %d groups, %d partitions\nwaiting: %+v\nrepairing: %+v\ncatching up: %+v\nrestoring: %+v",
				shardCount, groupCount, partitionCount, waiting, repairing, catchingUp, restoring)
			if waiting.mapChangeCount > 2 || waiting.shardMoveCount+waiting.groupMoveCount > 0 || waiting.builderChangeCount > partitionCount*2/5 || waiting.builderChangeCount < partitionCount/4 {
				t.Errorf("within the repair delay: %+v, expected only the failover of the zone's index partitions", waiting)
			}
			if repairing.shardMoveCount == 0 || repairing.shardMoveCount > shardCount/5 || repairing.groupMoveCount > groupCount/4 || repairing.standbyChangeCount > partitionCount/5 ||
				repairing.peakShardMoveCount > shardCount/20 || repairing.peakShardMovesPerTarget > 1 || repairing.mapChangeCount > 40 || repairing.builderChangeCount > 0 {
				t.Errorf("in the first 2 minutes of the repair: %+v, expected moves of a fifth of the sets at most, in waves", repairing)
			}
			if catchingUp.shardMoveCount+catchingUp.groupMoveCount+catchingUp.builderChangeCount > 0 || catchingUp.mapChangeCount > 2 {
				t.Errorf("while the zone catches up: %+v, expected no move", catchingUp)
			}
			limit := getSpreadMoveLimit(nodeCount)
			if restoring.shardMoveCount >= repairing.shardMoveCount*5/4 || restoring.peakShardMoveCount > limit+2*maxTargetsPerZone || restoring.peakHandoverCount > limit {
				t.Errorf("after the catch-up: %+v, expected only the %d repaired shards to move, about %d at a time", restoring, repairing.shardMoveCount, limit)
			}
			if percent := min(waiting.lowestWritablePercent, repairing.lowestWritablePercent, restoring.lowestWritablePercent); percent < 33 {
				t.Errorf("%d%% of the groups for bundles were writable, expected at least 33%%", percent)
			}
			f.checkRestored()
		})
	}
}

func TestLastingZoneLossIsRepaired(t *testing.T) {
	f := newFleet(t, 1, 60, 24, 10e6)
	f.stopZone()
	counts := f.countEvents(11 * 60)
	if assessment := AssessRedundancy(f.input); assessment.Shards.DegradedCount+assessment.Groups.DegradedCount > 0 || counts.lowestWritablePercent == 0 {
		t.Errorf("the repair left %+v and %+v after %+v, expected no degraded set, and a writable group for bundles throughout", assessment.Shards, assessment.Groups, counts)
	}
	f.startZone()
	f.skipSeconds(1000)
	f.runUntilQuiet(10, 300)
	f.checkRestored()
}

func TestLastCopyIsRepairedFirstInAMassFailure(t *testing.T) {
	f := newFleet(t, 1, 120, 24, 10e6)
	f.stopZone()
	id := slices.Min(filterItems(f.input.Map.Shards[0].Replicas, func(id topology.NodeID) bool { return f.stoppedAt[id] == 0 }))
	f.stoppedAt[id] = f.second
	f.countEvents(60 + 4*fleetCopySeconds)
	for _, shard := range f.input.Map.Shards {
		if f.input.Health.countUp(shard.Replicas) < 2 {
			t.Errorf("shard %v has one running replica %d s after the repair delay, expected 2", shard, 4*fleetCopySeconds)
		}
	}
}

func TestReturnUndoesMovesIntoFewerZones(t *testing.T) {
	f := newFleet(t, 1, 120, 24, 10e6)
	f.stopZone()
	if counts := f.countEvents(60); counts.shardMoveCount == 0 {
		t.Fatalf("the repair has not started: %+v", counts)
	}
	f.startZone()
	if counts := f.countEvents(60); counts.shardMoveCount > 0 {
		t.Errorf("%d shards moved back, expected 0", counts.shardMoveCount)
	}
	f.checkRestored()
}

func TestUndecidedMemberPostponesThePlan(t *testing.T) {
	f := newFleet(t, 1, 60, 24, 10e6)
	f.stopZone()
	f.skipSeconds(3)
	health := f.input.Health[1]
	for _, isUndecided := range []bool{true, false} {
		health.IsUp, health.IsUndecided = !isUndecided, isUndecided
		if f.input.Health[1] = health; (PlanNextMap(f.input) == f.input.Map) != isUndecided {
			t.Errorf("with IsUndecided = %t, expected the failover only once every member is decided", isUndecided)
		}
	}
}

func TestReturnedReplicaIsReplacedOnlyIfItDoesNotGain(t *testing.T) {
	f := newFleet(t, 1, 60, 24, 10e6)
	id := f.input.Map.Shards[0].Replicas[0]
	f.stoppedAt[id] = f.second
	f.skipSeconds(300)
	f.startZone()
	f.advanceNodes()
	health := f.input.Health[id]
	for _, isGaining := range []bool{true, false} {
		health.IsGaining = isGaining
		if f.input.Health[id] = health; slices.Contains(PlanNextMap(f.input).Shards[0].Leaving, id) == isGaining {
			t.Errorf("with IsGaining = %t, expected a replacement of node %d only if it does not gain", isGaining, id)
		}
	}
}

func TestFillingGatewayEndsThePacing(t *testing.T) {
	f := newFleet(t, 1, 120, 24, 10e6)
	f.stopZone()
	f.skipSeconds(60)
	gateways := filterItems(f.input.Map.Nodes, func(node *topologypb.Node) bool { return node.IsCommitGateway && node.Zone != fleetLostZone })
	report := f.input.Health[gateways[0].Id].Report
	report.DiskTotalBytes, report.DiskFreeBytes = 100<<30, 3<<30
	shards := PlanNextMap(f.input).Shards
	if count := countIf(shards, func(shard *topologypb.Shard) bool { return shard.MoveEpoch != 0 }); count < len(shards)/2 {
		t.Errorf("%d of %d shards move, expected at least half", count, len(shards))
	}
}

func TestStandbyLeavesTheZoneOfItsBuilder(t *testing.T) {
	f := newFleet(t, 1, 60, 24, 10e6)
	partition := f.input.Map.IndexPartitions[0]
	partition.Standby = partition.Builder + 3
	f.runStep()
	clusterMap := topology.NewMap(f.input.Map)
	if partition = clusterMap.IndexPartitions[0]; clusterMap.FindNode(partition.Standby).Zone == clusterMap.FindNode(partition.Builder).Zone {
		t.Errorf("partition %v has both nodes in one zone, expected two zones", partition)
	}
}
