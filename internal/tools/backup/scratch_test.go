package backup

import (
	"bytes"
	"crypto/sha256"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestScratchFilesHaveNoPlaintextAndAreRemovedAfterAKill(t *testing.T) {
	parent, value := t.TempDir(), generateBody(1, 100_000)
	openAged := func() *scratch {
		db, err := openScratchIn(vfs.Default, parent, nil)
		requireNoError(t, err)
		requireNoError(t, db.setValue(scratchBody, digest{}, value))
		requireNoError(t, db.db.Flush())
		requireNoError(t, os.Chtimes(filepath.Join(db.directory, "LOCK"), time.Time{}, time.Now().Add(-2*minAbandonedAge)))
		return db
	}
	running, killed := openAged(), openAged()
	defer running.removeFiles(func(message string) { t.Error(message) })
	requireNoError(t, killed.db.Close())
	paths, err := filepath.Glob(filepath.Join(killed.directory, "*.sst"))
	if err != nil || len(paths) != 1 || bytes.Contains(readFile(t, vfs.Default, paths[0]), value[:100]) {
		t.Fatalf("the tables are %q with error %v, expected one without plaintext", paths, err)
	}
	openAged().removeFiles(func(message string) { t.Error(message) })
	if entries, err := os.ReadDir(parent); err != nil || len(entries) != 1 {
		t.Errorf("the directory has %v with error %v, expected only the running database", entries, err)
	}
	if stored, _, err := running.getValue(scratchBody, digest{}); err != nil || !bytes.Equal(stored, value) {
		t.Errorf("read %d bytes with error %v, expected the %d written ones", len(stored), err, len(value))
	}
}

func TestFullTemporaryDirectoryFailsEachCall(t *testing.T) {
	for _, failedKind := range []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWriteAt} {
		var isFull atomic.Bool
		db, err := openScratchIn(observeOperations(vfs.Default, func(op errorfs.Op) error {
			if isFull.Load() && op.Kind == failedKind {
				return syscall.ENOSPC
			}
			return nil
		}), t.TempDir(), func() {})
		requireNoError(t, err)
		name := sha256.Sum256(nil)
		requireNoError(t, db.setValue(scratchBody, name, []byte("body")))
		isFull.Store(true)
		requireNoError(t, db.db.Flush())
		_, _, getErr := db.getValue(scratchBody, name)
		scanErr := db.scanValues(t.Context(), scratchBody, func(_, _ []byte) error { return nil })
		for index, err := range []error{getErr, scanErr, db.setValue(scratchBody, name, nil)} {
			if err == nil || !strings.Contains(err.Error(), "TMPDIR") {
				t.Errorf("call %d returned %v, expected an error that names TMPDIR", index, err)
			}
		}
		db.removeFiles(func(message string) { t.Error(message) })
	}
}

func TestScratchDatabaseTakesTheSpaceOfTheDownloadCache(t *testing.T) {
	for _, failedKind := range []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWriteAt} {
		var isFull atomic.Bool
		db, err := openScratchIn(observeOperations(vfs.Default, func(op errorfs.Op) error {
			if isFull.Load() && op.Kind == failedKind {
				return syscall.ENOSPC
			}
			return nil
		}), t.TempDir(), func() { isFull.Store(false) })
		requireNoError(t, err)
		value := generateBody(1, 100_000)
		requireNoError(t, db.setValue(scratchBody, digest{}, value))
		isFull.Store(true)
		requireNoError(t, db.db.Flush())
		if stored, _, err := db.getValue(scratchBody, digest{}); err != nil || !bytes.Equal(stored, value) || isFull.Load() {
			t.Errorf("read %d bytes with error %v and isFull %v, expected the %d written ones and false", len(stored), err, isFull.Load(), len(value))
		}
		db.removeFiles(func(message string) { t.Error(message) })
	}
}
