package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// newSpreadInput returns 12 nodes. The first partition is one tenant of objectCount objects, and each other has otherCount.
func newSpreadInput(t *testing.T, objectCount, otherCount uint64) (Input, *topologypb.IndexPartitionReport) {
	input := newIndexInput(t, append([]uint64{objectCount}, slices.Repeat([]uint64{otherCount}, 11)...)...)
	report := getFirstIndexReport(input)
	input.Map.ClusterVersion = uint32(release.ClusterVersion7)
	for _, health := range input.Health {
		health.Report.IndexPartitions[0].EvenGrowthPerSecond = new(uint64(0))
	}
	report.SplitKey = []byte("a/16/")
	for index := 1; index < 32; index++ {
		report.SplitPoints = append(report.SplitPoints, &topologypb.IndexSplitPoint{Key: fmt.Appendf(nil, "a/%02d/", index), LowerFraction: float32(index) / 32})
	}
	return input, report
}

// planParts returns the successors of the first partition, and the number of their builders.
func planParts(input Input) (parts []*topologypb.IndexPartition, builderCount int) {
	builders := map[topology.NodeID]bool{}
	for _, partition := range PlanNextMap(input).IndexPartitions {
		if len(partition.Predecessors) == 1 && partition.Predecessors[0].Id == input.Map.IndexPartitions[0].Id {
			parts, builders[partition.Builder] = append(parts, partition), true
		}
	}
	return parts, len(builders)
}

func TestGrowingPartitionIsSpreadInOneStep(t *testing.T) {
	for name, test := range map[string]struct {
		objectCount, growthPerSecond uint64
		expectedCount                int
	}{
		"fast":           {40_000, 15_000, 8},
		"fastest":        {40_000, 80_000, 12},
		"slow":           {40_000, 4000, 0},
		"a small sample": {5000, 15_000, 0},
	} {
		input, report := newSpreadInput(t, test.objectCount, 3000)
		report.EvenGrowthPerSecond, report.AddedObjectCount = &test.growthPerSecond, test.objectCount
		parts, builderCount := planParts(input)
		if len(parts) != test.expectedCount || builderCount != test.expectedCount {
			t.Errorf("%s: %d parts are on %d nodes, expected %d of each", name, len(parts), builderCount, test.expectedCount)
		}
		for _, part := range parts {
			if part.IsBuiltFromStore == (part.Builder == part.Predecessors[0].Builder) || part.InheritedObjectCount > 3*test.objectCount/2/uint64(len(parts)) || part.Standby == 0 || part.Standby == part.Builder {
				t.Errorf("%s: a part is %v", name, part)
			}
		}
	}
}

func TestPartOfASpreadPartitionIsNotComparedWithUnmeasuredOnes(t *testing.T) {
	for _, measuredCount := range []int{1, 7} {
		input, _ := newSpreadInput(t, 20_000, 20_000)
		for index, partition := range input.Map.IndexPartitions {
			report := input.Health[partition.Builder].Report.IndexPartitions[0]
			if report.EvenGrowthPerSecond, report.AddedObjectCount = nil, report.ObjectCount; index < measuredCount {
				report.EvenGrowthPerSecond = new(uint64(6000))
			}
		}
		if parts, _ := planParts(input); len(parts) > 0 {
			t.Errorf("with %d measured partitions, the first has the parts %v", measuredCount, parts)
		}
	}
}

func TestSearchLoadIsSpreadOverIdleNodes(t *testing.T) {
	for name, test := range map[string]struct {
		objectCount           uint64
		searchLoad, otherLoad float32
		expectedCount         int
	}{
		"saturated":            {240_000, 0.8, 0.02, 3},
		"busy":                 {240_000, 0.45, 0.02, 0},
		"all nodes are busy":   {240_000, 0.8, 0.35, 0},
		"few keys, many calls": {100_000, 0.8, 0.02, 0},
	} {
		input, report := newSpreadInput(t, test.objectCount, test.objectCount)
		for _, health := range input.Health {
			health.Report.IndexPartitions[0].SearchLoad = test.otherLoad
		}
		report.SearchLoad = test.searchLoad
		if parts, builderCount := planParts(input); len(parts) != test.expectedCount || builderCount != test.expectedCount {
			t.Errorf("%s: %d parts are on %d nodes, expected %d of each", name, len(parts), builderCount, test.expectedCount)
		}
	}
}

func TestSaturatedBuilderCopiesItsFilesOnlyForLargeObjects(t *testing.T) {
	for _, meanBytes := range []uint64{2 << 10, 1 << 20} {
		input, report := newSpreadInput(t, 240_000, 240_000)
		report.SearchLoad, report.ObjectBytes = 0.8, meanBytes*report.ObjectCount
		parts, _ := planParts(input)
		if len(parts) == 0 || slices.ContainsFunc(parts, func(part *topologypb.IndexPartition) bool {
			return part.Builder == part.Predecessors[0].Builder || part.IsBuiltFromStore != (meanBytes <= maxStoreBuiltObjectBytes)
		}) {
			t.Errorf("objects of %d bytes have the parts %v", meanBytes, parts)
		}
	}
}

func TestPagedPartitionMovesToANodeWithMemory(t *testing.T) {
	for _, test := range []struct {
		otherLimitBytes int64
		expectedCount   int
	}{{10_000, 1}, {1000, 2}} {
		input, report := newSpreadInput(t, 100_000, 100_000)
		for _, health := range input.Health {
			health.Report.IndexLimitBytes = test.otherLimitBytes
		}
		builder := input.Map.IndexPartitions[0].Builder
		report.SplitPoints, report.StateBytes, input.Health[builder].Report.IndexLimitBytes = nil, 900, 1000
		parts, builderCount := planParts(input)
		if len(parts) != test.expectedCount || builderCount != test.expectedCount || parts[0].Builder == builder {
			t.Errorf("%+v: the parts are %v", test, parts)
		}
	}
}
