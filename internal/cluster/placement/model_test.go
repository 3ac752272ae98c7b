package placement

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"pgregory.net/rapid"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

const modelRepairDelay = 15 * time.Second

// modelNode follows the contracts of a blob holder, a shard replica and an index builder.
type modelNode struct {
	bootID                 string
	isRunning, isDestroyed bool
	health                 NodeHealth
	held                   keyspace.RangeSet
	// items has the written items by group id, and comparedEpochs the epoch of the last comparison.
	items          map[uint64]map[int]bool
	comparedEpochs map[uint64]uint64
	meter          topology.StripeMeter
	// isVerified is keyed by group id.
	isVerified map[uint64]bool
}

// modelFolder is a unit of data that cannot be split.
type modelFolder struct {
	key                    string
	byteCount, objectCount uint64
}

// model is a cluster that advances in steps of one second.
type model struct {
	t        rapid.TB
	random   *rand.Rand
	input    Input
	coverage CoverageCache
	nodes    map[topology.NodeID]*modelNode
	// folders is sorted by key.
	folders []modelFolder
	// folderOffsets has the bytes before each of folders, and their total.
	folderOffsets []uint64
	copiedBytes   uint64
	// items has the acknowledged items by group id.
	items                map[uint64][]int
	itemCount, diskCount int
	zoneCount            int
	// revertedItems have lost a copy to an older disk image.
	revertedItems map[int]bool
	// progressPercent is the chance that a node finishes one copy in one step.
	progressPercent int
	// completeReport, unless it is nil, may change each report.
	completeReport func(*topologypb.NodeReport)
	isReadOnly     bool
}

func newModel(t rapid.TB, seed uint64, nodeCount, zoneCount int, faultTolerance *uint32) *model {
	return newModelWithLayout(t, seed, nodeCount, zoneCount, faultTolerance, func(int, *topologypb.Node) {})
}

// newModelWithLayout is newModel with a function that may change each initial node.
func newModelWithLayout(t rapid.TB, seed uint64, nodeCount, zoneCount int, faultTolerance *uint32, configureNode func(int, *topologypb.Node)) *model {
	m := &model{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), nodes: map[topology.NodeID]*modelNode{}, items: map[uint64][]int{},
		revertedItems: map[int]bool{}, zoneCount: zoneCount, progressPercent: 60,
	}
	var nodes []*topologypb.Node
	for index := range nodeCount {
		nodes = append(nodes, m.describeNewNode())
		configureNode(index, nodes[index])
	}
	settings := topology.NewDefaultSettings()
	settings.RepairDelayMs = uint64(modelRepairDelay.Milliseconds())
	clusterMap, err := NewInitialMap("model", nodes, faultTolerance, settings)
	if err != nil {
		t.Fatal(err)
	}
	m.input = Input{Map: clusterMap, Watermarks: &topologypb.Watermarks{Version: 1, FeedFloor: 1}, RaftVoters: GetDesiredVoters(clusterMap)}
	m.setMap(clusterMap, nil)
	for id, node := range m.nodes {
		node.held, node.bootID = topology.NewMap(clusterMap).GetAssignedRanges(id), nodes[id-1].BootId
	}
	m.runSteps(10)
	return m
}

func (m *model) describeNewNode() *topologypb.Node {
	name := fmt.Sprint("host-", m.diskCount)
	m.diskCount++
	return &topologypb.Node{Address: name, Host: name, DiskId: name, Zone: fmt.Sprint("zone", m.diskCount%m.zoneCount)}
}

// setMap applies an operator's change unless it was refused.
func (m *model) setMap(next *topologypb.ClusterMap, err error) {
	if err != nil {
		return
	}
	m.input.Map, m.input.Health = next, Health{}
	for _, node := range next.Nodes {
		if m.nodes[node.Id] == nil {
			m.nodes[node.Id] = &modelNode{isRunning: true, items: map[uint64]map[int]bool{}, comparedEpochs: map[uint64]uint64{}, isVerified: map[uint64]bool{}}
		}
		m.input.Health[node.Id] = m.nodes[node.Id].health
	}
	for id := range m.nodes {
		if _, isMember := m.input.Health[id]; !isMember {
			m.destroyNode(id)
		}
	}
}

