package placement

import (
	"slices"
	"testing"

	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// newIndexInput returns a node for each of objectCounts, whose partition is current.
func newIndexInput(t *testing.T, objectCounts ...uint64) Input {
	m := newModel(t, 9, len(objectCounts), 3, new(uint32(1)))
	m.settle()
	for index, partition := range m.input.Map.IndexPartitions {
		m.input.Health[partition.Builder].Report.IndexPartitions = []*topologypb.IndexPartitionReport{{
			Id: partition.Id, IsCurrent: true, ObjectCount: objectCounts[index], SplitKey: append(slices.Clone(partition.Range.Start), 'a'),
		}}
	}
	return m.input
}

func getFirstIndexReport(input Input) *topologypb.IndexPartitionReport {
	return input.Health[input.Map.IndexPartitions[0].Builder].Report.IndexPartitions[0]
}

func TestIndexPartitionSplitsOnlyIfNeeded(t *testing.T) {
	for name, test := range map[string]struct {
		objectCounts  []uint64
		addedCount    uint64
		expectedCount int
	}{
		"balanced":                  {[]uint64{900_000, 700_000, 600_000}, 0, 3},
		"above the maximum":         {[]uint64{1_100_000, 900_000, 900_000}, 500_000, 4},
		"one underloaded node":      {[]uint64{210_000, 200_000, 90_000}, 0, 4},
		"overloaded":                {[]uint64{200_000, 10_000, 10_000}, 0, 4},
		"overloaded during a load":  {[]uint64{200_000, 10_000, 10_000}, 50_000, 3},
		"far above the mean anyway": {[]uint64{600_000, 10_000, 10_000}, 50_000, 4},
	} {
		input := newIndexInput(t, test.objectCounts...)
		getFirstIndexReport(input).AddedObjectCount = test.addedCount
		if actual := len(PlanNextMap(input).IndexPartitions); actual != test.expectedCount {
			t.Errorf("%s: the map has %d partitions, expected %d", name, actual, test.expectedCount)
		}
	}
}

func TestIndexesAreNotBalancedWhileANodeCatchesUp(t *testing.T) {
	input := newIndexInput(t, 200_000, 10_000, 10_000)
	id := input.Map.IndexPartitions[2].Builder
	health := input.Health[id]
	health.IsCatchingUp = true
	input.Health[id] = health
	if actual := len(PlanNextMap(input).IndexPartitions); actual != 3 {
		t.Errorf("the map has %d partitions, expected 3", actual)
	}
}

func TestSmallTopLevelFolderIsNotSplitForBalance(t *testing.T) {
	for _, test := range []struct {
		splitKey      string
		objectCount   uint64
		expectedCount int
	}{{"a/", 50_000, 4}, {"a/b/", 50_000, 3}, {"a/b", 50_000, 3}, {"a/b/", 200_000, 3}, {"a/b/", 300_000, 4}} {
		input := newIndexInput(t, test.objectCount, 10_000, 10_000)
		getFirstIndexReport(input).SplitKey = []byte(test.splitKey)
		if actual := len(PlanNextMap(input).IndexPartitions); actual != test.expectedCount {
			t.Errorf("%+v: the map has %d partitions", test, actual)
		}
	}
}

func TestUnevenSplitMovesTheSmallerPart(t *testing.T) {
	input := newIndexInput(t, 200_000, 10_000, 10_000)
	getFirstIndexReport(input).SplitFraction = 0.25
	builder, partitions := input.Map.IndexPartitions[0].Builder, PlanNextMap(input).IndexPartitions
	if lower, upper := partitions[0], partitions[1]; lower.InheritedObjectCount != 50_000 || lower.Builder == builder || upper.InheritedObjectCount != 150_000 || upper.Builder != builder {
		t.Errorf("the parts are %v and %v, expected 50,000 objects to leave node %d and 150,000 to stay", lower, upper, builder)
	}
}

func TestPredecessorStaysUntilSuccessorIsCurrent(t *testing.T) {
	input := newIndexInput(t, 200_000, 10_000, 10_000)
	parent := input.Map.IndexPartitions[0]
	input.Map = PlanNextMap(input)
	upper := input.Map.IndexPartitions[1]
	checkPredecessors := func(expectedLower, expectedUpper int) {
		t.Helper()
		input.Map = PlanNextMap(input)
		if partitions := input.Map.IndexPartitions; len(partitions[0].Predecessors) != expectedLower || len(partitions[1].Predecessors) != expectedUpper {
			t.Fatalf("the partitions are %v, expected %d and %d predecessors", partitions, expectedLower, expectedUpper)
		}
	}
	checkPredecessors(1, 1)
	report := input.Health[upper.Builder].Report
	report.IndexPartitions = append(report.IndexPartitions, &topologypb.IndexPartitionReport{Id: upper.Id, ObjectCount: 100_000})
	checkPredecessors(1, 1)
	report.IndexPartitions[1].IsCurrent = true
	checkPredecessors(1, 0)
	input.Health[parent.Builder] = NodeHealth{Silence: builderFailoverDelay / 2}
	checkPredecessors(0, 0)
}

func TestIndexPartitionsSpreadOverLargeCluster(t *testing.T) {
	m := newModel(t, 10, 300, 3, new(uint32(2)))
	m.progressPercent = 100
	m.setFolders("tenant", 6000, 1)
	for index := range m.folders {
		m.folders[index].objectCount = 10_000
	}
	stepCount := m.settle()
	objectCounts := map[topology.NodeID]uint64{}
	for _, partition := range m.input.Map.IndexPartitions {
		count, _ := m.sumFolders(topology.DecodeRange(partition.Range), func(folder modelFolder) uint64 { return folder.objectCount })
		objectCounts[partition.Builder] += count
	}
	t.Logf("%d partitions after %d steps", len(m.input.Map.IndexPartitions), stepCount)
	m.checkBalance("indexed objects", objectCounts)
}

func TestStandbyLeavesTheHostOfItsBuilder(t *testing.T) {
	for _, isCurrent := range []bool{false, true} {
		input := newIndexInput(t, 10, 10, 10)
		partition := input.Map.IndexPartitions[0]
		findNode := topology.NewMap(input.Map).FindNode
		findNode(partition.Standby).Host, getFirstIndexReport(input).IsCurrent = findNode(partition.Builder).Host, isCurrent
		if standby := PlanNextMap(input).IndexPartitions[0].Standby; (standby != partition.Standby) != isCurrent || standby == 0 {
			t.Errorf("IsCurrent %t: the standby changed from %d to %d", isCurrent, partition.Standby, standby)
		}
	}
}

func TestStalledBuilderLosesAPartitionThatWaitsForItsDisk(t *testing.T) {
	input := newIndexInput(t, 10, 10, 10)
	partition := input.Map.IndexPartitions[0]
	input.Health[partition.Builder].Report.IsDiskStalled = true
	if builder := PlanNextMap(input).IndexPartitions[0].Builder; builder != partition.Builder {
		t.Errorf("a partition that advances moved to node %d", builder)
	}
	getFirstIndexReport(input).Obstacle = topologypb.IndexObstacle_INDEX_OBSTACLE_DISK
	if next := PlanNextMap(input).IndexPartitions[0]; next.Builder != partition.Standby || len(next.Predecessors) > 0 {
		t.Errorf("the partition is %v, expected a failover to node %d", next, partition.Standby)
	}
}

func TestBalanceMovesNoPartitionToANodeWithoutMemory(t *testing.T) {
	input := newIndexInput(t, 200_000, 10_000, 10_000)
	for _, health := range input.Health {
		health.Report.IndexLimitBytes = 100
	}
	builder := input.Map.IndexPartitions[0].Builder
	getFirstIndexReport(input).StateBytes, input.Health[builder].Report.IndexLimitBytes = 1000, 10_000
	if partitions := PlanNextMap(input).IndexPartitions; partitions[0].Builder != builder || partitions[1].Builder != builder {
		t.Errorf("the partitions are %v, expected both parts to stay on node %d", partitions, builder)
	}
}
