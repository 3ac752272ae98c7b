package backup

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestPrefixRestoreIsFencedAndResumesAtItsVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, fs, created := createBackup(t)
		expected := describeTree(t, source, "notes/")
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1, Seed: 1})
		other, options := cluster.Connect(), newOptions(fs)
		requireNoError(t, discardResult(other.Put(t.Context(), "notes/live", []byte("body"))))
		options.Prefix = "absent/"
		requireError(t, discardResult(Restore(t.Context(), cluster.Connect(), options)), ErrNoObjects)
		options.Prefix = "notes/"
		requireError(t, discardResult(Restore(t.Context(), cluster.Connect(), options)), ErrPrefixNotEmpty)
		options.Into = strings.Repeat("k", quire.MaxKeyBytes-2) + "/"
		if _, err := Restore(t.Context(), cluster.Connect(), options); !errcode.Has(err, errcode.InvalidArgument) || errors.Is(err, ErrUnfinished) {
			t.Fatalf("the restore of overlong keys returned %v, expected a refusal", err)
		}

		options.Into = "restored/"
		failing, restoring := options, cluster.Connect()
		failing.WorkerCount, failing.FS = 1, observeOperations(fs, func(op errorfs.Op) error {
			if op.Kind == errorfs.OpOpen && discardResult(restoring.Stat(t.Context(), "restored/0000")) == nil {
				return errorfs.ErrInjected
			}
			return nil
		})
		requireError(t, discardResult(Restore(t.Context(), restoring, failing)), ErrUnfinished)
		requireFenced(t, other, "restored/", true)
		requireFenced(t, other, "notes/", false)

		requireNoError(t, discardResult(source.Delete(t.Context(), getNoteKey(noteCount-1))))
		requireNoError(t, discardResult(updateWithoutLargeBody(t, source, newTestStore(fs), 1)))
		if summary, err := Restore(t.Context(), cluster.Connect(), options); summary.BackupVersion != created.Version || summary.ObjectCount != noteCount {
			t.Fatalf("the resumed restore is %+v with error %v, expected %d objects of version %d", summary, err, noteCount, created.Version)
		}
		requireTree(t, other, "restored/", expected)
		summary, err := updateWithoutLargeBody(t, source, newTestStore(fs), 1)
		requireNoError(t, err)
		requireVersions(t, fs, summary.Version)
	})
}

func TestFinishedPrefixRestoreRemovesTheHoldOfRelease050(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, files := startEmptyCluster(t, 1), newTestStore(vfs.NewMem())
		version, options := putNotes(t, source, "notes/", 1).Version, newOptions(files.fs)
		requireNoError(t, discardResult(Create(t.Context(), source, options)))
		requireNoError(t, files.writeFile(fmt.Sprintf("restoring.%d.%s.%.8x", version, source.GetClusterID(), hashKey("copy/")), nil))
		options.Prefix, options.Into = "notes/", "copy/"
		requireNoError(t, discardResult(Restore(t.Context(), source, options)))
		summary, err := updateWithoutLargeBody(t, source, files, 1)
		requireNoError(t, err)
		requireVersions(t, files.fs, summary.Version)
	})
}

func TestRestoredBucketKeepsItsVersioningStatusInAnotherHistory(t *testing.T) {
	for saved, expected := range map[string]string{
		`{"cors":[{}],"versioning":[900,950,990]}`: `{"cors":[{}],"versioning":[7]}`,
		`{"versioning":[900,950]}`:                 `{"versioning":[7,7]}`,
		`{"cors":[{}]}`:                            `{"cors":[{}]}`,
	} {
		if actual, err := restartVersioning(saved, 7); actual != expected || err != nil {
			t.Errorf("the settings %s became %s with error %v, expected %s", saved, actual, err, expected)
		}
	}
}
