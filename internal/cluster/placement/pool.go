package placement

import (
	"cmp"
	"slices"

	"github.com/palisade-docs/quire/internal/cluster/topology"
)

// Costs of two members of one set that share a failure domain.
const (
	sharedHostCost = 1000
	sharedZoneCost = 2
)

// Moves in which one node copies data at once. A node is a source in sourceMoveFactor times as many.
const (
	maxShardMovesPerNode = 4
	maxGroupMovesPerNode = 8
	sourceMoveFactor     = 4
	// Stripes are small, and all those of a new tenant start on the same nodes.
	maxStripeMovesPerNode  = 128
	stripeSourceMoveFactor = 16
)

// pool is the set of nodes for one kind of data, and what is assigned to each of them.
type pool struct {
	// candidates have the role for the data and have not failed. isCandidate is by member index.
	candidates  []*member
	isCandidate []bool
	// copyCount is the target number of members of each set.
	copyCount int
	// minConflicts is the cost of the best spread that the candidates allow.
	minConflicts int
	// minSpareConflicts caches getMinConflicts by the avoided zone.
	minSpareConflicts map[int]int
	// minWriteQuorum and requiredHostCount are those of the planner.
	minWriteQuorum, requiredHostCount int
	// A well spread set is on memberHostCount hosts and in memberZoneCount zones, and any baseQuorum of its members
	// are on spreadHostCount hosts and in spreadZoneCount zones.
	memberHostCount, memberZoneCount, baseQuorum, spreadHostCount, spreadZoneCount int
	// needsWitnesses means that a well spread set also has a member that is no voter.
	needsWitnesses bool
	// maxMoveCount and maxSourceCount apply to each node, and totalTargetCount is the sum of targetCounts.
	maxMoveCount, maxSourceCount, totalTargetCount int
	// These are by member index. loads is the weight that a node has once all moves have finished.
	loads                      []float64
	targetCounts, sourceCounts []int
	// shares is nil, or the result of computeShardShares.
	shares []float64
	// incomingBytes, by member index, is set only for transient shards. A node takes no further one at maxIncomingBytes.
	incomingBytes    []int64
	maxIncomingBytes int64
	// combinationCounts is set if the pool should have a set on every well spread combination of its nodes.
	// It counts the sets by getCombination.
	combinationCounts map[uint64]int
}

func (p *planner) createPools() {
	p.storageCount = countIf(p.members, func(m *member) bool { return m.IsStorage })
	isStorage := func(m *member) bool { return m.IsStorage }
	copyCount := GetCopyCount(p.targetTolerance, p.storageCount)
	p.shardPool, p.chunkPool = p.newPool(isStorage, copyCount, maxShardMovesPerNode), p.newPool(isStorage, copyCount, maxGroupMovesPerNode)
	p.stripePool = p.newPool(isStorage, copyCount, maxStripeMovesPerNode)
	p.stripePool.loads, p.stripePool.maxSourceCount = p.shardPool.loads, stripeSourceMoveFactor*maxStripeMovesPerNode
	p.stripePool.incomingBytes, p.stripePool.maxIncomingBytes = make([]int64, len(p.members)+1), int64(maxShardMovesPerNode/2*getSettings(p.next).MaxShardBytes)
	p.shardPool.needsWitnesses = p.targetTolerance > 0 && p.shardPool.canProvideWitnesses()
	p.stripePool.needsWitnesses = p.shardPool.needsWitnesses
	if p.storageCount <= MaxSmallClusterNodes && int(p.targetTolerance) >= (p.storageCount-1)/2 {
		// Every combination has an open group, so the writes are even without a separate balance.
		p.chunkPool.combinationCounts, p.sealedPool = map[uint64]int{}, p.chunkPool
	} else {
		// Open and sealed groups share the limits on moves. Each kind is balanced by itself, so that every
		// node has its share of both the writes and the stored data.
		p.sealedPool = new(*p.chunkPool)
		p.sealedPool.loads = slices.Clone(p.chunkPool.loads)
	}
	isGateway := func(m *member) bool { return m.IsCommitGateway }
	p.bundlePool = p.newPool(isGateway, copyCount, maxGroupMovesPerNode)
	if len(p.bundlePool.candidates) < copyCount || p.bundlePool.minConflicts > p.chunkPool.minConflicts {
		p.bundlePool = p.newPool(isStorage, copyCount, maxGroupMovesPerNode)
	} else if p.bundlePool.baseQuorum == copyCount {
		// With one member above the quorum, no batch waits for the slowest. See journal/spare-bundle-holder.md.
		wide := p.newPool(isGateway, copyCount+1, maxGroupMovesPerNode)
		if countHosts(wide.candidates) > copyCount && wide.baseQuorum == copyCount && wide.spreadHostCount >= p.bundlePool.spreadHostCount && wide.spreadZoneCount >= p.bundlePool.spreadZoneCount {
			p.bundlePool = wide
		}
	}
}

