package placement

import (
	"cmp"
	"slices"

	"github.com/palisade-docs/quire/internal/base/stripe"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// This file keeps the number of shards proportional to the storage nodes, whatever the number of stripes.

const (
	// A small cluster starts with minShardsPerNode shards on each storage node. Splits end at targetShardsPerNode,
	// and merges begin above maxShardsPerNode.
	minShardsPerNode    = 4
	targetShardsPerNode = 12
	maxShardsPerNode    = 18
	// No shard splits below the setting MaxShardBytes divided by splitSizeRatio.
	splitSizeRatio = 64
	// A shard of shardSizes.splitBytes weighs 1 more than an empty one. emptyShardWeight is high enough
	// that a little data moves nothing.
	emptyShardWeight = 0.25
)

// shardSizes holds the estimated size of each shard by id, their sum, and the size above which a shard splits.
type shardSizes struct {
	byteCounts             map[uint64]uint64
	totalBytes, splitBytes uint64
}

func (s shardSizes) getWeight(shard *topologypb.Shard) float64 {
	return emptyShardWeight*float64(convertBool(isPermanent(shard))) + float64(s.byteCounts[shard.Id])/float64(max(1, s.splitBytes))
}

func isPermanent(shard *topologypb.Shard) bool { return shard.DestinationId == 0 }

func (p *planner) getShardCount(shardsPerNode int) int {
	return max(1, shardsPerNode*p.storageCount/p.shardPool.copyCount)
}

func (p *planner) estimateShards() shardSizes {
	sizes := shardSizes{byteCounts: make(map[uint64]uint64, len(p.next.Shards))}
	for _, m := range filterItems(p.members, (*member).isUp) {
		for _, report := range m.Report.GetShards().GetReports() {
			sizes.byteCounts[report.Id] = max(sizes.byteCounts[report.Id], report.ByteCount)
		}
	}
	for _, shard := range p.next.Shards {
		if _, isReported := sizes.byteCounts[shard.Id]; !isReported {
			sizes.byteCounts[shard.Id] = shard.InheritedBytes
		}
		sizes.totalBytes += sizes.byteCounts[shard.Id]
	}
	sizes.splitBytes = max(getSettings(p.next).MaxShardBytes/splitSizeRatio, 3*sizes.totalBytes/uint64(2*p.getShardCount(targetShardsPerNode)))
	return sizes
}

// deriveShard returns a shard without stripes on the replicas of parent. Its new id keeps old reports from applying to it.
func (p *planner) deriveShard(sizes shardSizes, parent *topologypb.Shard, byteCount uint64) *topologypb.Shard {
	shard := &topologypb.Shard{Id: p.next.NextShardId, Replicas: slices.Clone(parent.Replicas), InheritedBytes: byteCount}
	p.next.NextShardId++
	sizes.byteCounts[shard.Id] = byteCount
	return shard
}

// mergeArrivedShards gives the stripes of each transient shard whose move has ended to a permanent shard with the same
// replicas. That is its destination, unless that has changed or the move was undone. Without one, the shard becomes permanent.
func (p *planner) mergeArrivedShards(sizes shardSizes) {
	// permanent is keyed by the first replica.
	permanent := map[topology.NodeID][]*topologypb.Shard{}
	for _, shard := range p.next.Shards {
		if isPermanent(shard) && shard.MoveEpoch == 0 {
			permanent[shard.Replicas[0]] = append(permanent[shard.Replicas[0]], shard)
		}
	}
	successorIDs := map[uint64]uint64{}
	for _, shard := range p.next.Shards {
		if isPermanent(shard) || shard.MoveEpoch != 0 {
			continue
		}
		for _, other := range permanent[shard.Replicas[0]] {
			if slices.Equal(other.Replicas, shard.Replicas) && (successorIDs[shard.Id] == 0 || other.Id == shard.DestinationId) {
				successorIDs[shard.Id] = other.Id
			}
		}
		shard.DestinationId = 0
		sizes.byteCounts[successorIDs[shard.Id]] += sizes.byteCounts[shard.Id]
	}
	if len(successorIDs) > 0 {
		p.reassignStripes(func(shardID uint64) uint64 { return cmp.Or(successorIDs[shardID], shardID) })
		p.next.Shards = slices.DeleteFunc(p.next.Shards, func(shard *topologypb.Shard) bool { return successorIDs[shard.Id] != 0 })
	}
}

// splitShards replaces large shards by two that take their stripes alternately, so that balancing has enough
// shards to move. It copies no data.
func (p *planner) splitShards(sizes shardSizes) {
	missingCount, successorIDs := p.getShardCount(targetShardsPerNode)-countIf(p.next.Shards, isPermanent), map[uint64][]uint64{}
	var shards []*topologypb.Shard
	for _, shard := range p.next.Shards {
		byteCount := sizes.byteCounts[shard.Id]
		if len(successorIDs) >= missingCount || shard.MoveEpoch != 0 || byteCount <= sizes.splitBytes || len(p.stripes.GetShardRanges(shard.Id)) < 2 {
			shards = append(shards, shard)
			continue
		}
		first, second := p.deriveShard(sizes, shard, byteCount/2), p.deriveShard(sizes, shard, byteCount/2)
		shards, successorIDs[shard.Id] = append(shards, first, second), []uint64{first.Id, second.Id}
	}
	if len(successorIDs) == 0 {
		return
	}
	p.reassignStripes(func(shardID uint64) uint64 {
		if ids := successorIDs[shardID]; ids != nil {
			slices.Reverse(ids)
			return ids[0]
		}
		return shardID
	})
	p.next.Shards = shards
}

// reassignStripes calls getSuccessorID for each stripe, in key order.
func (p *planner) reassignStripes(getSuccessorID func(shardID uint64) uint64) {
	var table stripe.Table
	for _, current := range p.stripes.GetStripes() {
		table = table.AppendStripe(stripe.Stripe{End: current.End, ShardID: getSuccessorID(current.ShardID)})
	}
	p.setStripes(table)
}

// dissolveSurplusShards sends the smallest shards to those with the most replicas in common. A cluster has too
// many after it has shrunk, or from a release before 0.5.0.
func (p *planner) dissolveSurplusShards(sizes shardSizes) {
	surplusCount := countIf(p.next.Shards, isPermanent) - p.getShardCount(maxShardsPerNode)
	if surplusCount <= 0 || p.isMassFailure() {
		return
	}
	settled := filterItems(p.shards, (*replicaSet).isSettled)
	slices.SortStableFunc(settled, func(a, b *replicaSet) int { return cmp.Compare(sizes.byteCounts[a.id], sizes.byteCounts[b.id]) })
	surplusCount = min(surplusCount, len(settled)/2)
	for _, set := range p.rotateSets(settled[:surplusCount])[:min(surplusCount, maxTargetSearchCount)] {
		countJoining := func(other *replicaSet) int {
			return countIf(other.members, func(m *member) bool { return !slices.Contains(set.members, m) })
		}
		destination := slices.MinFunc(settled[surplusCount:], func(a, b *replicaSet) int {
			return cmp.Or(convertBool(a.isReserved)-convertBool(b.isReserved), countJoining(a)-countJoining(b))
		})
		joining := subtractItems(destination.members, set.members...)
		if len(joining) == 0 || isEvery(joining, p.shardPool.canTakeOptionalMove) && isEvery(joining, p.stripePool.canTakeOptionalMove) &&
			p.startMove(set, joining, subtractItems(set.members, destination.members...)) {
			set.shard.DestinationId, set.shard.InheritedBytes = destination.id, sizes.byteCounts[set.id]
			set.isReserved, destination.isReserved = true, true
			for _, m := range joining {
				p.stripePool.incomingBytes[m.index] += int64(set.shard.InheritedBytes)
			}
		}
	}
}

// isSettled reports whether the shard of set may give or take stripes. It is valid after repairSets.
func (set *replicaSet) isSettled() bool {
	return !set.isReserved && !set.isMoving() && isEvery(set.members, set.isServedBy) && !set.isMisplaced()
}
