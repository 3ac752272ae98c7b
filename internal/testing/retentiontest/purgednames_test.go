package retentiontest

import (
	"bytes"
	"context"
	"iter"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// purgeSecret puts, deletes and purges "t/purged/secret", and returns the version of the put.
func (f *fixture) purgeSecret(afterPut func()) quire.Version {
	version := f.putText("t/purged/secret", "body")
	afterPut()
	requireValue(f.client.Delete(f.Context(), "t/purged/secret"))
	requireValue(f.client.Purge(f.Context(), "t/purged/"))
	return version
}

func getFirstEvent(ctx context.Context, client *quire.Client, prefix string, after quire.Version) (quire.WatchEvent, error) {
	for event, err := range client.Watch(ctx, prefix, quire.AfterVersion(after)) {
		return event, err
	}
	panic("a watch has ended without an error")
}

func TestExportAtAnEarlierVersionNamesAPurgedKeyOnlyToAnOpenSnapshot(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		f.setRetention("t/", time.Hour)
		var snapshot *quire.Snapshot
		version := f.purgeSecret(func() { snapshot = requireValue(f.client.Snapshot(f.Context())) })
		defer snapshot.Close()
		findSecret := func(ctx context.Context, version quire.Version) (isFound bool, err error) {
			for page, err := range f.client.ExportHistory(ctx, version) {
				if err != nil || bytes.Contains(page, []byte("secret")) {
					return err == nil, err
				}
			}
			return false, nil
		}
		f.requireError(getError(findSecret(f.Context(), version)), quire.ErrSnapshotTooOld, "precedes the purge")
		if !requireValue(findSecret(snapshot.ShareWith(f.Context()), version)) {
			f.Error("the export for the open snapshot lacks the version of its object")
		}
		if requireValue(findSecret(f.Context(), f.putText("clock", ""))) {
			f.Error("the export at a later version has the purged key")
		}
	})
}

func TestResumedWatchAndChangesNameNoPurgedKey(t *testing.T) {
	runFixture(t, 3, func(f *fixture) {
		f.setRetention("t/", time.Hour)
		kept := f.putText("t/kept/a", "")
		version := f.purgeSecret(func() {})
		later := f.putText("t/purged/later", "")
		for index := range 3 {
			client := f.cluster.Connect(index)
			for _, prefix := range []string{"", "t/", "t/purged/", "t/purged/s"} {
				for _, after := range []quire.Version{version - 1, version} {
					f.requireError(getError(getFirstEvent(f.Context(), client, prefix, after)), quire.ErrJournalTruncated, "precedes the purge")
				}
			}
			for _, prefix := range []string{"t/", "t/purged/"} {
				f.requireError(getError(client.ListChanges(f.Context(), prefix, version)), quire.ErrSnapshotTooOld, "precedes the purge")
			}
			// A position before the purge is served up to the first purged write.
			for prefix, versions := range map[string][2]quire.Version{"": {kept - 1, kept}, "t/kept/": {kept - 1, kept}, "t/": {version + 1, later}} {
				if event := requireValue(getFirstEvent(f.Context(), client, prefix, versions[0])); event.Version != versions[1] {
					f.Errorf("the watch of %q has version %d, expected %d", prefix, event.Version, versions[1])
				}
			}
		}
	})
}

func TestOpenWatchOutlastsAPurge(t *testing.T) {
	for _, clusterVersion := range []release.ClusterVersion{release.ClusterVersion6, release.ClusterVersion7} {
		t.Run("", func(t *testing.T) {
			runFixtureAtClusterVersion(t, 3, clusterVersion, func(f *fixture) {
				getNext, stop := iter.Pull2(f.client.Watch(f.Context(), "t/", quire.AfterVersion(f.putText("clock", ""))))
				defer stop()
				requireVersion := func(expected quire.Version) {
					if event, err, _ := getNext(); err != nil || event.Version != expected {
						f.Fatalf("the watch has version %d and error %v, expected version %d", event.Version, err, expected)
					}
				}
				requireVersion(f.putText("t/first", ""))
				version := f.purgeSecret(func() {})
				requireVersion(version)
				requireVersion(version + 1)
			})
		})
	}
}

// With the default settings, the journal outlasts the sweep of the purged rows.
func TestWatchNamesNoPurgedKeyAfterTheSweep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{T: t, cluster: testcluster.Start(t, testcluster.Options{NodeCount: 1})}
		f.client = f.cluster.Connect()
		f.putText("clock", "")
		snapshot := requireValue(f.client.Snapshot(t.Context()))
		expiredContext := snapshot.ShareWith(t.Context())
		requireValue(0, snapshot.Close())
		version := f.purgeSecret(func() {})
		time.Sleep(9 * time.Minute)
		for _, ctx := range []context.Context{t.Context(), expiredContext} {
			f.requireError(getError(getFirstEvent(ctx, f.client, "t/", version)), quire.ErrJournalTruncated, "precedes the purge")
		}
	})
}
