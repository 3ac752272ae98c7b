package builder

import (
	"strings"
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
	// minSplitPercent of the keys lie on each side of a split.
	minSplitPercent = 35
)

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
	splitKey := findSplitKey(set)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.splitKey = splitKey
	l.publishSummaryLocked()
}

// findSplitKey returns the start of the shallowest directory or key that divides set about evenly,
// and among those the most even one. It returns "" for fewer than two keys.
func findSplitKey(set *bindings.Set) (splitKey string) {
	_, through := set.GetInterval()
	count := int(set.GetCount())
	minLowerCount := max(1, count*minSplitPercent/100)
	bestDepth, bestImbalance := keyspace.MaxKeyBytes+1, 0
	var previous []byte
	lowerCount := 0
	set.Scan(through, keyspace.FullRange, func(binding bindings.Binding) bool {
		if lowerCount >= minLowerCount {
			sharedLength := keyspace.GetCommonPrefixLength(previous, binding.Key)
			depth, imbalance := strings.Count(binding.Key[:sharedLength], string(keyspace.Delimiter)), max(count-2*lowerCount, 2*lowerCount-count)
			if depth < bestDepth || depth == bestDepth && imbalance < bestImbalance {
				boundary, isDirectory := keyspace.GetChildPrefix(binding.Key[:sharedLength], binding.Key)
				if !isDirectory {
					boundary = binding.Key
				}
				splitKey, bestDepth, bestImbalance = strings.Clone(boundary), depth, imbalance
			}
		}
		if lowerCount++; lowerCount >= minLowerCount {
			previous = append(previous[:0], binding.Key...)
		}
		return lowerCount <= count-minLowerCount
	})
	return splitKey
}
