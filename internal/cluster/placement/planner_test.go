package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// canDestroyNode reports whether the data and the voters' quorum survive one more destroyed node.
func (m *model) canDestroyNode() bool {
	countDestroyed := func(ids []topology.NodeID) int {
		return countIf(ids, func(id topology.NodeID) bool { return m.nodes[id].isDestroyed })
	}
	desired := GetDesiredVoters(m.input.Map)
	return m.input.Map.FaultTolerance > 0 && slices.Equal(desired, m.input.RaftVoters) && 2*(countDestroyed(desired)+1) < len(desired) &&
		isEvery(m.input.Map.Shards, func(shard *topologypb.Shard) bool { return countDestroyed(shard.Replicas)+1 < len(shard.Replicas) }) &&
		isEvery(m.input.Map.BlobGroups, func(group *topologypb.BlobGroup) bool {
			return countDestroyed(group.Members)+1 < int(group.WriteQuorum) && !topology.IsGroupFenced(group) || countDestroyed(group.Members) == 0 && group.WriteQuorum > 1
		})
}

func (m *model) applyRandomEvent(t *rapid.T) {
	member := m.input.Map.Nodes[rapid.IntRange(0, len(m.input.Map.Nodes)-1).Draw(t, "node")]
	node := m.nodes[member.Id]
	// An operator's command needs a leader, and sees the failures that the leader sees.
	hasLeader := 2*len(m.filterRunning(m.input.RaftVoters)) > len(m.input.RaftVoters)
	switch event := rapid.SampledFrom([]string{"stop", "start", "destroy", "data", "collect", "replace", "add", "drain", "remove", "configure"}).Draw(t, "event"); {
	case event == "stop":
		node.isRunning = false
	case event == "start":
		node.restartProcess()
	case event == "destroy" && m.canDestroyNode():
		m.destroyNode(member.Id)
	case event == "data":
		m.setFolders(rapid.SampledFrom([]string{"a", "m", "tenant"}).Draw(t, "prefix"), rapid.IntRange(0, 200).Draw(t, "folder_count"), 1<<19)
	case event == "collect":
		m.collectItems()
	case !hasLeader:
	case event == "replace" && node.isDestroyed:
		m.replaceNode(member)
	case event == "add":
		m.setMap(AdmitNode(m.input.Map, m.describeNewNode()))
	case event == "drain":
		m.setMap(SetDraining(m.input.Map, member.Id, !member.IsDraining))
	case event == "remove" && (node.isDestroyed || m.canDestroyNode() || AssessRedundancy(m.input).Assignments[member.Id].IsEmpty):
		m.setMap(RemoveNode(m.input, member.Id, Overrides{}))
	case event == "configure" && isEvery(m.input.Map.Nodes, func(node *topologypb.Node) bool { return !m.nodes[node.Id].isDestroyed }):
		m.setMap(ConfigureCluster(m.input.Map, &quirev1.ConfigureClusterRequest{FaultTolerance: new(rapid.Uint32Range(0, 3).Draw(t, "fault_tolerance"))}))
	}
}

// restoreNodes starts every stopped member and replaces every destroyed one.
func (m *model) restoreNodes() {
	for _, member := range m.input.Map.Nodes {
		if m.nodes[member.Id].isRunning = true; m.nodes[member.Id].isDestroyed {
			m.replaceNode(member)
		}
	}
}

func TestPlannerKeepsInvariantsAndConverges(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodeCount := rapid.SampledFrom([]int{1, 2, 3, 3, 4, 5, 5, 7, 12, 19, 21}).Draw(t, "node_count")
		var faultTolerance *uint32
		if nodeCount > MaxSmallClusterNodes {
			faultTolerance = new(rapid.Uint32Range(1, 3).Draw(t, "initial_fault_tolerance"))
		}
		m := newModel(t, rapid.Uint64().Draw(t, "seed"), nodeCount, rapid.IntRange(1, 4).Draw(t, "zone_count"), faultTolerance)
		for range rapid.IntRange(1, 30).Draw(t, "event_count") {
			m.applyRandomEvent(t)
			m.runSteps(rapid.SampledFrom([]int{2, 3, 5, 20}).Draw(t, "step_count"))
		}
		m.restoreNodes()
		m.settle()
		m.checkSettled()
	})
}