func (p *planner) newPool(hasRole func(*member) bool, copyCount, maxMoveCount int) *pool {
	size := len(p.members) + 1
	pl := &pool{
		candidates: filterItems(p.members, func(m *member) bool { return hasRole(m) && !m.isFailed }), isCandidate: make([]bool, size),
		copyCount: copyCount, maxMoveCount: maxMoveCount, maxSourceCount: sourceMoveFactor * maxMoveCount, minWriteQuorum: p.getMinWriteQuorum(),
		loads: make([]float64, size), targetCounts: make([]int, size), sourceCounts: make([]int, size), minSpareConflicts: map[int]int{},
	}
	for _, m := range pl.candidates {
		pl.isCandidate[m.index] = true
	}
	var spread []*member
	spread, pl.minConflicts = pl.findBestSpread(countConflicts)
	pl.requiredHostCount, pl.baseQuorum = p.requiredHostCount, GetWriteQuorum(p.targetTolerance, pl.copyCount)
	pl.memberHostCount, pl.memberZoneCount = min(p.targetHostCount, countHosts(spread)), min(2, len(countByDomain(spread, getZone)))
	pl.spreadHostCount = min(p.targetHostCount, countByDomain(spread, getHost).countSpanned(pl.baseQuorum))
	pl.spreadZoneCount = min(2, countByDomain(spread, getZone).countSpanned(pl.baseQuorum))
	return pl
}

// findBestSpread returns candidates for one set that have the lowest total of getCost, and that total.
func (pl *pool) findBestSpread(getCost func(m *member, members []*member) int) (spread []*member, totalCost int) {
	for len(spread) < min(pl.copyCount, len(pl.candidates)) {
		best := slices.MinFunc(subtractItems(pl.candidates, spread...), func(a, b *member) int { return getCost(a, spread) - getCost(b, spread) })
		spread, totalCost = append(spread, best), totalCost+getCost(best, spread)
	}
	return spread, totalCost
}

// getMinConflicts returns the cost of the best spread of set.
func (set *replicaSet) getMinConflicts() int {
	pl := set.pool
	if set.avoidedZone == 0 {
		return pl.minConflicts
	}
	if _, isKnown := pl.minSpareConflicts[set.avoidedZone]; !isKnown {
		_, pl.minSpareConflicts[set.avoidedZone] = pl.findBestSpread(set.countConflicts)
	}
	return pl.minSpareConflicts[set.avoidedZone]
}

// isWellSpread reports whether a set on members survives the loss of as many failure domains as the best one of pl.
func (pl *pool) isWellSpread(members []*member) bool {
	hosts, zones := countByDomain(members, getHost), countByDomain(members, getZone)
	return len(hosts) >= pl.memberHostCount && hosts.countSpanned(pl.baseQuorum) >= pl.spreadHostCount &&
		len(zones) >= pl.memberZoneCount && zones.countSpanned(pl.baseQuorum) >= pl.spreadZoneCount && !pl.lacksWitness(members)
}

