package disk

import (
	"errors"
	"io/fs"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// NewDryRunFS returns a file system that reads from base and discards every change, so that a recovery runs without free space.
func NewDryRunFS(base vfs.FS) vfs.FS { return dryRunFS{base} }

type dryRunFS struct{ vfs.FS }

func (dryRunFS) Create(string, vfs.DiskWriteCategory) (vfs.File, error) {
	return dryRunFile{vfs.NewMemFile(nil)}, nil
}

func (d dryRunFS) ReuseForWrite(_, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.Create(newName, category)
}

func (d dryRunFS) OpenDir(name string) (vfs.File, error) {
	return d.Create(name, vfs.WriteCategoryUnspecified)
}

func (d dryRunFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.Open(name, options...)
	if errors.Is(err, fs.ErrNotExist) {
		return d.Create(name, category)
	} else if err != nil {
		return nil, err
	}
	return dryRunFile{file}, nil
}

func (dryRunFS) Link(_, _ string) error             { return nil }
func (dryRunFS) Rename(_, _ string) error           { return nil }
func (dryRunFS) Remove(string) error                { return nil }
func (dryRunFS) RemoveAll(string) error             { return nil }
func (dryRunFS) MkdirAll(string, os.FileMode) error { return nil }

type dryRunFile struct{ vfs.File }

func (dryRunFile) Write(data []byte) (int, error)            { return len(data), nil }
func (dryRunFile) WriteAt(data []byte, _ int64) (int, error) { return len(data), nil }
func (dryRunFile) Preallocate(_, _ int64) error              { return nil }
func (dryRunFile) Sync() error                               { return nil }
func (dryRunFile) SyncData() error                           { return nil }
func (dryRunFile) SyncTo(int64) (isFullSync bool, _ error)   { return true, nil }
func (dryRunFile) Fd() uintptr                               { return vfs.InvalidFd }
