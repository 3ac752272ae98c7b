package builder

import (
	"strings"
	"time"

	"github.com/palisade-docs/quire/internal/index/bindings"
	"github.com/palisade-docs/quire/internal/keyspace"
)

const (
	// The split key is found again after splitKeyInterval, if there has been one change for every
	// splitKeyChangeDivisor keys.
	splitKeyInterval      = 10 * time.Second
	splitKeyChangeDivisor = 16
	// minSplitPercent of the keys lie on each side of a split.
	minSplitPercent = 35
)

type splitKeySchedule struct {
	lastTime    time.Time
	changeCount uint64
}

func (l *lineage) updateSplitKeyIfDue(schedule *splitKeySchedule) {
	l.mutex.Lock()
	set, changeCount := l.tracker.GetNewestCheckpoint().Bindings, l.changeCount
	l.mutex.Unlock()
	if set == nil || time.Since(schedule.lastTime) < splitKeyInterval ||
		!schedule.lastTime.IsZero() && changeCount-schedule.changeCount <= set.GetCount()/splitKeyChangeDivisor {
		return
	}
	*schedule = splitKeySchedule{lastTime: time.Now(), changeCount: changeCount}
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
