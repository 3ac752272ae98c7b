package filetree

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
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

// createDirectory is os.MkdirAll, and syncs the parent of each directory that it creates.
func createDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) || path == "" {
		return os.MkdirAll(path, 0o777)
	}
	// filepath.Dir would resolve ".." lexically, which is wrong after a symbolic link.
	parentPath, _ := filepath.Split(strings.TrimRight(path, "/"))
	if parentPath != "" {
		if err := createDirectory(parentPath); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(path, 0o777); err != nil {
		return err
	}
	parent, err := os.Open(parentPath + ".")
	if errors.Is(err, os.ErrPermission) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(syncDirectory(parent), parent.Close())
}
