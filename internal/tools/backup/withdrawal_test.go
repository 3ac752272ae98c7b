package backup

import (
	"errors"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire"
)

// saveSnapshotsWithALog returns the versions of two snapshots, and of a commit between them.
func saveSnapshotsWithALog(t *testing.T) (files testStore, first, logged, latest quire.Version) {
	source, files := startEmptyCluster(t, 1), newTestStore(vfs.NewMem())
	first = putNotes(t, source, "a/", 1).Version
	running := startFollower(t, source, newOptions(files.fs))
	running.waitUntilCurrent()
	logged = putNotes(t, source, "a/", 2).Version
	requireNoError(t, running.stopFollowing())
	latest = putNotes(t, source, "a/", 3).Version
	requireNoError(t, discardResult(Create(t.Context(), source, newUpdateOptions(files.fs))))
	return files, first, logged, latest
}

func TestRestoreThatOverlapsAPruneHasItsFilesOrWritesNothing(t *testing.T) {
	for _, isLogged := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			files, version, logged, latest := saveSnapshotsWithALog(t)
			if isLogged {
				version = logged
			}
			destination := startEmptyCluster(t, 1)
			r := &restorer{store: files.store, options: newOptions(files.fs), client: destination}
			r.options.Version = version
			var err error
			r.point, err = r.selectPoint(r.options)
			requireNoError(t, err)
			// The restore has selected its version before the prune, and holds it once the prune removes the log.
			loadState := sync.OnceValue(func() error {
				r.holdVersion(r.generateHoldName(false))
				defer func() { r.scratch.removeFiles(r.options.Warn) }()
				return r.loadVerifiedState(t.Context())
			})
			pruneToCount(t, observeOperations(files.fs, func(op errorfs.Op) error {
				if op.Kind == errorfs.OpRemove && strings.Contains(op.Path, logName+"/") {
					_ = loadState()
				}
				return nil
			}), 1)
			requireVersions(t, files.fs, latest)
			requireError(t, loadState(), ErrVersionNotRetained)
		})
	}
}

func TestPruneCompletesOrUndoesAnInterruptedWithdrawal(t *testing.T) {
	for _, isHeld := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			files, first, logged, latest := saveSnapshotsWithALog(t)
			requireNoError(t, files.Rename(formatEarlierManifestName(first), formatWithdrawnName(first)))
			if isHeld {
				requireNoError(t, files.writeFile(formatHoldPrefix(first)+"cluster", nil))
			}
			options := newOptions(files.fs)
			options.Version = first
			requireNoError(t, discardResult(Prune(t.Context(), options)))
			if isHeld {
				requireVersions(t, files.fs, first, latest)
				requireNoError(t, verifyVersion(t, files.fs, logged))
				return
			}
			names, listErr := files.List("")
			segments, err := files.listSegments()
			if err = errors.Join(listErr, err); err != nil || len(listWithdrawnVersions(names)) > 0 || len(segments) > 0 {
				t.Fatalf("the backup has %q and the segments %v with error %v, expected nothing of version %d", names, segments, err, first)
			}
		})
	}
}

func TestLateDeleteOfAManifestRemovesNoHeldSnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files, first, logged, latest := saveSnapshotsWithALog(t)
		u := &updater{store: store{Storage: &remoteDirectory{Storage: files.Storage}}, options: newOptions(files.fs)}
		u.options.KeepCount = 1
		pruneRemote := func() {
			m, err := u.readLatestManifest()
			requireNoError(t, err)
			requireNoError(t, u.newPruner(m).pruneFiles(t.Context()))
		}
		holdName := formatHoldPrefix(first) + "cluster"
		requireNoError(t, errors.Join(files.Rename(formatEarlierManifestName(first), formatWithdrawnName(first)), files.writeFile(holdName, nil)))
		pruneRemote()
		pruneRemote()
		// The first DELETE of the rename arrives now.
		requireNoError(t, files.Remove(formatEarlierManifestName(first)))
		pruneRemote()
		requireNoError(t, verifyVersion(t, files.fs, logged))

		requireNoError(t, files.Remove(holdName))
		pruneRemote()
		requireVersions(t, files.fs, latest)
		if names, err := files.List(""); err != nil || len(listWithdrawnVersions(names)) > 0 {
			t.Fatalf("the backup has %q with error %v, expected nothing of version %d", names, err, first)
		}
	})
}
