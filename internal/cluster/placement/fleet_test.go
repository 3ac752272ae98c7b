package placement

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/stripe"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

const (
	fleetCommitsPerSecond = 25_000
	// A returned node applies fleetCatchUpFactor seconds of commits in each second.
	fleetCatchUpFactor = 4
	// fleetCopySeconds is the duration of each copy of a shard, a blob group or an index partition.
	fleetCopySeconds = 3
	fleetLostZone    = "zone2"
)

// fleet is a loaded cluster of three zones with declared roles and f = 2, which advances in steps of one second. Unlike
// model it stores no items, so it scales to 1,000 nodes.
type fleet struct {
	t           testing.TB
	input       Input
	coverage    CoverageCache
	objectCount uint64
	second      int
	// stoppedAt has the second at which each stopped node stopped, and durableVersions the progress of each node.
	stoppedAt       map[topology.NodeID]int
	durableVersions map[topology.NodeID]keyspace.Version
	// epochSeconds has the second of each map epoch, and builderSeconds that at which a builder received a partition.
	epochSeconds   map[uint64]int
	builderSeconds map[[2]uint64]int
	// heldShardIDs and heldSegments are those from which the held ranges were computed.
	heldShardIDs map[topology.NodeID][]uint64
	heldSegments []*topologypb.StripeSegment
}

func newFleet(t testing.TB, seed uint64, nodeCount, stripesPerNode int, objectCount uint64) *fleet {
	nodes := newNodes(nodeCount)
	for index, node := range nodes {
		if node.DeclaredRole = RoleStorage; index < 5 {
			node.DeclaredRole = RoleVoter
		} else if index < 5+max(6, nodeCount/20) {
			node.DeclaredRole = RoleGateway
		}
	}
	clusterMap, err := NewInitialMap("fleet", nodes, new(uint32(2)), topology.NewDefaultSettings())
	if err != nil {
		t.Fatal(err)
	}
	storage := filterItems(clusterMap.Nodes, (*topologypb.Node).GetIsStorage)
	random, table := rand.New(rand.NewPCG(seed, 0)), stripe.Table{}
	for len(table) < len(storage)*stripesPerNode/3 {
		for _, index := range random.Perm(len(clusterMap.Shards)) {
			end := fmt.Sprintf("tenant-%04d/projects/%07d-%016x/", len(table)/200, len(table), random.Uint64())
			table = table.AppendStripe(stripe.Stripe{End: end, ShardID: clusterMap.Shards[index].Id})
		}
	}
	table[len(table)-1].End = keyspace.MaxBound
	topology.SetStripes(clusterMap, table)
	clusterMap.IndexPartitions = nil
	for index, start, count := 0, "", indexPartitionsPerNode*len(storage); index < count; index++ {
		end := table[(index+1)*len(table)/count-1].End
		clusterMap.IndexPartitions = append(clusterMap.IndexPartitions, &topologypb.IndexPartition{
			Id: clusterMap.NextIndexPartitionId, Range: topology.EncodeRange(keyspace.Range{Start: start, End: end}),
			Builder: storage[index%len(storage)].Id, InheritedObjectCount: objectCount / uint64(count),
		})
		start, clusterMap.NextIndexPartitionId = end, clusterMap.NextIndexPartitionId+1
	}
	f := &fleet{
		t: t, objectCount: objectCount, stoppedAt: map[topology.NodeID]int{}, durableVersions: map[topology.NodeID]keyspace.Version{},
		epochSeconds: map[uint64]int{}, builderSeconds: map[[2]uint64]int{}, heldShardIDs: map[topology.NodeID][]uint64{},
		input: Input{Map: clusterMap, Watermarks: &topologypb.Watermarks{Version: 1, FeedFloor: 1}, RaftVoters: GetDesiredVoters(clusterMap), LeaderID: 1, Health: Health{}},
	}
	f.runUntilQuiet(10, 200)
	return f
}

func (f *fleet) stopZone() {
	for _, node := range f.input.Map.Nodes {
		if node.Zone == fleetLostZone {
			f.stoppedAt[node.Id] = f.second
		}
	}
}

func (f *fleet) startZone() { clear(f.stoppedAt) }

