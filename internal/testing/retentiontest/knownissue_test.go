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

func TestKnownIssueVersioningFromBeforeTheUpgradeExtendsEarlierHistory(t *testing.T) {
	knownissue.ExpectFailure(t, "expected its expiry after 5 minutes")
	runFixtureAtClusterVersion(t, 1, release.ClusterVersion6, func(f *fixture) {
		f.setRetention("b/", 5*time.Minute)
		version := f.putText("b/a", "replaced")
		f.putText("b/a", "current")
		time.Sleep(time.Second)
		f.enableVersioning("b/", 24*time.Hour)
		f.upgradeAndFinalize()
		time.Sleep(10 * time.Minute)
		if found, err := f.readTree(f.client, "b/", version); err == nil {
			f.Fatalf("the version has the objects %q, expected its expiry after 5 minutes", found)
		}
	})
}