func TestInitialMapIsStableAndRestartsMoveNothing(t *testing.T) {
	for _, nodeCount := range []int{1, 2, 3, 4, 5, 9, 12, 30} {
		m := newModel(t, 1, nodeCount, 3, new(uint32(min(2, (nodeCount-1)/2))))
		if m.runSteps(30); m.input.Map.Epoch != 1 {
			t.Fatalf("the initial map of %d nodes changed %d times", nodeCount, m.input.Map.Epoch-1)
		}
		initial := m.input.Map.CloneVT()
		for _, member := range initial.Nodes {
			m.nodes[member.Id].isRunning = false
			m.runSteps(int(modelRepairDelay/time.Second) - 1)
			m.nodes[member.Id].isRunning = true
			m.runSteps(2)
		}
		// Only index partitions change their builder that soon.
		if initial.Epoch, initial.IndexPartitions = m.input.Map.Epoch, m.input.Map.IndexPartitions; initial.String() != m.input.Map.String() {
			t.Errorf("restarts of %d nodes changed the map to %v", nodeCount, m.input.Map)
		}
	}
}

func TestRepeatedFailuresAddBoundedGroups(t *testing.T) {
	for _, test := range []struct{ nodeCount, maxGroupCount int }{{3, 2}, {5, 20}, {30, 75}} {
		m := newModel(t, 2, test.nodeCount, 3, new(uint32(min(2, (test.nodeCount-1)/2))))
		for round := range 30 {
			nodes := m.input.Map.Nodes
			for _, index := range m.random.Perm(len(nodes))[:(len(nodes)-1)/2] {
				m.nodes[nodes[index].Id].isRunning = false
			}
			m.runSteps(5 + round%2*20)
			m.restoreNodes()
			m.settle()
			m.replaceNode(m.input.Map.Nodes[0])
			m.settle()
			m.checkSettled()
		}
		if count := len(m.input.Map.BlobGroups); count > test.maxGroupCount {
			t.Errorf("%d nodes have %d groups, expected at most %d", test.nodeCount, count, test.maxGroupCount)
		}
	}
}

func TestShrunkClusterRetiresItsEmptyGroups(t *testing.T) {
	for _, test := range []struct {
		nodeCount, remainingCount, groupCount int
		faultTolerance                        *uint32
	}{{5, 3, 2, nil}, {7, 5, 11, nil}, {30, 12, 19, new(uint32(2))}} {
		m := newModel(t, 9, test.nodeCount, 3, test.faultTolerance)
		m.runSteps(200)
		for _, node := range m.input.Map.Nodes[test.remainingCount:] {
			m.setMap(SetDraining(m.input.Map, node.Id, true))
			m.settle()
			m.setMap(RemoveNode(m.input, node.Id, Overrides{}))
		}
		m.settle()
		openCount := countIf(m.input.Map.BlobGroups, func(group *topologypb.BlobGroup) bool { return !group.IsSealed })
		if count := len(m.input.Map.BlobGroups); openCount != test.groupCount || count == openCount {
			t.Errorf("%+v: %d of %d groups with data are open", test, openCount, count)
		}
		m.collectItems()
		m.settle()
		if m.checkSettled(); len(m.input.Map.BlobGroups) != test.groupCount {
			t.Errorf("%+v: %d groups remain after a collection", test, len(m.input.Map.BlobGroups))
		}
	}
}

func TestOpenAndSealedGroupsAreEachBalanced(t *testing.T) {
	for seed := range uint64(5) {
		m := newModel(t, seed, 9, 1, nil)
		m.runSteps(300)
		m.setMap(ConfigureCluster(m.input.Map, &quirev1.ConfigureClusterRequest{FaultTolerance: new(uint32(2))}))
		for range 3 {
			m.setMap(AdmitNode(m.input.Map, m.describeNewNode()))
		}
		m.settle()
		for _, isSealed := range []bool{false, true} {
			counts := map[topology.NodeID]uint64{}
			for _, group := range m.input.Map.BlobGroups {
				for _, id := range group.Members {
					counts[id] += uint64(convertBool(group.IsSealed == isSealed))
				}
			}
			m.checkBalance(fmt.Sprint("groups with IsSealed ", isSealed), counts)
		}
	}
}

