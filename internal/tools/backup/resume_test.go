package backup

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestRestoreResumesAfterAnUpdateAtTheSameVersion(t *testing.T) {
	for name, isHeld := range map[string]bool{"held": true, "read_only_backup": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				source, destination, files := startLoadedCluster(t), startEmptyCluster(t, 1), newTestStore(vfs.NewMem())
				updateWithNewToken := func() {
					_, err := source.CreateToken(t.Context(), quire.TokenOptions{})
					requireNoError(t, err)
					_, err = Create(t.Context(), source, newUpdateOptions(files.fs))
					requireNoError(t, err)
				}
				updateWithNewToken()
				restored, err := files.readManifest(nil)
				requireNoError(t, err)
				if interruptRestore(t, destination, files.fs); !isHeld {
					names, err := files.fs.List(testDirectory)
					requireNoError(t, err)
					requireNoError(t, files.fs.Remove(files.getPath(findHoldName(names, restored.version))))
				}
				if updateWithNewToken(); isHeld {
					requireNoError(t, files.verifyFiles(t.Context(), restored, newOptions(files.fs)))
				}
				_, err = Restore(t.Context(), destination, newOptions(files.fs))
				requireNoError(t, err)
				requireSameObjects(t, destination, source)
			})
		})
	}
}

func TestRootFinishesARestoreWithoutImportState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, cluster, options := startEmptyCluster(t, 1), testcluster.Start(t, testcluster.Options{NodeCount: 1}), newOptions(vfs.NewMem())
		requireNoError(t, putWithID(t, source, "id"))
		_, err := Create(t.Context(), source, options)
		requireNoError(t, err)
		m, err := newTestStore(options.FS).readManifest(nil)
		requireNoError(t, err)
		root := cluster.Connect()
		service, _ := connectWithTokenOptions(t, cluster, quire.TokenOptions{})
		// A restore of release 0.3.0 leaves only its marker.
		_, err = root.Put(t.Context(), m.formatLegacyMarkerKey(), nil)
		requireNoError(t, err)
		_, err = Restore(t.Context(), service, options)
		requireError(t, err, quire.ErrPermissionDenied)
		_, err = Restore(t.Context(), root, options)
		requireNoError(t, err)
		requireSameObjects(t, root, source)
		if outcome, err := root.GetOutcome(t.Context(), "id"); !outcome.Committed {
			t.Fatalf("the outcome is %+v with error %v, expected a commit", outcome, err)
		}
	})
}

func TestOverwrittenKeyDoesNotHideDeletesInItsPack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, fs, _ := createBackup(t)
		destination := startEmptyCluster(t, 1)
		interruptRestore(t, destination, fs)
		_, err := destination.Put(t.Context(), getNoteKey(1), []byte("foreign"))
		requireNoError(t, err)
		_, err = Restore(t.Context(), destination, newOptions(fs))
		requireError(t, err, ErrClusterChanged)
		_, err = destination.Delete(t.Context(), getNoteKey(1))
		requireNoError(t, err)
		requireDeleteIsDetected(t, destination, fs, getNoteKey(2))
	})
}

// requireDeleteIsDetected deletes key, and requires that a resumed restore reports it.
func requireDeleteIsDetected(t *testing.T, destination *quire.Client, fs vfs.FS, key string) {
	t.Helper()
	_, err := destination.Delete(t.Context(), key)
	requireNoError(t, err)
	_, err = Restore(t.Context(), destination, newOptions(fs))
	if requireError(t, err, ErrClusterChanged); !strings.Contains(err.Error(), key) {
		t.Fatalf("the error is %q, expected one about key %q", err, key)
	}
}

func TestRestoreResumesAfterTheDeleteOfItsMarker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, destination, fs := startEmptyCluster(t, 1), testcluster.Start(t, testcluster.Options{NodeCount: 1}).Connect(), vfs.NewMem()
		requireNoError(t, putWithID(t, source, "key"))
		created, err := Create(t.Context(), source, newOptions(fs))
		requireNoError(t, err)
		// A run that cannot remove its holds leaves the state of one that is killed after its last commit.
		_, err = Restore(t.Context(), destination, newOptions(observeOperations(fs, func(op errorfs.Op) error {
			if op.Kind == errorfs.OpRemove {
				return errorfs.ErrInjected
			}
			return nil
		})))
		requireNoError(t, err)

		_, err = destination.Put(t.Context(), "foreign", nil)
		requireNoError(t, err)
		_, err = Restore(t.Context(), destination, newOptions(fs))
		requireError(t, err, ErrClusterNotEmpty)
		saved, err := destination.Get(t.Context(), "key")
		requireNoError(t, err)
		requireNoError(t, discardResult(destination.DeletePrefix(t.Context(), "", quire.AllowWholeStore())))
		_, err = Restore(t.Context(), destination, newOptions(fs))
		requireError(t, err, ErrAlreadyRestored)
		requireNoError(t, discardResult(destination.Put(t.Context(), "key", saved.Body, quire.RestoreAttributes(saved.ObjectInfo))))

		resumed, err := Restore(t.Context(), destination, newOptions(fs))
		requireNoError(t, err)
		names, err := fs.List(testDirectory)
		if requireNoError(t, err); resumed.ObjectCount != 1 || findHoldName(names, created.Version) != "" {
			t.Fatalf("the summary is %+v and the backup has %q, expected 1 object and no hold", resumed, names)
		}
		_, err = Restore(t.Context(), destination, newOptions(fs))
		requireError(t, err, ErrClusterNotEmpty)
	})
}

func TestRestoreThatResumesAfterItsComparisonUndoesNoDelete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, fs, _ := createBackup(t)
		destination := startEmptyCluster(t, 1)
		ctx, interrupt := context.WithCancel(t.Context())
		defer interrupt()
		_, err := Restore(ctx, destination, newOptions(observeOperations(fs, func(op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, ".final.") {
				interrupt()
			}
			return nil
		})))
		requireError(t, err, ErrUnfinished)
		_, err = destination.Delete(t.Context(), getNoteKey(1))
		requireNoError(t, err)
		requireError(t, CheckNoRestore(t.Context(), destination), ErrRestoreInProgress)

		_, err = Restore(t.Context(), destination, newOptions(fs))
		requireNoError(t, err)
		requireNoError(t, CheckNoRestore(t.Context(), destination))
		_, err = destination.Get(t.Context(), getNoteKey(1))
		requireError(t, err, quire.ErrNotFound)
	})
}
