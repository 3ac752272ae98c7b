package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/stripe"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// A tenant is spread by its size, before it has any load. Replicas report where to cut their oversized stripes, and each
// piece goes to a shard whose nodes hold few stripes near it. It travels as a transient shard, which starts on
// the replicas of its source and makes an ordinary move to those of its destination. See journal/stripes.md.

const (
	// minStripeLimitBytes holds about 1,700 keys with their descriptors.
	minStripeLimitBytes = 192 << 10
	// The limit doubles as the data grows, so that a storage node has about targetStripesPerNode stripes.
	targetStripesPerNode = 512
	// Undersized stripes merge only while the mean stripe is below the limit divided by mergeRatio.
	mergeRatio = 4
	// Each copy costs six nodes a checkpoint. A few stripes below urgentSizeRatio times the limit therefore wait for the
	// first wavePassMs of each waveIntervalMs of log time.
	urgentSizeRatio            = 2
	waveIntervalMs, wavePassMs = 60_000, 2000
	// An adjacent stripe costs 1 on each of its nodes. A node or a shard costs half of maxSizeCost if it is halfCostStripeCount
	// stripes above the mean. Without a bound, an empty node would take every stripe of a tenant.
	maxSizeCost, halfCostStripeCount = 0.5, 8
	// A piece waits rather than go to a destination that costs maxExtraCost more than the best one.
	maxExtraCost = 0.5
	// Of as many consecutive stripes as there are storage nodes, a node should have one for each copy. It gives
	// up those beyond maxConcentration times that.
	maxConcentration = 3
	// maxRelocationCount bounds the attempts at that in one pass.
	maxRelocationCount = 1024
)

func (p *planner) setStripes(table stripe.Table) {
	topology.SetStripes(p.next, table)
	p.stripes = topology.NewMap(&topologypb.ClusterMap{StripeSegments: p.next.StripeSegments})
}

// chooseStripeLimit returns ClusterMap.MaxStripeBytes for totalBytes of data.
func (p *planner) chooseStripeLimit(totalBytes uint64) uint64 {
	maxBytes := getSettings(p.next).MaxShardBytes
	if p.storageCount <= p.shardPool.copyCount {
		return maxBytes // Every node has every shard, so no placement changes a node's load.
	}
	idealBytes, limit := 2*totalBytes/uint64(p.getShardCount(targetStripesPerNode)), min(minStripeLimitBytes, maxBytes/splitSizeRatio)
	// A limit stays until the data has shrunk well below the size that raised it.
	for 2*limit <= idealBytes || 2*limit == p.next.MaxStripeBytes && 3*limit <= 2*idealBytes {
		limit *= 2
	}
	return min(limit, maxBytes)
}

// updateStripeLimit lowers the limit only if every node has reported, since totalBytes may otherwise be far too low.
func (p *planner) updateStripeLimit(totalBytes uint64) {
	limit := p.chooseStripeLimit(totalBytes)
	if !isEvery(p.shardPool.candidates, func(m *member) bool { return m.IsUp && m.Report.GetShards() != nil }) {
		limit = max(limit, cmp.Or(p.next.MaxStripeBytes, getSettings(p.next).MaxShardBytes))
	}
	p.next.MaxStripeBytes = limit
}

// stripePlanner builds the next table of stripes in key order.
type stripePlanner struct {
	*planner
	sizes shardSizes
	// table has the finished stripes, and following those after the current one.
	table, following stripe.Table
	// finalSets maps the id of each shard to its set, or to that of its destination.
	finalSets map[uint64]*replicaSet
	// settled are the shards that may give or take stripes.
	settled     []*replicaSet
	settledByID map[uint64]*replicaSet
	// These are by member index. windowCounts counts the last stripes of table, one fewer than there are storage nodes.
	nodeBytes, nodeCosts            []float64
	windowCounts                    []int
	totalNodeBytes                  float64
	permanentCount, relocationCount int
}

// planStripes cuts and merges the stripes that the replicas have reported, and spreads concentrated ones. It excludes their
// destinations from balancing.
func (p *planner) planStripes(sizes shardSizes) {
	if reports := p.collectStripeReports(sizes); (len(reports) > 0 || p.storageCount > maxConcentration*p.shardPool.copyCount) && p.isWaveDue(reports) {
		newStripePlanner(p, sizes).applyReports(reports)
	}
	isDestination := map[uint64]bool{}
	for _, shard := range p.next.Shards {
		isDestination[shard.DestinationId] = true
	}
	for _, set := range p.shards {
		set.isReserved = set.isReserved || isDestination[set.id]
	}
}

