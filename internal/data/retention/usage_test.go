package retention

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
	"github.com/palisade-docs/quire/internal/data/shard/store"
)

type countingRows struct {
	store.Rows
	rowCount int
}

func (r *countingRows) ScanRows(selection store.RowSelection, visit store.Visitor) error {
	return r.Rows.ScanRows(selection, func(entry object.Entry) string {
		r.rowCount++
		return visit(entry)
	})
}

// checkHistoryBytes compares SumHistoryBytes with a scan, and returns the number of rows that each has read.
func (m *model) checkHistoryBytes(cache *SumCache, prefix string, through keyspace.Version) (sumRowCount, scanRowCount int) {
	rows, keyRange := &countingRows{Rows: m.store.GetRows()}, keyspace.NewPrefixRange(prefix)
	reader := Reader{Store: m.store, Rows: rows, Table: &m.table, AppliedVersion: m.version, NowMs: m.version}
	var actual, expected int64
	m.requireNoError(reader.visitRows(store.RowSelection{Range: keyRange, Through: through}, func(key string, next *row) string {
		if covered, err := m.table.findCoverage(GetKeyRange(key), m.version); err == nil && covered.retainsRow(next) && next.flags&flagPreviousErased == 0 {
			expected += object.GetUsage(next.previous.Descriptor).Bytes
		}
		return ""
	}))
	scanRowCount = rows.rowCount
	for isFirst := true; isFirst || keyRange.Start != ""; isFirst = false {
		byteCount, nextStart, err := reader.SumHistoryBytes(cache, 0, keyRange, through)
		m.requireNoError(err)
		actual, keyRange.Start = actual+byteCount, nextStart
	}
	if actual != expected {
		m.Fatalf("%q has %d history bytes at version %d of %d, expected %d", prefix, actual, through, m.version, expected)
	}
	return rows.rowCount - scanRowCount, scanRowCount
}

func TestHistoryBytesEqualAScan(t *testing.T) {
	for seed := range uint64(9) {
		m, cache := newModel(t, seed), &SumCache{segmentRowCount: []int{0, 20, 300}[seed%3]}
		m.openStore(vfs.NewMem(), nil)
		for range 400 {
			switch m.applyRandomCommit(); m.random.IntN(60) {
			case 0:
				m.table.ReplaceRules(m.table.Encode())
			case 1, 2:
				m.table.erasures.addErasure(keyspace.NewErasure("a/hot", m.states[max(m.version, 9)-8]["a/hot"]), m.version)
			case 3, 4, 5, 6:
				m.sweepRows()
			}
			m.checkHistoryBytes(cache, m.choosePrefix(), min(m.version, 1+m.random.Uint64N(3*m.version)))
		}
		m.requireNoError(m.store.Close())
	}
}

func TestRepeatedHistoryBytesReadFewRowsDuringExpiry(t *testing.T) {
	m, cache := newModel(t, 1), &SumCache{}
	m.table.ReplaceRules(&retentionpb.Table{Rules: []*retentionpb.Rule{{DurationMs: 2000}}})
	m.hasFixedRules = true
	m.openStore(vfs.NewMem(), nil)
	defer m.store.Close()
	for range 2000 {
		m.applyRandomCommit()
	}
	var sumTotal, scanTotal int
	for range 100 {
		m.applyRandomCommit()
		sumRowCount, scanRowCount := m.checkHistoryBytes(cache, "", m.version)
		sumTotal, scanTotal = sumTotal+sumRowCount, scanTotal+scanRowCount
	}
	if sumTotal > scanTotal/16 {
		t.Errorf("the sums read %d rows, expected at most a sixteenth of %d", sumTotal, scanTotal)
	}
}
