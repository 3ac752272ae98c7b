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

// reportGroupBytes makes each member of a regular group report groupBytes for it.
func (m *model) reportGroupBytes(groupBytes uint64) {
	for id, health := range m.input.Health {
		health.Report.GroupBytes, health.Uptime = map[uint64]uint64{}, time.Hour
		m.input.Health[id] = health
	}
	for _, group := range m.input.Map.BlobGroups {
		for _, id := range group.Members {
			if !group.IsForBundles && group.AvoidedZone == "" {
				m.input.Health[id].Report.GroupBytes[group.Id] = groupBytes
			}
		}
	}
}

func TestLargeNodesGetManyGroupsOnFewCombinations(t *testing.T) {
	for _, testCase := range []struct{ nodeCount, minGroupsPerNode int }{{60, 56}, {300, 36}} {
		t.Run(fmt.Sprint(testCase.nodeCount), func(t *testing.T) {
			m := newModel(t, 1, testCase.nodeCount, 3, new(uint32(2)))
			m.progressPercent = 100
			m.settle()
			m.reportGroupBytes(1 << 40)
			next := PlanNextMap(m.input)
			groupCounts, peers, combinations := map[uint64]int{}, map[uint64]map[uint64]bool{}, map[string]bool{}
			groups := filterItems(next.BlobGroups, func(group *topologypb.BlobGroup) bool { return !group.IsForBundles && group.AvoidedZone == "" })
			for _, group := range groups {
				combinations[fmt.Sprint(group.Members)] = true
				zones := map[string]bool{}
				for _, id := range group.Members {
					if groupCounts[id]++; peers[id] == nil {
						peers[id] = map[uint64]bool{}
					}
					for _, peer := range subtractItems(group.Members, id) {
						peers[id][peer] = true
					}
					zones[next.Nodes[id-1].Zone] = true
				}
				if len(zones) != 3 {
					t.Fatalf("group %d is in zones %v, expected 3", group.Id, zones)
				}
			}
			t.Logf("%d groups on %d combinations; the map grew from %d to %d bytes", len(groups), len(combinations), m.input.Map.SizeVT(), next.SizeVT())
			if len(groups) > maxRepairGroupCount || len(combinations) > len(groups)/groupsPerCombination+1 {
				t.Errorf("expected at most %d groups, and %d for each combination", maxRepairGroupCount, groupsPerCombination)
			}
			for id, count := range groupCounts {
				if count < testCase.minGroupsPerNode || count > maxGroupsPerNode*9/8 || len(peers[id]) < count/groupsPerCombination {
					t.Errorf("node %d has %d groups with %d peers, expected %d to %d groups, and a peer for every %d", id, count, len(peers[id]), testCase.minGroupsPerNode, maxGroupsPerNode*9/8, groupsPerCombination)
				}
			}
		})
	}
}

// After a restart of all nodes, no size is known. The groups would otherwise pass for empty and surplus.
func TestGroupsOfUnknownSizeAreNeitherSealedNorMoved(t *testing.T) {
	m := newModel(t, 1, 12, 3, new(uint32(1)))
	m.progressPercent = 100
	m.settle()
	m.reportGroupBytes(1 << 40)
	m.input.Map = PlanNextMap(m.input)
	for _, isVerifying := range []bool{true, false} {
		for _, health := range m.input.Health {
			health.Report.GroupBytes, health.Report.IsVerifyingChunks = nil, isVerifying
		}
		isChanged := slices.ContainsFunc(PlanNextMap(m.input).BlobGroups, func(group *topologypb.BlobGroup) bool { return group.IsSealed || group.MoveEpoch != 0 })
		if isChanged == isVerifying {
			t.Errorf("isChanged is %t while isVerifying is %t", isChanged, isVerifying)
		}
	}
}

func BenchmarkPlanLargeNodes(b *testing.B) {
	for _, nodeCount := range []int{300, 1000} {
		m := newModel(b, 1, nodeCount, 3, new(uint32(2)))
		m.progressPercent = 100
		m.settle()
		emptyMap := m.input.Map
		for _, groupBytes := range []uint64{128 << 20, 1 << 40} {
			m.input.Map = emptyMap
			m.reportGroupBytes(groupBytes)
			m.input.Map = PlanNextMap(m.input)
			m.reportGroupBytes(groupBytes)
			b.Run(fmt.Sprintf("nodes=%d/groups=%d", nodeCount, len(m.input.Map.BlobGroups)), func(b *testing.B) {
				for b.Loop() {
					PlanNextMap(m.input)
				}
				b.ReportMetric(float64(m.input.Map.SizeVT()), "map-bytes")
			})
		}
	}
}
