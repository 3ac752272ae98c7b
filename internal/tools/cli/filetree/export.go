package filetree

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/tools/progress"
)

const minSharedSyncCount = 16

type exporter struct {
	snapshot *quire.Snapshot
	root     *os.Root
	rootInfo fs.FileInfo
	files    *exportedFiles
	progress *progress.Counters

	directories       *changedDirectories
	canSyncFileSystem bool
}

// Export writes each object NormalizePrefix(prefix) + path of snapshot to the file directory/path.
// It creates directory if that is absent, replaces existing files, and leaves other files alone.
func Export(ctx context.Context, snapshot *quire.Snapshot, prefix, directory string, options Options) (Summary, error) {
	scan := func(ctx context.Context, visit func(entry) error) error {
		return scanSnapshot(ctx, snapshot, NormalizePrefix(prefix), visit)
	}
	skippedCount, err := validateEntries(ctx, scan, options)
	if err != nil {
		return Summary{}, err
	}
	if err := createDirectory(directory); err != nil {
		return Summary{}, err
	}
	root, err := os.OpenRoot(directory)
	if err != nil {
		return Summary{}, err
	}
	defer root.Close()
	rootInfo, err := root.Stat(".")
	if err != nil {
		return Summary{}, err
	}
	x := exporter{snapshot: snapshot, root: root, rootInfo: rootInfo, files: &exportedFiles{}, progress: options.Progress}
	x.directories, x.canSyncFileSystem = &changedDirectories{}, canSyncFileSystem(directory)
	if options.ShouldSkipInvalid {
		x.files.warn = options.Warn
	}
	summary, err := transferEntries(ctx, "Exporting", scan, x.exportBatch, options)
	if err != nil {
		return Summary{}, err
	}
	if err := x.syncDirectories(); err != nil {
		return Summary{}, fmt.Errorf("%w: %w", ErrIncomplete, err)
	}
	summary.Version, summary.SkippedCount = snapshot.Version(), skippedCount+x.files.skippedCount
	summary.ObjectCount -= x.files.skippedCount
	summary.ByteCount -= x.files.skippedBytes
	return summary, nil
}

func scanSnapshot(ctx context.Context, snapshot *quire.Snapshot, prefix string, visit func(entry) error) error {
	mapper := pathMapper{prefix: prefix}
	for item, err := range snapshot.Scan(ctx, prefix, quire.Recursive()) {
		if err != nil {
			return err
		}
		e, mapKey := entry{key: item.Key, size: item.Size}, mapper.mapKey
		if e.isFolderMarker() {
			mapKey = mapper.mapFolderMarker
		}
		e.path, e.problem = mapKey(e.key)
		if err := visit(e); err != nil {
			return err
		}
	}
	return nil
}

func (x exporter) exportBatch(ctx context.Context, batch []entry) (Summary, error) {
	for _, e := range batch {
		x.directories.addAncestors(e.path)
		if e.isFolderMarker() {
			if err := x.root.MkdirAll(e.path, 0o777); err != nil {
				return Summary{}, x.describeFailure(e, err)
			}
		}
	}
	if batch = slices.DeleteFunc(slices.Clone(batch), entry.isFolderMarker); len(batch) == 0 {
		return Summary{}, nil
	}
	if batch[0].size > maxBatchedBodyBytes {
		body, err := x.snapshot.Open(ctx, batch[0].key)
		if err != nil {
			return Summary{}, err
		}
		defer body.Close()
		return Summary{}, x.writeEntries(ctx, batch, []io.Reader{body})
	}
	results, err := x.snapshot.Read(ctx, quire.Reads{Gets: getKeys(batch)})
	if err != nil {
		return Summary{}, err
	}
	bodies := make([]io.Reader, len(batch))
	for index, object := range results.Gets {
		if object == nil {
			return Summary{}, fmt.Errorf("key %q is listed at version %d, but a read at that version did not find it", batch[index].key, results.Version)
		}
		bodies[index] = bytes.NewReader(object.Body)
	}
	return Summary{}, x.writeEntries(ctx, batch, bodies)
}