func (p *planner) collectStripeReports(sizes shardSizes) map[keyspace.Range]*topologypb.StripeReport {
	neededCount := mergeRatio*sizes.totalBytes/p.next.MaxStripeBytes + uint64(2*countIf(p.next.Shards, isPermanent))
	mayMerge := uint64(len(p.stripes.GetStripes())) > neededCount
	reports := map[keyspace.Range]*topologypb.StripeReport{}
	for _, m := range p.members {
		if !m.IsUp || m.Report.GetShards().GetMaxStripeBytes() != p.next.MaxStripeBytes {
			continue
		}
		for _, report := range m.Report.Shards.Stripes {
			if len(report.Pieces) > 1 || len(report.Pieces) == 1 && mayMerge {
				reports[keyspace.Range{Start: string(report.Start), End: string(report.Pieces[len(report.Pieces)-1].End)}] = report
			}
		}
	}
	return reports
}

func (p *planner) isWaveDue(reports map[keyspace.Range]*topologypb.StripeReport) bool {
	for _, report := range reports {
		var byteCount uint64
		for _, piece := range report.Pieces {
			byteCount += piece.ByteCount
		}
		if byteCount > urgentSizeRatio*p.next.MaxStripeBytes {
			return true
		}
	}
	return len(reports) >= p.storageCount || p.Watermarks.LogTimeMs%waveIntervalMs < wavePassMs
}

func newStripePlanner(base *planner, sizes shardSizes) *stripePlanner {
	p := &stripePlanner{
		planner: base, sizes: sizes, permanentCount: countIf(base.next.Shards, isPermanent), finalSets: map[uint64]*replicaSet{}, settledByID: map[uint64]*replicaSet{},
		nodeBytes: make([]float64, len(base.members)+1), nodeCosts: make([]float64, len(base.members)+1), windowCounts: make([]int, len(base.members)+1),
	}
	for _, set := range p.shards {
		if p.finalSets[set.id] = set; set.isSettled() {
			p.settled, p.settledByID[set.id] = append(p.settled, set), set
		}
		p.addNodeBytes(set.getFinalMembers(), float64(sizes.byteCounts[set.id]))
	}
	for _, set := range p.shards {
		if destination := p.finalSets[set.shard.DestinationId]; destination != nil {
			p.finalSets[set.id] = destination
			sizes.byteCounts[destination.id] += sizes.byteCounts[set.id]
		}
	}
	return p
}

func (p *stripePlanner) addNodeBytes(members []*member, byteCount float64) {
	for _, m := range members {
		p.nodeBytes[m.index] += byteCount
		p.totalNodeBytes += byteCount
	}
}

// applyReports ignores a report whose range is no longer a stripe.
func (p *stripePlanner) applyReports(reports map[keyspace.Range]*topologypb.StripeReport) {
	previous, removedCounts := p.stripes.GetStripes(), map[uint64]int{}
	for index, current := range previous {
		source, pieces := p.settledByID[current.ShardID], reports[previous.GetRange(index)].GetPieces()
		if p.following = previous[index+1:]; source != nil && len(pieces) > 1 {
			current.ShardID = p.distributePieces(source, pieces)
		} else if source != nil && index > 0 && removedCounts[source.id]+1 < len(p.stripes.GetShardRanges(source.id)) {
			if current.ShardID = p.relocateStripe(source, pieces); current.ShardID != source.id {
				removedCounts[source.id]++
			}
		}
		p.appendStripe(current)
	}
	if !slices.Equal(p.table, previous) {
		p.setStripes(p.table)
	}
}

func (p *stripePlanner) appendStripe(next stripe.Stripe) {
	countStripe := func(index, sign int) {
		for _, m := range p.finalSets[p.table[index].ShardID].members {
			p.windowCounts[m.index] += sign
		}
	}
	index := len(p.table)
	if p.table = p.table.AppendStripe(next); index < len(p.table) {
		if countStripe(index, 1); len(p.table) >= p.storageCount {
			countStripe(len(p.table)-p.storageCount, -1)
		}
	}
}

// distributePieces appends all pieces but the last, and returns the shard of that. The largest stays in source, and so do
// all from the first that must wait. A later report has those again.
func (p *stripePlanner) distributePieces(source *replicaSet, pieces []*topologypb.StripePiece) (shardID uint64) {
	largest := slices.MaxFunc(pieces, func(a, b *topologypb.StripePiece) int { return cmp.Compare(a.ByteCount, b.ByteCount) })
	for index, piece := range pieces {
		if shardID = source.id; piece != largest {
			if shardID = p.sendStripe(source, p.chooseDestination(source, len(pieces)-1-index), piece.ByteCount); shardID == source.id {
				break
			}
		}
		if index < len(pieces)-1 {
			p.appendStripe(stripe.Stripe{End: string(piece.End), ShardID: shardID})
		}
	}
	return shardID
}

