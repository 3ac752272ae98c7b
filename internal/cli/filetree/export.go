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

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/progress"
)

type exporter struct {
	snapshot *quire.Snapshot
	root     *os.Root
	progress *progress.Counters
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
	if err := os.MkdirAll(directory, 0o777); err != nil {
		return Summary{}, err
	}
	root, err := os.OpenRoot(directory)
	if err != nil {
		return Summary{}, err
	}
	defer root.Close()
	x := exporter{snapshot: snapshot, root: root, progress: options.Progress}
	summary, err := transferEntries(ctx, "Exporting", scan, x.exportBatch, options)
	summary.Version, summary.SkippedCount = snapshot.Version(), skippedCount
	return summary, err
}

func scanSnapshot(ctx context.Context, snapshot *quire.Snapshot, prefix string, visit func(entry) error) error {
	mapper := pathMapper{prefix: prefix}
	for item, err := range snapshot.Scan(ctx, prefix, quire.Recursive()) {
		if err != nil {
			return err
		}
		path, problem := mapper.mapKey(item.Key)
		if err := visit(entry{key: item.Key, path: path, size: item.Size, problem: problem}); err != nil {
			return err
		}
	}
	return nil
}

func (x exporter) exportBatch(ctx context.Context, batch []entry) (Summary, error) {
	if batch[0].size > maxBatchedBodyBytes {
		body, err := x.snapshot.Open(ctx, batch[0].key)
		if err != nil {
			return Summary{}, err
		}
		defer body.Close()
		return Summary{}, x.writeEntry(ctx, batch[0], body)
	}
	results, err := x.snapshot.Read(ctx, quire.Reads{Gets: getKeys(batch)})
	if err != nil {
		return Summary{}, err
	}
	for index, object := range results.Gets {
		if object == nil {
			return Summary{}, fmt.Errorf("key %q is listed at version %d, but a read at that version did not find it", batch[index].key, results.Version)
		}
		if err := x.writeEntry(ctx, batch[index], bytes.NewReader(object.Body)); err != nil {
			return Summary{}, err
		}
	}
	return Summary{}, nil
}

func (x exporter) writeEntry(ctx context.Context, e entry, body io.Reader) error {
	err := writeFileAtomically(x.root, e.path, func(file io.Writer) error {
		_, err := io.Copy(io.MultiWriter(file, x.progress.NewWriter(ctx)), body)
		return err
	})
	if err == nil {
		return nil
	}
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

// writeFileAtomically replaces path, below root, by what write produces. It creates the missing
// parent directories. A symbolic link at path is replaced and not followed.
func writeFileAtomically(root *os.Root, path string, write func(io.Writer) error) error {
	parentPath := filepath.Dir(path)
	parent, err := root.OpenRoot(parentPath)
	if errors.Is(err, fs.ErrNotExist) {
		if err = root.MkdirAll(parentPath, 0o777); err == nil {
			parent, err = root.OpenRoot(parentPath)
		}
	}
	if err != nil {
		return err
	}
	defer parent.Close()

	temporaryName := ".quire-" + rand.Text() + ".tmp"
	file, err := parent.OpenFile(temporaryName, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return err
	}
	if err = write(file); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = parent.Rename(temporaryName, filepath.Base(path))
	}
	if err != nil {
		return errors.Join(err, parent.Remove(temporaryName))
	}
	return nil
}
