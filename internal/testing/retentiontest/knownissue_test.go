package retentiontest

import (
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
)

func TestKnownIssuePurgeEndsAReadOfARetainedVersionBeforeTheUpgradeIsFinalized(t *testing.T) {
	knownissue.ExpectFailure(t, "precedes the purge")
	runFixtureAtClusterVersion(t, 1, release.BaseClusterVersion, func(f *fixture) {
		f.cluster.Stop(0)
		f.cluster.Restart(0)
		f.cluster.WaitUntilHealthy(time.Minute)
		f.setRetention("b/", time.Hour)
		purged := f.putText("b/a", "old")
		f.putText("b/a", "new")
		f.passReadWindow()
		snapshot := requireValue(f.client.SnapshotAt(f.Context(), purged))
		defer snapshot.Close()
		requireValue(f.client.Purge(f.Context(), "b/"))
		if _, err := snapshot.Get(f.Context(), "b/a"); err != nil {
			f.Fatal(err)
		}
	})
}
