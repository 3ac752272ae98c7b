package formattest

import (
	"archive/zip"
	"bytes"
	"cmp"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/storage/durable"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	"github.com/palisade-docs/quire/internal/tools/backup"
	"github.com/palisade-docs/quire/internal/tools/progress"
)

var (
	archiveName   = flag.String("release", "", "write testdata/RELEASE.zip from the current code")
	crashInterval = flag.Int("crash-interval", 40, "crash the migration before every Nth write")
)

const (
	nodeCount       = 3
	backupDirectory = "backup"
	// The versions of the commits that writeContents makes, without the initial version gap.
	firstVersion, lastVersion = 2, 3
)

var (
	note     = bytes.Repeat([]byte("quarterly budget "), 120)
	metadata = map[string]string{"owner": "Ada"}
	// expectedBodies is the store at lastVersion.
	expectedBodies = map[string][]byte{
		"acme/archive/note.txt": note, "acme/inbox.manifest": []byte("0 files"), "zoë/empty": {}, "zoë/large": bytes.Repeat([]byte{0, 1}, 3<<20),
	}
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newBackupOptions(t *testing.T, disk vfs.FS) backup.Options {
	return backup.Options{FS: disk, Directory: "/backup", WorkerCount: 4, Warn: func(message string) { t.Error(message) }, Progress: &progress.Counters{}}
}

// writeContents leaves the first commit in checkpoints, and the second in the logs only. It returns the size of
// the cluster's initial version gap, plus the number of earlier commits.
func writeContents(t *testing.T, client *quire.Client) quire.Version {
	_, err := client.CreateToken(t.Context(), quire.TokenOptions{Prefix: "acme/", TTL: retentionDuration})
	requireNoError(t, err)
	tx := client.Begin()
	tx.Put("acme/inbox/note.txt", note, quire.WithMetadata(metadata))
	tx.Put("acme/inbox.manifest", []byte("1 file"))
	tx.Put("zoë/empty", nil)
	tx.Put("zoë/large", expectedBodies["zoë/large"])
	result, err := tx.Commit(t.Context())
	requireNoError(t, err)
	versionOffset := result.Version - firstVersion
	_, err = client.ResolveOutcome(t.Context(), "resolved", versionOffset+firstVersion)
	requireNoError(t, err)
	time.Sleep(3 * time.Minute)

	tx = client.Begin(quire.WithID("moved"))
	tx.Move("acme/inbox/note.txt", "acme/archive/note.txt")
	tx.Put("acme/inbox.manifest", []byte("0 files"))
	_, err = tx.Commit(t.Context())
	requireNoError(t, err)
	return versionOffset
}

func TestWriteArchive(t *testing.T) {
	if *archiveName == "" {
		t.Skip("-release is not set")
	}
	var archive bytes.Buffer
	writer := zip.NewWriter(&archive)
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: nodeCount, HasInitialGap: true})
		client := cluster.Connect()
		writeRetainedContents(t, cluster.Connect(), writer)
		versionOffset := writeContents(t, client)
		requireNoError(t, writer.SetComment(fmt.Sprint(versionOffset)))
		writeExtendedContents(t, client, versionOffset)
		backupFS := vfs.NewMem()
		summary, err := backup.Create(t.Context(), client, newBackupOptions(t, backupFS))
		requireNoError(t, err)
		writeEntry(t, writer, finalVersionName, fmt.Append(nil, summary.Version))
		archiveDirectory(t, writer, backupFS, "/backup", backupDirectory)
		// One node stops gracefully and two lose power, so that both kinds of directory are kept.
		cluster.Stop(0)
		cluster.CutPower(1, 2)
		for index := range nodeCount {
			archiveDirectory(t, writer, cluster.GetFS(index), testcluster.DataDirectory, fmt.Sprint(index))
		}
	})
	requireNoError(t, writer.Close())
	requireNoError(t, os.WriteFile(filepath.Join("testdata", *archiveName+".zip"), archive.Bytes(), 0o644))
}

func archiveDirectory(t *testing.T, writer *zip.Writer, source vfs.FS, sourcePath, name string) {
	info, err := source.Stat(sourcePath)
	requireNoError(t, err)
	if info.IsDir() {
		children, err := source.List(sourcePath)
		requireNoError(t, err)
		for _, child := range children {
			archiveDirectory(t, writer, source, path.Join(sourcePath, child), path.Join(name, child))
		}
		return
	}
	file, err := source.Open(sourcePath)
	requireNoError(t, err)
	defer file.Close()
	entry, err := writer.Create(name)
	requireNoError(t, err)
	_, err = io.Copy(entry, file)
	requireNoError(t, err)
}

func extractDirectory(t *testing.T, archive fs.FS, name, destinationPath string) *vfs.MemFS {
	disk := vfs.NewCrashableMem()
	requireNoError(t, fs.WalkDir(archive, name, func(entryPath string, entry fs.DirEntry, err error) error {
		requireNoError(t, err)
		target := destinationPath + strings.TrimPrefix(entryPath, name)
		if entry.IsDir() {
			return durable.MakeDirectory(disk, target)
		}
		content, err := fs.ReadFile(archive, entryPath)
		requireNoError(t, err)
		file, err := disk.Create(target, vfs.WriteCategoryUnspecified)
		requireNoError(t, err)
		_, err = file.Write(content)
		return errors.Join(err, file.Sync(), file.Close(), durable.SyncDirectory(disk, path.Dir(target)))
	}))
	return disk
}

// errorLogWriter fails the test with each log line.
type errorLogWriter struct{ t *testing.T }

func (w errorLogWriter) Write(line []byte) (int, error) {
	w.t.Errorf("a node logged an error: %s", line)
	return len(line), nil
}

