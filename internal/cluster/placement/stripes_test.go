package placement

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/stripe"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/tools/workload/namespace"
)

// entryBytes is the stored size of one object of the standard workload.
const entryBytes = 110

// loadResult describes a cluster after loadNamespace.
type loadResult struct {
	settleStepCount int
	// copyRatio is the mean number of copies that each replica of a folder has needed.
	copyRatio float64
	// hotRatios has, in ascending order, the load of the busiest node over the mean, for each of the smallest tenants that can be hot.
	hotRatios []float64
}

// loadNamespace writes the standard workload's folders in its order. Then it gives tenants of at least hotFolderCount
// folders a tenth of the load, one at a time.
func (m *model) loadNamespace(objectCount, objectsPerStep, hotFolderCount int) (result loadResult) {
	generated, err := namespace.New(namespace.Parameters{FormatVersion: namespace.FormatVersion, ObjectCount: objectCount, Seed: 1, ObjectBytes: 256, ManifestBytes: 512})
	if err != nil {
		m.t.Fatal(err)
	}
	for folder := range generated.GetFolderCount() {
		m.folders = append(m.folders, modelFolder{key: generated.GetFolderPrefix(folder)})
	}
	slices.SortFunc(m.folders, func(a, b modelFolder) int { return strings.Compare(a.key, b.key) })
	for folder := range generated.GetFolderCount() {
		first, end := generated.GetLoadedFiles(folder)
		m.folders[m.findFolderIndex(generated.GetFolderPrefix(folder))].byteCount = uint64(end-first) * entryBytes
		m.runSteps(end/objectsPerStep - first/objectsPerStep)
	}
	result.settleStepCount = m.settle()
	result.copyRatio = float64(m.copiedBytes) / float64(3*objectCount*entryBytes)
	clusterMap := topology.NewMap(m.input.Map)
	for tenant := generated.GetTenantCount() - 1; tenant >= 0 && len(result.hotRatios) < 20; tenant-- {
		first, end := generated.GetTenantFolders(tenant)
		if end-first < hotFolderCount {
			continue
		}
		homeCounts := make([]int, clusterMap.NextNodeId)
		for folder := first; folder < end; folder++ {
			shard, _ := clusterMap.FindShard(generated.GetFolderPrefix(folder))
			homeCounts[shard.Replicas[m.random.IntN(len(shard.Replicas))]]++
		}
		storageCount := countIf(clusterMap.Nodes, (*topologypb.Node).GetIsStorage)
		result.hotRatios = append(result.hotRatios, 0.9+0.1*float64(storageCount*slices.Max(homeCounts))/float64(end-first))
	}
	slices.Sort(result.hotRatios)
	return result
}

func TestBulkLoadEndsSpread(t *testing.T) {
	m := newModel(t, 7, 29, 3, new(uint32(2)))
	result := m.loadNamespace(1_000_000, 50_000, 140)
	if result.settleStepCount > 60 || result.copyRatio > 1.3 || slices.Max(result.hotRatios) > 1.4 {
		t.Errorf("got %+v, expected at most 60 steps, 1.3 copies and 1.4 times the mean load", result)
	}
	if shardCount := len(m.input.Map.Shards); shardCount != 24*targetShardsPerNode/3 {
		t.Errorf("the load has changed the number of shards to %d", shardCount)
	}
	m.checkBalance("shard bytes", m.sumShardBytes())
	m.checkSettled()
}

// findMaxConcentration returns the most stripes that one node has among any stripeCount consecutive ones.
func (m *model) findMaxConcentration(stripeCount int) (highest int) {
	var replicaSets [][]topology.NodeID
	counts := map[topology.NodeID]int{}
	for shard := range topology.NewMap(m.input.Map).SplitRange(keyspace.FullRange) {
		if replicaSets = append(replicaSets, shard.Replicas); len(replicaSets) > stripeCount {
			for _, id := range replicaSets[len(replicaSets)-1-stripeCount] {
				counts[id]--
			}
		}
		for _, id := range shard.Replicas {
			counts[id]++
			highest = max(highest, counts[id])
		}
	}
	return highest
}

