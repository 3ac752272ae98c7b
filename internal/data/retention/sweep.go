package retention

import (
	"slices"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard/versionmap"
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
			next.mergeFormerDurations(next.sweepTimeMs, t.getJumps())
			if next.sweepTimeMs <= next.updateTimeMs || next.durationMs > 0 && timeMs >= next.sweepTimeMs+min(next.durationMs/sweepsPerDuration, maxSweepIntervalMs) {
				ranges, next.sweepTimeMs = append(ranges, next.getRange()), timeMs
			}
		}
	}
	return keyspace.NewRangeSet(ranges...)
}

// Expiry collects the rows that were unreadable before TimeMs, and raises the horizons of Table past them.
type Expiry struct {
	Table  *Table
	TimeMs uint64
	// GetReadFloor, if set, preserves each row whose purges are above its result for the key.
	GetReadFloor func(keyspace.Range) keyspace.Version
	// The keys of one span are under the same rules, so their rows expire in the order of their versions.
	spans []versionmap.Span
	// closedCount is the number of spans that no later row may extend.
	closedCount int
}

// BeginRange precedes the rows of another range. The keys between the two ranges keep their rows.
func (e *Expiry) BeginRange() { e.closedCount = len(e.spans) }

// FilterRows returns the rows that have not expired. The rows of all calls ascend.
func (e *Expiry) FilterRows(rows []object.Entry) (retained []object.Entry, err error) {
	for _, entry := range rows {
		decoded, err := decodeRow(entry)
		if err != nil {
			return nil, err
		}
		if !e.addRow(entry.Key, &decoded) {
			retained = append(retained, entry)
		}
	}
	return retained, nil
}

// BuildErasure returns the argument of store.Rows.EraseRows that removes the expired rows, if there is one.
func (e *Expiry) BuildErasure() (through versionmap.Map, hasRows bool) {
	return versionmap.BuildFromSpans(e.spans), len(e.spans) > 0
}

func (e *Expiry) addRow(key string, candidate *row) (isExpired bool) {
	t := e.Table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	snapshot := keyspace.Version(latestSnapshot)
	if e.GetReadFloor != nil && len(t.purges) > 0 {
		snapshot = e.GetReadFloor(GetKeyRange(key))
	}
	if !t.expireRowAtSnapshot(key, candidate, e.TimeMs, snapshot) {
		return false
	}
	span := versionmap.Span{Range: GetKeyRange(key), Version: candidate.version}
	if count := len(e.spans); count > e.closedCount {
		if last := e.spans[count-1]; t.rules.matchesAlike(last.Range.Start, key) && t.purges.matchesAlike(last.Range.Start, key) {
			e.spans, span.Range.Start, span.Version = e.spans[:count-1], last.Range.Start, max(span.Version, last.Version)
		} else {
			// The rules may have changed between two rows of key.
			e.spans[count-1].Range.End = min(last.Range.End, key)
		}
	}
	e.spans = append(e.spans, span)
	return true
}

// expireRow needs mutex.
func (t *Table) expireRow(key string, candidate *row, timeMs uint64) (isExpired bool) {
	return t.expireRowAtSnapshot(key, candidate, timeMs, latestSnapshot)
}

// expireRowAtSnapshot is expireRow without the purges above snapshot.
func (t *Table) expireRowAtSnapshot(key string, candidate *row, timeMs uint64, snapshot keyspace.Version) (isExpired bool) {
	if t.GetImport().GetIsInProgress() {
		return false
	}
	for purge := range t.purges.matchKey(key) {
		if candidate.version <= purge.findPurgeBefore(timeMs, snapshot).Version {
			return true
		}
	}
	for matching := range t.rules.matchKey(key) {
		if earlier, isKnown := matching.rewindToTime(timeMs); !isKnown || earlier.durationMs > 0 && earlier.getHorizon(timeMs, t.getJumps()).retainsRow(candidate) {
			return false
		}
	}
	for matching := range t.rules.matchKey(key) {
		matching.oldest.raiseTo(Horizon{Version: candidate.version, TimeMs: candidate.timeMs})
	}
	return true
}

// FinishSweep forgets the removed retentions and the purges that no row and no read needs any more. unswept are the
// ranges that the replica tracks and has not swept, and those in which a pin precedes the sweep. Watches need the purges above journalFloor.
func (t *Table) FinishSweep(timeMs uint64, unswept keyspace.RangeSet, journalFloor keyspace.Version) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.GetImport().GetIsInProgress() {
		return
	}
	isErased := func(r *rule) bool {
		return r.durationMs == 0 && r.sweepTimeMs > r.updateTimeMs && !unswept.Overlaps(r.getRange())
	}
	t.erasures.finishSweep(timeMs, unswept)
	t.rules = slices.DeleteFunc(slices.Clone(t.rules), func(r *rule) bool {
		return isErased(r) || t.isRedundant(r, timeMs) && !unswept.Overlaps(r.getRange())
	})
	for _, purge := range t.purges {
		if !unswept.Overlaps(purge.getRange()) {
			purge.forgetSweptPurges()
		}
	}
	t.purges = slices.DeleteFunc(t.purges, func(purge *rule) bool {
		return isErased(purge) && purge.oldest.Version <= journalFloor && t.mergePurge(purge, timeMs)
	})
	t.hasRules.Store(len(t.rules) > 0)
}

// mergePurge moves the horizon of purge into the retentions that it overlaps, unless one retains earlier versions of other keys.
func (t *Table) mergePurge(purge *rule, timeMs uint64) (isMerged bool) {
	for matching := range t.rules.matchRange(purge.getRange()) {
		horizon := matching.getHorizon(timeMs, t.getJumps())
		// The time of a bounded purge can be later than that of its version.
		isOlder := horizon.TimeMs < purge.oldest.TimeMs || horizon.TimeMs == purge.oldest.TimeMs && horizon.Version < purge.oldest.Version
		if len(matching.prefix) < len(purge.prefix) && isOlder {
			return false
		}
		matching.oldest.raiseTo(purge.oldest)
	}
	return true
}
