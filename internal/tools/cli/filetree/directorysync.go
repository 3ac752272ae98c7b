package filetree

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"syscall"
)

// changedDirectories is the set of directories whose entries an export may have changed. The zero value is empty.
type changedDirectories struct{ paths sync.Map }

// addAncestors takes a path that is relative to the root of the export.
func (d *changedDirectories) addAncestors(path string) {
	for isKnown := false; !isKnown; {
		path = filepath.Dir(path)
		_, isKnown = d.paths.LoadOrStore(path, nil)
	}
}

// syncDirectories makes the names of the exported files durable.
func (x exporter) syncDirectories() error {
	for path := range x.directories.paths.Range {
		directory, err := x.root.Open(path.(string))
		if err != nil {
			return err
		}
		if !x.canSyncFileSystem || !x.isOnRootDevice(directory) {
			err = syncDirectory(directory)
		}
		if err := errors.Join(err, directory.Close()); err != nil {
			return err
		}
	}
	if x.canSyncFileSystem {
		return syncFileSystem(x.root)
	}
	return nil
}

// syncDirectory succeeds on a file system that cannot sync directories.
func syncDirectory(directory *os.File) error {
	if err := directory.Sync(); !errors.Is(err, syscall.EINVAL) && !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return nil
}