// writeEntries writes and syncs each body under a temporary name, and then renames it. A symbolic
// link at the final path is replaced and not followed. The entries before a failed one are kept.
func (x exporter) writeEntries(ctx context.Context, batch []entry, bodies []io.Reader) error {
	// One sync of the file system costs about as much as a few syncs of files.
	isSyncShared := x.canSyncFileSystem && len(batch) >= minSharedSyncCount
	var temporaryPaths []string
	var writeErr, err error
	for index, e := range batch {
		path := filepath.Join(filepath.Dir(e.path), ".quire-"+rand.Text()+".tmp")
		if writeErr = x.writeFile(ctx, path, e.path, bodies[index], isSyncShared); writeErr != nil {
			writeErr = x.describeFailure(e, writeErr)
			break
		}
		temporaryPaths = append(temporaryPaths, path)
	}
	if isSyncShared {
		err = syncFileSystem(x.root)
	}
	for index, path := range temporaryPaths {
		if err == nil {
			if err = x.files.renameFile(x.root, path, batch[index]); err == nil {
				continue
			}
			err = x.describeFailure(batch[index], err)
		}
		err = errors.Join(err, x.root.Remove(path))
	}
	return errors.Join(writeErr, err)
}

// writeFile creates path as the replacement of finalPath, and removes it again after a failure.
func (x exporter) writeFile(ctx context.Context, path, finalPath string, body io.Reader, isSyncShared bool) error {
	file, err := createFile(x.root, path)
	if err != nil {
		return err
	}
	if replaced, err := x.root.Lstat(finalPath); err == nil && replaced.Mode().IsRegular() {
		// Only root can give a file away, and some file systems have no owners or permission bits.
		if owner, hasOwner := replaced.Sys().(*syscall.Stat_t); hasOwner && file.Chown(int(owner.Uid), int(owner.Gid)) != nil {
			_ = file.Chown(-1, int(owner.Gid))
		}
		_ = file.Chmod(replaced.Mode().Perm())
	}
	if _, err = io.Copy(io.MultiWriter(file, x.progress.NewWriter(ctx)), body); err == nil && (!isSyncShared || !x.isOnRootDevice(file)) {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, x.root.Remove(path))
	}
	return nil
}

// isOnRootDevice is false for a file below another mount point.
func (x exporter) isOnRootDevice(file *os.File) bool {
	info, err := file.Stat()
	return err == nil && isSameDevice(info, x.rootInfo)
}

func (x exporter) describeFailure(e entry, err error) error {
	if link := findUnusableLink(x.root, filepath.Dir(e.path)); link != "" {
		err = fmt.Errorf("%q is a symbolic link that is absolute, dangling or leads outside the directory; remove it: %w", link, err)
	}
	return fmt.Errorf("export key %q to %q: %w", e.key, filepath.Join(x.root.Name(), e.path), err)
}

// findUnusableLink returns path or an ancestor that is a link that root cannot follow, or "".
func findUnusableLink(root *os.Root, path string) string {
	for ; path != "."; path = filepath.Dir(path) {
		if info, err := root.Lstat(path); err == nil && info.Mode()&fs.ModeSymlink != 0 {
			if _, err := root.Stat(path); err != nil {
				return path
			}
		}
	}
	return ""
}

// createFile creates path, below root, and its missing parent directories.
func createFile(root *os.Root, path string) (*os.File, error) {
	const flags = os.O_WRONLY | os.O_CREATE | os.O_EXCL
	file, err := root.OpenFile(path, flags, 0o666)
	if errors.Is(err, fs.ErrNotExist) {
		if err = root.MkdirAll(filepath.Dir(path), 0o777); err == nil {
			return root.OpenFile(path, flags, 0o666)
		}
	}
	return file, err
}