// advanceNodes lets one second pass, and updates the reports.
func (f *fleet) advanceNodes() {
	f.second++
	clusterMap, watermarks := f.input.Map, f.input.Watermarks
	watermarks.Version, watermarks.LogTimeMs = watermarks.Version+fleetCommitsPerSecond, watermarks.LogTimeMs+1000
	reports, shardIDs := map[topology.NodeID]*topologypb.NodeReport{}, map[topology.NodeID][]uint64{}
	for _, node := range clusterMap.Nodes {
		reports[node.Id] = &topologypb.NodeReport{
			NodeId: node.Id, MapEpoch: clusterMap.Epoch, Shards: &topologypb.ShardReports{MaxStripeBytes: clusterMap.MaxStripeBytes}, GroupBytes: map[uint64]uint64{},
		}
	}
	listCopiers := func(joining []topology.NodeID, moveEpoch uint64) []topology.NodeID {
		return joining[:len(joining)*convertBool(f.second-f.epochSeconds[moveEpoch] >= fleetCopySeconds)]
	}
	for _, shard := range clusterMap.Shards {
		for _, id := range slices.Concat(shard.Replicas, listCopiers(shard.Joining, shard.MoveEpoch)) {
			shardIDs[id] = append(shardIDs[id], shard.Id)
			reports[id].Shards.Reports = append(reports[id].Shards.Reports, &topologypb.ShardReport{Id: shard.Id, ByteCount: f.objectCount * entryBytes / uint64(len(clusterMap.Shards))})
		}
	}
	for _, group := range clusterMap.BlobGroups {
		for _, id := range group.Members {
			reports[id].GroupBytes[group.Id] = uint64(convertBool(!group.IsForBundles && group.AvoidedZone == "")) * 4 * bytesPerGroup
		}
		for _, id := range listCopiers(group.Joining, group.MoveEpoch) {
			reports[id].CopiedGroups = append(reports[id].CopiedGroups, &topologypb.GroupEpoch{GroupId: group.Id, Epoch: group.Epoch})
		}
	}
	for _, partition := range clusterMap.IndexPartitions {
		key, report := [2]uint64{partition.Id, partition.Builder}, reports[partition.Builder]
		if f.builderSeconds[key] == 0 {
			f.builderSeconds[key] = f.second
		}
		report.IndexPartitions = append(report.IndexPartitions, &topologypb.IndexPartitionReport{
			Id: partition.Id, ObjectCount: partition.InheritedObjectCount, IsCurrent: f.second-f.builderSeconds[key] >= fleetCopySeconds,
		})
		for _, predecessor := range partition.Predecessors {
			report = reports[predecessor.Builder]
			report.IndexPartitions = append(report.IndexPartitions, &topologypb.IndexPartitionReport{Id: predecessor.Id, IsCurrent: true})
		}
	}
	indexed := f.coverage.stripes.IndexSuccessor(clusterMap)
	hasSameStripes := slices.EqualFunc(clusterMap.StripeSegments, f.heldSegments, func(a, b *topologypb.StripeSegment) bool { return a.Id == b.Id })
	f.heldSegments = clusterMap.StripeSegments
	for id, report := range reports {
		health := f.input.Health[id]
		if second, isStopped := f.stoppedAt[id]; isStopped {
			health.Silence = time.Duration(f.second-second) * time.Second
			health.IsUp = health.Silence < 2*time.Second
			f.input.Health[id] = health
			continue
		}
		f.durableVersions[id] = min(watermarks.Version, f.durableVersions[id]+fleetCatchUpFactor*fleetCommitsPerSecond)
		report.DurableVersion = f.durableVersions[id]
		if !slices.Equal(shardIDs[id], f.heldShardIDs[id]) || !hasSameStripes {
			var ranges []keyspace.Range
			for _, shardID := range shardIDs[id] {
				ranges = append(ranges, indexed.GetShardRanges(shardID)...)
			}
			health.HeldRanges, f.heldShardIDs[id] = keyspace.NewRangeSet(ranges...), shardIDs[id]
		}
		isBehind := report.DurableVersion < watermarks.Version
		f.input.Health[id] = NodeHealth{IsUp: true, Uptime: time.Hour, Report: report, HeldRanges: health.HeldRanges, IsCatchingUp: isBehind, IsGaining: isBehind}
	}
}

func (f *fleet) annotateInput() Input {
	input := f.input
	input.Health = maps.Clone(input.Health)
	return f.coverage.AnnotateInput(input)
}