func (pl *pool) hasCandidate(m *member) bool { return pl.isCandidate[m.index] }

// isSaturated reports whether every candidate is the target of as many moves as it may be.
func (pl *pool) isSaturated() bool {
	return pl.totalTargetCount >= max(1, pl.maxMoveCount*len(pl.candidates))
}

// countConflicts returns the cost of the failure domains that m shares with the others of members.
func countConflicts(m *member, members []*member) (cost int) {
	for _, other := range members {
		if other != m {
			cost += sharedHostCost*convertBool(other.host == m.host) + sharedZoneCost*convertBool(other.zone == m.zone)
		}
	}
	return cost
}

// getCombination returns a hash of members that does not depend on their order.
func getCombination(members []*member) (hash uint64) {
	for _, m := range members {
		hash += hashNodeID(m.Id, 0)
	}
	return hash
}

func hashNodeID(id topology.NodeID, salt uint64) uint64 {
	mixed := (id ^ salt<<32) * 0x9e3779b97f4a7c15
	mixed = (mixed ^ mixed>>29) * 0xbf58476d1ce4e5b9
	return mixed ^ mixed>>32
}

// targetRank orders the candidates for a new copy.
type targetRank struct {
	conflicts           int
	isDuplicate, isBusy bool
	load                float64
	hash                uint64
}

func (r targetRank) isBetterThan(other targetRank) bool {
	return cmp.Or(r.conflicts-other.conflicts, convertBool(r.isDuplicate)-convertBool(other.isDuplicate),
		convertBool(r.isBusy)-convertBool(other.isBusy), cmp.Compare(r.load, other.load), cmp.Compare(r.hash, other.hash)) < 0
}

// chooseTarget returns the best node for one more copy of set beside the nodes in kept, or nil.
// isBusy says that the caller should wait for it instead of starting a move.
func (set *replicaSet) chooseTarget(kept []*member) (best *member, isBusy bool) {
	return set.choosePacedTarget(kept, false)
}

// choosePacedTarget is chooseTarget. With isPaced, a node is busy at a part of its limit, and while it catches up.
func (set *replicaSet) choosePacedTarget(kept []*member, isPaced bool) (best *member, isBusy bool) {
	pl, keptCombination := set.pool, getCombination(kept)
	var bestRank targetRank
	needsNewHost := countHosts(kept)+pl.copyCount-len(kept) <= pl.requiredHostCount
	for _, m := range pl.candidates {
		if !m.IsUp && !m.isStarting || !m.acceptsData() || slices.Contains(kept, m) || slices.Contains(set.members, m) || needsNewHost && countHostPeers(m, kept) > 0 {
			continue
		}
		rank := targetRank{
			conflicts: set.countConflicts(m, kept), load: pl.getLoad(m), hash: hashNodeID(m.Id, set.id),
			isDuplicate: pl.combinationCounts != nil && pl.combinationCounts[keptCombination+hashNodeID(m.Id, 0)] > 0,
			isBusy:      !m.IsUp || len(set.members) > 0 && pl.targetCounts[m.index] >= pl.maxMoveCount,
		}
		rank.isBusy = rank.isBusy || isPaced && (m.IsCatchingUp || pl.targetCounts[m.index] >= pl.maxMoveCount/pacedMoveDivisor)
		if best == nil || rank.isBetterThan(bestRank) {
			best, bestRank = m, rank
		}
	}
	return best, bestRank.isBusy
}

// chooseMembers returns up to copyCount nodes for a set that has no members yet.
func (set *replicaSet) chooseMembers() (members []*member) {
	for len(members) < set.pool.copyCount {
		target, _ := set.chooseTarget(members)
		if target == nil {
			break
		}
		members = append(members, target)
	}
	return members
}
