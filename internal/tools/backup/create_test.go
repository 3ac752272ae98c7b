package backup

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// observeOperations calls observe before each file operation, which fails if observe does.
func observeOperations(fs vfs.FS, observe func(errorfs.Op) error) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(observe))
}

// createUnfinishedBackup leaves every pack and body in fs, but no manifest.
func createUnfinishedBackup(t *testing.T, client *quire.Client, fs vfs.FS) quire.Version {
	_, err := Create(t.Context(), client, newOptions(observeOperations(fs, func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, manifestName) {
			return errorfs.ErrInjected
		}
		return nil
	})))
	requireError(t, err, ErrUnfinished)
	return newTestStore(fs).readCheckpoint().version
}

func requireRestoredCopy(t *testing.T, fs vfs.FS, expected quire.Reader) {
	t.Helper()
	destination := startEmptyCluster(t, 1)
	_, err := Restore(t.Context(), destination, newOptions(fs))
	requireNoError(t, err)
	requireSameObjects(t, destination, expected)
}

func TestBackupHasOneVersionDespiteWritesBeyondTheReadWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, fs := startLoadedCluster(t), vfs.NewMem()
		reference, referenceFS := startEmptyCluster(t, 1), vfs.NewMem()
		expected, err := Create(t.Context(), source, newOptions(referenceFS))
		requireNoError(t, err)
		_, err = Restore(t.Context(), reference, newOptions(referenceFS))
		requireNoError(t, err)

		var hasDeleted atomic.Bool
		options := newOptions(observeOperations(fs, func(op errorfs.Op) error {
			if op.Kind != errorfs.OpCreate || !strings.Contains(op.Path, packsName) || hasDeleted.Swap(true) {
				return nil
			}
			_, err := source.DeletePrefix(t.Context(), "", quire.AllowWholeStore())
			time.Sleep(5 * time.Minute)
			return err
		}))
		options.WorkerCount = 1
		summary, err := Create(t.Context(), source, options)
		requireNoError(t, err)
		if summary.Time = expected.Time; summary != expected || !hasDeleted.Load() {
			t.Fatalf("summary is %+v, expected %+v", summary, expected)
		}
		requireRestoredCopy(t, fs, reference)
	})
}

func TestBackupResumesAfterAPowerLossAtAnyStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, fs := startLoadedCluster(t), vfs.NewCrashableMem()
		random := rand.New(rand.NewPCG(1, 2))
		var mutex sync.Mutex
		var images []*vfs.MemFS
		expected, err := Create(t.Context(), source, newOptions(observeOperations(fs, func(op errorfs.Op) error {
			mutex.Lock()
			defer mutex.Unlock()
			if op.Kind == errorfs.OpRename || !testing.Short() && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpRemove) {
				images = append(images, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}))
			}
			return nil
		})))
		requireNoError(t, err)
		for index, image := range append(images, fs.CrashClone(vfs.CrashCloneCfg{})) {
			_, verifyErr := Verify(t.Context(), newOptions(image))
			if verifyErr != nil && (index == len(images) || !errors.Is(verifyErr, ErrIncomplete) && !errors.Is(verifyErr, ErrNotBackup)) {
				t.Fatalf("image %d: %v", index, verifyErr)
			}
			if _, err := Create(t.Context(), source, newOptions(image)); verifyErr != nil || !errors.Is(err, ErrBackupExists) {
				requireNoError(t, err)
			}
			summary, err := Verify(t.Context(), newOptions(image))
			requireNoError(t, err)
			if summary.TransferredByteCount, summary.Time = expected.TransferredByteCount, expected.Time; summary != expected {
				t.Fatalf("image %d has %+v, expected %+v", index, summary, expected)
			}
		}
	})
}

