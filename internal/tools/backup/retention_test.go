package backup

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire"
)

// createSmallBackup saves the keys "common" and "large".
func createSmallBackup(t *testing.T) (*quire.Client, testStore, quire.Version) {
	source, files := startEmptyCluster(t, 1), newTestStore(vfs.NewMem())
	_, err := source.Transact(t.Context(), func(tx *quire.Tx) error {
		tx.Put("common", []byte("body"))
		tx.Put("large", generateBody(1, maxPackedBodyBytes+1))
		return nil
	})
	requireNoError(t, err)
	summary, err := Create(t.Context(), source, newOptions(files.fs))
	requireNoError(t, err)
	return source, files, summary.Version
}

// updateWithoutLargeBody deletes the key "large", and then updates the backup.
func updateWithoutLargeBody(t *testing.T, client *quire.Client, files testStore, keepCount uint) (Summary, error) {
	_, err := client.Delete(t.Context(), "large")
	requireNoError(t, err)
	options := newUpdateOptions(files.fs)
	options.KeepCount = keepCount
	return Create(t.Context(), client, options)
}

// Releases through 0.3.0 update a directory with a manifest only if it has "packs".
func TestUpdateLeavesALayoutThatEarlierReleasesRefuse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, files, version := createSmallBackup(t)
		expectedVersions := []quire.Version{version}
		for _, hasBothDirectories := range []bool{false, true} {
			requireNoError(t, files.fs.Rename(files.getPath(packsName), files.getPath("packs")))
			if hasBothDirectories {
				requireNoError(t, files.fs.MkdirAll(files.getPath(packsName), 0o700))
			}
			requireVersions(t, files.fs, expectedVersions...)
			summary, err := updateWithoutLargeBody(t, source, files, 0)
			requireNoError(t, err)
			expectedVersions = append(expectedVersions, summary.Version)
			requireVersions(t, files.fs, expectedVersions...)
			if names, err := files.fs.List(testDirectory); err != nil || slices.Contains(names, "packs") {
				t.Fatalf("the directory has %q with error %v, expected no \"packs\"", names, err)
			}
		}
	})
}

func TestRestoredClusterCannotUpdateTheBackupOfItsSource(t *testing.T) {
	for _, isManifestDamaged := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			_, files, _ := createSmallBackup(t)
			restored := startEmptyCluster(t, 1)
			_, err := Restore(t.Context(), restored, newOptions(files.fs))
			requireNoError(t, err)
			if removeClusterID(t, files); isManifestDamaged {
				writeFile(t, files.fs, files.getPath(manifestName), nil)
			}
			_, err = updateWithoutLargeBody(t, restored, files, 1)
			requireError(t, err, ErrOtherCluster)
		})
	}
}

func TestUpdateRetainsAVersionOfUnknownOrigin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, files, version := createSmallBackup(t)
		removeClusterID(t, files)
		common, err := source.Get(t.Context(), "common")
		requireNoError(t, err)
		other := startEmptyCluster(t, 1)
		_, err = other.Put(t.Context(), common.Key, common.Body, quire.WithWriteTime(common.WriteTime))
		requireNoError(t, err)
		// Both clusters are at the same version, so the new manifest would replace the saved one.
		_, err = Create(t.Context(), other, newUpdateOptions(files.fs))
		requireError(t, err, ErrOtherCluster)
		for range 2 {
			summary, err := updateWithoutLargeBody(t, other, files, 1)
			requireNoError(t, err)
			requireVersions(t, files.fs, version, summary.Version)
		}
	})
}

func TestUpdateRetainsAVersionOfAnEarlierHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, files, version := createSmallBackup(t)
		_, err := source.DeletePrefix(t.Context(), "", quire.AllowWholeStore())
		requireNoError(t, err)
		_, err = source.BeginHistory(t.Context(), version)
		requireNoError(t, err)
		summary, err := updateWithoutLargeBody(t, source, files, 1)
		requireNoError(t, err)
		requireVersions(t, files.fs, version, summary.Version)
	})
}

