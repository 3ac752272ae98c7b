package retentiontest

import (
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/release"
)

func TestObjectThatARestoreReplacedOutlastsTheErasureOfItsSuccessor(t *testing.T) {
	for _, clusterVersion := range []release.ClusterVersion{release.ClusterVersion6, release.ClusterVersion7} {
		t.Run("", func(t *testing.T) { checkReplacedObjectAfterErasure(t, clusterVersion) })
	}
}

func checkReplacedObjectAfterErasure(t *testing.T, clusterVersion release.ClusterVersion) {
	runFixtureAtClusterVersion(t, 1, clusterVersion, func(f *fixture) {
		ctx, restorer := f.Context(), f.cluster.Connect()
		restorer.IgnoreRestoreFences()
		f.enableVersioning("b/", time.Hour)
		f.putText("b/a", "replaced")
		requireValue(f.client.BeginRestoreFence(ctx, "b/", "backup"))
		restored := requireValue(restorer.Put(ctx, "b/a", []byte("restored"))).Version
		requireValue(f.client.EndRestoreFence(ctx, "b/", "backup"))
		f.putText("b/a", "new")
		requireValue(0, f.eraseVersion("b/a", restored))
		f.passReadWindow()
		// The S3 gateway of release 0.5.0 sends these requests.
		var oldest quire.ObjectVersion
		for listed, err := range f.client.ScanVersions(ctx, quire.VersionScan{Key: "b/a"}) {
			oldest = requireValue(listed, err)
		}
		if found := requireValue(f.client.Begin(quire.AtSnapshot(oldest.LastVersion)).Get(ctx, "b/a")); string(found.Body) != "replaced" {
			f.Errorf("the oldest version has the body %q, expected the replaced one", found.Body)
		}
	})
}