func TestBackupResumesAtItsVersionAndContinuesAPartialBody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, fs := startLoadedCluster(t), vfs.NewMem()
		version := createUnfinishedBackup(t, source, fs)
		body := generateBody(3, largeBodyBytes)
		path := newTestStore(fs).getFilePath(bodiesName, sha256.Sum256(body))
		requireNoError(t, fs.Remove(path))
		writeFile(t, fs, path+temporarySuffix, body[:largeBodyBytes-1000])
		_, err := source.DeletePrefix(t.Context(), "media/")
		requireNoError(t, err)

		summary, err := Create(t.Context(), source, newOptions(fs))
		requireNoError(t, err)
		if summary.Version != version || summary.TransferredByteCount != 1000 {
			t.Fatalf("summary is %+v, expected version %d and 1000 transferred bytes", summary, version)
		}
		snapshot, err := source.SnapshotAt(t.Context(), version)
		requireNoError(t, err)
		defer snapshot.Close()
		requireRestoredCopy(t, fs, snapshot)
	})
}

func TestBackupResumesAtANewerVersionAfterItsPinHasExpired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, fs := startLoadedCluster(t), vfs.NewMem()
		createUnfinishedBackup(t, source, fs)
		commit, err := source.Transact(t.Context(), func(tx *quire.Tx) error {
			tx.Put(getNoteKey(5), []byte("changed"))
			tx.Put(getNoteKey(1500)+".new", []byte("new"))
			tx.Delete(getNoteKey(7))
			tx.Move("media/large", "moved/large")
			tx.DeletePrefix("media/unpacked", quire.AllowPartialName())
			return nil
		})
		requireNoError(t, err)
		time.Sleep(5 * time.Minute)

		summary, err := Create(t.Context(), source, newOptions(fs))
		requireNoError(t, err)
		if expectedBytes := int64(len("changed" + "new")); summary.Version != commit.Version || summary.TransferredByteCount != expectedBytes {
			t.Fatalf("summary is %+v, expected version %d and %d transferred bytes", summary, commit.Version, expectedBytes)
		}
		for _, path := range listDataFiles(t, fs) {
			if content := readFile(t, fs, path); bytes.Contains(content, generateBody(7, 200)) || len(content) == maxPackedBodyBytes+1 {
				t.Errorf("%s has a deleted body", path)
			}
		}
		requireRestoredCopy(t, fs, source)
	})
}

func TestBackupContinuesIfItsVersionExpiresWhileItRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, fs := testcluster.Start(t, testcluster.Options{NodeCount: 1, Seed: 1}), vfs.NewMem()
		source := cluster.Connect()
		var commit quire.Result
		summary, err := Create(t.Context(), source, newOptions(observeOperations(fs, func(op errorfs.Op) (err error) {
			if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, checkpointName) && commit.Version == 0 {
				commit, err = source.Put(t.Context(), "late", []byte("late"))
				// The client cannot pin its snapshot meanwhile.
				cluster.Network.SetBlocked(testcluster.ClientAddress, cluster.GetAddress(0), true)
				time.Sleep(5 * time.Minute)
				cluster.Network.SetBlocked(testcluster.ClientAddress, cluster.GetAddress(0), false)
			}
			return err
		})))
		requireNoError(t, err)
		if summary.Version != commit.Version || summary.ObjectCount != 1 {
			t.Fatalf("summary is %+v, expected 1 object at version %d", summary, commit.Version)
		}
	})
}

func TestBackupRefusesToOverwrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, fs := startEmptyCluster(t, 1), vfs.NewMem()
		options := newOptions(fs)
		_, err := Create(t.Context(), source, options)
		requireNoError(t, err)
		requireRestoredCopy(t, fs, source)
		_, err = source.Put(t.Context(), "key", []byte("body"))
		requireNoError(t, err)
		_, err = Create(t.Context(), source, options)
		requireError(t, err, ErrBackupExists)

		options.CanReplace = true
		_, err = Create(t.Context(), source, options)
		requireNoError(t, err)
		requireRestoredCopy(t, fs, source)

		options.Directory = fs.PathDir(testDirectory)
		_, err = Create(t.Context(), source, options)
		requireError(t, err, ErrNotBackup)
	})
}
