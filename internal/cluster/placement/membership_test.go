package placement

import (
	"slices"
	"strings"
	"testing"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

func TestReplacementRetiresTheOldIDAndInheritsItsVote(t *testing.T) {
	current := newMap(t, MaxSmallClusterNodes, nil)
	replacement := &topologypb.Node{Address: current.Nodes[1].Address, DiskId: "new"}
	next, err := AdmitNode(current, replacement)
	if err != nil || !slices.Equal(GetDesiredVoters(next), []topology.NodeID{1, 3, 4, 5, 6, 7, 8, 9, 10}) {
		t.Fatalf("got map %v and error %v", next, err)
	}
	if repeated, err := AdmitNode(next, replacement); repeated != next || err != nil {
		t.Errorf("a repeated admission changed the map or returned %v", err)
	}
	if repeated, err := RemoveNode(Input{Map: next}, 2, Overrides{}); repeated != next || err != nil {
		t.Errorf("the removal of the retired id changed the map or returned %v", err)
	}
}

func TestOperatorChangesAreRefused(t *testing.T) {
	getError := func(_ *topologypb.ClusterMap, err error) error { return err }
	configure := func(request *quirev1.ConfigureClusterRequest) error {
		return getError(ConfigureCluster(newMap(t, 3, nil), request))
	}
	configureSettings := func(settings *quirev1.ClusterSettings) error {
		return configure(&quirev1.ConfigureClusterRequest{Settings: settings})
	}
	stated, degraded := newModel(t, 1, 3, 1, new(uint32(1))), newModel(t, 1, 3, 1, nil)
	degraded.nodes[3].isRunning = false
	degraded.runSteps(3)
	for expected, err := range map[string]error{
		"needs an explicit --fault-tolerance": getError(AdmitNode(newMap(t, MaxSmallClusterNodes, nil), &topologypb.Node{Address: "tenth", DiskId: "tenth"})),
		"only up to 9 nodes":                  getError(ConfigureCluster(newMap(t, 10, new(uint32(2))), &quirev1.ConfigureClusterRequest{UseDefaultFaultTolerance: true})),
		`role is "cook"`:                      getError(AdmitNode(stated.input.Map, &topologypb.Node{Address: "new", DiskId: "new", DeclaredRole: "cook"})),
		"cannot drain host-0":                 getError(SetDraining(stated.input.Map, 1, true)),
		"node 4 is not a member":              getError(SetDraining(stated.input.Map, 4, true)),
		"cannot remove host-0: fault":         getError(RemoveNode(stated.input, 1, Overrides{})),
		"(1 of 3) are not a quorum":           getError(RemoveNode(degraded.input, 1, Overrides{AcceptsLowerTolerance: true, AcceptsDataLoss: true})),
		"needs 5 voters":                      configure(&quirev1.ConfigureClusterRequest{FaultTolerance: new(uint32(2))}),
		"the minimum is 30m0s":                configureSettings(&quirev1.ClusterSettings{OutcomeRetentionMs: 29 * 60_000}),
		"the repair delay is 1000 ms":         configureSettings(&quirev1.ClusterSettings{RepairDelayMs: 1000}),
		"at least the conflict window":        configureSettings(&quirev1.ClusterSettings{ReadWindowMs: 5000}),
	} {
		if !errcode.Has(err, errcode.InvalidArgument) && !errcode.Has(err, errcode.NotFound) || !strings.Contains(err.Error(), expected) {
			t.Errorf("got error %v, expected a refusal with %q", err, expected)
		}
	}
}

func TestDeclaredRolesTakeOverFromDerivedOnes(t *testing.T) {
	m := newModel(t, 1, 20, 3, new(uint32(1)))
	for _, role := range []string{RoleVoter, RoleVoter, RoleVoter, RoleGateway, RoleGateway, RoleGateway} {
		node := m.describeNewNode()
		node.DeclaredRole = role
		m.setMap(AdmitNode(m.input.Map, node))
	}
	m.settle()
	m.checkSettled()
	clusterMap := topology.NewMap(m.input.Map)
	for _, node := range clusterMap.Nodes {
		if role := node.DeclaredRole; node.IsVoter != (role == RoleVoter) || node.IsCommitGateway != (role == RoleGateway) || node.IsStorage != (role == "") {
			t.Errorf("node %v has roles other than the declared one", node)
		}
	}
	for _, group := range clusterMap.BlobGroups {
		if !isEvery(group.Members, func(id topology.NodeID) bool { return clusterMap.FindNode(id).IsCommitGateway == group.IsForBundles }) {
			t.Errorf("group %v is on nodes of the wrong role", group)
		}
	}
}

func TestFullNodeReceivesNoData(t *testing.T) {
	m := newModel(t, 1, 5, 1, new(uint32(1)))
	m.input.Health[5].Report.DiskTotalBytes = 1 << 30
	m.input.Health[1] = NodeHealth{Silence: modelRepairDelay}
	next := PlanNextMap(m.input)
	if next == m.input.Map || slices.ContainsFunc(next.Shards, func(shard *topologypb.Shard) bool { return slices.Contains(shard.Joining, 5) }) ||
		slices.ContainsFunc(next.BlobGroups, func(group *topologypb.BlobGroup) bool { return slices.Contains(group.Joining, 5) }) {
		t.Errorf("the repair of node 1 is missing or uses full node 5: %v", next)
	}
}

func TestEachRemovalOverrideAcceptsOneConsequence(t *testing.T) {
	m := newLayoutModel(t, "av bv cv ds es fs gs", "xxxxxxx")
	m.input.Health[4].Report.IsDiskStalled = true
	if _, err := RemoveNode(m.input, 5, Overrides{AcceptsLowerTolerance: true}); err == nil || !strings.Contains(err.Error(), "--accept-data-loss") {
		t.Errorf("the removal of an only copy with AcceptsLowerTolerance returned %v, expected a refusal", err)
	}
	if _, err := RemoveNode(m.input, 5, Overrides{AcceptsDataLoss: true}); err != nil {
		t.Errorf("the removal of an only copy with AcceptsDataLoss returned %v", err)
	}
	m = newLayoutModel(t, "a b c", "xxx")
	if _, err := RemoveNode(m.input, 3, Overrides{AcceptsDataLoss: true}); err == nil || !strings.Contains(err.Error(), "would fall to 0") {
		t.Errorf("the removal of one of three nodes with AcceptsDataLoss returned %v, expected a refusal", err)
	}
	if _, err := RemoveNode(m.input, 3, Overrides{AcceptsLowerTolerance: true}); err != nil {
		t.Errorf("the removal of one of three nodes with AcceptsLowerTolerance returned %v", err)
	}
}
