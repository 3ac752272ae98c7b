package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

func TestGrowthFillsDisksInProportionToTheirSize(t *testing.T) {
	const itemBytes = 64 << 20
	for _, testCase := range []struct {
		initialCount, finalCount int
		tolerance                *uint32
		// diskFactor is the size of a new disk, relative to an old one.
		diskFactor uint64
	}{{1, 4, nil, 1}, {3, 4, nil, 1}, {3, 6, nil, 1}, {3, 6, nil, 3}, {3, 6, new(uint32(1)), 2}, {3, 15, new(uint32(1)), 1}, {12, 18, new(uint32(2)), 1}} {
		t.Run(fmt.Sprint(testCase.initialCount, " to ", testCase.finalCount), func(t *testing.T) {
			getDiskBytes := func(id topology.NodeID) uint64 {
				if id > uint64(testCase.initialCount) {
					return testCase.diskFactor << 40
				}
				return 1 << 40
			}
			m := newModel(t, 1, testCase.initialCount, 1, testCase.tolerance)
			m.completeReport = func(report *topologypb.NodeReport) {
				report.DiskTotalBytes, report.DiskFreeBytes, report.GroupBytes = getDiskBytes(report.NodeId), 1<<39, map[uint64]uint64{}
				for groupID, items := range m.nodes[report.NodeId].items {
					report.GroupBytes[groupID] = uint64(len(items)) * itemBytes
				}
			}
			m.runSteps(300)
			for range testCase.finalCount - testCase.initialCount {
				m.setMap(AdmitNode(m.input.Map, m.describeNewNode()))
			}
			m.isReadOnly = true
			m.runSteps(200)
			if changeCount := m.runSteps(30); changeCount > 0 {
				t.Errorf("the map still changed in %d of 30 steps", changeCount)
			}
			var fullness []float64
			var totalBytes, totalDiskBytes uint64
			for id, health := range m.input.Health {
				var storedBytes uint64
				for _, byteCount := range health.Report.GroupBytes {
					storedBytes += byteCount
				}
				fullness = append(fullness, float64(storedBytes)/float64(getDiskBytes(id)))
				totalBytes, totalDiskBytes = totalBytes+storedBytes, totalDiskBytes+getDiskBytes(id)
			}
			ratio := slices.Max(fullness) * float64(totalDiskBytes) / float64(totalBytes)
			if t.Logf("%d groups; the fullest disk has %.2f times its share", len(m.input.Map.BlobGroups), ratio); ratio > 1.3 || len(fullness) != testCase.finalCount {
				t.Errorf("the disks are %.4f full, expected at most 1.3 times the mean", fullness)
			}
		})
	}
}

func TestBytesMoveOnlyForALargeGapBetweenRunningNodes(t *testing.T) {
	for name, testCase := range map[string]struct {
		groupBytes     uint64
		uptime         time.Duration
		isMoveExpected bool
	}{"large gap": {1 << 30, time.Hour, true}, "small gap": {minLargeGroupBytes + 1<<20, time.Hour, false}, "recent restart": {1 << 30, time.Second, false}} {
		m := newModel(t, 1, 12, 3, new(uint32(1)))
		m.runSteps(50)
		groupBytes := map[uint64]uint64{}
		for _, group := range m.input.Map.BlobGroups {
			if len(groupBytes) < 2 && slices.Contains(group.Members, 12) && !group.IsForBundles && group.AvoidedZone == "" {
				groupBytes[group.Id] = testCase.groupBytes
			}
		}
		health := m.input.Health[12]
		health.Report.GroupBytes, health.Uptime = groupBytes, testCase.uptime
		m.input.Health[12] = health
		hasMove := slices.ContainsFunc(PlanNextMap(m.input).BlobGroups, func(group *topologypb.BlobGroup) bool { return group.MoveEpoch != 0 })
		if hasMove != testCase.isMoveExpected {
			t.Errorf("%s: hasMove is %t for the group sizes %v, expected %t", name, hasMove, groupBytes, testCase.isMoveExpected)
		}
	}
}