func TestZoneOutageKeepsWritesAndSpreadReturns(t *testing.T) {
	m := newModel(t, 3, 30, 3, new(uint32(2)))
	for _, zone := range []string{"zone0", "zone1", "zone2", "zone0"} {
		for _, member := range m.input.Map.Nodes {
			m.nodes[member.Id].isRunning = member.Zone != zone
		}
		if !slices.ContainsFunc(m.input.Map.BlobGroups, func(group *topologypb.BlobGroup) bool { return len(m.filterRunning(group.Members)) == 3 }) {
			t.Fatalf("no group is writable without %s", zone)
		}
		m.settle()
		if problems := AssessRedundancy(m.input).Problems; len(problems) > 0 {
			t.Fatalf("the repair without %s left %q", zone, problems)
		}
		m.restoreNodes()
		m.settle()
		m.checkSettled()
		p := newObserver(m.input)
		for _, set := range append(slices.Concat(p.shards, p.groups), &replicaSet{members: p.getMembers(m.input.RaftVoters)}) {
			zones := map[string]bool{}
			for _, member := range set.members {
				zones[member.Zone] = true
			}
			if avoided := set.group.GetAvoidedZone(); zones[avoided] || len(zones) != 3-convertBool(avoided != "") {
				t.Fatalf("after the outage of %s, %v%v is in zones %v", zone, set.shard, set.group, zones)
			}
		}
	}
}

func TestRepairStartsWithLeastRedundancyOnManyNodes(t *testing.T) {
	m := newModel(t, 4, 30, 1, new(uint32(2)))
	m.setFolders("tenant", 4000, 1<<20)
	m.settle()
	m.progressPercent = 0
	destroyed := m.input.Map.Shards[len(m.input.Map.Shards)/2].Replicas[:2]
	m.destroyNode(destroyed[0])
	m.destroyNode(destroyed[1])
	m.runSteps(int(modelRepairDelay / time.Second))
	targets := map[topology.NodeID]bool{}
	for _, shard := range m.input.Map.Shards {
		if len(subtractItems(shard.Replicas, destroyed...)) == 1 && len(shard.Joining) != 2 {
			t.Errorf("shard %v has one replica and is not being repaired", shard)
		}
		for _, id := range shard.Joining {
			targets[id] = true
		}
	}
	if len(targets) < 10 {
		t.Errorf("the repair has only %d targets", len(targets))
	}
	for id := range targets {
		m.nodes[id].isRunning = false
		m.runSteps(int(abortDelay/time.Second) + 1)
		if slices.ContainsFunc(m.input.Map.Shards, func(shard *topologypb.Shard) bool {
			return slices.Contains(shard.Joining, id) && len(m.filterRunning(shard.Replicas)) > 0
		}) {
			t.Errorf("a move to node %d continues %v after it stopped", id, abortDelay)
		}
		break
	}
}

// checkBalance fails if a storage node has a weight far from the mean. The bounds allow for one shard or
// partition, which has up to half of a node's share.
func (m *model) checkBalance(name string, weights map[topology.NodeID]uint64) {
	nodes, total := filterItems(m.input.Map.Nodes, (*topologypb.Node).GetIsStorage), 0.0
	for _, weight := range weights {
		total += float64(weight)
	}
	for _, node := range nodes {
		if ratio := float64(weights[node.Id]) * float64(len(nodes)) / total; ratio > 1.35 || ratio < 0.6 {
			m.t.Errorf("node %d has %.2f times the mean of %s: %v", node.Id, ratio, name, weights)
		}
	}
}

func (m *model) sumShardBytes() map[topology.NodeID]uint64 {
	byteCounts := map[topology.NodeID]uint64{}
	for shard, keyRange := range topology.NewMap(m.input.Map).SplitRange(keyspace.FullRange) {
		byteCount, _ := m.estimateRange(keyRange)
		for _, id := range shard.Replicas {
			byteCounts[id] += byteCount
		}
	}
	return byteCounts
}

