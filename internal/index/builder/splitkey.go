package builder

import (
	"context"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/index/bindings"
)

const (
	// The split keys are found again after splitKeyInterval, if there has been one change for every
	// splitKeyChangeDivisor keys, and after growthWindow if the key count has changed by as much.
	splitKeyInterval      = 10 * time.Second
	growthWindow          = 2 * time.Second
	splitKeyChangeDivisor = 16
	// minSplitPercent of the keys lie on each side of a split in two. Between two tenants minTenantSplitPercent
	// suffice, since few moves cross such a split.
	minSplitPercent       = 35
	minTenantSplitPercent = 5
	// The leader may divide a partition into up to maxPartCount parts. It needs their keys only
	// above minReportedSearchLoad, or at a growth by the maximum size of a partition within maxReportedGrowthSeconds.
	maxPartCount             = 32
	minReportedSearchLoad    = 0.25
	maxReportedGrowthSeconds = 300
)

// keyDistribution tells the leader where a partition can split. It is immutable.
type keyDistribution struct {
	// middle is nil if the partition has fewer than two keys.
	middle *topologypb.IndexSplitPoint
	points []*topologypb.IndexSplitPoint
	// evenGrowthPerSecond is as in IndexPartitionReport. It is nil until the next sample unless canMeasureGrowth.
	evenGrowthPerSecond *uint64
}

// keySample describes the bindings when the keyDistribution was last found.
type keySample struct {
	// commitTime is when the node learned of the first commit that the bindings lacked.
	sampleTime, commitTime time.Time
	changeCount, keyCount  uint64
	medianKey              string
}

func (s *keySample) isOutdated(changeCount, keyCount uint64, mayBeGrowing bool) bool {
	age, threshold := time.Since(s.sampleTime), keyCount/splitKeyChangeDivisor
	return s.sampleTime.IsZero() || age >= splitKeyInterval && changeCount-s.changeCount > threshold ||
		age >= growthWindow && (mayBeGrowing || max(keyCount, s.keyCount)-min(keyCount, s.keyCount) > threshold)
}

// canMeasureGrowth is false if the keys have grown since an old or empty sample, which would understate the rate.
func (s *keySample) canMeasureGrowth(next keySample) bool {
	isRecent := s.medianKey != "" && next.sampleTime.Sub(s.sampleTime) <= 2*growthWindow
	return isRecent || !s.sampleTime.IsZero() && next.keyCount <= s.keyCount+s.keyCount/splitKeyChangeDivisor
}

// measureEvenGrowth returns twice the lower of the rates at which set has gained keys on the two sides of the sample's median. So it is 0
// for appended keys, which no split would spread. It uses the time of the commits, since a follower may lag or catch up.
func (s *keySample) measureEvenGrowth(set *bindings.Set, commitTime time.Time) (keysPerSecond uint64) {
	if s.medianKey == "" {
		return 0
	}
	lowerCount := set.CountKeysBelow(s.medianKey)
	lowerGrowth := int64(lowerCount) - int64(s.keyCount/2)
	upperGrowth := int64(set.GetCount()) - int64(s.keyCount) - lowerGrowth
	return uint64(2 * float64(max(0, min(lowerGrowth, upperGrowth))) / max(commitTime.Sub(s.commitTime), growthWindow/4).Seconds())
}

// growthMeter measures the rise of a counter. It is safe for concurrent use.
type growthMeter struct {
	mutex sync.Mutex
	// newer is at least one window later than older, except after the first call.
	older, newer counterSample
}

type counterSample struct {
	count uint64
	time  time.Time
}

// measureGrowth returns the rise to count over the last one to two windows, and the duration of that rise.
func (m *growthMeter) measureGrowth(count uint64, window time.Duration) (growth uint64, duration time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	latest := counterSample{count, time.Now()}
	if m.newer.time.IsZero() {
		m.older, m.newer = latest, latest
	} else if latest.time.Sub(m.newer.time) >= window {
		m.older, m.newer = m.newer, latest
	}
	return count - min(count, m.older.count), latest.time.Sub(m.older.time)
}

