package storage

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/storage/durable"
)

// TemporarySuffix ends the name of a file that a Directory has not finished.
const TemporarySuffix = ".tmp"

// Directory is a Storage in a file system.
type Directory struct {
	fs   vfs.FS
	root string
	// createdDirectories is the set of the names that are durable.
	createdDirectories sync.Map
	// lockInode identifies the locked file. It is nil until the lock is taken.
	lockInode atomic.Pointer[uint64]
	// isLockLost is set once that file has been removed or replaced, which lets another writer take a lock.
	isLockLost atomic.Bool
}

// NewDirectory returns the Storage at root, which the first write creates.
func NewDirectory(fs vfs.FS, root string) *Directory { return &Directory{fs: fs, root: root} }

// Locate implements Storage.
func (d *Directory) Locate(name string) string { return d.fs.PathJoin(d.root, name) }

// IsRemote implements Storage.
func (d *Directory) IsRemote() bool { return false }

func classifyReadError(err error) error { return durable.ClassifyReadError(err, ErrCorrupt) }

func ignoreAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// Open implements Storage.
func (d *Directory) Open(name string) (io.ReadCloser, error) {
	file, err := d.fs.Open(d.Locate(name))
	if err != nil {
		return nil, classifyReadError(err)
	}
	return readCloser{errorMappingReader{file, classifyReadError}, file}, nil
}

// OpenWithHints implements Storage.
func (d *Directory) OpenWithHints(name string, _ ReadHints) (io.ReadCloser, error) {
	return d.Open(name)
}

// Exists implements Storage.
func (d *Directory) Exists(name string) (bool, error) {
	_, err := d.fs.Stat(d.Locate(name))
	return err == nil, ignoreAbsence(err)
}

// List implements Storage.
func (d *Directory) List(directory string) ([]string, error) {
	names, err := d.fs.List(d.Locate(directory))
	return names, ignoreAbsence(err)
}

// ListFrom implements Storage.
func (d *Directory) ListFrom(directory, _ string) ([]string, error) { return d.List(directory) }

func (d *Directory) createParent(name string) error {
	parent := path.Dir(name)
	if _, isCreated := d.createdDirectories.Load(parent); isCreated {
		return nil
	}
	if err := durable.MakeDirectory(d.fs, d.Locate(parent)); err != nil {
		return err
	}
	d.createdDirectories.Store(parent, true)
	return nil
}

// Rename implements Storage.
func (d *Directory) Rename(from, to string) error {
	if err := d.prepareChange(to); err != nil {
		return err
	}
	if err := d.fs.Rename(d.Locate(from), d.Locate(to)); err != nil {
		return err
	}
	return durable.SyncDirectory(d.fs, d.Locate(path.Dir(to)))
}

// Remove implements Storage.
func (d *Directory) Remove(name string) error {
	if err := d.checkLock(); err != nil {
		return err
	}
	if err := ignoreAbsence(d.fs.Remove(d.Locate(name))); err != nil || path.Dir(name) != "." {
		return err
	}
	return durable.SyncDirectory(d.fs, d.root)
}

// BeginRemoval implements Storage. No removal takes effect after Remove has returned.
func (*Directory) BeginRemoval([]string) (io.Closer, error) {
	return closerFunc(func() error { return nil }), nil
}

// HasPendingRemoval implements Storage.
func (*Directory) HasPendingRemoval(string) bool { return false }

// Lock implements Storage.
func (d *Directory) Lock() (io.Closer, error) {
	if err := d.createParent(LockName); err != nil {
		return nil, err
	}
	lock, err := d.fs.Lock(d.Locate(LockName))
	if err != nil {
		return nil, fmt.Errorf("lock %s, which another backup may be writing: %w", d.root, err)
	}
	inode, err := d.readLockInode()
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	d.lockInode.Store(&inode)
	return lock, nil
}

// readLockInode returns 0 on a file system without inode numbers.
func (d *Directory) readLockInode() (uint64, error) {
	info, err := d.fs.Stat(d.Locate(LockName))
	if err != nil {
		return 0, err
	} else if status, hasInode := info.Sys().(*syscall.Stat_t); hasInode {
		return status.Ino, nil
	}
	return 0, nil
}

// checkLock fails if the lock was taken, and its file is gone.
func (d *Directory) checkLock() error {
	expected := d.lockInode.Load()
	if expected == nil {
		return nil
	}
	inode, err := d.readLockInode()
	if errors.Is(err, fs.ErrNotExist) || err == nil && inode != *expected {
		d.isLockLost.Store(true)
	}
	if d.isLockLost.Load() {
		return fmt.Errorf("%w: %s was removed or replaced", ErrLockLost, d.Locate(LockName))
	}
	return err
}

func (d *Directory) prepareChange(name string) error {
	if err := d.checkLock(); err != nil {
		return err
	}
	return d.createParent(name)
}

// Write implements Storage.
func (d *Directory) Write(name string, content io.Reader) error {
	if err := d.prepareChange(name); err != nil {
		return err
	}
	file, err := d.fs.Create(d.Locate(name+TemporarySuffix), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = io.Copy(file, content); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	return d.Rename(name+TemporarySuffix, name)
}

// AppendPartial extends the unfinished file of name, which it creates if necessary, and syncs it. writeRemainder
// writes the content from offset on. The caller verifies the file at partialName, and then renames or removes it.
func (d *Directory) AppendPartial(name string, writeRemainder func(destination io.Writer, offset int64) error) (partialName string, err error) {
	if err := d.prepareChange(name); err != nil {
		return "", err
	}
	partialName = name + TemporarySuffix
	file, err := d.fs.OpenReadWrite(d.Locate(partialName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return "", err
	}
	info, err := file.Stat()
	if err == nil {
		// The sync of the run that wrote these bytes may have failed.
		err = classifyReadError(durable.RewriteRange(file, 0, info.Size()))
	}
	if err == nil {
		err = writeRemainder(io.NewOffsetWriter(file, info.Size()), info.Size())
	}
	if err == nil {
		err = file.Sync()
	}
	return partialName, errors.Join(err, file.Close())
}