// relocateStripe returns the shard for the next stripe, which is in source. It is undersized if it has one piece.
func (p *stripePlanner) relocateStripe(source *replicaSet, pieces []*topologypb.StripePiece) (shardID uint64) {
	if p.isMassFailure() {
		return source.id
	}
	if len(pieces) == 1 {
		return p.sendStripe(source, p.settledByID[p.finalSets[p.table[len(p.table)-1].ShardID].id], pieces[0].ByteCount)
	}
	isConcentrated := func(m *member) bool {
		return float64(p.windowCounts[m.index]) >= float64(maxConcentration*p.shardPool.copyCount)*max(1, p.shardPool.getShare(m))
	}
	if slices.ContainsFunc(source.members, isConcentrated) && p.relocationCount < maxRelocationCount {
		p.relocationCount++
		// The few nodes of a small zone are in every shard.
		if destination := p.chooseDestination(source, 0); destination != nil && !slices.ContainsFunc(destination.members, isConcentrated) {
			return p.sendStripe(source, destination, p.next.MaxStripeBytes/2)
		}
	}
	return source.id
}

// getSizeCost returns the cost of a node or a shard that has excessBytes more than the mean.
func (p *stripePlanner) getSizeCost(excessBytes float64) float64 {
	return maxSizeCost * excessBytes / (math.Abs(excessBytes) + halfCostStripeCount*float64(p.next.MaxStripeBytes))
}

func (p *stripePlanner) canReceive(destination, source *replicaSet) bool {
	return isEvery(destination.members, func(m *member) bool { return p.stripePool.canTakeOptionalMove(m) || slices.Contains(source.members, m) })
}

// chooseDestination returns the shard for the next stripe, which laterPieceCount pieces separate from p.following, or nil if it must wait.
func (p *stripePlanner) chooseDestination(source *replicaSet, laterPieceCount int) (best *replicaSet) {
	for _, m := range p.members {
		p.nodeCosts[m.index] = p.getSizeCost(p.nodeBytes[m.index] - p.shardPool.getShare(m)*p.totalNodeBytes/float64(p.storageCount))
	}
	p.nodeCosts[len(p.members)] = 0
	// The shard of an adjacent stripe would undo the cut.
	excluded, maxDistance := []*replicaSet{source}, p.getShardCount(2)
	addNeighbor := func(neighbor stripe.Stripe, distance int) {
		set := p.finalSets[neighbor.ShardID]
		if distance == 0 {
			excluded = append(excluded, set)
		}
		proximity := 1 - float64(distance)/float64(maxDistance)
		for _, m := range set.members {
			p.nodeCosts[m.index] += proximity * proximity
		}
	}
	for distance := range min(maxDistance, len(p.table)) {
		addNeighbor(p.table[len(p.table)-1-distance], distance)
	}
	for index := range min(maxDistance-laterPieceCount, len(p.following)) {
		addNeighbor(p.following[index], laterPieceCount+index)
	}
	bestCost, lowestCost := math.Inf(1), math.Inf(1)
	meanShardBytes := p.totalNodeBytes / float64(p.shardPool.copyCount*p.permanentCount)
	for _, set := range p.settled {
		cost := p.getSizeCost(float64(p.sizes.byteCounts[set.id]) - meanShardBytes)
		for _, m := range set.members {
			cost += p.nodeCosts[m.index]
		}
		if cost >= bestCost || slices.Contains(excluded, set) || !isEvery(set.members, (*member).acceptsData) {
			continue
		}
		if lowestCost = min(lowestCost, cost); p.canReceive(set, source) {
			best, bestCost = set, cost
		}
	}
	if bestCost > lowestCost+maxExtraCost {
		return nil
	}
	return best
}

// sendStripe returns the shard that takes a stripe of source on its way to destination, which may be nil.
// That is source if the move must wait.
func (p *stripePlanner) sendStripe(source, destination *replicaSet, byteCount uint64) (shardID uint64) {
	if destination == nil || !p.canReceive(destination, source) {
		return source.id
	}
	shardID = destination.id
	if joining := subtractItems(destination.members, source.members...); len(joining) > 0 {
		if p.stripePool.hasBusySource(source.members) {
			return source.id
		}
		// source is settled, so this pass need not check the ranges again.
		set := new(*source)
		set.shard, set.pool, set.ranges = p.deriveShard(p.sizes, source.shard, byteCount), p.stripePool, nil
		set.id, set.shard.DestinationId = set.shard.Id, destination.id
		set.weight = p.sizes.getWeight(set.shard)
		if p.accountSet(set, 1); !p.startMove(set, joining, subtractItems(source.members, destination.members...)) {
			p.accountSet(set, -1)
			p.next.NextShardId--
			return source.id
		}
		p.next.Shards, p.shards, p.finalSets[set.id], shardID = append(p.next.Shards, set.shard), append(p.shards, set), destination, set.id
	}
	p.sizes.byteCounts[destination.id] += byteCount
	p.addNodeBytes(destination.members, float64(byteCount))
	// The ranges of both sets are outdated for the rest of the pass.
	source.isReserved, destination.isReserved = true, true
	return shardID
}
