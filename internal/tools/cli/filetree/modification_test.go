package filetree

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/testing/testcluster"
	"github.com/palisade-docs/quire/internal/tools/progress"
)

// A write through a shared mapping leaves the modification time unchanged too.
func TestChangeWithTheSameModificationTimeIsDetected(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	writeContent := func(content string) {
		requireNoError(t, os.WriteFile(path, []byte(content), 0o666))
		requireNoError(t, os.Chtimes(path, time.Time{}, time.Unix(1000, 0)))
	}
	for _, secondContent := range []string{"-old", "-new"} {
		writeContent("-old")
		file, err := os.Open(path)
		requireNoError(t, err)
		defer file.Close()
		// Standard input need not be at the start of its file.
		_, err = file.Seek(1, io.SeekStart)
		requireNoError(t, err)
		reader := DetectModification(t.Context(), file)
		_, err = reader.Read(make([]byte, 1))
		requireNoError(t, err)
		writeContent(secondContent)
		if _, err = io.ReadAll(reader); (err == nil) != (secondContent == "-old") {
			t.Errorf("the read of a file that was rewritten with %q returned %v", secondContent, err)
		}
	}
}

func TestEndOfAnInterruptedPipeIsAnError(t *testing.T) {
	pipe, writer, err := os.Pipe()
	requireNoError(t, err)
	defer pipe.Close()
	requireNoError(t, writer.Close())
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	_, err = io.ReadAll(DetectModification(ctx, pipe))
	requireNoError(t, err)
	interrupt()
	if _, err = io.ReadAll(DetectModification(ctx, pipe)); !errors.Is(err, context.Canceled) {
		t.Errorf("error %v, expected context.Canceled", err)
	}
}

func TestImportReportsFilesThatDisappearAfterItsCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := testcluster.Start(t, testcluster.Options{NodeCount: 1}).Connect()
		for _, shouldSkipInvalid := range []bool{false, true} {
			directory := t.TempDir()
			for _, name := range []string{"deleted", "kept", "replaced"} {
				requireNoError(t, os.WriteFile(filepath.Join(directory, name), nil, 0o666))
			}
			requireNoError(t, os.Symlink("kept", filepath.Join(directory, "z")))
			var warnings string
			// The warning about the link is the last step of the first pass.
			summary, err := Import(t.Context(), client, directory, "acme", Options{ShouldSkipInvalid: shouldSkipInvalid, Progress: &progress.Counters{}, Warn: func(message string) {
				if replaced := filepath.Join(directory, "replaced"); warnings == "" {
					requireNoError(t, errors.Join(os.Remove(filepath.Join(directory, "deleted")), os.Remove(replaced), os.Symlink("kept", replaced)))
				}
				warnings += message + "\n"
			}})
			if !shouldSkipInvalid && !errors.Is(err, ErrIncomplete) {
				t.Errorf("error %v, expected ErrIncomplete", err)
			}
			if shouldSkipInvalid && (err != nil || summary.ObjectCount != 1 || summary.SkippedCount != 3 || strings.Count(warnings, "\n") != 3) {
				t.Errorf("summary %+v with error %v and warnings %q, expected 1 object and 3 skipped entries", summary, err, warnings)
			}
		}
	})
}
