package generationstore

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/storage/durable"
)

// Freeing a large file at once delays the syncs of commits, above all on a file system that discards
// freed blocks. See journal/index-tuning.md.
const (
	discardedExtension = "discarded"
	// truncateStepBytes is the most that is freed at a time.
	truncateStepBytes = 4 << 20
	// Freeing freeCostDivisor bytes counts as one byte of background work.
	freeCostDivisor = 4
)

// DiscardDirectories is RemoveDirectories, except that it leaves large files to FreeDiscardedFiles.
// No directory that remains may share a file with them, and reads through open handles may fail.
func (s *Store) DiscardDirectories(shouldDiscard func(Location) bool) {
	s.RemoveDirectories(func(location Location) bool {
		if !shouldDiscard(location) {
			return false
		}
		directory := s.GetDirectory(location)
		names, _ := s.env.FS.List(directory.path)
		for _, name := range names {
			if info, err := s.env.FS.Stat(directory.GetPath(name)); err == nil && !info.IsDir() && info.Size() > truncateStepBytes {
				// A file that cannot be renamed is removed with its directory.
				_ = s.env.FS.Rename(directory.GetPath(name), s.env.FS.PathJoin(s.path, NewFileName(discardedExtension)))
			}
		}
		return true
	})
}

// HasDiscardedFiles reports whether FreeDiscardedFiles has work left.
func (s *Store) HasDiscardedFiles() bool {
	names, _ := s.env.FS.List(s.path)
	return slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, "."+discardedExtension) })
}

// SyncRemovals makes the earlier removals of files and directories durable.
func (s *Store) SyncRemovals() error {
	err := durable.SyncDirectory(s.env.FS, s.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, location := range s.ListLocations() {
		err = errors.Join(err, durable.SyncDirectory(s.env.FS, s.GetDirectory(location).path))
	}
	return err
}

// FreeDiscardedFiles deletes the files that DiscardDirectories has left, also before a restart, at the
// rate of background work.
func (s *Store) FreeDiscardedFiles(ctx context.Context) {
	names, _ := s.env.FS.List(s.path)
	for _, name := range names {
		if !strings.HasSuffix(name, "."+discardedExtension) {
			continue
		}
		path := s.env.FS.PathJoin(s.path, name)
		err := s.shrinkFile(ctx, path)
		if ctx.Err() != nil {
			return
		}
		if err = errors.Join(err, s.env.FS.Remove(path)); err != nil {
			s.env.Logger.Warn("cannot free a dropped index file gradually", "path", path, "error", err)
		}
	}
}

func (s *Store) shrinkFile(ctx context.Context, path string) error {
	file, err := s.env.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	for size := info.Size(); size > 0 && err == nil; size -= truncateStepBytes {
		if err = s.env.Background.Maintenance.WaitForBytes(ctx, truncateStepBytes/freeCostDivisor); err == nil {
			err = truncateFile(file, max(0, size-truncateStepBytes))
		}
	}
	return err
}
