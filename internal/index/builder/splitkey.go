package builder

import (
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/index/bindings"
)

const (
	// The split key is found again after splitKeyInterval, if there has been one change for every
	// splitKeyChangeDivisor keys, and after growthWindow if the key count has changed by as much.
	splitKeyInterval      = 10 * time.Second
	growthWindow          = 2 * time.Second
	splitKeyChangeDivisor = 16
	// minSplitPercent of the keys lie on each side of a split. Between two tenants minTenantSplitPercent
	// suffice, since few moves cross such a split.
	minSplitPercent       = 35
	minTenantSplitPercent = 5
)

// splitPoint is where a partition would split. Its zero value means nowhere.
type splitPoint struct {
	key string
	// lowerFraction of the keys lie below key.
	lowerFraction float32
}

type splitKeySchedule struct {
	lastTime              time.Time
	changeCount, keyCount uint64
}

func (s *splitKeySchedule) isDue(changeCount, keyCount uint64) bool {
	age, threshold := time.Since(s.lastTime), keyCount/splitKeyChangeDivisor
	return s.lastTime.IsZero() || age >= splitKeyInterval && changeCount-s.changeCount > threshold ||
		age >= growthWindow && max(keyCount, s.keyCount)-min(keyCount, s.keyCount) > threshold
}

// growthMeter measures the rise of a partition's object count. It is safe for concurrent use.
type growthMeter struct {
	mutex sync.Mutex
	// newerCount was sampled at sampledAt, and olderCount at least growthWindow before.
	olderCount, newerCount uint64
	sampledAt              time.Time
}

// measureGrowth returns the rise to objectCount over the last one to two times growthWindow.
func (m *growthMeter) measureGrowth(objectCount uint64, now time.Time) uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.sampledAt.IsZero() {
		m.newerCount = objectCount
	}
	if now.Sub(m.sampledAt) >= growthWindow {
		m.olderCount, m.newerCount, m.sampledAt = m.newerCount, objectCount, now
	}
	return objectCount - min(objectCount, m.olderCount)
}

func (l *lineage) updateSplitKeyIfDue(schedule *splitKeySchedule) {
	l.mutex.Lock()
	set, changeCount := l.tracker.GetNewestCheckpoint().Bindings, l.changeCount
	l.mutex.Unlock()
	if set == nil || !schedule.isDue(changeCount, set.GetCount()) {
		return
	}
	*schedule = splitKeySchedule{lastTime: time.Now(), changeCount: changeCount, keyCount: set.GetCount()}
	split := findSplitPoint(set)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.split = split
	l.publishSummaryLocked()
}

// findSplitPoint returns the start of the shallowest directory or key that divides set about evenly,
// and among those the most even one. It examines only the ancestors of the median key.
func findSplitPoint(set *bindings.Set) splitPoint {
	count := set.GetCount()
	if count < 2 {
		return splitPoint{}
	}
	rank, median := count/2, set.FindKeyByRank(count/2)
	minPercent := uint64(minTenantSplitPercent)
	for directory, isFound := keyspace.GetChildPrefix("", median); isFound; directory, isFound = keyspace.GetChildPrefix(directory, median) {
		bounds := keyspace.NewPrefixRange(directory)
		lowerCount, upperCount := set.CountKeysBelow(bounds.Start), count-set.CountKeysBelow(bounds.End)
		if max(lowerCount, upperCount) >= max(1, count*minPercent/100) {
			if rank = lowerCount; upperCount > lowerCount {
				rank = count - upperCount
			}
			break
		}
		minPercent = minSplitPercent
	}
	key := set.FindKeyByRank(rank)
	sharedLength := keyspace.GetCommonPrefixLength(set.FindKeyByRank(rank-1), key)
	if directory, isDirectory := keyspace.GetChildPrefix(key[:sharedLength], key); isDirectory {
		key = directory
	}
	return splitPoint{key: key, lowerFraction: float32(rank) / float32(count)}
}
