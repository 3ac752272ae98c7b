package builder_test

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
)

func TestRebuildFinishesWhileDocumentsAreOverwritten(t *testing.T) {
	runWithEachSlotCount(t, func(f *fixture) {
		f.putSlowDocuments(1)
		f.waitUntilFollowing(0)
		f.requireNoError(f.client.RebuildIndexes(f.t.Context()))
		const revisionCount, overwriteInterval = 10, longTextDuration * 4 / 5
		for revision := range revisionCount {
			time.Sleep(overwriteInterval)
			f.commit(func(tx *quire.Tx) { tx.Put("acme/0", buildSlowDocument(1+revision)) })
		}
		if status := f.getStatus()[0]; status.State != "following" {
			f.t.Errorf("status %+v after %d overwrites, expected the state following", status, revisionCount)
		}
		f.expectBudgetCount("acme/", 0, 1)
		version := f.commit(func(tx *quire.Tx) { tx.Put("acme/restored", buildSlowDocument(1)) })
		time.Sleep(5 * longTextDuration)
		f.expectBudgetCount("", version, 2)
	})
}

func TestRebuildDoesNotWaitForDeletedDocuments(t *testing.T) {
	runWithEachSlotCount(t, func(f *fixture) {
		f.putSlowDocuments(1)
		time.Sleep(2 * longTextDuration)
		f.requireNoError(f.client.RebuildIndexes(f.t.Context()))
		time.Sleep(longTextDuration / 2)
		f.commit(func(tx *quire.Tx) {
			for index := range slowDocumentCount {
				tx.Put(fmt.Sprint("acme/deleted/", index), buildSlowDocument(1+index))
			}
		})
		time.Sleep(time.Second)
		version := f.commit(func(tx *quire.Tx) { tx.DeletePrefix("acme/deleted/") })
		time.Sleep(6 * longTextDuration)
		f.expectBudgetCount("", version, 1)
		if status := f.getStatus()[0]; status.State != "following" || status.TokenizedCount != 2 || status.Text.Through < version {
			f.t.Errorf("status %+v, expected the state following, acme/0 tokenized twice, and complete text through version %d", status, version)
		}
	})
}

// runWithEachSlotCount runs test with slowSpillOptions and 1, 2 and 4 extraction slots for a tenant.
// It is not parallel, since those follow from GOMAXPROCS.
func runWithEachSlotCount(t *testing.T, test func(f *fixture)) {
	processorCounts := []int{16, 8, 32}
	if testing.Short() {
		processorCounts = processorCounts[:1]
	}
	for _, processorCount := range processorCounts {
		t.Run(fmt.Sprint("GOMAXPROCS=", processorCount), func(t *testing.T) {
			defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(processorCount))
			runSerialClusterTest(t, slowSpillOptions, test)
		})
	}
}
