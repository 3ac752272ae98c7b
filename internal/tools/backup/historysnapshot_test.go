package backup

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/retention"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
)

func startVersionedSource(t *testing.T) *quire.Client {
	source := startShortWindowCluster(t, 1).Connect()
	requireNoError(t, discardResult(source.Put(t.Context(), keyspace.VersioningRulePrefix+"a/", nil, quire.WithMetadata(retention.FormatRuleMetadata(3_600_000)))))
	return source
}

func putVersion(t *testing.T, client *quire.Client, key string, body []byte) quire.Version {
	result, err := client.Put(t.Context(), key, body)
	requireNoError(t, err)
	return result.Version
}

// requireRestoredVersions restores a backup, and compares the writes of a/ that are not erased, in the form "KEY=SIZE".
func requireRestoredVersions(t *testing.T, options Options, expected ...string) *quire.Client {
	t.Helper()
	destination := startShortWindowCluster(t, 1).Connect()
	requireNoError(t, discardResult(Restore(t.Context(), destination, options)))
	var actual []string
	for written, err := range destination.ScanVersions(t.Context(), quire.VersionScan{Prefix: "a/"}) {
		if requireNoError(t, err); !written.IsErased {
			actual = append(actual, fmt.Sprint(written.Key, "=", written.Size))
		}
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("the restored writes are %q, expected %q", actual, expected)
	}
	return destination
}

// rewriteHistoryPages applies change to each page of the history in the backup on fs.
func rewriteHistoryPages(t *testing.T, fs vfs.FS, change func(*retentionpb.Archive)) {
	files := newTestStore(fs)
	m, err := files.readManifestFile(manifestName)
	requireNoError(t, err)
	for index, name := range m.history.pages {
		page, err := files.readHistoryPage(name)
		requireNoError(t, err)
		change(page)
		content, err := page.MarshalVT()
		requireNoError(t, err)
		content, err = compressData(content)
		requireNoError(t, err)
		m.history.pages[index] = sha256.Sum256(content)
		requireNoError(t, files.writeFile(formatFileName(bodiesName, m.history.pages[index]), content))
	}
	requireNoError(t, files.writeManifestFile(manifestName, m))
}

func TestBackupIgnoresTheErasuresAfterItsSnapshot(t *testing.T) {
	t.Parallel()
	// The checkpoint precedes the hold and the export of the history, and the first pack follows both.
	for _, fileName := range []string{checkpointName, packsName} {
		t.Run(fileName, func(t *testing.T) { checkErasuresDuringBackup(t, fileName) })
	}
}

// checkErasuresDuringBackup erases versions when the backup first creates a path that contains fileName.
func checkErasuresDuringBackup(t *testing.T, fileName string) {
	synctest.Test(t, func(t *testing.T) {
		source, fs := startVersionedSource(t), vfs.NewMem()
		small, large := putVersion(t, source, "a/0", []byte("22")), putVersion(t, source, "a/0", generateBody(1, 3<<20))
		current := putVersion(t, source, "a/0", []byte("1"))
		marker, err := source.Delete(t.Context(), "a/absent")
		requireNoError(t, err)
		var isErased atomic.Bool
		_, err = Create(t.Context(), source, newOptions(observeOperations(fs, func(op errorfs.Op) (err error) {
			if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, fileName) && !isErased.Swap(true) {
				_, err = source.Transact(t.Context(), func(tx *quire.Tx) error {
					tx.Put("a/0", []byte("later"))
					for _, version := range []quire.Version{small, large, current} {
						tx.EraseVersion("a/0", version)
					}
					tx.EraseVersion("a/absent", marker.Version)
					return nil
				})
				// A sweep and a collection would release the bodies.
				time.Sleep(8 * time.Minute)
			}
			return err
		})))
		requireNoError(t, err)
		if !isErased.Load() {
			t.Fatalf("the backup created no path with %q", fileName)
		}
		requireRestoredVersions(t, newOptions(fs), "a/0=1", fmt.Sprint("a/0=", 3<<20), "a/0=2", "a/absent=0")
	})
}

func TestRestoreRepairsACurrentObjectThatTheBackupMarksAsErased(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const storedErasureFlag = 8
		source, fs := startVersionedSource(t), vfs.NewMem()
		putVersion(t, source, "a/0", []byte("1"))
		requireNoError(t, discardResult(Create(t.Context(), source, newOptions(fs))))
		rewriteHistoryPages(t, fs, func(page *retentionpb.Archive) {
			for _, row := range page.Rows {
				if _, timeBytes := binary.Uvarint(row.Value); timeBytes > 0 {
					row.Value[timeBytes] |= storedErasureFlag
				}
			}
		})
		destination := requireRestoredVersions(t, newOptions(fs), "a/0=1")
		putVersion(t, destination, "a/0", []byte("22"))
		options := newOptions(vfs.NewMem())
		requireNoError(t, discardResult(Create(t.Context(), destination, options)))
		requireRestoredVersions(t, options, "a/0=2", "a/0=1")
	})
}

func TestRestoreClaimsNoHistoryThatTheBackupLacks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		source, fs := startVersionedSource(t), vfs.NewMem()
		version := putVersion(t, source, "a/z/0", []byte("1"))
		putVersion(t, source, "a/0", []byte("22"))
		requireNoError(t, discardResult(Create(t.Context(), source, newOptions(fs))))
		// Release 0.5.0 wrote this if the retention was removed between two pages of its export.
		rewriteHistoryPages(t, fs, func(page *retentionpb.Archive) {
			page.Rows = slices.DeleteFunc(page.Rows, func(row *retentionpb.ArchivedRow) bool { return row.Key == "a/z/0" })
		})
		destination := requireRestoredVersions(t, newOptions(fs), "a/0=2", "a/z/0=1")
		requireError(t, discardResult(destination.RevertPrefix(t.Context(), "a/z/", version)), quire.ErrSnapshotTooOld)
	})
}

func TestRestoreKeepsTheHistoryThatAnEnclosingRetentionInherited(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		source, options := startShortWindowCluster(t, 1).Connect(), newOptions(vfs.NewMem())
		for _, prefix := range []string{"a/snapshot/", "a/log/"} {
			setRetention(t, source, prefix)
			putVersion(t, source, prefix+"0", []byte("1"))
			putVersion(t, source, prefix+"0", []byte("22"))
		}
		setRetention(t, source, "a/")
		requireNoError(t, discardResult(source.SetRetention(t.Context(), "a/snapshot/", 0, quire.AllowErasure())))
		running := startFollower(t, source, options)
		running.waitUntilCurrent()
		requireNoError(t, discardResult(source.SetRetention(t.Context(), "a/log/", 0, quire.AllowErasure())))
		requireNoError(t, running.stopFollowing())
		expected := []string{"a/log/0=2", "a/log/0=1", "a/snapshot/0=2", "a/snapshot/0=1"}
		requireRestoredVersions(t, options, expected...)

		fs := vfs.NewMem()
		requireNoError(t, discardResult(Create(t.Context(), source, newOptions(fs))))
		// The backup command of release 0.5.0 drops the field.
		rewriteHistoryPages(t, fs, func(page *retentionpb.Archive) {
			for _, rule := range page.Rules {
				rule.InheritedDurationMs = 0
			}
		})
		requireRestoredVersions(t, newOptions(fs), expected...)
	})
}
