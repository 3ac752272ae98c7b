package durable

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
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
	// quarantined under another id may have dropped commits, so its owner must check that before a restore.
	HistoryID uint64
	// Sequence distinguishes the directories of one HistoryID. Releases through 0.5.0 use only 0.
	Sequence int
}

// GetPath returns the path of the quarantined directory.
func (q Quarantine) GetPath() string {
	path := q.Directory + quarantineSuffix
	if q.HistoryID != 0 {
		path += fmt.Sprintf("-%016x", q.HistoryID)
	}
	if q.Sequence != 0 {
		path += fmt.Sprint(".", q.Sequence)
	}
	return path
}

// SelectUnusedPath returns q with the first Sequence whose directory does not exist.
func (q Quarantine) SelectUnusedPath() Quarantine {
	for ; ; q.Sequence++ {
		// After another error, MoveDirectory fails.
		if _, err := q.FS.Stat(q.GetPath()); err != nil {
			return q
		}
	}
}

// ListDirectories returns the quarantined directories of every HistoryID, sorted by Sequence and then by name.
func (q Quarantine) ListDirectories() (quarantines []Quarantine, err error) {
	names, err := q.FS.List(q.FS.PathDir(q.Directory))
	for _, name := range slices.Sorted(slices.Values(names)) {
		suffix, _ := strings.CutPrefix(name, q.FS.PathBase(q.Directory)+quarantineSuffix)
		historyText, sequenceText, _ := strings.Cut(strings.TrimPrefix(suffix, "-"), ".")
		// An absent part is 0. The comparison rejects every other syntax error.
		q.HistoryID, _ = strconv.ParseUint(historyText, 16, 64)
		q.Sequence, _ = strconv.Atoi(sequenceText)
		if q.FS.PathBase(q.GetPath()) == name {
			quarantines = append(quarantines, q)
		}
	}
	slices.SortStableFunc(quarantines, func(a, b Quarantine) int { return a.Sequence - b.Sequence })
	return quarantines, err
}

// HasDirectory reports whether GetPath may exist.
func (q Quarantine) HasDirectory() bool {
	_, err := q.FS.Stat(q.GetPath())
	return !errors.Is(err, fs.ErrNotExist)
}

// MoveDirectory moves q.Directory to GetPath. If that exists, q.Directory is its incomplete replacement,
// and is removed instead.
func (q Quarantine) MoveDirectory() error {
	switch _, err := q.FS.Stat(q.GetPath()); {
	case err == nil:
		return q.removeDirectory(q.Directory)
	case !errors.Is(err, fs.ErrNotExist):
		return err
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