func (m *model) destroyNode(id topology.NodeID) {
	node := m.nodes[id]
	node.isRunning, node.isDestroyed, node.held, node.items = false, true, nil, nil
}

func (m *model) replaceNode(node *topologypb.Node) {
	replacement := node.CloneVT()
	replacement.DiskId += "+"
	m.setMap(AdmitNode(m.input.Map, replacement))
}

func (m *model) filterRunning(ids []topology.NodeID) []topology.NodeID {
	return filterItems(ids, func(id topology.NodeID) bool { return m.nodes[id].isRunning })
}

func (m *model) drawProgress() bool { return m.random.IntN(100) < m.progressPercent }

// runSteps returns the number of steps that changed the map.
func (m *model) runSteps(count int) (changeCount int) {
	for range count {
		m.input.Watermarks.LogTimeMs += 1000
		m.input.Watermarks.Version++
		m.writeItem()
		m.folderOffsets = append(m.folderOffsets[:0], 0)
		for index, folder := range m.folders {
			m.folderOffsets = append(m.folderOffsets, m.folderOffsets[index]+folder.byteCount)
		}
		clusterMap := topology.NewMap(m.input.Map)
		for _, member := range clusterMap.Nodes {
			m.advanceNode(clusterMap, member.Id)
		}
		m.setMap(m.input.Map, nil)
		if 2*len(m.filterRunning(m.input.RaftVoters)) <= len(m.input.RaftVoters) {
			continue
		}
		m.input.LeaderID = m.filterRunning(m.input.RaftVoters)[0]
		m.advanceRaft()
		previous := m.annotateInput()
		if next := PlanNextMap(previous); next != previous.Map {
			changeCount++
			m.setMap(next, nil)
			m.checkStep(previous)
		}
		m.input.Watermarks.FeedFloor = ComputeFeedFloor(m.annotateInput())
	}
	return changeCount
}

// annotateInput leaves m.input as it is, since tests edit its held ranges.
func (m *model) annotateInput() Input {
	input := m.input
	input.Health = maps.Clone(input.Health)
	return m.coverage.AnnotateInput(input)
}

// isWriteQuorum takes some members of group.
func isWriteQuorum(group *topologypb.BlobGroup, ids []topology.NodeID) bool {
	return len(ids) >= int(group.WriteQuorum) && (group.RequiredMember == 0 || slices.Contains(ids, group.RequiredMember))
}

// writeItem stores an item on no more members than the write quorum demands.
func (m *model) writeItem() {
	group := m.input.Map.BlobGroups[m.random.IntN(len(m.input.Map.BlobGroups))]
	holders := m.filterRunning(group.Members)
	if m.isReadOnly || !slices.Contains(ListWritableGroups(m.input.Map), group) || !isWriteQuorum(group, holders) {
		return
	}
	m.itemCount++
	m.items[group.Id] = append(m.items[group.Id], m.itemCount)
	order := m.random.Perm(len(holders))
	if position := slices.Index(order, slices.Index(holders, group.RequiredMember)); position > 0 {
		order[0], order[position] = order[position], order[0]
	}
	for _, index := range order[:group.WriteQuorum] {
		m.nodes[holders[index]].getItems(group.Id)[m.itemCount] = true
	}
}

// collectItems deletes every item.
func (m *model) collectItems() {
	clear(m.items)
	for _, node := range m.nodes {
		clear(node.items)
	}
}

func (n *modelNode) restartProcess() {
	n.isRunning = !n.isDestroyed
	clear(n.comparedEpochs)
	clear(n.isVerified)
}

func (n *modelNode) getItems(groupID uint64) map[int]bool {
	if n.items[groupID] == nil {
		n.items[groupID] = map[int]bool{}
	}
	return n.items[groupID]
}

