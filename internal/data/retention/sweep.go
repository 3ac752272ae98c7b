package retention

import (
	"slices"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
)

// A prefix is swept sweepsPerDuration times in its duration, and at least once in maxSweepIntervalMs.
const (
	sweepsPerDuration  = 8
	maxSweepIntervalMs = 24 * 60 * 60 * 1000
)

// BeginSweep returns the ranges that are due for the erasure of the rows that were unreadable before timeMs.
func (t *Table) BeginSweep(timeMs uint64) keyspace.RangeSet {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	ranges := t.erasures.beginSweep(timeMs)
	for _, list := range [...]ruleList{t.rules, t.purges} {
		for _, next := range list {
			if len(next.formerDurations) > 0 && next.updateTimeMs < next.sweepTimeMs {
				next.oldest, next.formerDurations = next.getHorizon(next.sweepTimeMs, t.jumps), nil
			}
			if next.sweepTimeMs <= next.updateTimeMs || next.durationMs > 0 && timeMs >= next.sweepTimeMs+min(next.durationMs/sweepsPerDuration, maxSweepIntervalMs) {
				ranges, next.sweepTimeMs = append(ranges, next.getRange()), timeMs
			}
		}
	}
	return keyspace.NewRangeSet(ranges...)
}

// ExpireRows returns the keys of the rows that were unreadable before timeMs, and raises the horizons past them.
func (t *Table) ExpireRows(rows []object.Entry, timeMs uint64) (rowKeys []string, err error) {
	for _, entry := range rows {
		decoded, err := decodeRow(entry)
		if err != nil {
			return nil, err
		}
		if t.expireRow(DecodeRowKey(entry.Key), &decoded, timeMs) {
			rowKeys = append(rowKeys, entry.Key)
		}
	}
	return rowKeys, nil
}

func (t *Table) expireRow(key string, candidate *row, timeMs uint64) (isExpired bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for purge := range t.purges.matchKey(key) {
		if purge.updateTimeMs < timeMs && candidate.version <= purge.oldest.Version {
			return true
		}
	}
	for matching := range t.rules.matchKey(key) {
		if matching.updateTimeMs >= timeMs || matching.durationMs > 0 && matching.getHorizon(timeMs, t.jumps).retainsRow(candidate) {
			return false
		}
	}
	for matching := range t.rules.matchKey(key) {
		matching.oldest.raiseTo(Horizon{Version: candidate.version, TimeMs: candidate.timeMs})
	}
	return true
}

// FinishSweep forgets the removed retentions and the purges that no row and no read needs any more. unswept are the
// ranges of BeginSweep that the replica holds and has not swept.
func (t *Table) FinishSweep(timeMs uint64, unswept keyspace.RangeSet) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isErased := func(r *rule) bool {
		return r.durationMs == 0 && r.sweepTimeMs > r.updateTimeMs && !unswept.Overlaps(r.getRange())
	}
	t.erasures.finishSweep(timeMs, unswept)
	t.rules = slices.DeleteFunc(t.rules, isErased)
	t.purges = slices.DeleteFunc(t.purges, func(purge *rule) bool { return isErased(purge) && t.mergePurge(purge, timeMs) })
	t.hasRules.Store(len(t.rules) > 0)
}

// mergePurge moves the horizon of purge into the retentions that it overlaps, unless one retains earlier versions of other keys.
func (t *Table) mergePurge(purge *rule, timeMs uint64) (isMerged bool) {
	for matching := range t.rules.matchRange(purge.getRange()) {
		horizon := matching.getHorizon(timeMs, t.jumps)
		if len(matching.prefix) < len(purge.prefix) && horizon.Version < purge.oldest.Version && horizon.TimeMs <= purge.oldest.TimeMs {
			return false
		}
		matching.oldest.raiseTo(purge.oldest)
	}
	return true
}
