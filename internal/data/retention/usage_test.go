package retention

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard/store"
)

// checkHistoryBytes compares SumHistoryBytes with a scan.
func (m *model) checkHistoryBytes(prefix string, through keyspace.Version) {
	keyRange := keyspace.NewPrefixRange(prefix)
	reader := Reader{Store: m.store, Rows: m.store.GetRows(), Table: &m.table, AppliedVersion: m.version, NowMs: m.version, HistorySnapshot: through}
	var actual, expected int64
	m.requireNoError(reader.visitRows(store.RowSelection{Range: keyRange, Through: through}, func(key string, next *row) string {
		if covered, err := m.table.findCoverage(GetKeyRange(key), m.version); err == nil && covered.retainsRow(next) && next.flags&flagPreviousErased == 0 {
			expected += object.GetUsage(next.previous.Descriptor).Bytes
		}
		return ""
	}))
	for isFirst := true; isFirst || keyRange.Start != ""; isFirst = false {
		byteCount, nextStart, err := reader.SumHistoryBytes(keyRange, through)
		m.requireNoError(err)
		actual, keyRange.Start = actual+byteCount, nextStart
	}
	if actual != expected {
		m.Fatalf("%q has %d history bytes at version %d of %d, expected %d", prefix, actual, through, m.version, expected)
	}
}

func TestHistoryBytesEqualAScan(t *testing.T) {
	for seed := range uint64(9) {
		m := newModel(t, seed)
		m.openStore(vfs.NewMem(), nil)
		for range 400 {
			switch m.applyRandomCommit(); m.random.IntN(60) {
			case 0:
				m.table.ReplaceRules(m.table.Encode())
			case 1, 2:
				m.table.erasures.addErasure(keyspace.NewErasure("a/hot", m.states[max(m.version, 9)-8]["a/hot"]), Horizon{Version: m.version, TimeMs: m.version})
			case 3, 4, 5, 6:
				m.sweepRows()
			case 7:
				for index := range maxErasedRangeCount {
					m.table.erasures.addErasure(keyspace.NewErasure(fmt.Sprint("b/", index), 1), Horizon{Version: m.version, TimeMs: m.version})
				}
				m.table.erasures.addErasure(keyspace.NewErasure("a/hot", m.states[max(m.version, 9)-8]["a/hot"]), Horizon{Version: m.version, TimeMs: m.version})
				m.checkHistoryBytes("", m.version)
				m.table.erasures.removeErasures(func(erasure keyspace.Erasure, _ erasureState) bool { return erasure.Name != "a/hot" })
			}
			m.checkHistoryBytes(m.choosePrefix(), min(m.version, 1+m.random.Uint64N(3*m.version)))
		}
		m.requireNoError(m.store.Close())
	}
}