func (m *model) advanceNode(clusterMap *topology.Map, id topology.NodeID) {
	node := m.nodes[id]
	if !node.isRunning {
		node.health.Silence += time.Second
		node.health.IsUp = node.health.Report != nil && node.health.Silence < 2*time.Second
		return
	}
	report := &topologypb.NodeReport{NodeId: id, MapEpoch: clusterMap.Epoch, BootId: node.bootID, DurableVersion: m.input.Watermarks.Version}
	for _, group := range clusterMap.BlobGroups {
		m.advanceGroup(id, group, report)
	}
	if m.completeReport != nil {
		m.completeReport(report)
	}
	node.held = node.held.Intersect(clusterMap.GetAssignedRanges(id))
	for _, shard := range clusterMap.Shards {
		if slices.Contains(shard.Joining, id) && m.drawProgress() && len(m.filterRunning(shard.Replicas)) > 0 {
			m.copyStripes(node, clusterMap.GetShardRanges(shard.Id))
		}
	}
	report.Shards = node.meter.MeasureShards(clusterMap, id, node.held, m.estimateRange, time.UnixMilli(int64(m.input.Watermarks.LogTimeMs)))
	for _, partition := range clusterMap.IndexPartitions {
		if partition.Builder == id {
			entry := &topologypb.IndexPartitionReport{Id: partition.Id, IsCurrent: true}
			entry.ObjectCount, entry.SplitKey = m.sumFolders(topology.DecodeRange(partition.Range), func(folder modelFolder) uint64 { return folder.objectCount })
			report.IndexPartitions = append(report.IndexPartitions, entry)
		}
	}
	node.health = NodeHealth{IsUp: true, Uptime: time.Hour, Report: report, HeldRanges: node.held}
}

// copyStripes gives node the stripes that it lacks. Sometimes the last of several remains for a later step.
func (m *model) copyStripes(node *modelNode, ranges keyspace.RangeSet) {
	missing := ranges.Subtract(node.held)
	if len(missing) > 1 && !m.drawProgress() {
		missing = missing[:len(missing)-1]
	}
	for _, keyRange := range missing {
		byteCount, _ := m.estimateRange(keyRange)
		m.copiedBytes += byteCount
	}
	node.held = node.held.Union(missing)
}

func (m *model) findFolderIndex(key string) int {
	return sort.Search(len(m.folders), func(index int) bool { return m.folders[index].key >= key })
}

func (m *model) estimateRange(keyRange keyspace.Range) (byteCount uint64, middleKey string) {
	first, end := m.findFolderIndex(keyRange.Start), m.findFolderIndex(keyRange.End)
	if byteCount = m.folderOffsets[end] - m.folderOffsets[first]; byteCount == 0 {
		return 0, ""
	}
	middle, _ := slices.BinarySearch(m.folderOffsets, m.folderOffsets[first]+byteCount/2+1)
	if m.folderOffsets[middle-1] > m.folderOffsets[first] {
		return byteCount, m.folders[middle-1].key
	} else if m.folderOffsets[middle] < m.folderOffsets[end] {
		return byteCount, m.folders[middle].key
	}
	return byteCount, ""
}

func (m *model) advanceGroup(id topology.NodeID, group *topologypb.BlobGroup, report *topologypb.NodeReport) {
	node, isMember := m.nodes[id], slices.Contains(group.Members, id)
	isAssigned, isPending := isMember || slices.Contains(group.Joining, id), slices.Contains(group.PendingHandoffs, id)
	isHandedOff := (!isAssigned || isPending) && m.handOffGroup(node, group)
	if isHandedOff && isPending {
		report.HandedOffGroups = append(report.HandedOffGroups, &topologypb.GroupEpoch{GroupId: group.Id, Epoch: group.Epoch})
	}
	if !isAssigned {
		if isHandedOff {
			delete(node.items, group.Id)
		}
		return
	}
	sources := m.filterRunning(group.Members)
	hasEveryItem := func(ids []topology.NodeID) bool { return !isWriteQuorum(group, subtractItems(group.Members, ids...)) }
	if (node.comparedEpochs[group.Id] != group.Epoch || !node.isVerified[group.Id]) && hasEveryItem(sources) && m.drawProgress() {
		for _, source := range sources {
			maps.Copy(node.getItems(group.Id), m.nodes[source].items[group.Id])
		}
		node.comparedEpochs[group.Id] = group.Epoch
		node.isVerified[group.Id] = hasEveryItem(filterItems(sources, func(source topology.NodeID) bool { return m.nodes[source].isVerified[group.Id] })) ||
			isEvery(m.input.Map.Nodes, func(other *topologypb.Node) bool {
				return m.nodes[other.Id].isRunning || !slices.Contains(group.Members, other.Id)
			})
	}
	if !node.isVerified[group.Id] {
		report.UnverifiedGroups = append(report.UnverifiedGroups, group.Id)
	}
	if isComplete := node.comparedEpochs[group.Id] == group.Epoch; isMember && !isComplete {
		report.IncompleteGroups = append(report.IncompleteGroups, group.Id)
	} else if !isMember && isComplete {
		report.CopiedGroups = append(report.CopiedGroups, &topologypb.GroupEpoch{GroupId: group.Id, Epoch: group.Epoch})
	} else if isComplete && group.IsSealed && len(node.items[group.Id]) == 0 {
		report.EmptyGroups = append(report.EmptyGroups, &topologypb.GroupEpoch{GroupId: group.Id, Epoch: group.Epoch})
	}
}

