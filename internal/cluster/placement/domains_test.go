package placement

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

var layoutSeedCount = flag.Uint64("layout-seeds", 60, "number of seeds of the tests over random layouts")

// drawLayout returns random hosts, zones and roles, and a stated fault tolerance that the node counts allow.
func drawLayout(random *rand.Rand) (nodes []*topologypb.Node, stated *uint32) {
	for {
		hostCount, zoneCount, hasRoles := 1+random.IntN(7), 1+random.IntN(4), random.IntN(3) == 0
		nodes, stated = newNodes([]int{3, 4, 5, 6, 7, 9, 11, 12, 21}[random.IntN(9)]), nil
		for index, node := range nodes {
			host := index % hostCount
			if random.IntN(4) == 0 {
				host = random.IntN(hostCount)
			}
			node.Host, node.Zone = fmt.Sprint("host", host), fmt.Sprint("zone", host%zoneCount)
			if hasRoles {
				node.DeclaredRole = []string{"", RoleVoter, RoleVoter, RoleStorage, RoleStorage, RoleGateway}[random.IntN(6)]
			}
		}
		if random.IntN(2) == 0 {
			stated = new(1 + random.Uint32N(2))
		}
		if validateCapacity(&topologypb.ClusterMap{Nodes: nodes, StatedFaultTolerance: stated}) == nil {
			return nodes, stated
		}
	}
}

// listFailureUnits returns the node ids of each host, or each node by itself if there is one host.
func (m *model) listFailureUnits() (units [][]topology.NodeID) {
	idsByName := map[string][]topology.NodeID{}
	for _, node := range m.input.Map.Nodes {
		name := node.Host
		if isSingleHost(m.input.Map.Nodes) {
			name = node.Address
		}
		idsByName[name] = append(idsByName[name], node.Id)
	}
	for _, name := range slices.Sorted(maps.Keys(idsByName)) {
		units = append(units, idsByName[name])
	}
	return units
}

// visitDestructions calls visit with the nodes of each choice of count units, in addition to destroyedIDs.
func visitDestructions(units [][]topology.NodeID, count int, destroyedIDs []topology.NodeID, visit func([]topology.NodeID)) {
	if count == 0 {
		visit(destroyedIDs)
	}
	for index := 0; count > 0 && index < len(units); index++ {
		visitDestructions(units[index+1:], count-1, slices.Concat(destroyedIDs, units[index]), visit)
	}
}

// checkSurvivors requires that the nodes which isSurvivor accepts have a quorum of the voters and all data.
func (m *model) checkSurvivors(claim string, isSurvivor func(topology.NodeID) bool) {
	if voters := m.input.RaftVoters; 2*countIf(voters, isSurvivor) <= len(voters) {
		m.t.Fatalf("%s: no quorum of the voters %v survives: %v", claim, voters, m.input.Map.Nodes)
	}
	m.checkSurvivingData(claim, isSurvivor)
}

// checkZones requires that the data survives the loss of any of three zones, or of the smaller of two, if two store data.
func (m *model) checkZones() {
	p := newPlanner(m.input, m.input.Map)
	if len(countByDomain(filterItems(p.members, func(m *member) bool { return m.IsStorage }), getZone)) < 2 {
		return
	}
	for zone, index := range p.zoneIndexes {
		if len(p.zoneIndexes) < minZoneCount && 2*p.zoneSizes[index] >= len(p.members) {
			continue
		}
		m.checkSurvivingData(zone, func(id topology.NodeID) bool { return p.getMember(id).Zone != zone })
	}
}

