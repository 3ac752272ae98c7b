package backup

import (
	"bytes"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func createBackup(t *testing.T) (*quire.Client, *vfs.MemFS, Summary) {
	source, fs := startLoadedCluster(t), vfs.NewMem()
	summary, err := Create(t.Context(), source, newOptions(fs))
	requireNoError(t, err)
	return source, fs, summary
}

// interruptRestore fails a restore at its last pack. The verification opens each pack twice, and the search for hidden records that one.
func interruptRestore(t *testing.T, destination *quire.Client, fs vfs.FS) {
	files := newTestStore(fs)
	m, err := files.readManifest(nil)
	requireNoError(t, err)
	var openCount atomic.Int32
	options := newOptions(observeOperations(fs, func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && op.Path == files.getFilePath(packsName, m.packs[len(m.packs)-1]) && openCount.Add(1) > 4 {
			return errorfs.ErrInjected
		}
		return nil
	}))
	options.WorkerCount = 1
	_, err = Restore(t.Context(), destination, options)
	requireError(t, err, ErrUnfinished)
}

func TestRestoreIntoAClusterOfAnotherSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, fs, created := createBackup(t)
		destination := startEmptyCluster(t, 5)
		restored, err := Restore(t.Context(), destination, newOptions(fs))
		requireNoError(t, err)
		requireSameObjects(t, destination, source)
		if max(created.TransferredByteCount, restored.TransferredByteCount) > created.ByteCount-largeBodyBytes {
			t.Errorf("a shared body was transferred twice: backup %+v, restore %+v", created, restored)
		}
		result, err := destination.Search(t.Context(), quire.MatchText("shared"), quire.WithMinVersion(restored.Version))
		requireNoError(t, err)
		if result.Total != 10 {
			t.Errorf("the search found %d objects, expected 10", result.Total)
		}
		_, err = Restore(t.Context(), destination, newOptions(fs))
		requireError(t, err, ErrClusterNotEmpty)
	})
}

func TestRestoreKeepsChangeTimesAndDetectedTypes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, files, _ := createSmallBackup(t)
		time.Sleep(time.Minute)
		_, err := source.Copy(t.Context(), "large", "later-copy")
		requireNoError(t, err)
		_, err = Create(t.Context(), source, newUpdateOptions(files.fs))
		requireNoError(t, err)
		time.Sleep(time.Minute)
		requireRestoredCopy(t, files.fs, source)

		original, err := source.Get(t.Context(), "common")
		requireNoError(t, err)
		tenant, _ := connectWithToken(t, testcluster.Start(t, testcluster.Options{NodeCount: 1}), "")
		_, err = tenant.Put(t.Context(), "acme/key", original.Body, quire.RestoreAttributes(original.ObjectInfo))
		requireError(t, err, quire.ErrPermissionDenied)
	})
}

func TestRestoreResumesOnlyTheSameBackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, fs, created := createBackup(t)
		destination, otherFS := startEmptyCluster(t, 1), vfs.NewMem()
		_, err := Create(t.Context(), destination, newOptions(otherFS))
		requireNoError(t, err)
		interruptRestore(t, destination, fs)
		_, err = Restore(t.Context(), destination, newOptions(otherFS))
		requireError(t, err, ErrClusterNotEmpty)

		restored, err := Restore(t.Context(), destination, newOptions(fs))
		requireNoError(t, err)
		if restored.TransferredByteCount >= noteCount*200 || restored.BackupVersion != created.Version {
			t.Errorf("the resumed restore is %+v, expected only the last pack of version %d", restored, created.Version)
		}
		requireSameObjects(t, destination, source)
	})
}

func TestRestoreReportsAndKeepsTheWritesOfOtherClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, fs, _ := createBackup(t)
		destination := startEmptyCluster(t, 1)
		interruptRestore(t, destination, fs)
		for _, key := range []string{getNoteKey(noteCount - 1), "z/large-copy", "inserted", "zz-last"} {
			commit, err := destination.Put(t.Context(), key, []byte("foreign"))
			requireNoError(t, err)
			_, err = Restore(t.Context(), destination, newOptions(fs))
			requireError(t, err, ErrClusterChanged)
			if info, _ := destination.Stat(t.Context(), key); info.Version != commit.Version || !strings.Contains(err.Error(), key) {
				t.Fatalf("key %q is %+v after the error %q", key, info, err)
			}
			_, err = destination.Delete(t.Context(), key)
			requireNoError(t, err)
		}
		_, err := Restore(t.Context(), destination, newOptions(fs))
		requireNoError(t, err)
		requireSameObjects(t, destination, source)
	})
}

func TestRestoreReportsAndKeepsTheDeletesOfOtherClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, fs, _ := createBackup(t)
		destination := startEmptyCluster(t, 1)
		interruptRestore(t, destination, fs)
		for _, key := range []string{getNoteKey(0), "media/large"} {
			_, err := destination.Delete(t.Context(), key)
			requireNoError(t, err)
			_, restoreErr := Restore(t.Context(), destination, newOptions(fs))
			requireError(t, restoreErr, ErrClusterChanged)
			_, err = destination.Stat(t.Context(), key)
			requireError(t, err, quire.ErrNotFound)
			_, err = destination.Delete(t.Context(), regexp.MustCompile(markerPrefix+`[^"]+`).FindString(restoreErr.Error()))
			requireNoError(t, err)
		}
		_, err := Restore(t.Context(), destination, newOptions(fs))
		requireNoError(t, err)
		requireSameObjects(t, destination, source)
	})
}

