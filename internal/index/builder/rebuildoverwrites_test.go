package builder_test

import (
	"testing"
	"time"

	"github.com/palisade-docs/quire"
)

func TestRebuildFinishesWhileDocumentsAreOverwritten(t *testing.T) {
	runClusterTest(t, slowSpillOptions, func(f *fixture) {
		f.putSlowDocuments(1)
		f.waitUntilFollowing(0)
		f.requireNoError(f.client.RebuildIndexes(f.t.Context()))
		// overwriteInterval exceeds the duration of an extraction, so one extraction slot accumulates no backlog.
		const revisionCount, overwriteInterval = 10, longTextDuration * 3 / 2
		for revision := range revisionCount {
			time.Sleep(overwriteInterval)
			f.commit(func(tx *quire.Tx) { tx.Put("acme/0", buildSlowDocument(1+revision)) })
		}
		if status := f.getStatus()[0]; status.State != "following" {
			f.t.Errorf("status %+v after %d overwrites, expected the state following", status, revisionCount)
		}
	})
}
