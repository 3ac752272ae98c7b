package publicapi_test

import (
	"errors"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestUnfinishedRestoreIsUnavailableOverHTTP(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		_, err := f.root.BeginRestoreFence(f.Context(), "acme/", "backup")
		f.requireNoError(err)
		for _, method := range []string{http.MethodGet, http.MethodHead, http.MethodPut, http.MethodDelete} {
			f.expectStatus(http.StatusServiceUnavailable, method, "/v1/objects/acme/absent", "")
		}
		f.expectStatus(http.StatusNotFound, http.MethodGet, "/v1/objects/other/absent", "")
		_, err = f.root.EndRestoreFence(f.Context(), "acme/", "backup")
		f.requireNoError(err)
		f.expectStatus(http.StatusNotFound, http.MethodGet, "/v1/objects/acme/absent", "")
	})
}

func TestOnlyAWholeRestoreRefusesChangesOfPolicies(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		for prefix, expectedStatus := range map[string]int{"": http.StatusServiceUnavailable, "acme/": http.StatusOK} {
			_, err := f.root.BeginRestoreFence(f.Context(), prefix, "backup")
			f.requireNoError(err)
			for method, body := range map[string]string{
				"HistoryService/PurgeHistory": `{"prefix": "acme/"}`, "HistoryService/SetRetention": `{"prefix": "acme/"}`, "UsageService/SetQuota": `{"quota": {"prefix": "acme/"}}`,
			} {
				f.expectStatus(expectedStatus, http.MethodPost, "/quire.v1."+method, body, "Content-Type: application/json")
			}
			_, err = f.root.EndRestoreFence(f.Context(), prefix, "backup")
			f.requireNoError(err)
		}
	})
}

func runAtClusterVersion(t *testing.T, clusterVersion release.ClusterVersion, test func(*fixture)) {
	setVersion := func(_ int, config *node.Config) { config.InitialClusterVersion = clusterVersion }
	runWithCluster(t, testcluster.Options{NodeCount: 1, ConfigureNode: setVersion}, test)
}

func TestSnapshotWithinAnEndedRestoreReadsNoPartOfIt(t *testing.T) {
	checkSnapshotWithinRestore(t, release.ClusterVersion6, nil)
	checkSnapshotWithinRestore(t, release.ClusterVersion7, quire.ErrSnapshotTooOld)
}

// checkSnapshotWithinRestore expects replacedErr for the object that the commit after the snapshot replaces.
func checkSnapshotWithinRestore(t *testing.T, clusterVersion release.ClusterVersion, replacedErr error) {
	runAtClusterVersion(t, clusterVersion, func(f *fixture) {
		ctx, restorer := f.Context(), f.cluster.Connect()
		restorer.IgnoreRestoreFences()
		f.putText("acme/second", "replaced")
		_, err := f.root.BeginRestoreFence(ctx, "acme/", "backup")
		f.requireNoError(err)
		written, err := restorer.Put(ctx, "acme/first", []byte("restored"))
		f.requireNoError(err)
		tx := f.root.Begin()
		_, err = tx.GetSnapshot(ctx)
		f.requireNoError(err)
		_, err = restorer.Put(ctx, "acme/second", []byte("restored"))
		f.requireNoError(err)
		_, err = f.root.EndRestoreFence(ctx, "acme/", "backup")
		f.requireNoError(err)
		_, err = tx.Get(ctx, "acme/second")
		f.expectError("the get of a transaction", err, quire.ErrSnapshotTooOld)
		// A retry of Transact and a client of release 0.5.0 send the same request.
		given := f.root.Begin(quire.AtSnapshot(written.Version))
		_, err = given.Get(ctx, "acme/second")
		f.expectError("the get of a replaced object", err, replacedErr)
		_, err = given.Get(ctx, "acme/first")
		f.expectError("the get of a restored object after that of a replaced one", err, quire.ErrSnapshotTooOld)
		_, err = f.root.ReadAt(ctx, written.Version, quire.Reads{Stats: []string{"acme/first", "acme/second"}})
		f.expectError("the read of two keys", err, quire.ErrSnapshotTooOld)
		_, err = f.root.ReadAt(ctx, written.Version, quire.Reads{Stats: []string{"acme/first"}})
		f.requireNoError(err)
	})
}

func TestSingleGetWithinAnEndedRestoreFindsOnlyAListedVersion(t *testing.T) {
	for name, test := range map[string]struct {
		clusterVersion release.ClusterVersion
		isRetainedLate bool
		// replacedErr is that of acme/2 at the version before its restored object.
		replacedErr error
	}{
		"finalized":                {release.ClusterVersion7, false, quire.ErrSnapshotTooOld},
		"before the finalization":  {release.ClusterVersion6, false, nil},
		"history begins within it": {release.ClusterVersion7, true, nil},
	} {
		t.Run(name, func(t *testing.T) {
			runAtClusterVersion(t, test.clusterVersion, func(f *fixture) {
				ctx, restorer := f.Context(), f.cluster.Connect()
				restorer.IgnoreRestoreFences()
				keys := []string{"acme/0", "acme/1", "acme/2", "acme/3"}
				for _, key := range keys {
					f.putText(key, "replaced")
				}
				setRetention := func(isDue bool) {
					if isDue {
						_, err := f.root.SetRetention(ctx, "acme/", time.Hour)
						f.requireNoError(err)
					}
				}
				setRetention(!test.isRetainedLate)
				_, err := f.root.BeginRestoreFence(ctx, "acme/", "backup")
				f.requireNoError(err)
				setRetention(test.isRetainedLate)
				var versions []quire.Version
				for _, key := range keys {
					written, err := restorer.Put(ctx, key, []byte("restored"))
					f.requireNoError(err)
					versions = append(versions, written.Version)
				}
				_, err = f.root.EndRestoreFence(ctx, "acme/", "backup")
				f.requireNoError(err)
				f.putText("clock", "")
				time.Sleep(5 * time.Minute)
				// versions[1] is the write of acme/1, and the last state of the replaced acme/2.
				for index, expected := range []error{quire.ErrSnapshotTooOld, nil, test.replacedErr, quire.ErrSnapshotTooOld} {
					_, readErr := f.root.ReadAt(ctx, versions[1], quire.Reads{Gets: keys[index : index+1]})
					_, revertErr := f.root.Revert(ctx, keys[index], versions[1], quire.RevertInto("copy/"+keys[index]))
					if !errors.Is(readErr, expected) || !errors.Is(revertErr, expected) {
						f.Errorf("the get of %s returned %v, and its revert %v, expected %v", keys[index], readErr, revertErr, expected)
					}
				}
				var bodies []string
				for listed, err := range f.root.ScanVersions(ctx, quire.VersionScan{Key: keys[2]}) {
					f.requireNoError(err)
					results, err := f.root.ReadAt(ctx, listed.LastVersion, quire.Reads{Gets: keys[2:3]})
					f.requireNoError(err)
					bodies = append(bodies, string(results.Gets[0].Body))
				}
				if !slices.Equal(bodies, []string{"restored", "replaced"}) {
					f.Errorf("the last versions of %s have the bodies %q, expected the restored and the replaced one", keys[2], bodies)
				}
			})
		})
	}
}