func (m *model) grantAssignedRanges() {
	for id, node := range m.nodes {
		node.held = topology.NewMap(m.input.Map).GetAssignedRanges(id)
	}
}

// A shard with the source's replicas needs no move, so it is the only free destination while all moves are taken.
func TestPiecesWaitForAGoodDestination(t *testing.T) {
	m := newModel(t, 7, 29, 3, new(uint32(2)))
	source, _ := topology.NewMap(m.input.Map).FindShard("tenant")
	m.input.Map.Shards[0].Replicas = source.Replicas
	m.grantAssignedRanges()
	var folders []modelFolder
	for _, prefix := range []string{"f", "m", "tenant"} {
		m.setFolders(prefix, 400, 1<<17)
		folders = append(folders, m.folders...)
	}
	m.folders, m.progressPercent = folders, 0
	m.runSteps(5)
	m.progressPercent = 60
	m.runSteps(35)
	if count := m.findMaxConcentration(24); count > 8 {
		t.Errorf("a node has %d of 24 consecutive stripes, expected about 3 and at most 8", count)
	}
}

func TestConcentratedStripesAreSpread(t *testing.T) {
	m := newModel(t, 7, 29, 3, new(uint32(2)))
	m.setFolders("0", 100, 1<<10)
	var table stripe.Table
	for index, folder := range m.folders {
		table = append(table, stripe.Stripe{End: folder.key, ShardID: m.input.Map.Shards[1+index%2].Id})
	}
	next := m.input.Map.CloneVT()
	topology.SetStripes(next, append(table[:90], topology.DecodeStripes(next)...))
	m.setMap(next, nil)
	m.grantAssignedRanges()
	m.runSteps(130)
	if count := m.findMaxConcentration(24); count > 10 || m.runSteps(130) > 0 {
		t.Errorf("a node has %d of 24 consecutive stripes, expected at most 10 and a stable map", count)
	}
}

func TestSteadyTrafficCutsFewStripes(t *testing.T) {
	m := newModel(t, 7, 12, 3, new(uint32(1)))
	m.loadNamespace(300_000, 50_000, 1)
	m.runSteps(70)
	for index := range m.folders {
		m.folders[index].byteCount += m.folders[index].byteCount / 10
	}
	stripeCount := len(topology.DecodeStripes(m.input.Map))
	m.runSteps(70)
	if cutCount := len(topology.DecodeStripes(m.input.Map)) - stripeCount; cutCount > stripeCount/100 {
		t.Errorf("a tenth more data has cut %d of %d stripes, expected at most 1%%", cutCount, stripeCount)
	}
}

func TestFullyReplicatedClusterKeepsItsMap(t *testing.T) {
	m := newModel(t, 7, 3, 3, nil)
	if m.loadNamespace(300_000, 50_000, 1); m.input.Map.Epoch != 1 {
		t.Errorf("the load has changed the map of 3 nodes to %v", m.input.Map)
	}
}

func TestSlowGrowthIsCutInWaves(t *testing.T) {
	m := newModel(t, 7, 12, 3, new(uint32(1)))
	m.loadNamespace(300_000, 50_000, 1)
	stripeCount, changeCount := len(topology.DecodeStripes(m.input.Map)), 0
	for range 600 {
		for index := range m.folders {
			m.folders[index].byteCount += m.folders[index].byteCount / 1000
		}
		changeCount += m.runSteps(1)
	}
	cutCount := len(topology.DecodeStripes(m.input.Map)) - stripeCount
	if cutCount < 20 || changeCount > cutCount {
		t.Errorf("%d cuts took %d map changes, expected at least 20 cuts and fewer changes", cutCount, changeCount)
	}
}