func (m *model) checkSurvivingData(claim string, isSurvivor func(topology.NodeID) bool) {
	clusterMap := topology.NewMap(m.input.Map)
	for _, shard := range m.input.Map.Shards {
		if !slices.ContainsFunc(shard.Replicas, func(id topology.NodeID) bool {
			return isSurvivor(id) && m.nodes[id].held.CoversSet(clusterMap.GetShardRanges(shard.Id))
		}) {
			m.t.Fatalf("%s: shard %v is lost: %v", claim, shard, m.input.Map.Nodes)
		}
	}
	for _, group := range m.input.Map.BlobGroups {
		survivors := filterItems(group.Members, isSurvivor)
		hasCopy := func(item int) bool {
			return slices.ContainsFunc(survivors, func(id topology.NodeID) bool { return m.nodes[id].items[group.Id][item] })
		}
		if !isEvery(m.items[group.Id], hasCopy) || isWriteQuorum(group, subtractItems(group.Members, survivors...)) {
			m.t.Fatalf("%s: group %v has lost an item or cannot be repaired: %v", claim, group, m.input.Map.Nodes)
		}
	}
}

// checkClaims evaluates every destruction that the status allows.
func (m *model) checkClaims() {
	assessment, units := AssessRedundancy(m.input), m.listFailureUnits()
	visitDestructions(units, assessment.ToleratedFailures, nil, func(destroyedIDs []topology.NodeID) {
		isSurvivor := func(id topology.NodeID) bool { return m.input.Health[id].IsUp && !slices.Contains(destroyedIDs, id) }
		m.checkSurvivors(fmt.Sprint("tolerated failures ", destroyedIDs), isSurvivor)
		if ids := slices.Concat(units...); 2*countIf(ids, isSurvivor) <= len(ids) {
			m.t.Fatalf("the destruction of %v leaves no majority of the nodes", destroyedIDs)
		}
	})
	if len(assessment.Problems) == 0 && isEvery(m.input.Map.Nodes, func(node *topologypb.Node) bool { return m.input.Health[node.Id].IsUp }) {
		m.checkZones()
	}
	// The fault tolerance counts on the nodes that are down. Raft passes through other configurations between two sets of voters.
	if slices.Equal(m.input.RaftVoters, GetDesiredVoters(m.input.Map)) {
		visitDestructions(units, int(assessment.FaultTolerance), nil, func(destroyedIDs []topology.NodeID) {
			m.checkSurvivors(fmt.Sprint("fault tolerance ", destroyedIDs), func(id topology.NodeID) bool { return !slices.Contains(destroyedIDs, id) })
		})
	}
}

func (m *model) runCheckedSteps(count int) {
	for range count {
		m.runSteps(1)
		m.checkClaims()
	}
}

func (m *model) requireHealthy() Assessment {
	m.settle()
	m.checkClaims()
	assessment := AssessRedundancy(m.input)
	if _, target := DescribeTolerance(m.input.Map); len(assessment.Problems) > 0 || assessment.FaultTolerance != target || assessment.Shards.MovingCount+assessment.Groups.MovingCount > 0 {
		m.t.Fatalf("the settled cluster has assessment %+v, expected a healthy one with fault tolerance %d: %v", assessment, target, m.input.Map)
	}
	return assessment
}

// destroyToleratedHosts requires that the cluster takes writes after the destruction, and recovers with replacements.
func (m *model) destroyToleratedHosts() {
	count, units := m.requireHealthy().ToleratedFailures, m.listFailureUnits()
	for _, index := range m.random.Perm(len(units))[:count] {
		for _, id := range units[index] {
			m.destroyNode(id)
		}
	}
	m.runSteps(3 + 20*m.random.IntN(2))
	if !slices.ContainsFunc(ListWritableGroups(m.input.Map), func(group *topologypb.BlobGroup) bool {
		return isWriteQuorum(group, m.filterRunning(group.Members))
	}) {
		m.t.Fatalf("no group is writable after the destruction of %d hosts: %v", count, m.input.Map)
	}
	m.restoreNodes()
	m.requireHealthy()
}

func runLayoutSeeds(t *testing.T, test func(t *testing.T, seed uint64, nodes []*topologypb.Node, stated *uint32)) {
	seedCount := *layoutSeedCount
	if testing.Short() {
		seedCount = 8
	}
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			nodes, stated := drawLayout(rand.New(rand.NewPCG(seed, 1)))
			test(t, seed, nodes, stated)
		})
	}
}

