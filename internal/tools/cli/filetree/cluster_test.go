package filetree

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	"github.com/palisade-docs/quire/internal/tools/progress"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

// A symbolic link gives one file two paths, as a case-insensitive file system does.
func TestExportNeverReplacesItsOwnFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, client, outputDirectory := t.Context(), testcluster.Start(t, testcluster.Options{NodeCount: 1}).Connect(), t.TempDir()
		requireNoError(t, os.Mkdir(filepath.Join(outputDirectory, "a"), 0o777))
		requireNoError(t, os.Symlink("a", filepath.Join(outputDirectory, "b")))
		for _, key := range []string{"a/note", "b/note", "c"} {
			_, err := client.Put(ctx, key, []byte(key))
			requireNoError(t, err)
		}
		snapshot, err := client.Snapshot(ctx)
		requireNoError(t, err)
		defer snapshot.Close()
		var warnings string
		options := Options{Progress: &progress.Counters{}, Warn: func(message string) { warnings += message }}
		if _, err := Export(ctx, snapshot, "", outputDirectory, options); !errors.Is(err, ErrIncomplete) || !strings.Contains(err.Error(), `"b/note"`) {
			t.Errorf("error %v, expected ErrIncomplete for key b/note", err)
		}
		options.ShouldSkipInvalid = true
		summary, err := Export(ctx, snapshot, "", outputDirectory, options)
		requireNoError(t, err)
		if expected := (Summary{Version: snapshot.Version(), ObjectCount: 2, ByteCount: 7, SkippedCount: 1}); summary != expected || !strings.Contains(warnings, `"b/note"`) {
			t.Errorf("summary %+v with warnings %q, expected %+v with a warning for key b/note", summary, warnings, expected)
		}
		body, _ := os.ReadFile(filepath.Join(outputDirectory, "a/note"))
		if files, _ := os.ReadDir(filepath.Join(outputDirectory, "a")); string(body) != "a/note" || len(files) != 1 {
			t.Errorf("body %q and files %v, expected only the file of key a/note", body, files)
		}
	})
}

func TestImportRefusesAFileRewrittenWithTheSameSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, path := testcluster.Start(t, testcluster.Options{NodeCount: 1}).Connect(), filepath.Join(t.TempDir(), "file")
		for _, size := range []int{10, maxBatchedBodyBytes + 1} {
			requireNoError(t, os.WriteFile(path, make([]byte, size), 0o666))
			requireNoError(t, os.Chtimes(path, time.Time{}, time.Unix(1000, 0)))
			inspected := inspectFile(path, "key", 0)
			requireNoError(t, os.WriteFile(path, bytes.Repeat([]byte{1}, size), 0o666))
			_, err := importer{client: client, progress: &progress.Counters{}}.importBatch(t.Context(), []entry{inspected})
			if _, statErr := client.Stat(t.Context(), "key"); err == nil || !strings.Contains(err.Error(), "changed while it was read") || !errors.Is(statErr, quire.ErrNotFound) {
				t.Errorf("size %d: import error %v and stat error %v, expected a reported change and no object", size, err, statErr)
			}
		}
	})
}

func TestExportTurnsFolderMarkersIntoDirectories(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, client, outputDirectory := t.Context(), testcluster.Start(t, testcluster.Options{NodeCount: 1}).Connect(), t.TempDir()
		for _, key := range []string{"acme/", "acme/empty/nested/", "acme/reports/", "acme/reports/a"} {
			_, err := client.Put(ctx, key, nil)
			requireNoError(t, err)
		}
		snapshot, err := client.Snapshot(ctx)
		requireNoError(t, err)
		defer snapshot.Close()
		_, err = Export(ctx, snapshot, "acme", outputDirectory, Options{Progress: &progress.Counters{}})
		requireNoError(t, err)
		for path, isDirectory := range map[string]bool{"empty/nested": true, "reports/a": false} {
			if info, err := os.Stat(filepath.Join(outputDirectory, path)); err != nil || info.IsDir() != isDirectory {
				t.Errorf("%q is %v with error %v, expected a directory: %v", path, info, err, isDirectory)
			}
		}
	})
}

func TestImportSkipsAFileThatDisappearsBeforeItsTransfer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := testcluster.Start(t, testcluster.Options{NodeCount: 1}).Connect()
		for _, shouldSkipInvalid := range []bool{false, true} {
			directory := t.TempDir()
			for _, name := range []string{"a", "b"} {
				requireNoError(t, os.WriteFile(filepath.Join(directory, name), []byte(name), 0o666))
			}
			requireNoError(t, os.Symlink("b", filepath.Join(directory, "first-link")))
			// The first pass warns about first-link. The second warns about second-link, with "a" in its open batch.
			var warnings []string
			changeTree := func(message string) {
				switch warnings = append(warnings, message); len(warnings) {
				case 1:
					requireNoError(t, os.Symlink("b", filepath.Join(directory, "second-link")))
				case 2:
					requireNoError(t, os.Remove(filepath.Join(directory, "a")))
				}
			}
			summary, err := Import(t.Context(), client, directory, "", Options{ShouldSkipInvalid: shouldSkipInvalid, Warn: changeTree, Progress: &progress.Counters{}})
			if !shouldSkipInvalid {
				if !errors.Is(err, os.ErrNotExist) {
					t.Errorf("error %v without ShouldSkipInvalid, expected ErrNotExist", err)
				}
			} else if expected := (Summary{Version: summary.Version, ObjectCount: 1, ByteCount: 1, SkippedCount: 3}); err != nil || summary != expected || len(warnings) != 3 {
				t.Errorf("summary %+v, error %v and warnings %q, expected %+v and 3 warnings", summary, err, warnings, expected)
			}
		}
	})
}
