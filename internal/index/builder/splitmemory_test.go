package builder_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// searchDuringSplit splits a partition whose keys fit in memory only once. It calls write before each search.
// Opening an index file takes openDelay.
func searchDuringSplit(t *testing.T, openDelay time.Duration, write func(*fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		options := testcluster.Options{NodeCount: 1, Init: quire.InitOptions{MaxIndexPartitionObjects: 2800}, ConfigureNode: func(_ int, config *node.Config) {
			config.MemoryBytes = 8 << 20
			config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpOpen && strings.HasPrefix(operation.Path, indexPath) {
					time.Sleep(openDelay)
				}
				return nil
			}))
		}}
		f := &fixture{Cluster: testcluster.Start(t, options), t: t}
		f.client = f.Connect()
		f.putLongKeys(6)
		for range 300 {
			time.Sleep(100 * time.Millisecond)
			write(f)
			if _, _, err := f.searchAll(quire.MatchPrefix("acorn/"), quire.WithMaxWait(10*time.Millisecond)); err != nil {
				t.Fatalf("a search during the split failed: %v", err)
			}
		}
		if partitions := f.getStatus(); len(partitions) != 2 {
			t.Fatalf("the partitions are %+v, expected 2", partitions)
		}
		f.checkIndexes()
	})
}

func TestSplitWithoutMemoryForTwoCopiesKeepsAnswering(t *testing.T) {
	for _, openDelay := range []time.Duration{0, 200 * time.Millisecond} {
		t.Run(openDelay.String(), func(t *testing.T) { searchDuringSplit(t, openDelay, func(*fixture) {}) })
	}
}

// Each commit makes the successors copy most of the pages that they share, so that both copies are paged.
func TestSplitUnderWritesWithoutMemoryForTwoCopiesKeepsAnswering(t *testing.T) {
	remainingCount := 50
	searchDuringSplit(t, 0, func(f *fixture) {
		if remainingCount--; remainingCount < 0 {
			return
		}
		f.commit(func(tx *quire.Tx) {
			for index := 0; index < 3000; index += 17 {
				tx.Put(fmt.Sprintf("acme/long/%d/%d%s", index/500, index%500, strings.Repeat("k", 900)), nil)
			}
		})
	})
}