func TestUpdateRetainsTheFilesOfADamagedOrLostManifest(t *testing.T) {
	for _, isLost := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			source, files, version := createSmallBackup(t)
			path := files.getPath(manifestName)
			intactManifest := readFile(t, files.fs, path)
			if writeFile(t, files.fs, path, intactManifest[1:]); isLost {
				requireNoError(t, files.fs.Remove(path))
			}
			summary, err := updateWithoutLargeBody(t, source, files, 0)
			requireNoError(t, err)
			writeFile(t, files.fs, files.getPath(formatEarlierManifestName(version)), intactManifest)
			requireVersions(t, files.fs, version, summary.Version)
		})
	}
}

// failReads returns files on a file system where reads of path fail until the file is written again.
func failReads(files testStore, path string) testStore {
	var isRewritten atomic.Bool
	return newTestStore(observeOperations(files.fs, func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync && op.Path == path+temporarySuffix {
			isRewritten.Store(true)
		} else if op.Kind == errorfs.OpFileRead && op.Path == path && !isRewritten.Load() {
			return syscall.EIO
		}
		return nil
	}))
}

func TestUpdateSurvivesAnyUnreadableFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, files, version := createSmallBackup(t)
		for _, path := range listDataFiles(t, files.fs) {
			_, err := Create(t.Context(), source, newUpdateOptions(failReads(files, path).fs))
			requireNoError(t, err)
		}
		_, err := updateWithoutLargeBody(t, source, failReads(files, files.getPath(manifestName)), 0)
		requireNoError(t, err)
		options := newOptions(files.fs)
		options.Version = version
		_, err = Verify(t.Context(), options)
		requireNoError(t, err)
		summary, err := Create(t.Context(), source, newUpdateOptions(files.fs))
		requireNoError(t, err)
		requireVersions(t, files.fs, version, summary.Version)
	})
}

func TestUpdateReclaimsTheFilesThatFilledItsDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, files, version := createSmallBackup(t)
		_, err := source.Put(t.Context(), "large", generateBody(2, maxPackedBodyBytes+1))
		requireNoError(t, err)
		// The disk is full while it has a partial body.
		limited := newTestStore(observeOperations(files.fs, func(op errorfs.Op) error {
			names, _ := files.listBodyFiles()
			if op.Kind == errorfs.OpFileSync && strings.Contains(strings.Join(names, " "), temporarySuffix) && strings.HasSuffix(op.Path, temporarySuffix) {
				return syscall.ENOSPC
			}
			return nil
		}))
		_, err = Create(t.Context(), source, newUpdateOptions(limited.fs))
		requireError(t, err, syscall.ENOSPC)
		summary, err := updateWithoutLargeBody(t, source, limited, 0)
		requireNoError(t, err)
		requireVersions(t, files.fs, version, summary.Version)
	})
}

func TestUnfinishedRestoreRetainsItsVersionAndIsNotSaved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, fs, created := createBackup(t)
		destination, files := startEmptyCluster(t, 1), newTestStore(fs)
		interruptRestore(t, destination, fs)
		if _, err := Create(t.Context(), destination, newOptions(vfs.NewMem())); err == nil || !strings.Contains(err.Error(), "unfinished restore") {
			t.Errorf("the backup of the destination has the error %v, expected a refusal", err)
		}
		_, err := updateWithoutLargeBody(t, source, files, 1)
		requireNoError(t, err)
		if restored, err := Restore(t.Context(), destination, newOptions(fs)); restored.BackupVersion != created.Version {
			t.Fatalf("the resumed restore is %+v with error %v, expected version %d", restored, err, created.Version)
		}
		summary, err := updateWithoutLargeBody(t, source, files, 1)
		requireNoError(t, err)
		requireVersions(t, fs, summary.Version)
	})
}

func TestResumedUpdateSavesTheLatestVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, fs := startEmptyCluster(t, 1), vfs.NewMem()
		putNotes(t, source, "earlier/", 1)
		createUnfinishedBackup(t, source, fs)
		latest := putNotes(t, source, "later/", 1)
		if summary, err := Create(t.Context(), source, newUpdateOptions(fs)); summary.Version != latest.Version {
			t.Fatalf("the update is %+v with error %v, expected version %d", summary, err, latest.Version)
		}
	})
}

func TestBackupIsRefusedWhileARestoreInPlaceVerifies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, files, version := createSmallBackup(t)
		_, err := client.DeletePrefix(t.Context(), "", quire.AllowWholeStore())
		requireNoError(t, err)
		updateOptions := newOptions(files.fs)
		updateOptions.CanReplace = true
		var hasUpdated atomic.Bool
		var updateErr error
		_, err = Restore(t.Context(), client, newOptions(observeOperations(files.fs, func(op errorfs.Op) error {
			if op.Kind == errorfs.OpOpen && strings.HasPrefix(op.Path, files.getPath(bodiesName)) && !hasUpdated.Swap(true) {
				_, updateErr = Create(t.Context(), client, updateOptions)
			}
			return nil
		})))
		requireNoError(t, err)
		requireError(t, updateErr, ErrRestoreInProgress)

		// The hold file of an abandoned restore does not prevent the backup of a cluster with objects.
		writeFile(t, files.fs, files.getPath(formatHoldPrefix(version)+client.GetClusterID()), nil)
		_, err = Create(t.Context(), client, updateOptions)
		requireNoError(t, err)
	})
}

func TestFailedRunKeepsTheHoldOfAConcurrentRestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, fs, created := createBackup(t)
		destination, files := startEmptyCluster(t, 1), newTestStore(fs)
		var hasStarted atomic.Bool
		_, err := Restore(t.Context(), destination, newOptions(observeOperations(fs, func(op errorfs.Op) error {
			if op.Kind == errorfs.OpOpen && strings.HasPrefix(op.Path, files.getPath(bodiesName)) && !hasStarted.Swap(true) {
				interruptRestore(t, destination, fs)
				return errorfs.ErrInjected
			}
			return nil
		})))
		requireError(t, err, errorfs.ErrInjected)
		_, err = updateWithoutLargeBody(t, source, files, 1)
		requireNoError(t, err)
		if restored, err := Restore(t.Context(), destination, newOptions(fs)); restored.BackupVersion != created.Version {
			t.Fatalf("the resumed restore is %+v with error %v, expected version %d", restored, err, created.Version)
		}
	})
}

func TestKeepCountSparesTheLastVersionBeforeASharpShrink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, files, fullVersion := createSmallBackup(t)
		requireNoError(t, discardResult(source.DeletePrefix(t.Context(), "", quire.AllowWholeStore())))
		for range 3 {
			summary, err := updateWithoutLargeBody(t, source, files, 1)
			requireNoError(t, err)
			requireVersions(t, files.fs, fullVersion, summary.Version)
		}
	})
}

func TestKeepCountSparesTheVersionBeforeAShrinkThatSpansABackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, files, largeVersion := createSmallBackup(t)
		for index := range 30 {
			requireNoError(t, discardResult(source.Put(t.Context(), fmt.Sprintf("added/%d/%d", index%3, index), nil)))
		}
		var versions []quire.Version
		for _, deletedPrefix := range []string{"absent/", "added/0/", "added/", "absent/", "absent/", "absent/"} {
			requireNoError(t, discardResult(source.Put(t.Context(), deletedPrefix+"key", nil)))
			requireNoError(t, discardResult(source.DeletePrefix(t.Context(), deletedPrefix)))
			summary, err := updateWithoutLargeBody(t, source, files, 2)
			requireNoError(t, err)
			versions = append(versions, summary.Version)
		}
		requireVersions(t, files.fs, largeVersion, versions[0], versions[1], versions[4], versions[5])
	})
}
