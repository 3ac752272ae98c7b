package retention

import (
	"math"
	"slices"
	"strings"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
	"github.com/palisade-docs/quire/internal/data/shard/store"
)

// scanWrites returns the writes that scan selects, in key order and then oldest first.
func (r Reader) scanWrites(keyRange keyspace.Range, through keyspace.Version, scan *retentionpb.WriteScan) (*retentionpb.Result, error) {
	result := &retentionpb.Result{}
	readPage := func() (endTimeMs uint64, err error) {
		endTimeMs, rowCount, byteCount := uint64(math.MaxUint64), 0, 0
		selection := store.RowSelection{Range: keyRange, After: max(scan.After, scan.SkipThrough), Through: through, StartAfter: scan.StartAfter}
		err = r.visitRows(selection, func(key string, next *row) string {
			if rowCount++; rowCount > maxQueryRowCount || byteCount >= maxChangeBytes {
				result.NextStart, result.Version = []byte(key), next.version-1
				return keyspace.MaxBound
			}
			if endTimeMs = min(endTimeMs, next.timeMs); scan.Principal == "" || scan.Principal == string(next.principal) {
				result.Events = append(result.Events, next.buildEvent(strings.Clone(key)))
				byteCount += result.Events[len(result.Events)-1].SizeVT()
			}
			return ""
		})
		return endTimeMs, err
	}
	if scan.After != 0 {
		return result, r.readRetained(keyRange, scan.After, readPage)
	} else if _, err := readPage(); err != nil {
		return nil, err
	}
	result.Events = slices.DeleteFunc(result.Events, r.hasExpired)
	_, err := r.Table.findCoverage(keyRange, r.NowMs)
	return result, err
}

// hasExpired reports whether the row of event is outside the history of its key.
func (r Reader) hasExpired(event *retentionpb.Event) bool {
	covered, err := r.Table.findCoverage(GetKeyRange(event.Key), r.NowMs)
	return err != nil || !covered.retainsRow(&row{version: event.Version, timeMs: event.TimeMs})
}