func TestMapWithoutStripesIsConvertedByItsFirstChange(t *testing.T) {
	m := newModel(t, 7, 6, 3, new(uint32(1)))
	m.setFolders("tenant", 1000, 1<<14)
	m.settle()
	current, legacy := topology.NewMap(m.input.Map), m.input.Map.CloneVT()
	legacy.Shards, legacy.StripeSegments, legacy.MaxStripeBytes = nil, nil, 0
	for shard, keyRange := range current.SplitRange(keyspace.FullRange) {
		legacy.Shards = append(legacy.Shards, &topologypb.Shard{Id: legacy.NextShardId, Range: topology.EncodeRange(keyRange), Replicas: shard.Replicas})
		legacy.NextShardId++
	}
	for _, node := range legacy.Nodes {
		if !topology.NewMap(legacy).GetAssignedRanges(node.Id).IsEqual(current.GetAssignedRanges(node.Id)) {
			t.Errorf("the map without stripes assigns other ranges to node %d", node.Id)
		}
	}
	m.setMap(legacy, nil)
	m.settle()
	if shardCount := len(m.input.Map.Shards); len(legacy.Shards) < 100 || shardCount > 2*maxShardsPerNode || len(m.input.Map.StripeSegments) == 0 {
		t.Errorf("%d shards have become %d, expected at most %d with stripes", len(legacy.Shards), shardCount, 2*maxShardsPerNode)
	}
	m.checkBalance("shard bytes", m.sumShardBytes())
	m.checkSettled()
}

// A history that a forced recovery dropped has cut a stripe, moved the pieces apart, and retired its replicas.
func TestShardWithScatteredStripesGetsAReplica(t *testing.T) {
	m := newModel(t, 7, 9, 3, new(uint32(1)))
	m.input.Map.VersionGaps = []*topologypb.VersionGap{{Id: 1, LastShared: 2, LastAssigned: 2, End: 3}}
	shard, keyRange := topology.NewMap(m.input.Map).FindShard("")
	pieces := []keyspace.Range{{End: "a"}, {Start: "a", End: keyRange.End}}
	for _, id := range shard.Replicas {
		m.input.Health[id] = NodeHealth{Silence: time.Hour}
	}
	for _, node := range m.input.Map.Nodes {
		if health := m.input.Health[node.Id]; health.IsUp && len(pieces) > 0 {
			health.HeldRanges, pieces = health.HeldRanges.Union(pieces[:1]), pieces[1:]
			m.input.Health[node.Id] = health
			if next, _ := topology.NewMap(PlanNextMap(m.input)).FindShard(""); slices.Contains(next.Replicas, node.Id) != (len(pieces) == 0) {
				t.Errorf("with %d pieces missing, shard %v became %v", len(pieces), shard, next)
			}
		}
	}
}

// BenchmarkBulkLoad has the figures of journal/stripes.md.
func BenchmarkBulkLoad(b *testing.B) {
	for name, size := range map[string]struct{ storageCount, objectCount, hotFolderCount int }{"medium": {48, 12e6, 280}, "full": {261, 60e6, 700}} {
		b.Run(name, func(b *testing.B) {
			m := newModel(b, 1, size.storageCount+5, 3, new(uint32(2)))
			m.progressPercent = 50
			result, clusterMap := m.loadNamespace(size.objectCount, size.objectCount/120, size.hotFolderCount), m.input.Map
			b.Logf("%v and a concentration of %d, with %d stripes, %d shards and a map of %d bytes", result, m.findMaxConcentration(size.storageCount), len(topology.DecodeStripes(clusterMap)), len(clusterMap.Shards), clusterMap.SizeVT())
			m.checkBalance("shard bytes", m.sumShardBytes())
			for b.Loop() {
				input := m.annotateInput()
				PlanNextMap(input)
				ComputeFeedFloor(input)
			}
		})
	}
}
