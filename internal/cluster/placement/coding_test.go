package placement

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// codingModel has 64 MiB in each of the first groups. Its successors report their copies at once, unless isCopying is set.
type codingModel struct {
	*model
	isCopying bool
}

func newCodingModel(t *testing.T, nodeCount int, configureNode func(int, *topologypb.Node)) *codingModel {
	m := &codingModel{model: newModelWithLayout(t, 1, nodeCount, 3, new(uint32(2)), configureNode)}
	m.input.Map.ClusterVersion, m.isReadOnly = uint32(release.ClusterVersion7), true
	m.completeReport = func(report *topologypb.NodeReport) {
		m.nodes[report.NodeId].health.Uptime = time.Hour
		report.GroupBytes, report.Coding = map[uint64]uint64{}, &topologypb.CodingReport{}
		for _, group := range m.input.Map.BlobGroups {
			if group.Id <= 48 && slices.Contains(group.Members, report.NodeId) {
				report.GroupBytes[group.Id] = 64 << 20
			}
			if slices.Contains(group.Coding.GetSuccessors(), report.NodeId) && !m.isCopying {
				report.Coding.CopiedGroups = append(report.Coding.CopiedGroups, &topologypb.GroupEpoch{GroupId: group.Id, Epoch: group.Coding.Epoch})
			}
		}
	}
	return m
}

func (m *codingModel) enableCoding() error {
	next, err := ConfigureCluster(m.input.Map, &quirev1.ConfigureClusterRequest{CodingDelayMs: new(uint64(1000))})
	m.setMap(next, err)
	m.settle()
	return err
}

// countFragmentSets fails unless each group has its fragments on nine hosts, with three in each zone.
func (m *codingModel) countFragmentSets() map[topology.NodeID]int {
	counts, clusterMap := map[topology.NodeID]int{}, topology.NewMap(m.input.Map)
	for _, group := range clusterMap.BlobGroups {
		hosts, zones := map[string]bool{}, map[string]int{}
		for _, id := range group.Coding.GetHolders() {
			counts[id]++
			hosts[clusterMap.FindNode(id).Host] = true
			zones[clusterMap.FindNode(id).Zone]++
		}
		if group.Coding != nil && (len(hosts) != 9 || slices.Max(slices.Collect(maps.Values(zones))) != 3) {
			m.t.Fatalf("group %d has the holders %v on %d hosts, in the zones %v", group.Id, group.Coding.Holders, len(hosts), zones)
		}
	}
	return counts
}

func TestCodingIsRefusedWhereItWouldTolerateLess(t *testing.T) {
	for expected, configureNode := range map[string]func(int, *topologypb.Node){
		"has 6 storage hosts":          func(index int, node *topologypb.Node) { node.Host = fmt.Sprint(index % 6) },
		"the 2 zones have hosts for 6": func(index int, node *topologypb.Node) { node.Zone = fmt.Sprint(index % 2) },
		"the 3 zones have hosts for 8": func(index int, node *topologypb.Node) { node.Zone = fmt.Sprint(index / 5) },
	} {
		if err := newCodingModel(t, 12, configureNode).enableCoding(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected %q", err, expected)
		}
	}
}

func TestFragmentsSpreadOverHostsZonesAndNewNodes(t *testing.T) {
	// Each host has two nodes.
	m := newCodingModel(t, 24, func(index int, node *topologypb.Node) {
		node.Host, node.Zone = fmt.Sprint(index%12), fmt.Sprint("zone", index%3)
	})
	if err := m.enableCoding(); err != nil {
		t.Fatal(err)
	}
	for range 3 {
		m.setMap(AdmitNode(m.input.Map, m.describeNewNode()))
	}
	m.settle()
	counts := m.countFragmentSets()
	storageCount := countIf(m.input.Map.Nodes, (*topologypb.Node).GetIsStorage)
	if values := slices.Collect(maps.Values(counts)); len(counts) != storageCount || slices.Max(values) > 3*slices.Min(values)/2 {
		t.Errorf("the %d storage nodes hold these numbers of sets: %v", storageCount, counts)
	}
}

func TestHolderStaysUntilItsSuccessorHasCopied(t *testing.T) {
	m := newCodingModel(t, 12, func(int, *topologypb.Node) {})
	if err := m.enableCoding(); err != nil {
		t.Fatal(err)
	}
	const drainedID = 12
	setCount := m.countFragmentSets()[drainedID]
	m.isCopying = true
	m.setMap(SetDraining(m.input.Map, drainedID, true))
	if m.settle(); setCount == 0 || m.countFragmentSets()[drainedID] != setCount || AssessRedundancy(m.input).Assignments[drainedID].IsEmpty {
		t.Fatalf("a holder of %d sets was replaced before any copy", setCount)
	}
	m.isCopying = false
	if m.settle(); m.countFragmentSets()[drainedID] != 0 || !AssessRedundancy(m.input).Assignments[drainedID].IsEmpty {
		t.Error("the drain has not ended")
	}
}

func TestRemovalLeavesSixCompleteHolders(t *testing.T) {
	m := newCodingModel(t, 12, func(int, *topologypb.Node) {})
	if err := m.enableCoding(); err != nil {
		t.Fatal(err)
	}
	group := m.input.Map.BlobGroups[0]
	for incompleteCount, id := range group.Coding.Holders[1:5] {
		if err := validateRetirement(m.input, group.Coding.Holders[0]); (err != nil) != (incompleteCount == 3) {
			t.Errorf("beside %d incomplete holders, the removal has error %v", incompleteCount, err)
		}
		m.input.Health[id].Report.Coding.IncompleteGroups = []uint64{group.Id}
	}
}