func (m *model) checkDataBalance() {
	m.checkBalance("shard bytes", m.sumShardBytes())
	objectCounts := map[topology.NodeID]uint64{}
	for _, partition := range m.input.Map.IndexPartitions {
		count, _ := m.sumFolders(topology.DecodeRange(partition.Range), func(folder modelFolder) uint64 { return folder.objectCount })
		objectCounts[partition.Builder] += count
	}
	m.checkBalance("indexed objects", objectCounts)
}

func TestDataSpreadsOverNewNodesAndEmptyRangesMerge(t *testing.T) {
	m := newModel(t, 5, 3, 1, new(uint32(1)))
	m.setFolders("tenant", 3000, 1<<17)
	m.settle()
	m.checkDataBalance()
	oldGroupCount := len(m.input.Map.BlobGroups)
	for range 9 {
		m.setMap(AdmitNode(m.input.Map, m.describeNewNode()))
		m.settle()
		m.checkDataBalance()
		newest := m.input.Map.Nodes[len(m.input.Map.Nodes)-1].Id
		if oldGroupCount > 1 && !slices.ContainsFunc(m.input.Map.BlobGroups[:oldGroupCount], func(group *topologypb.BlobGroup) bool { return slices.Contains(group.Members, newest) }) {
			t.Errorf("node %d took over no existing blob group", newest)
		}
		oldGroupCount = len(m.input.Map.BlobGroups)
	}
	m.folders = nil
	m.settle()
	stripeCount := len(topology.DecodeStripes(m.input.Map))
	if shardCount, partitionCount := len(m.input.Map.Shards), len(m.input.Map.IndexPartitions); shardCount > 48 || stripeCount > 96 || partitionCount != 12 {
		t.Errorf("the empty cluster has %d shards, %d stripes and %d index partitions, expected at most 48, at most 96, and 12", shardCount, stripeCount, partitionCount)
	}
}

func TestAppendOnlyRangeSpreads(t *testing.T) {
	m := newModel(t, 6, 12, 3, new(uint32(2)))
	for count := range 400 {
		m.setFolders("log", count, 1<<19)
		m.runSteps(1)
	}
	m.settle()
	m.checkDataBalance()
}

func TestEmptyReplicaIsNotPromoted(t *testing.T) {
	m := newModel(t, 8, 3, 1, nil)
	m.progressPercent = 0
	m.replaceNode(m.input.Map.Nodes[0])
	m.runSteps(2)
	shard := m.input.Map.Shards[0]
	for _, report := range []*topologypb.NodeReport{{MapEpoch: m.input.Map.Epoch, DurableVersion: 1}, {MapEpoch: shard.MoveEpoch - 1, DurableVersion: 1000}} {
		m.input.Health[shard.Joining[0]] = NodeHealth{IsUp: true, Report: report, HeldRanges: m.nodes[shard.Replicas[1]].held}
		if len(PlanNextMap(m.input).Shards[0].Joining) == 0 {
			t.Errorf("report %v promoted the joining node", report)
		}
	}
}

func BenchmarkPlanNextMap(b *testing.B) {
	m := newModel(b, 1, 300, 3, new(uint32(2)))
	m.progressPercent = 100
	for byteCount := uint64(1 << 10); byteCount < 1<<25; byteCount *= 2 {
		m.setFolders("tenant", 10_000, byteCount)
		m.settle()
	}
	m.setFolders("tenant", 10_000, 25<<20)
	b.Logf("settled after %d steps with %d shards, %d blob groups, %d index partitions and a map of %d bytes",
		m.settle(), len(m.input.Map.Shards), len(m.input.Map.BlobGroups), len(m.input.Map.IndexPartitions), m.input.Map.SizeVT())
	runPasses := func(b *testing.B) {
		for b.Loop() {
			PlanNextMap(m.input)
		}
	}
	b.Run("stable", runPasses)
	for _, node := range m.input.Map.Nodes {
		if node.Zone == "zone0" {
			m.input.Health[node.Id] = NodeHealth{Silence: time.Hour}
		}
	}
	b.Run("zone_failed", runPasses)
}
