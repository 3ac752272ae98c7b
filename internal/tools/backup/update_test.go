package backup

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

func newUpdateOptions(fs vfs.FS) Options {
	options := newOptions(fs)
	options.CanReplace = true
	return options
}

// removeClusterID rewrites the manifest in the format of release 0.2.0.
func removeClusterID(t *testing.T, files testStore) {
	m, err := files.readManifest(nil)
	requireNoError(t, err)
	m.clusterID = ""
	requireNoError(t, files.fs.RemoveAll(files.getPath("source")))
	requireNoError(t, durable.WriteFile(files.fs, files.getPath(manifestName), oldestManifestFormat, m.encodeManifest()))
}

func TestUpdateRefusesAnotherCluster(t *testing.T) {
	for name, prepareDirectory := range map[string]func(*testing.T, *quire.Client, testStore){
		"complete":           func(*testing.T, *quire.Client, testStore) {},
		"without_cluster_id": func(t *testing.T, _ *quire.Client, files testStore) { removeClusterID(t, files) },
		"damaged_manifest": func(t *testing.T, _ *quire.Client, files testStore) {
			writeFile(t, files.fs, files.getPath(manifestName), nil)
		},
		"unfinished": func(t *testing.T, source *quire.Client, files testStore) {
			requireNoError(t, files.fs.RemoveAll(testDirectory))
			createUnfinishedBackup(t, source, files.fs)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				source, fs, _ := createBackup(t)
				prepareDirectory(t, source, newTestStore(fs))
				other, expectedListing := startEmptyCluster(t, 1), fs.String()
				// The second attempt finds a higher version than the backup's, and one of its keys.
				for range 2 {
					_, err := Create(t.Context(), other, newUpdateOptions(fs))
					requireError(t, err, ErrOtherCluster)
					if listing := fs.String(); listing != expectedListing {
						t.Fatalf("the refused update left the files\n%s\nexpected\n%s", listing, expectedListing)
					}
					putNotes(t, other, "notes/000", 5)
				}
				_, err := Create(t.Context(), source, newUpdateOptions(fs))
				requireNoError(t, err)
				requireRestoredCopy(t, fs, source)
			})
		})
	}
}

func TestUpdatesRetainEarlierVersionsUntilKeepCountIsSet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, fs, original := createBackup(t)
		removeClusterID(t, newTestStore(fs))
		snapshot, err := source.SnapshotAt(t.Context(), original.Version)
		requireNoError(t, err)
		defer snapshot.Close()
		options, expectedVersions := newUpdateOptions(fs), []quire.Version{original.Version}
		for range 3 {
			putNotes(t, source, "later/", 1)
			summary, err := Create(t.Context(), source, options)
			requireNoError(t, err)
			expectedVersions = append(expectedVersions, summary.Version)
			_, err = source.DeletePrefix(t.Context(), "", quire.AllowWholeStore())
			requireNoError(t, err)
		}
		requireVersions(t, fs, expectedVersions...)
		destination, restoreOptions := startEmptyCluster(t, 1), newOptions(fs)
		restoreOptions.Version = original.Version
		_, err = Restore(t.Context(), destination, restoreOptions)
		requireNoError(t, err)
		requireSameObjects(t, destination, snapshot)

		options.KeepCount = 2
		summary, err := Create(t.Context(), source, options)
		requireNoError(t, err)
		// The first version names no cluster, and the second precedes a sharp shrink, so only the deletion of its manifest removes each.
		requireVersions(t, fs, original.Version, expectedVersions[1], expectedVersions[3], summary.Version)
		for _, version := range expectedVersions[:2] {
			requireNoError(t, fs.Remove(fs.PathJoin(testDirectory, formatEarlierManifestName(version))))
		}
		_, err = Create(t.Context(), source, options)
		requireNoError(t, err)
		requireVersions(t, fs, expectedVersions[3], summary.Version)
		_, err = Verify(t.Context(), restoreOptions)
		requireError(t, err, ErrVersionNotRetained)
		if paths := listDataFiles(t, fs); len(paths) != 2 {
			t.Errorf("the backup has the files %v, expected one pack and the page of its versions", paths)
		}
	})
}

func requireVersions(t *testing.T, fs vfs.FS, expected ...quire.Version) {
	t.Helper()
	if versions := verifyEveryVersion(t, fs); !slices.Equal(versions, expected) {
		t.Fatalf("the backup has the versions %v, expected %v", versions, expected)
	}
}

func verifyEveryVersion(t *testing.T, fs vfs.FS) []quire.Version {
	t.Helper()
	options := newOptions(fs)
	versions, err := ListVersions(t.Context(), options)
	requireNoError(t, err)
	for _, options.Version = range versions {
		_, err := Verify(t.Context(), options)
		requireNoError(t, err)
	}
	return versions
}

func TestUpdateIsRestorableAfterAPowerLossAtAnyStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, fs, random := startEmptyCluster(t, 1), vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
		var mutex sync.Mutex
		var earlierVersions []quire.Version
		for round, keepCount := range []uint{0, 0, 0, 2, 1} {
			commit, err := source.Put(t.Context(), "large", generateBody(round, maxPackedBodyBytes+1))
			requireNoError(t, err)
			var images []*vfs.MemFS
			options := newUpdateOptions(observeOperations(fs, func(op errorfs.Op) error {
				mutex.Lock()
				defer mutex.Unlock()
				if round > 0 && slices.Contains([]errorfs.OpKind{errorfs.OpRename, errorfs.OpFileSync, errorfs.OpRemove}, op.Kind) {
					images = append(images, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}))
				}
				return nil
			}))
			options.KeepCount = keepCount
			_, err = Create(t.Context(), source, options)
			requireNoError(t, err)
			expectedVersions := append(slices.Clone(earlierVersions), commit.Version)
			if keepCount > 0 {
				expectedVersions = expectedVersions[len(expectedVersions)-int(keepCount):]
			}
			for index, image := range images {
				versions := verifyEveryVersion(t, image)
				for _, expected := range expectedVersions[:len(expectedVersions)-1] {
					if !slices.Contains(versions, expected) {
						t.Fatalf("image %d of round %d has the versions %v, expected %d among them", index, round, versions, expected)
					}
				}
				options.FS = image
				_, err = Create(t.Context(), source, options)
				requireNoError(t, err)
				requireVersions(t, image, expectedVersions...)
			}
			earlierVersions = expectedVersions
		}
	})
}

func TestInsertsIntoAFullPackDoNotEachAddAPack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, files := startEmptyCluster(t, 1), newTestStore(vfs.NewMem())
		_, err := source.Transact(t.Context(), func(tx *quire.Tx) error {
			for index := range maxPackObjectCount {
				tx.Put(getNoteKey(index), generateBody(index, 8))
			}
			return nil
		})
		requireNoError(t, err)
		for index := range 10 {
			if index > 0 {
				_, err = source.Put(t.Context(), getNoteKey(index)+"-inserted", nil)
				requireNoError(t, err)
			}
			_, err = Create(t.Context(), source, newUpdateOptions(files.fs))
			requireNoError(t, err)
		}
		m, err := files.readManifest(nil)
		if requireNoError(t, err); len(m.packs) != 2 {
			t.Errorf("the manifest has %d packs, expected 2", len(m.packs))
		}
		requireRestoredCopy(t, files.fs, source)
	})
}
