package placement

import (
	"fmt"
	"strings"
	"testing"

	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// newAddressModel returns a cluster of nodes without --host, each at an address of its own, that joined with bootID.
func newAddressModel(t *testing.T, nodeCount int, bootID string) *model {
	return newModelWithLayout(t, 1, nodeCount, 1, new(uint32(1)), func(_ int, node *topologypb.Node) {
		node.Address, node.BootId = node.Host+":7400", bootID
	})
}

// setBootIDs gives each node one character of bootIDs.
func (m *model) setBootIDs(bootIDs string) {
	for index, node := range m.input.Map.Nodes {
		m.nodes[node.Id].bootID = bootIDs[index : index+1]
	}
}

func (m *model) requireHosts(expected string) {
	m.t.Helper()
	var hosts []string
	for _, node := range m.input.Map.Nodes {
		hosts = append(hosts, node.Host)
	}
	if actual := strings.Join(hosts, " "); actual != expected {
		m.t.Fatalf("the hosts are %q, expected %q", actual, expected)
	}
}

func TestNodesWithOneBootIDStayOneHostThroughAReboot(t *testing.T) {
	m := newAddressModel(t, 3, "a")
	m.requireHosts("host-0 host-0 host-0")
	m.setBootIDs("bba")
	m.nodes[3].isRunning, m.nodes[3].health.Silence = false, modelRepairDelay
	m.runSteps(3)
	m.requireHosts("host-0 host-0 host-0")
	m.setBootIDs("bbb")
	m.nodes[3].isRunning = true
	m.settle()
	m.requireHosts("host-0 host-0 host-0")
	if notices := fmt.Sprint(m.requireHealthy().Notices); m.input.Map.HostTolerance != 0 || !strings.Contains(notices, "all nodes run on host") {
		t.Errorf("got host tolerance %d and notices %s, expected 0 and the notice of a single host", m.input.Map.HostTolerance, notices)
	}
}

func TestStoredHostsFollowTheReportedBootIDs(t *testing.T) {
	m := newAddressModel(t, 3, "")
	for _, step := range []struct {
		bootIDs, expectedHosts string
		expectedTolerance      uint32
	}{{"aab", "host-0 host-0 host-2", 0}, {"cde", "host-0 host-1 host-2", 1}, {"fff", "host-0 host-0 host-0", 1}} {
		m.setBootIDs(step.bootIDs)
		m.settle()
		m.requireHosts(step.expectedHosts)
		if tolerance := m.requireHealthy().FaultTolerance; tolerance != step.expectedTolerance {
			t.Errorf("boot ids %q give fault tolerance %d, expected %d", step.bootIDs, tolerance, step.expectedTolerance)
		}
	}
}

func TestCopiesSpreadOverInferredHosts(t *testing.T) {
	m := newAddressModel(t, 6, "")
	m.setBootIDs("aabbcc")
	m.runSteps(1)
	if m.requireHosts("host-0 host-0 host-2 host-2 host-4 host-4"); m.input.Map.HostTolerance != 0 {
		t.Errorf("the host tolerance is %d before the moves, expected 0", m.input.Map.HostTolerance)
	}
	m.settle()
	if tolerance := m.requireHealthy().FaultTolerance; tolerance != 1 {
		t.Errorf("the fault tolerance is %d after the moves, expected 1", tolerance)
	}
}

func TestNamedHostsIgnoreBootIDs(t *testing.T) {
	m := newModel(t, 1, 3, 1, nil)
	m.setBootIDs("aaa")
	m.settle()
	m.requireHosts("host-0 host-1 host-2")
}

func TestJoiningNodeTakesTheHostOfItsBootID(t *testing.T) {
	m := newAddressModel(t, 3, "a")
	m.setMap(AdmitNode(m.input.Map, InferJoiningHost(m.input, &topologypb.Node{Address: "host-3:7400", Host: "host-3", DiskId: "new", BootId: "a"})))
	m.requireHosts("host-0 host-0 host-0 host-0")
	if host := GetDeclaredHost(m.input.Map.Nodes[3]); host != "host-3" {
		t.Errorf("the declared host is %q, expected host-3", host)
	}
}

func TestHostsMergeWhileAMemberIsDown(t *testing.T) {
	m := newAddressModel(t, 6, "")
	m.setBootIDs("aabcde")
	m.settle()
	m.nodes[1].isRunning, m.nodes[1].health.Silence = false, modelRepairDelay
	m.runSteps(3)
	m.setBootIDs("afbccc")
	m.runSteps(3)
	m.requireHosts("host-0 host-0 host-2 host-3 host-3 host-3")
	m.setBootIDs("afbcgc")
	m.runSteps(3)
	m.requireHosts("host-0 host-0 host-2 host-3 host-4 host-3")
}