// failOnErrorLog detects a node that rejects a file and copies the data from its peers, which no read would reveal.
func failOnErrorLog(t *testing.T, config *node.Config) {
	errorHandler := slog.NewTextHandler(errorLogWriter{t}, &slog.HandlerOptions{Level: slog.LevelError})
	config.Logger = slog.New(slog.NewMultiHandler(config.Logger.Handler(), errorHandler))
}

func TestEveryReleaseOpens(t *testing.T) {
	archivePaths, err := filepath.Glob("testdata/*.zip")
	if err != nil || len(archivePaths) == 0 {
		t.Fatalf("found archives %v with error %v", archivePaths, err)
	}
	for _, archivePath := range archivePaths {
		archive, err := zip.OpenReader(archivePath)
		requireNoError(t, err)
		t.Cleanup(func() { _ = archive.Close() })
		// The archive's comment is the size of its initial version gap, which releases through 0.3.0 lack.
		versionOffset, err := strconv.ParseUint(cmp.Or(archive.Comment, "0"), 10, 64)
		requireNoError(t, err)
		finalVersion := readFinalVersion(t, archive)
		hasRetainedContents := finalVersion > 0
		if hasRetainedContents {
			t.Run(filepath.Base(archivePath)+"/followed", func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					checkFollowedBackup(t, testcluster.Start(t, testcluster.Options{NodeCount: 1}).Connect(), archive)
				})
			})
		}
		t.Run(filepath.Base(archivePath)+"/data", func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := testcluster.Start(t, testcluster.Options{NodeCount: nodeCount, ConfigureNode: func(_ int, config *node.Config) { failOnErrorLog(t, config) }})
				for index := range nodeCount {
					cluster.ReplaceDisk(index, extractDirectory(t, archive, fmt.Sprint(index), testcluster.DataDirectory))
				}
				for index := range nodeCount {
					cluster.Restart(index)
				}
				cluster.WaitUntilHealthy(time.Minute)
				for index := range nodeCount {
					checkObjects(t, cluster.Connect(index))
				}
				expectedVersion := versionOffset + lastVersion
				if filepath.Base(archivePath) != basicArchiveName {
					checkExtendedContents(t, cluster.Connect(), versionOffset)
					expectedVersion = versionOffset + lastExtendedVersion
				}
				if hasRetainedContents {
					checkRetainedContents(t, cluster.Connect())
					expectedVersion = finalVersion
				}
				checkHistory(t, cluster.Connect(), versionOffset, expectedVersion)
			})
		})
		t.Run(filepath.Base(archivePath)+"/backup", func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				client := testcluster.Start(t, testcluster.Options{NodeCount: 1}).Connect()
				options := newBackupOptions(t, extractDirectory(t, archive, backupDirectory, "/backup"))
				hasWarning, isWarningExpected := false, slices.Contains([]string{"0.1.0.zip", "0.2.0.zip"}, filepath.Base(archivePath))
				options.Warn = func(message string) {
					if hasWarning = true; !strings.HasPrefix(message, "the backup has no transaction outcomes") {
						t.Error(message)
					}
				}
				_, err := backup.Restore(t.Context(), client, options)
				requireNoError(t, err)
				if hasWarning != isWarningExpected {
					t.Errorf("the restore warned about missing outcomes: %t, expected %t", hasWarning, isWarningExpected)
				}
				checkObjects(t, client)
				if hasRetainedContents {
					checkRetainedContents(t, client)
				}
			})
		})
	}
}

func checkObjects(t *testing.T, client *quire.Client) {
	listing, err := client.List(t.Context(), "", quire.Recursive())
	if err != nil || len(listing.Entries) != len(expectedBodies) || listing.Entries[0].Metadata["owner"] != metadata["owner"] {
		t.Fatalf("listed %+v with error %v", listing, err)
	}
	for key, expected := range expectedBodies {
		if stored, err := client.Get(t.Context(), key); err != nil || !bytes.Equal(stored.Body, expected) {
			t.Errorf("key %q does not have its %d bytes; error %v", key, len(expected), err)
		}
	}
	answer, err := client.Search(t.Context(), quire.MatchText("budget"), quire.WithMinVersion(listing.Version))
	if err != nil || len(answer.Hits) != 1 || answer.Hits[0].Key != "acme/archive/note.txt" {
		t.Errorf("the search returned %+v with error %v", answer, err)
	}
}

// checkHistory checks what a data directory holds beyond the objects, and that it accepts a commit after
// expectedVersion.
func checkHistory(t *testing.T, client *quire.Client, versionOffset, expectedVersion quire.Version) {
	for id, expected := range map[string]quire.Version{"moved": versionOffset + lastVersion, "resolved": 0} {
		if outcome, err := client.GetOutcome(t.Context(), id); err != nil || outcome.Version != expected {
			t.Errorf("id %q has outcome %+v with error %v, expected version %d", id, outcome, err, expected)
		}
	}
	snapshot, err := client.SnapshotAt(t.Context(), versionOffset+firstVersion)
	requireNoError(t, err)
	defer snapshot.Close()
	if old, err := snapshot.Get(t.Context(), "acme/inbox.manifest"); err != nil || string(old.Body) != "1 file" {
		t.Errorf("the old manifest is %+v with error %v", old, err)
	}
	if tokens, err := client.ListTokens(t.Context()); err != nil || len(tokens) != 1 || tokens[0].Prefix != "acme/" {
		t.Errorf("the tokens are %+v with error %v", tokens, err)
	}
	if result, err := client.Put(t.Context(), "new", note); err != nil || result.Version != expectedVersion+1 {
		t.Errorf("a new commit returned %+v with error %v", result, err)
	}
}
