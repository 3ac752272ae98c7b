package retentiontest

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// The replica applies several overwrites between the gateway's snapshot and its query.
func TestVersionsOfAKeyWithoutARetentionOutlastAConcurrentOverwrite(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const voterIndex, gatewayIndex, key = 0, 2, "t/a"
		cluster := testcluster.Start(t, testcluster.Options{
			NodeCount: 3, Init: quire.InitOptions{FaultTolerance: new(0)},
			ConfigureNode: func(index int, config *node.Config) { config.Role = []string{"voter", "storage", "gateway"}[index] },
		})
		writer, reader := cluster.Connect(voterIndex), cluster.Connect(gatewayIndex)
		requireValue(writer.Put(t.Context(), key, []byte("body")))
		cluster.Network.SetSendDelay(cluster.GetAddress(gatewayIndex), 40*time.Millisecond)
		tasks := lifetime.NewGroup()
		defer tasks.Stop()
		tasks.Start(func(ctx context.Context) {
			for lifetime.Sleep(ctx, 5*time.Millisecond) {
				if _, err := writer.Put(ctx, key, []byte("body")); err != nil && ctx.Err() == nil {
					t.Error(err)
				}
			}
		})
		for range 5 {
			(&fixture{T: t}).requireWrites(reader.ListVersions(t.Context(), key), key+"=4")
		}
	})
}

func TestScanBeforeAPurgeOmitsNoKeyThatAlwaysExisted(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		f.setRetention("b/", time.Hour)
		f.putText("b/kept/unchanged", "1")
		f.putText("b/kept/deleted", "1")
		snapshot := f.putText("b/overwritten", "1")
		f.putText("b/overwritten", "22")
		requireValue(f.client.Delete(f.Context(), "b/kept/deleted"))
		requireValue(f.client.Purge(f.Context(), "b/"))
		f.putText("b/kept/created", "1")
		// The second iteration follows the sweep of the purged rows.
		for range 2 {
			for _, scan := range []quire.VersionScan{{Prefix: "b/"}, {Prefix: "b/kept/"}, {Key: "b/kept/deleted"}} {
				var lastErr error
				scan.Snapshot = snapshot
				for _, err := range f.client.ScanVersions(f.Context(), scan) {
					lastErr = err
				}
				f.requireError(lastErr, quire.ErrSnapshotTooOld, `"b/"`)
			}
			f.requireScan(quire.VersionScan{Key: "b/kept/unchanged", Snapshot: snapshot}, "b/kept/u=1")
			f.requireScan(quire.VersionScan{Prefix: "b/"}, "b/kept/c=1", "b/kept/u=1", "b/overwr=2")
			f.passReadWindow()
			time.Sleep(5 * time.Minute)
		}
	})
}
