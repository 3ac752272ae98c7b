package placement

import (
	"bytes"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

const (
	// Each storage node has at least minShardsPerNode shards. Splits by size aim at
	// targetShardsPerNode, and splits by load end at maxShardsPerNode.
	minShardsPerNode    = 4
	targetShardsPerNode = 8
	maxShardsPerNode    = 64
	// No shard splits by size below the maximum size divided by splitSizeRatio.
	splitSizeRatio = 64
	// minSplitLoad is in operations per second on each replica.
	minSplitLoad = 500
	// Two shards merge below the limits for a split divided by mergeRatio.
	mergeRatio = 4
	// minMergeAge keeps the shards of a range whose load comes and goes.
	minMergeAge = 5 * time.Minute
	// A shard at a split limit weighs 1 more than an empty one. emptyShardWeight is high enough that a
	// little data or load moves nothing.
	emptyShardWeight = 0.25
)

// shardEstimate combines the reports of a shard's replicas.
type shardEstimate struct {
	// load is the mean of the replicas, and highestLoad that of the one that chose loadSplitKey.
	byteCount, load, highestLoad uint64
	sizeSplitKey, loadSplitKey   []byte
	// reportCount is 0 if the numbers are those that the shard inherited.
	reportCount uint64
}

// shardLimits holds the size and the load above which a shard splits, and the estimates by shard id.
type shardLimits struct {
	byteCount, load uint64
	minShardCount   int
	estimates       map[uint64]*shardEstimate
}

func (l shardLimits) getWeight(shard *topologypb.Shard) float64 {
	estimate := l.estimates[shard.Id]
	if estimate == nil {
		return emptyShardWeight
	}
	return emptyShardWeight + float64(estimate.byteCount)/float64(l.byteCount) + float64(estimate.load)/float64(l.load)
}

func (p *planner) getShardCount(shardsPerNode int) int {
	return max(1, shardsPerNode*p.storageCount/p.shardPool.copyCount)
}

func (e *shardEstimate) addReport(report *topologypb.ShardReport) {
	e.reportCount, e.load = e.reportCount+1, e.load+report.Load
	if report.ByteCount >= e.byteCount {
		e.byteCount, e.sizeSplitKey = report.ByteCount, report.SizeSplitKey
	}
	if report.Load >= e.highestLoad {
		e.highestLoad, e.loadSplitKey = report.Load, report.LoadSplitKey
	}
}

func (p *planner) estimateShards() shardLimits {
	limits := shardLimits{estimates: make(map[uint64]*shardEstimate, len(p.next.Shards)), minShardCount: p.getShardCount(minShardsPerNode)}
	estimates := make([]shardEstimate, len(p.next.Shards))
	for index, shard := range p.next.Shards {
		limits.estimates[shard.Id] = &estimates[index]
	}
	for _, m := range filterItems(p.members, (*member).isUp) {
		for _, report := range m.Report.GetShards().GetReports() {
			if estimate := limits.estimates[report.Id]; estimate != nil {
				estimate.addReport(report)
			}
		}
	}
	var totalBytes, totalLoad uint64
	for index, shard := range p.next.Shards {
		estimate := &estimates[index]
		if estimate.load /= max(1, estimate.reportCount); estimate.reportCount == 0 {
			estimate.byteCount, estimate.load = shard.InheritedBytes, shard.InheritedLoad
		}
		if p.storageCount <= p.shardPool.copyCount {
			estimate.load = 0 // Every node has every shard, so no placement changes a node's load.
		}
		totalBytes, totalLoad = totalBytes+estimate.byteCount, totalLoad+estimate.load
	}
	// Shards are between half of a limit and all of it.
	maxBytes, targetCount := getSettings(p.next).MaxShardBytes, uint64(p.getShardCount(targetShardsPerNode))
	limits.byteCount = min(maxBytes, max(maxBytes/splitSizeRatio, 2*totalBytes/targetCount))
	limits.load = max(minSplitLoad, 2*totalLoad/targetCount)
	return limits
}

// resizeShards splits and merges shards. Neither copies any data.
func (p *planner) resizeShards() shardLimits {
	limits := p.estimateShards()
	shards, shardCount := make([]*topologypb.Shard, 0, len(p.next.Shards)), len(p.next.Shards)
	for _, shard := range p.next.Shards {
		estimate, last := limits.estimates[shard.Id], len(shards)-1
		isInside := func(key []byte) bool {
			return bytes.Compare(shard.Range.Start, key) < 0 && bytes.Compare(key, shard.Range.End) < 0
		}
		var splitKey []byte
		switch {
		case shard.MoveEpoch != 0:
		case estimate.byteCount > limits.byteCount && isInside(estimate.sizeSplitKey):
			splitKey = estimate.sizeSplitKey
		case estimate.load > limits.load && isInside(estimate.loadSplitKey) && shardCount < p.getShardCount(maxShardsPerNode):
			splitKey = estimate.loadSplitKey
		case last >= 0 && shardCount > limits.minShardCount && shards[last].MoveEpoch == 0 &&
			slices.Equal(shards[last].Replicas, shard.Replicas) && p.shouldMerge(limits, shards[last], shard):
			previous := limits.estimates[shards[last].Id]
			shards[last] = p.deriveShard(limits, shard, shards[last].Range.Start, shard.Range.End, previous.byteCount+estimate.byteCount, previous.load+estimate.load)
			// The age of a merged shard is that of its parts, so that a run of empty shards merges promptly.
			shards[last].CreatedAtMs = shard.CreatedAtMs
			shardCount--
			continue
		}
		if splitKey == nil {
			shards = append(shards, shard)
			continue
		}
		shards = append(shards,
			p.deriveShard(limits, shard, shard.Range.Start, splitKey, estimate.byteCount/2, estimate.load/2),
			p.deriveShard(limits, shard, splitKey, shard.Range.End, estimate.byteCount/2, estimate.load/2))
		shardCount++
	}
	p.next.Shards = shards
	return limits
}

// deriveShard returns a shard on the replicas of parent. Its new id keeps old reports from applying to it.
func (p *planner) deriveShard(limits shardLimits, parent *topologypb.Shard, start, end []byte, byteCount, load uint64) *topologypb.Shard {
	shard := &topologypb.Shard{
		Id: p.next.NextShardId, Range: &topologypb.KeyRange{Start: start, End: end}, Replicas: slices.Clone(parent.Replicas),
		CreatedAtMs: p.Watermarks.LogTimeMs, InheritedBytes: byteCount, InheritedLoad: load,
	}
	p.next.NextShardId++
	limits.estimates[shard.Id] = &shardEstimate{byteCount: byteCount, load: load}
	return shard
}

// shouldMerge reports whether two adjacent shards are both small, or one is empty, and neither is busy.
func (p *planner) shouldMerge(limits shardLimits, lower, upper *topologypb.Shard) bool {
	a, b := limits.estimates[lower.Id], limits.estimates[upper.Id]
	maxBytes := limits.byteCount / mergeRatio
	if a.byteCount == 0 || b.byteCount == 0 {
		maxBytes = limits.byteCount - maxBytes
	}
	return a.reportCount > 0 && b.reportCount > 0 && a.byteCount+b.byteCount < maxBytes && a.load+b.load < limits.load/mergeRatio &&
		max(lower.CreatedAtMs, upper.CreatedAtMs)+uint64(minMergeAge.Milliseconds()) <= p.Watermarks.LogTimeMs
}

// alignMergingShards moves the smaller of two shards that should merge to the replicas of the other.
func (p *planner) alignMergingShards(limits shardLimits) {
	surplusCount := len(p.shards) - limits.minShardCount
	for index := 1; index < len(p.shards) && surplusCount > 0; index++ {
		moved, fixed := p.shards[index-1], p.shards[index]
		if moved.isReserved || fixed.isReserved || !p.shouldMerge(limits, moved.shard, fixed.shard) || moved.isMisplaced() || fixed.isMisplaced() {
			continue
		}
		moved.isReserved, fixed.isReserved = true, true
		surplusCount--
		if limits.estimates[moved.id].byteCount > limits.estimates[fixed.id].byteCount {
			moved, fixed = fixed, moved
		}
		joining := subtractItems(fixed.members, moved.members...)
		if !moved.isMoving() && !fixed.isMoving() && len(joining) > 0 && isEvery(joining, p.shardPool.canTakeOptionalMove) &&
			isEvery(moved.members, moved.isServedBy) && isEvery(fixed.members, fixed.isServedBy) {
			p.startMove(moved, joining, subtractItems(moved.members, fixed.members...))
		}
	}
}
