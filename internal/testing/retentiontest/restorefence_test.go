package retentiontest

import (
	"testing"
	"time"

	"github.com/palisade-docs/quire"
)

func TestObjectThatARestoreReplacedOutlastsTheErasureOfItsSuccessor(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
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
		// The S3 gateway of release 0.5.0 sends this request.
		requireValue(f.client.Begin(quire.AtSnapshot(restored-1)).Get(ctx, "b/a"))
	})
}