func TestRandomLayoutsSurviveWhatTheStatusClaims(t *testing.T) {
	runLayoutSeeds(t, func(t *testing.T, seed uint64, nodes []*topologypb.Node, stated *uint32) {
		for validateStatedTolerance(&topologypb.ClusterMap{Nodes: nodes, StatedFaultTolerance: stated}) != nil {
			*stated--
		}
		m := newModelWithLayout(t, seed, len(nodes), 1, stated, func(index int, node *topologypb.Node) {
			node.Host, node.Zone, node.DeclaredRole = nodes[index].Host, nodes[index].Zone, nodes[index].DeclaredRole
		})
		for range 8 {
			units, node := m.listFailureUnits(), m.input.Map.Nodes[m.random.IntN(len(m.input.Map.Nodes))]
			switch m.random.IntN(7) {
			case 0, 1:
				for _, id := range units[m.random.IntN(len(units))] {
					m.nodes[id].isRunning = false
				}
			case 2:
				m.nodes[node.Id].isRunning = false
			case 3:
				added := m.describeNewNode()
				if added.Zone = node.Zone; m.random.IntN(3) > 0 {
					added.Host = node.Host
				}
				m.setMap(AdmitNode(m.input.Map, added))
			case 4:
				if next, err := SetDraining(m.input.Map, node.Id, !node.IsDraining); err == nil {
					m.setMap(next, ValidateChange(m.input, next, Overrides{}))
				}
			default:
				m.restoreNodes()
			}
			m.runCheckedSteps(3 + 20*m.random.IntN(2))
		}
		m.restoreNodes()
		m.runCheckedSteps(20)
		m.destroyToleratedHosts()
	})
}

// Earlier releases could place copies and votes without regard to hosts.
func TestUnsafePlacementRepairsItself(t *testing.T) {
	runLayoutSeeds(t, func(t *testing.T, seed uint64, nodes []*topologypb.Node, stated *uint32) {
		m := newModelWithLayout(t, seed, len(nodes), 1, stated, func(index int, node *topologypb.Node) { node.DeclaredRole = nodes[index].DeclaredRole })
		m.runSteps(30)
		m.input.Map.HostTolerance = 0
		for index, position := range m.random.Perm(len(nodes)) {
			m.input.Map.Nodes[index].Host, m.input.Map.Nodes[index].Zone = nodes[position].Host, nodes[position].Zone
		}
		m.checkClaims()
		m.runCheckedSteps(30)
		m.destroyToleratedHosts()
	})
}

// parseLayout returns one node for each word of layout: its host, and then nothing, "v" for a voter or "s" for a storage node.
func parseLayout(layout string) []*topologypb.Node {
	words := strings.Fields(layout)
	nodes := newNodes(len(words))
	for index, word := range words {
		nodes[index].Host, nodes[index].Zone, nodes[index].DeclaredRole = word[:1], "", map[string]string{"v": RoleVoter, "s": RoleStorage}[word[1:]]
	}
	return nodes
}

func TestReportedToleranceOfLayouts(t *testing.T) {
	const refused = -1
	for _, test := range []struct {
		layout                       string
		stated                       *uint32
		expected, expectedVoterCount int
	}{
		{"a a a", nil, 1, 3},
		{"a a a a a", new(uint32(2)), 2, 5},
		{"a a b", nil, 0, 3},
		{"a a b", new(uint32(1)), refused, 0},
		{"a b c a b c a b c", nil, 1, 9},
		{"a a a b c", nil, 0, 5},
		{"a b c d a b c d a b c d", new(uint32(2)), refused, 0},
		{"a b c d e a b c d e a b", new(uint32(2)), 1, 5},
		{"a b c d e a b c d e", new(uint32(2)), 2, 5},
		{"av bv c d e", nil, 0, 5},
		{"av bv c d e", new(uint32(1)), 1, 3},
		{"av bv c d e", new(uint32(2)), 0, 5},
		{"av b c", nil, 0, 3},
	} {
		clusterMap, err := NewInitialMap("test", parseLayout(test.layout), test.stated, topology.NewDefaultSettings())
		if err != nil {
			if test.expected != refused || !strings.Contains(err.Error(), "hosts") {
				t.Errorf("layout %q: got error %v", test.layout, err)
			}
			continue
		}
		provided, target := DescribeTolerance(clusterMap)
		if voters := GetDesiredVoters(clusterMap); int(provided) != test.expected || target != provided || len(voters) != test.expectedVoterCount {
			t.Errorf("layout %q: got fault tolerance %d of %d and voters %v, expected %d and %d voters", test.layout, provided, target, voters, test.expected, test.expectedVoterCount)
		}
	}
}