func TestRestoreSplitsAPackThatExceedsTheMemoryOfARequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, fs, metadata := startEmptyCluster(t, 1), vfs.NewMem(), map[string]string{}
		for index := range 2000 {
			metadata[strconv.FormatInt(int64(index), 36)] = ""
		}
		for index := range 200 {
			_, err := source.Put(t.Context(), getNoteKey(index), nil, quire.WithMetadata(metadata))
			requireNoError(t, err)
		}
		_, err := Create(t.Context(), source, newOptions(fs))
		requireNoError(t, err)
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1, ConfigureNode: func(_ int, config *node.Config) { config.MemoryBytes = 256 << 20 }})
		destination := cluster.Connect()
		m, err := newTestStore(fs).readManifest(nil)
		requireNoError(t, err)
		// A key that the backup lacks stops the restore after it has written every object.
		for _, key := range []string{m.formatLegacyMarkerKey(), "unrelated"} {
			_, err = destination.Put(t.Context(), key, nil)
			requireNoError(t, err)
		}
		_, err = Restore(t.Context(), destination, newOptions(fs))
		requireError(t, err, ErrClusterChanged)
		_, err = destination.Copy(t.Context(), getNoteKey(2), "unrelated", quire.Overwrite())
		requireNoError(t, err)
		requireDeleteIsDetected(t, destination, fs, getNoteKey(2))
		_, err = destination.Move(t.Context(), "unrelated", getNoteKey(2))
		requireNoError(t, err)
		_, err = Restore(t.Context(), destination, newOptions(fs))
		requireNoError(t, err)
	})
}

func TestRestoreSplitsHiddenRecordsThatExceedTheMemoryOfARequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const prefix, recordCount = keyspace.HiddenPrefix + "acme/", 200
		source, fs, metadata := startEmptyCluster(t, 1), vfs.NewMem(), map[string]string{}
		for index := range 2000 {
			metadata[strconv.FormatInt(int64(index), 36)] = ""
		}
		for index := range recordCount {
			_, err := source.Put(t.Context(), prefix+strconv.Itoa(index), nil, quire.WithMetadata(metadata))
			requireNoError(t, err)
		}
		_, err := Create(t.Context(), source, newOptions(fs))
		requireNoError(t, err)
		destination := testcluster.Start(t, testcluster.Options{NodeCount: 1, ConfigureNode: func(_ int, config *node.Config) { config.MemoryBytes = 256 << 20 }}).Connect()
		_, err = Restore(t.Context(), destination, newOptions(fs))
		requireNoError(t, err)
		for index := range recordCount {
			_, err := destination.Stat(t.Context(), prefix+strconv.Itoa(index))
			requireNoError(t, err)
		}
	})
}

func TestDamagedOrIncompleteBackupIsNotRestored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, fs, _ := createBackup(t)
		destination, manifestPath := startEmptyCluster(t, 1), fs.PathJoin(testDirectory, manifestName)
		original, err := newTestStore(fs).readManifestFile(manifestName)
		requireNoError(t, err)
		requireRefusal := func(expected error) {
			t.Helper()
			_, err := Restore(t.Context(), destination, newOptions(fs))
			requireError(t, err, expected)
			if objects := readAllObjects(t, destination); len(objects) > 0 {
				t.Fatalf("the refused restore wrote %d objects", len(objects))
			}
		}
		for _, path := range append(listDataFiles(t, fs), manifestPath) {
			content := readFile(t, fs, path)
			variants := [][]byte{nil, content[:len(content)-1], append(bytes.Clone(content), 0)}
			for _, offset := range []int{0, 3, 20, len(content) - 1} {
				flipped := bytes.Clone(content)
				flipped[offset] ^= 1
				variants = append(variants, flipped)
			}
			for _, variant := range variants {
				writeFile(t, fs, path, variant)
				requireRefusal(ErrDamaged)
			}
			requireNoError(t, fs.Remove(path))
			if path == manifestPath {
				requireRefusal(ErrIncomplete)
			} else {
				requireRefusal(ErrDamaged)
			}
			writeFile(t, fs, path, variants[len(variants)-1])
			options := newOptions(fs)
			options.CanReplace = true
			_, err := Create(t.Context(), source, options)
			requireNoError(t, err)
			repaired, err := newTestStore(fs).readManifestFile(manifestName)
			requireNoError(t, err)
			// A new manifest has a new time.
			if !original.hasSameContent(*repaired) || path != manifestPath && !bytes.Equal(readFile(t, fs, path), content) {
				t.Fatalf("the update did not repair %s", path)
			}
		}
	})
}

func FuzzDecodeTableAndManifest(f *testing.F) {
	f.Add(table{{Key: "a", Size: 3, ContentType: "text/plain", Metadata: map[string]string{"name": "value"}}, {Key: "ab"}}.encodeTable())
	f.Add((&manifest{version: 7, packs: []digest{{1}}}).encodeManifest())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		_, _ = decodeManifest(encoded, false)
		_, _ = decodeManifest(encoded, true)
		objects, err := decodeTable(encoded)
		if err != nil {
			return
		}
		decoded, err := decodeTable(objects.encodeTable())
		if err != nil || !slices.EqualFunc(decoded, objects, func(a, b quire.ObjectInfo) bool { return isSameObject(&a, &b) }) {
			t.Fatalf("decoded %+v with error %v, expected %+v", decoded, err, objects)
		}
	})
}
