package formattest

import (
	"archive/zip"
	"bytes"
	"context"
	"io/fs"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/tools/backup"
	"github.com/palisade-docs/quire/internal/tools/backup/storage"
)

// The archives from release 0.5.0 on have the contents of this file, and these entries.
const (
	followedBackupDirectory = "followed"
	backupKeyName           = "backup.key"
	// finalVersionName holds the store's version, which the records of the audit log have raised too.
	finalVersionName = "final-version"
)

const (
	retainedPrefix    = "retained/"
	retentionDuration = 30 * 24 * time.Hour
	quotaObjectCount  = 7
)

func writeEntry(t *testing.T, writer *zip.Writer, name string, content []byte) {
	entry, err := writer.Create(name)
	requireNoError(t, err)
	_, err = entry.Write(content)
	requireNoError(t, err)
}

// writeRetainedContents leaves history, a quota and their audit records, but no object. It archives an encrypted
// backup whose log has an overwrite and a move.
func writeRetainedContents(t *testing.T, client *quire.Client, writer *zip.Writer) {
	_, err := client.SetRetention(t.Context(), retainedPrefix, retentionDuration)
	requireNoError(t, err)
	_, err = client.SetQuota(t.Context(), quire.Quota{Prefix: retainedPrefix, MaxObjectCount: new(int64(quotaObjectCount))})
	requireNoError(t, err)
	_, err = client.Put(t.Context(), retainedPrefix+"a", []byte("first"))
	requireNoError(t, err)

	keyFile, err := storage.GenerateKeyFile()
	requireNoError(t, err)
	writeEntry(t, writer, backupKeyName, keyFile)
	options, hasSnapshot := newBackupOptions(t, vfs.NewMem()), make(chan struct{})
	options.SnapshotInterval, options.OnSnapshot = time.Hour, func(backup.Summary) { close(hasSnapshot) }
	options.Key, err = storage.ParseKeyFile(keyFile)
	requireNoError(t, err)
	ctx, stopFollowing := context.WithCancel(t.Context())
	defer stopFollowing()
	var follower errgroup.Group
	follower.Go(func() error {
		_, err := backup.Follow(ctx, client, options)
		return err
	})
	<-hasSnapshot
	_, err = client.Put(t.Context(), retainedPrefix+"a", note)
	requireNoError(t, err)
	_, err = client.Move(t.Context(), retainedPrefix+"a", retainedPrefix+"b")
	requireNoError(t, err)
	stopFollowing()
	requireNoError(t, follower.Wait())
	archiveDirectory(t, writer, options.FS, options.Directory, followedBackupDirectory)
	_, err = client.Delete(t.Context(), retainedPrefix+"b")
	requireNoError(t, err)
}

// readFinalVersion returns 0 for an archive without the contents of this file.
func readFinalVersion(t *testing.T, archive *zip.ReadCloser) quire.Version {
	if !slices.ContainsFunc(archive.File, func(file *zip.File) bool { return file.Name == finalVersionName }) {
		return 0
	}
	content, err := fs.ReadFile(archive, finalVersionName)
	requireNoError(t, err)
	version, err := strconv.ParseUint(string(content), 10, 64)
	requireNoError(t, err)
	return version
}

func checkRetainedContents(t *testing.T, client *quire.Client) {
	var bodies, methods []string
	for version, err := range client.ListVersions(t.Context(), retainedPrefix+"b") {
		if requireNoError(t, err); version.IsDeleted {
			continue
		}
		snapshot, err := client.SnapshotAt(t.Context(), version.Version)
		requireNoError(t, err)
		stored, err := snapshot.Get(t.Context(), version.Key)
		requireNoError(t, err)
		requireNoError(t, snapshot.Close())
		bodies = append(bodies, string(stored.Body))
	}
	if expected := []string{string(note), string(note), "first"}; !slices.Equal(bodies, expected) {
		t.Errorf("the retained bodies are %.20q, expected %.20q", bodies, expected)
	}
	if quotas, err := client.ListQuotas(t.Context(), ""); err != nil || len(quotas) != 1 || *quotas[0].MaxObjectCount != quotaObjectCount {
		t.Errorf("the quotas are %+v with error %v", quotas, err)
	}
	for action, err := range client.ListAdminActions(t.Context(), quire.ActionFilter{}) {
		requireNoError(t, err)
		methods = append(methods, action.Method)
	}
	if !slices.Contains(methods, "SetQuota") {
		t.Errorf("the audit log has %q, expected SetQuota", methods)
	}
}

func checkFollowedBackup(t *testing.T, client *quire.Client, archive fs.FS) {
	keyFile, err := fs.ReadFile(archive, backupKeyName)
	requireNoError(t, err)
	options := newBackupOptions(t, extractDirectory(t, archive, followedBackupDirectory, "/backup"))
	options.Warn = func(message string) { t.Log(message) }
	options.Key, err = storage.ParseKeyFile(keyFile)
	requireNoError(t, err)
	summary, err := backup.Restore(t.Context(), client, options)
	requireNoError(t, err)
	if stored, err := client.Get(t.Context(), retainedPrefix+"b"); err != nil || !bytes.Equal(stored.Body, note) || summary.ObjectCount != 1 {
		t.Errorf("the restore wrote %d objects, expected only the moved one with its %d bytes; error %v", summary.ObjectCount, len(note), err)
	}
}