func TestNoWriteQuorumIsInOneZone(t *testing.T) {
	nodes := parseLayout("av bv cv dv ev fs gs hs is js ks")
	for index, zone := range "xyyzzxxxyyz" {
		nodes[index].Zone = string(zone)
	}
	clusterMap, err := NewInitialMap("test", nodes, new(uint32(2)), topology.NewDefaultSettings())
	if err != nil {
		t.Fatal(err)
	}
	for _, group := range clusterMap.BlobGroups {
		if isEvery(group.Members, func(id topology.NodeID) bool { return nodes[id-1].Zone == "x" }) {
			t.Errorf("group %v is in one zone", group)
		}
	}
}

func TestFeedFloorWaitsForASecondHost(t *testing.T) {
	clusterMap, err := NewInitialMap("test", parseLayout("a a b"), nil, topology.NewDefaultSettings())
	if err != nil {
		t.Fatal(err)
	}
	const version, expected = 5 * maxLagVersions, 100
	health := Health{}
	for id, durable := range map[topology.NodeID]uint64{1: version, 2: version, 3: expected} {
		health[id] = NodeHealth{IsUp: true, Report: &topologypb.NodeReport{DurableVersion: durable}, HeldRanges: keyspace.NewRangeSet(keyspace.FullRange)}
	}
	if floor := ComputeFeedFloor(Input{Map: clusterMap, Watermarks: &topologypb.Watermarks{Version: version, FeedFloor: 10}, Health: health}); floor != expected {
		t.Errorf("got floor %d, expected %d", floor, expected)
	}
}

func TestToleratedFailuresExcludeDoubtfulNodes(t *testing.T) {
	for name, change := range map[string]func(*NodeHealth){
		"copying":    func(health *NodeHealth) { health.Report.IncompleteGroups = []uint64{1} },
		"unverified": func(health *NodeHealth) { health.Report.UnverifiedGroups = []uint64{1} },
		"stalled":    func(health *NodeHealth) { health.Report.IsDiskStalled = true },
		"full":       func(health *NodeHealth) { health.Report.DiskTotalBytes = 1 << 30 },
		"restarted":  func(health *NodeHealth) { health.IsOutdated = true },
		"lagging":    func(health *NodeHealth) { health.IsVoterBehind = true },
	} {
		m := newModel(t, 1, 5, 1, nil)
		m.requireHealthy()
		health := m.input.Health[1]
		change(&health)
		m.input.Health[1] = health
		if count := AssessRedundancy(m.input).ToleratedFailures; count != 1 {
			t.Errorf("with one %s node of five, %d failures are tolerated, expected 1", name, count)
		}
	}
}

// newLayoutModel returns a model of parseLayout(layout) with fault tolerance 1, and one letter of zones for each node.
func newLayoutModel(t *testing.T, layout, zones string) *model {
	nodes := parseLayout(layout)
	return newModelWithLayout(t, 1, len(nodes), 1, new(uint32(1)), func(index int, node *topologypb.Node) {
		node.Host, node.Zone, node.DeclaredRole = nodes[index].Host, zones[index:index+1], nodes[index].DeclaredRole
	})
}

func TestDataSpansBothStorageZones(t *testing.T) {
	newLayoutModel(t, "as bs cs d ev fv", "xxxywz").requireHealthy()
}

