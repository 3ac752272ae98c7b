package durable

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const quarantineSuffix = ".damaged"

// Quarantine keeps a damaged directory beside its replacement, because the damage may be transient.
type Quarantine struct {
	FS vfs.FS
	// Directory is the path of the directory in use.
	Directory string
	// HistoryID identifies the forced recoveries that the node has adopted. A directory that was
	// quarantined under another id may have dropped commits, so it is never restored.
	HistoryID uint64
}

// GetPath returns the path of the quarantined directory.
func (q Quarantine) GetPath() string {
	if q.HistoryID == 0 {
		return q.Directory + quarantineSuffix
	}
	return fmt.Sprintf("%s%s-%016x", q.Directory, quarantineSuffix, q.HistoryID)
}

// HasDirectory reports whether GetPath may exist.
func (q Quarantine) HasDirectory() bool {
	_, err := q.FS.Stat(q.GetPath())
	return !errors.Is(err, fs.ErrNotExist)
}

// MoveDirectory moves q.Directory to GetPath. If that exists, q.Directory is its incomplete replacement,
// and is removed instead.
func (q Quarantine) MoveDirectory() error {
	if q.HasDirectory() {
		return q.removeDirectory(q.Directory)
	}
	return q.renameDirectory(q.Directory, q.GetPath())
}

// RestoreDirectory replaces q.Directory, which may be absent, with the quarantined directory.
func (q Quarantine) RestoreDirectory() error {
	if err := q.removeDirectory(q.Directory); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return q.renameDirectory(q.GetPath(), q.Directory)
}

// RemoveDirectories removes the quarantined directories of every HistoryID.
func (q Quarantine) RemoveDirectories() error {
	parent := q.FS.PathDir(q.Directory)
	names, err := q.FS.List(parent)
	for _, name := range names {
		if strings.HasPrefix(name, q.FS.PathBase(q.Directory)+quarantineSuffix) {
			err = errors.Join(err, q.removeDirectory(q.FS.PathJoin(parent, name)))
		}
	}
	return errors.Join(err, q.FS.RemoveAll(q.getDiscardedPath()))
}

func (q Quarantine) getDiscardedPath() string { return q.Directory + ".discarded" }

// removeDirectory renames path first, so that a crash leaves no part of it under that name.
func (q Quarantine) removeDirectory(path string) error {
	if err := q.FS.RemoveAll(q.getDiscardedPath()); err != nil {
		return err
	}
	if err := q.renameDirectory(path, q.getDiscardedPath()); err != nil {
		return err
	}
	return q.FS.RemoveAll(q.getDiscardedPath())
}

func (q Quarantine) renameDirectory(oldPath, newPath string) error {
	if err := q.FS.Rename(oldPath, newPath); err != nil {
		return fmt.Errorf("move %s to %s: %w", oldPath, newPath, err)
	}
	return SyncDirectory(q.FS, q.FS.PathDir(newPath))
}
