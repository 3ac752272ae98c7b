package retention

import (
	"strings"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard/store"
)

// SumHistoryBytes sums the sizes of the retained values that writes at or below through have replaced. Unless
// nextStart is "", the sum covers only the keys below it.
func (r Reader) SumHistoryBytes(keyRange keyspace.Range, through keyspace.Version) (byteCount int64, nextStart string, err error) {
	var currentKey string
	var covered coverage
	var coverageErr error
	rowCount := 0
	err = r.visitRows(store.RowSelection{Range: keyRange, Through: through}, func(key string, next *row) string {
		if rowCount++; key != currentKey {
			if currentKey = strings.Clone(key); rowCount > maxQueryRowCount {
				nextStart = currentKey
				return keyspace.MaxBound
			}
			covered, coverageErr = r.Table.findCoverage(GetKeyRange(key), r.NowMs)
		}
		if coverageErr == nil && covered.retainsRow(next) && next.flags&flagPreviousErased == 0 {
			byteCount += object.GetUsage(next.previous.Descriptor).Bytes
		}
		return ""
	})
	return byteCount, nextStart, err
}
