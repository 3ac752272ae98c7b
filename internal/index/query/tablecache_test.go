package query

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/index/bindings"
	"github.com/palisade-docs/quire/internal/index/generation"
)

func TestFrequentSearchesScanOnlyTheRecentChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keyCount, changesPerRound = 4000, 20
		s, set, version, nextKey := newServer(nil, nil), bindings.NewLoader(nil, 1).Finish(), uint64(1), 0
		enableTables(t, s)
		s.tables.scansPerTable = defaultScansPerTable
		// countScans overwrites changeCount keys before each search.
		countScans := func(searchCount, changeCount int) (scanCount int) {
			for range searchCount {
				version++
				changes := make([]bindings.Change, changeCount)
				for index := range changes {
					changes[index].Key, changes[index].Version, nextKey = fmt.Sprint(nextKey), version, (nextKey+1237)%keyCount
				}
				set = set.Apply(changes, version)
				overlay := s.tables.findOverlay(generation.Selector{Range: keyspace.FullRange}, set.GetView(version, keyspace.FullRange))
				if synctest.Wait(); overlay == nil {
					scanCount++
				} else if addedCount := overlay.GetAddedView().GetTotals().Count; addedCount > keyCount/rebuildDivisor {
					t.Fatalf("the search at version %d scans %d of %d keys beside the table", version, addedCount, keyCount)
				}
			}
			return scanCount
		}
		if scanCount := countScans(1, keyCount) + countScans(100, changesPerRound); scanCount != defaultScansPerTable {
			t.Errorf("%d searches had no table, expected %d", scanCount, defaultScansPerTable)
		}
		if scanCount := countScans(1, keyCount) + countScans(100, changesPerRound); scanCount != defaultScansPerTable {
			t.Errorf("%d searches had no table after all keys changed, expected %d", scanCount, defaultScansPerTable)
		}
		time.Sleep(3 * tableIdleInterval)
		if countScans(1, 0) != 1 {
			t.Error("an idle scope kept its table")
		}
	})
}