// handOffGroup reports whether a write quorum of the group has every item of node.
func (m *model) handOffGroup(node *modelNode, group *topologypb.BlobGroup) (isConfirmed bool) {
	if len(node.items[group.Id]) == 0 || group.MoveEpoch != 0 {
		return len(node.items[group.Id]) == 0
	}
	targets := m.filterRunning(group.Members)
	for _, target := range targets {
		maps.Copy(m.nodes[target].getItems(group.Id), node.items[group.Id])
	}
	return isWriteQuorum(group, targets)
}

// sumFolders returns the total weight of the folders in keyRange, and the key that divides it best.
func (m *model) sumFolders(keyRange keyspace.Range, getWeight func(modelFolder) uint64) (total uint64, splitKey []byte) {
	folders := m.folders[m.findFolderIndex(keyRange.Start):m.findFolderIndex(keyRange.End)]
	for _, folder := range folders {
		total += getWeight(folder)
	}
	var lowerWeight uint64
	for _, folder := range folders {
		if weight := getWeight(folder); weight > 0 {
			if lowerWeight > 0 && (splitKey == nil || 2*lowerWeight <= total) {
				splitKey = []byte(folder.key)
			}
			lowerWeight += weight
		}
	}
	return total, splitKey
}

// setFolders replaces the data with count equal folders under prefix.
func (m *model) setFolders(prefix string, count int, byteCount uint64) {
	m.folders = nil
	for index := range count {
		m.folders = append(m.folders, modelFolder{key: fmt.Sprintf("%s%06d/", prefix, index), byteCount: byteCount, objectCount: byteCount / 200})
	}
}

// advanceRaft adds one running voter, or else removes a surplus one.
func (m *model) advanceRaft() {
	desired, voters := GetDesiredVoters(m.input.Map), m.input.RaftVoters
	surplus := subtractItems(voters, desired...)
	if len(surplus) > 0 && len(voters) > len(desired) {
		removed := slices.MinFunc(surplus, func(a, b topology.NodeID) int {
			return convertBool(m.nodes[a].isRunning) - convertBool(m.nodes[b].isRunning)
		})
		if rest := subtractItems(voters, removed); 2*len(m.filterRunning(rest)) > len(rest) {
			m.input.RaftVoters = rest
			return
		}
	}
	if missing := m.filterRunning(subtractItems(desired, voters...)); len(missing) > 0 {
		m.input.RaftVoters = slices.Sorted(slices.Values(append(slices.Clone(voters), missing[0])))
	}
}

// settle runs until the map has not changed for longer than every delay, and returns the number of
// steps until the last change.
func (m *model) settle() (stepCount int) {
	const quietStepCount, maxStepCount = 25, 2000
	for quietCount := 0; quietCount < quietStepCount; stepCount++ {
		if quietCount++; m.runSteps(1) > 0 {
			quietCount = 0
		}
		if stepCount > maxStepCount {
			m.t.Fatalf("the map still changes after %d steps: %v", maxStepCount, m.input.Map)
		}
	}
	return stepCount - quietStepCount
}
