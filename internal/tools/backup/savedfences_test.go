package backup

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// beginUnrecordedRestore writes one object under a fence, as release 0.5.0 does.
func (f *tenantFixture) beginUnrecordedRestore() {
	point, err := newTestStore(f.options.FS).selectPoint(f.options)
	requireNoError(f, err)
	client := f.cluster.Connect()
	client.IgnoreRestoreFences()
	requireNoError(f, discardResult(client.BeginRestoreFence(f.Context(), "acme/", fmt.Sprintf("%d %s %x", point.version, client.GetClusterID(), hashKey("acme/")))))
	requireNoError(f, discardResult(client.Put(f.Context(), "acme/first", []byte("partial"))))
}

func TestUnfinishedPrefixRestoreStaysFencedInARestoredCluster(t *testing.T) {
	for _, origin := range []string{"log", "snapshot", "audit_log", "cluster_map"} {
		t.Run(origin, func(t *testing.T) {
			runWithTenantBackup(t, func(f *tenantFixture) {
				saved, followed, prefixOptions := describeTree(f.T, f.other, "acme/"), newOptions(f.options.FS), f.getPrefixOptions()
				followed.Directory, prefixOptions.CanOverwrite = "/backups/followed", true
				if f.deleteTenant(); origin == "audit_log" {
					setRetention(f.T, f.other, "")
				}
				if strings.HasSuffix(origin, "log") {
					running := startFollower(f.T, f.cluster.Connect(), followed)
					running.waitUntilCurrent()
					requireNoError(f, running.stopFollowing())
				}
				if origin == "log" || origin == "snapshot" {
					f.interruptRestore(prefixOptions)
				} else {
					f.beginUnrecordedRestore()
				}
				f.putObject("globex/key", "body")
				running := startFollower(f.T, f.cluster.Connect(), followed)
				running.waitUntilCurrent()
				requireNoError(f, running.stopFollowing())

				var warnings string
				followed.Warn = func(message string) { warnings += message }
				if requireNoError(f, discardResult(Verify(f.Context(), followed))); !strings.Contains(warnings, `"acme/" was unfinished`) {
					f.Errorf("Verify warned %q, expected the unfinished restore", warnings)
				}
				partial := followed
				partial.Prefix, partial.Into = "acme/", "copy/"
				requireError(f, f.runRestore(partial), ErrPartialState)
				partial.Prefix = "globex/"
				requireNoError(f, f.runRestore(partial))

				destination := testcluster.Start(f.T, testcluster.Options{NodeCount: 1})
				service, _ := connectWithTokenOptions(f.T, destination, quire.TokenOptions{})
				requireNoError(f, discardResult(Restore(f.Context(), service, followed)))
				other := destination.Connect()
				requireFenced(f.T, other, "acme/", true)
				requireFenced(f.T, other, "globex/", false)
				requireNoError(f, discardResult(Restore(f.Context(), service, prefixOptions)))
				requireTree(f.T, other, "acme/", saved)
			})
		})
	}
}

func TestSnapshotEndsARecordWithoutAFence(t *testing.T) {
	runWithTenantBackup(t, func(f *tenantFixture) {
		f.deleteTenant()
		f.interruptRestore(f.getPrefixOptions())
		requireNoError(f, discardResult(f.other.EndRestoreFence(f.Context(), "acme/", "")))
		f.saveBackup()
		destination := testcluster.Start(f.T, testcluster.Options{NodeCount: 1})
		requireNoError(f, discardResult(Restore(f.Context(), destination.Connect(), f.options)))
		requireFenced(f.T, destination.Connect(), "acme/", false)
	})
}

func TestVersionsWithinAPrefixRestoreStayRefused(t *testing.T) {
	for _, hasRecord := range []bool{true, false} {
		runWithTenantBackup(t, func(f *tenantFixture) {
			setRetention(f.T, f.other, "acme/")
			intactVersion, err := readVersion(f.Context(), f.other)
			requireNoError(f, err)
			if f.deleteTenant(); hasRecord {
				f.interruptRestore(f.getPrefixOptions())
			} else {
				f.beginUnrecordedRestore()
			}
			partialVersion, err := readVersion(f.Context(), f.other)
			requireNoError(f, err)
			if time.Sleep(time.Second); hasRecord {
				requireNoError(f, f.runRestore(f.getPrefixOptions()))
			} else {
				f.putObject("globex/key", "body")
				requireNoError(f, discardResult(f.other.EndRestoreFence(f.Context(), "acme/", "")))
			}
			requireRefusal := func(client *quire.Client) {
				f.Helper()
				for version, expected := range map[quire.Version]error{intactVersion: nil, partialVersion: quire.ErrSnapshotTooOld} {
					requireError(f, discardResult(client.GetUsage(f.Context(), "acme/", version)), expected)
					snapshot, err := client.SnapshotAt(f.Context(), version)
					if err == nil {
						_, err = snapshot.List(f.Context(), "acme/")
						requireNoError(f, snapshot.Close())
					}
					requireError(f, err, expected)
				}
			}
			requireRefusal(f.other)
			f.saveBackup()
			destination := testcluster.Start(f.T, testcluster.Options{NodeCount: 1, HasInitialGap: true})
			requireNoError(f, discardResult(Restore(f.Context(), destination.Connect(), f.options)))
			requireRefusal(destination.Connect())
			for index := range 40 {
				requireNoError(f, discardResult(f.other.BeginRestoreFence(f.Context(), fmt.Sprint(index, "/"), "source")))
				requireNoError(f, discardResult(f.other.EndRestoreFence(f.Context(), fmt.Sprint(index, "/"), "source")))
			}
			requireRefusal(f.other)
		})
	}
}

func TestTimeBeforeAPrefixRestoreStaysReadableInARestoredCluster(t *testing.T) {
	runWithTenantBackup(t, func(f *tenantFixture) {
		setRetention(f.T, f.other, "acme/")
		f.changeTenant()
		time.Sleep(time.Second)
		instant, options := time.Now(), f.getPrefixOptions()
		time.Sleep(time.Second)
		options.CanOverwrite = true
		requireNoError(f, f.runRestore(options))
		f.saveBackup()
		destination := testcluster.Start(f.T, testcluster.Options{NodeCount: 1, HasInitialGap: true})
		requireNoError(f, discardResult(Restore(f.Context(), destination.Connect(), f.options)))
		client := destination.Connect()
		version, err := client.ResolveTime(f.Context(), "acme/", instant)
		requireNoError(f, err)
		snapshot, err := client.SnapshotAt(f.Context(), version)
		requireNoError(f, err)
		defer snapshot.Close()
		listing, err := snapshot.List(f.Context(), "acme/")
		if err != nil || len(listing.Entries) != 2 || listing.Entries[1].Key != "acme/new" {
			f.Fatalf("the listing is %+v with error %v, expected acme/first and acme/new", listing, err)
		}
	})
}