// sampleKeys keeps the lineage's keyDistribution recent. It has a goroutine of its own, since a merge can take many seconds.
func (l *lineage) sampleKeys(ctx context.Context) {
	var previous keySample
	for mayBeGrowing := false; ctx.Err() == nil; lifetime.SleepUntilTick(ctx, growthWindow/2) {
		l.mutex.Lock()
		checkpoint, changeCount := l.tracker.GetNewestCheckpoint(), l.changeCount
		l.mutex.Unlock()
		set, now := checkpoint.Bindings, time.Now()
		if set == nil || !previous.isOutdated(changeCount, set.GetCount(), mayBeGrowing) {
			continue
		}
		sample := keySample{sampleTime: now, commitTime: now.Add(-l.host.timeline.getLag(checkpoint.Through, now)), changeCount: changeCount, keyCount: set.GetCount()}
		found := keyDistribution{middle: findMiddlePoint(set), points: findSplitPoints(set)}
		if previous.canMeasureGrowth(sample) {
			found.evenGrowthPerSecond = new(previous.measureEvenGrowth(set, sample.commitTime))
		}
		if sample.keyCount > 0 {
			sample.medianKey = set.FindKeyByRank(sample.keyCount / 2)
		}
		previous, mayBeGrowing = sample, found.evenGrowthPerSecond == nil || *found.evenGrowthPerSecond > 0
		l.runLocked(func() {
			l.distribution = found
			l.publishSummaryLocked()
		})
	}
}

// findMiddlePoint returns the point that divides set about evenly, or nil.
func findMiddlePoint(set *bindings.Set) *topologypb.IndexSplitPoint {
	count := set.GetCount()
	if count < 2 {
		return nil
	}
	getMaxDistance := func(minPercent uint64) uint64 { return count/2 - max(1, count*minPercent/100) }
	return findSplitPoint(set, count/2, getMaxDistance(minTenantSplitPercent), getMaxDistance(minSplitPercent))
}

// findSplitPoints returns the ascending points that divide set into maxPartCount parts, or none for a small set.
func findSplitPoints(set *bindings.Set) (points []*topologypb.IndexSplitPoint) {
	stepCount := set.GetCount() / maxPartCount
	for index := uint64(1); index < maxPartCount && stepCount > 0; index++ {
		points = append(points, findSplitPoint(set, index*set.GetCount()/maxPartCount, (stepCount-1)/2, (stepCount-1)/2))
	}
	return points
}

// findSplitPoint returns the bound of the shallowest directory within maxDistance keys of rank, or within maxTenantDistance for a tenant, and
// otherwise the key at rank. It examines only the ancestors of that key. Each rank within those distances has keys on both sides.
func findSplitPoint(set *bindings.Set, rank, maxTenantDistance, maxDistance uint64) *topologypb.IndexSplitPoint {
	key, limit := set.FindKeyByRank(rank), maxTenantDistance
	for directory, isFound := keyspace.GetChildPrefix("", key); isFound; directory, isFound = keyspace.GetChildPrefix(directory, key) {
		bounds := keyspace.NewPrefixRange(directory)
		startRank, endRank := set.CountKeysBelow(bounds.Start), set.CountKeysBelow(bounds.End)
		if rank-startRank <= min(limit, endRank-rank) {
			rank = startRank
			break
		} else if endRank-rank <= limit {
			rank = endRank
			break
		}
		limit = maxDistance
	}
	key = set.FindKeyByRank(rank)
	sharedLength := keyspace.GetCommonPrefixLength(set.FindKeyByRank(rank-1), key)
	if directory, isDirectory := keyspace.GetChildPrefix(key[:sharedLength], key); isDirectory {
		key = directory
	}
	return &topologypb.IndexSplitPoint{Key: []byte(key), LowerFraction: float32(rank) / float32(set.GetCount())}
}
