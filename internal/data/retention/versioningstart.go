package retention

import (
	"cmp"
	"strings"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
	"github.com/palisade-docs/quire/internal/data/shard/store"
)

// A versioning that began before cluster version 7 has the version of its start, and no time. Any time between the
// bucket's rows before that version and those after it divides them equally, so a later commit supplies one.

// findTimesAround returns the times of the rows of keyRange that are nearest to version, on each side of it.
func (r Reader) findTimesAround(keyRange keyspace.Range, version, through keyspace.Version) (*retentionpb.Result, error) {
	result, rowCount, currentKey := &retentionpb.Result{}, 0, ""
	err := r.visitRows(store.RowSelection{Range: keyRange, Through: through}, func(key string, next *row) string {
		if rowCount++; key != currentKey {
			if currentKey = strings.Clone(key); rowCount > maxQueryRowCount {
				result.NextStart = []byte(key)
				return keyspace.MaxBound
			}
		}
		if next.version <= version {
			result.LastEarlierTimeMs = max(result.LastEarlierTimeMs, next.timeMs)
			return ""
		}
		result.FirstLaterTimeMs = min(cmp.Or(result.FirstLaterTimeMs, next.timeMs), next.timeMs)
		return keyspace.GetSuccessor(key)
	})
	return result, err
}

// applyVersioningStart applies the delete of a key under keyspace.VersioningTimePrefix in a commit at timeMs. It needs mutex.
func (t *Table) applyVersioningStart(start keyspace.VersioningTime, timeMs uint64) {
	changed := t.rules.findRule(start.BucketPrefix)
	if changed != nil && changed.versioningStartVersion == start.Version && changed.versioningStartTimeMs == 0 && !t.GetImport().GetIsInProgress() {
		// The horizon moves without a former duration, so a running sweep erases no row of the rule.
		changed.versioningStartTimeMs, changed.startTimeMs, changed.updateTimeMs = start.TimeMs, timeMs, timeMs
	}
}
