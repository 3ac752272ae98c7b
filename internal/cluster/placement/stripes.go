package placement

import (
	"cmp"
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
	// A node, or a shard, with this many stripes more than another costs as much as one adjacent stripe.
	nodeExcessStripeCount, shardExcessStripeCount = 16, 16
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
	// nodeBytes and nodeCosts are by member index.
	nodeBytes, nodeCosts []float64
}

// planStripes cuts and merges the stripes that the replicas have reported, and excludes their destinations from balancing.
func (p *planner) planStripes(sizes shardSizes) {
	if reports := p.collectStripeReports(sizes); len(reports) > 0 && p.isWaveDue(reports) {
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
		planner: base, sizes: sizes, finalSets: map[uint64]*replicaSet{}, settledByID: map[uint64]*replicaSet{},
		nodeBytes: make([]float64, len(base.members)+1), nodeCosts: make([]float64, len(base.members)+1),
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
	}
}

// applyReports ignores a report whose range is no longer a stripe.
func (p *stripePlanner) applyReports(reports map[keyspace.Range]*topologypb.StripeReport) {
	previous, mergedCounts := p.stripes.GetStripes(), map[uint64]int{}
	for index, current := range previous {
		source, pieces := p.settledByID[current.ShardID], reports[previous.GetRange(index)].GetPieces()
		p.following = previous[index+1:]
		switch {
		case source != nil && len(pieces) > 1:
			p.distributePieces(source, pieces)
			continue
		case source != nil && len(pieces) == 1 && index > 0 && mergedCounts[source.id]+1 < len(p.stripes.GetShardRanges(source.id)):
			if destination := p.settledByID[p.finalSets[p.table[len(p.table)-1].ShardID].id]; destination != nil && p.canReceive(destination, source) {
				current.ShardID = p.sendStripe(source, destination, pieces[0].ByteCount)
				mergedCounts[source.id]++
			}
		}
		p.table = p.table.AppendStripe(current)
	}
	if !slices.Equal(p.table, previous) {
		p.setStripes(p.table)
	}
}

// distributePieces leaves the largest piece in source, and those for which no move can start now.
func (p *stripePlanner) distributePieces(source *replicaSet, pieces []*topologypb.StripePiece) {
	largest := slices.MaxFunc(pieces, func(a, b *topologypb.StripePiece) int { return cmp.Compare(a.ByteCount, b.ByteCount) })
	for index, piece := range pieces {
		next := stripe.Stripe{End: string(piece.End), ShardID: source.id}
		if piece != largest {
			if destination := p.chooseDestination(source, len(pieces)-1-index); destination != nil {
				next.ShardID = p.sendStripe(source, destination, piece.ByteCount)
			}
		}
		p.table = p.table.AppendStripe(next)
	}
}

func (p *stripePlanner) canReceive(destination, source *replicaSet) bool {
	return isEvery(destination.members, func(m *member) bool { return p.stripePool.canTakeOptionalMove(m) || slices.Contains(source.members, m) })
}

// chooseDestination returns the best shard for the next stripe, which laterPieceCount pieces separate from p.following, or nil.
func (p *stripePlanner) chooseDestination(source *replicaSet, laterPieceCount int) (best *replicaSet) {
	stripeBytes := float64(p.next.MaxStripeBytes)
	for index, byteCount := range p.nodeBytes {
		p.nodeCosts[index] = byteCount / (nodeExcessStripeCount * stripeBytes)
	}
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
	bestCost := 0.0
	for _, set := range p.settled {
		cost := float64(p.sizes.byteCounts[set.id]) / (shardExcessStripeCount * stripeBytes)
		for _, m := range set.members {
			cost += p.nodeCosts[m.index]
		}
		if (best == nil || cost < bestCost) && !slices.Contains(excluded, set) && p.canReceive(set, source) {
			best, bestCost = set, cost
		}
	}
	return best
}

// sendStripe returns the shard that takes a stripe of source on its way to destination, or source if the move must wait.
func (p *stripePlanner) sendStripe(source, destination *replicaSet, byteCount uint64) (shardID uint64) {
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
