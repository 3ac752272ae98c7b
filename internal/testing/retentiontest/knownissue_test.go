package retentiontest

import (
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
)

func TestKnownIssueReadWithoutAHistorySnapshotSeesAnErasedObject(t *testing.T) {
	knownissue.ExpectFailure(t, "the erased object is readable")
	runFixture(t, 1, func(f *fixture) {
		f.enableVersioning("b/", time.Hour)
		erased := f.putText("b/a", "erased")
		f.replaceVersion(erased, "new")
		if _, err := f.client.Begin(quire.AtSnapshot(erased)).Get(f.Context(), "b/a"); err == nil {
			f.Fatal("the erased object is readable")
		}
	})
}

func TestKnownIssuePurgeEndsAReadOfARetainedVersionBeforeTheUpgradeIsFinalized(t *testing.T) {
	knownissue.ExpectFailure(t, "precedes the purge")
	runFixtureOnRelease(t, 1, release.Support{Release: "0.5.0", Min: release.BaseClusterVersion, Max: release.BaseClusterVersion}, func(f *fixture) {
		f.support = release.GetSupport()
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