func TestStalledMemberOfEveryQuorumGetsNoWrites(t *testing.T) {
	m := newLayoutModel(t, "a b c dv", "xxyz")
	m.input.Health[1].Report.IsDiskStalled = true
	groups := ListWritableGroups(PlanNextMap(m.input))
	if !slices.ContainsFunc(groups, func(group *topologypb.BlobGroup) bool {
		return isWriteQuorum(group, subtractItems(group.Members, 1))
	}) {
		t.Errorf("each of the groups %v needs the stalled node 1", groups)
	}
}

func TestRemovalKeepsTheHostsEven(t *testing.T) {
	m := newLayoutModel(t, "a b c a b", "xxxxx")
	if _, err := RemoveNode(m.input, 5, Overrides{}); !strings.Contains(fmt.Sprint(err), "would fall to 0") {
		t.Fatalf("the removal returned %v, expected a refusal", err)
	}
	for _, id := range []topology.NodeID{4, 5} {
		next, err := SetDraining(m.input.Map, id, true)
		m.setMap(next, cmp.Or(err, ValidateChange(m.input, next, Overrides{})))
	}
	m.settle()
	for _, id := range []topology.NodeID{4, 5} {
		m.setMap(RemoveNode(m.input, id, Overrides{}))
	}
	if tolerance := m.requireHealthy().FaultTolerance; len(m.input.Map.Nodes) != 3 || tolerance != 1 {
		t.Errorf("got %d nodes and fault tolerance %d, expected 3 and 1", len(m.input.Map.Nodes), tolerance)
	}
}

func TestNoWriteQuorumIsInTheSmallerOfTwoZones(t *testing.T) {
	newLayoutModel(t, "a b c d e f g", "xxxxyyy").requireHealthy()
}

func TestRemovalReliesOnNoStalledDisk(t *testing.T) {
	m := newLayoutModel(t, "av bv cv ds es fs gs", "xxxxxxx")
	m.input.Health[4].Report.IsDiskStalled = true
	if _, err := RemoveNode(m.input, 5, Overrides{}); !strings.Contains(fmt.Sprint(err), "data would be lost") {
		t.Errorf("the removal returned %v, expected a refusal", err)
	}
}

func TestStalledNodesCountTowardTheMajorityInARemoval(t *testing.T) {
	m := newModelWithLayout(t, 1, 9, 1, new(uint32(0)), func(index int, node *topologypb.Node) {
		if index > 0 {
			node.DeclaredRole = RoleGateway
		}
	})
	m.settle()
	for _, id := range []topology.NodeID{2, 3, 4, 5} {
		m.input.Health[id].Report.IsDiskStalled = true
	}
	m.input.Map.BlobGroups = filterItems(m.input.Map.BlobGroups, func(group *topologypb.BlobGroup) bool { return !group.IsForBundles })
	if _, err := RemoveNode(m.input, 9, Overrides{}); err != nil {
		t.Errorf("the removal returned %v, expected nil", err)
	}
}

func TestOverdueHeartbeatsOpenNoGroupInOneZone(t *testing.T) {
	for _, zones := range []string{"abcaab", "abcaabb"} {
		m := newModelWithLayout(t, 1, len(zones), 1, new(uint32(1)), func(index int, node *topologypb.Node) {
			if node.DeclaredRole, node.Host, node.Zone = RoleVoter, fmt.Sprint("host", index), zones[index:index+1]; index >= 3 {
				node.DeclaredRole = RoleStorage
			}
		})
		m.settle()
		var overdueIDs []uint64
		for _, node := range m.input.Map.Nodes {
			if health := m.input.Health[node.Id]; node.IsStorage && node.Zone == "b" {
				health.Silence = time.Second
				m.input.Health[node.Id], overdueIDs = health, append(overdueIDs, node.Id)
			}
		}
		for _, group := range PlanNextMap(m.input).GetBlobGroups() {
			if !group.IsForBundles && isWriteQuorum(group, subtractItems(group.Members, overdueIDs...)) {
				t.Errorf("zones %s: group %v has a write quorum in zone a", zones, group)
			}
		}
	}
}