// runStep advances the nodes and runs one pass. It returns the map before that pass.
func (f *fleet) runStep() (previous *topologypb.ClusterMap) {
	f.advanceNodes()
	input := f.annotateInput()
	if next := PlanNextMap(input); next != input.Map {
		if err := ValidateChange(input, next, Overrides{}); err != nil {
			f.t.Fatalf("second %d: the planner's map is refused: %v", f.second, err)
		}
		f.input.Map, f.epochSeconds[next.Epoch] = next, f.second
	}
	f.input.Watermarks.FeedFloor = ComputeFeedFloor(f.annotateInput())
	return input.Map
}

// runUntilQuiet runs until the map has not changed for quietSeconds.
func (f *fleet) runUntilQuiet(quietSeconds, maxSeconds int) {
	for start, changedAt := f.second, f.second; f.second-changedAt < quietSeconds; {
		if f.runStep() != f.input.Map {
			changedAt = f.second
		}
		if f.second-start > maxSeconds {
			f.t.Fatalf("the map still changes after %d s", maxSeconds)
		}
	}
}

// skipSeconds lets time pass without a pass, and leaves the input of the next one.
func (f *fleet) skipSeconds(count int) {
	f.second += count - 1
	f.input.Watermarks.Version += uint64(count-1) * fleetCommitsPerSecond
	for id := range f.durableVersions {
		if _, isStopped := f.stoppedAt[id]; !isStopped {
			f.durableVersions[id] += uint64(count-1) * fleetCatchUpFactor * fleetCommitsPerSecond
		}
	}
	f.advanceNodes()
}

// BenchmarkFleet times each computation of the leader through the loss, the repair and the return of a zone.
func BenchmarkFleet(b *testing.B) {
	for _, size := range []struct {
		nodeCount   int
		objectCount uint64
	}{{300, 60e6}, {1000, 1e9}} {
		b.Run(fmt.Sprint("nodes=", size.nodeCount), func(b *testing.B) {
			f := newFleet(b, 1, size.nodeCount, targetStripesPerNode, size.objectCount)
			clusterMap := f.input.Map
			b.Logf("%d stripes, %d shards, %d blob groups, %d index partitions, and a map of %d bytes",
				len(topology.DecodeStripes(clusterMap)), len(clusterMap.Shards), len(clusterMap.BlobGroups), len(clusterMap.IndexPartitions), clusterMap.SizeVT())
			runPhase := func(name string, skippedSeconds, stepCount int) {
				f.skipSeconds(skippedSeconds)
				for range stepCount {
					f.runStep()
				}
				b.Run(name, f.benchmarkComputations)
			}
			runPhase("healthy", 1, 0)
			f.stopZone()
			runPhase("zone_down", 3, 0)
			runPhase("repair_start", 57, 0)
			runPhase("repair", 1000, 8)
			f.startZone()
			runPhase("return", 1, 0)
			runPhase("caught_up", 1000, 5)
		})
	}
}

func (f *fleet) benchmarkComputations(b *testing.B) {
	input := f.annotateInput()
	next := PlanNextMap(input)
	if next == input.Map {
		next = next.CloneVT()
	}
	// Each node has a journal gap while the shards that it has received lack their old entries.
	copying := f.annotateInput()
	for _, shard := range input.Map.Shards {
		for _, id := range shard.Joining {
			health := copying.Health[id]
			health.Report = health.Report.CloneVT()
			health.Report.JournalGapRanges = topology.EncodeRangeSet(input.indexed.GetShardRanges(shard.Id))
			copying.Health[id] = health
		}
	}
	difference, edits := topology.DiffMaps(input.Map, next)
	for _, computation := range []struct {
		name string
		run  func()
	}{
		{"annotate", func() { f.annotateInput() }},
		{"assess", func() { AssessRedundancy(copying) }},
		{"plan", func() { PlanNextMap(input) }},
		{"feed_floor", func() { ComputeFeedFloor(input) }},
		{"validate", func() { _ = ValidateChange(input, next, Overrides{}) }},
		{"collector_coverage", func() {
			var counter keyspace.CoverageCounter
			for _, health := range input.Health {
				counter.AddRanges(health.HeldRanges, 2)
			}
			counter.GetRanges(2)
		}},
		{"diff", func() { topology.DiffMaps(input.Map, next) }},
		{"adopt", func() {
			adopted, _ := topology.ApplyMapEdits(input.Map, difference, edits)
			input.indexed.IndexSuccessor(adopted).GetAssignedRanges(adopted.Shards[0].Replicas[0])
			ListWritableGroups(adopted)
		}},
	} {
		b.Run(computation.name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				computation.run()
			}
		})
	}
}
