package disk

import (
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func (g *Guard) wrapFile(name string, opened vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &file{File: opened, guard: g, name: name}, nil
}

func (g *Guard) openForWriting(name string, open func() (vfs.File, error)) (vfs.File, error) {
	var opened vfs.File
	err := g.runWrite(name, func() (err error) {
		opened, err = open()
		return err
	})
	return g.wrapFile(name, opened, err)
}

// Create implements vfs.FS.
func (g *Guard) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return g.openForWriting(name, func() (vfs.File, error) { return g.FS.Create(name, category) })
}

// OpenReadWrite implements vfs.FS.
func (g *Guard) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return g.openForWriting(name, func() (vfs.File, error) { return g.openReadWriteOrDefer(name, category, options) })
}

// openReadWriteOrDefer is OpenReadWrite of the underlying file system, through openOrDefer.
func (g *Guard) openReadWriteOrDefer(name string, category vfs.DiskWriteCategory, options []vfs.OpenOption) (vfs.File, error) {
	return openOrDefer(g.FS, name, func() (vfs.File, error) { return g.FS.OpenReadWrite(name, category, options...) })
}

// ReuseForWrite implements vfs.FS.
func (g *Guard) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return g.openForWriting(newName, func() (vfs.File, error) { return g.FS.ReuseForWrite(oldName, newName, category) })
}

// Open implements vfs.FS.
func (g *Guard) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	defer g.beginOperation().Add(-1)
	opened, err := openOrDefer(g.FS, name, func() (vfs.File, error) { return g.FS.Open(name, options...) })
	return g.wrapFile(name, opened, err)
}

// OpenDir implements vfs.FS.
func (g *Guard) OpenDir(name string) (vfs.File, error) {
	opened, err := g.FS.OpenDir(name)
	return g.wrapFile(name, opened, err)
}

// Rename implements vfs.FS.
func (g *Guard) Rename(oldName, newName string) error {
	return g.runWrite(newName, func() error { return g.FS.Rename(oldName, newName) })
}

// Remove implements vfs.FS. After a failed sync, the copy that replaces a file may not exist.
func (g *Guard) Remove(name string) error {
	return g.runWrite(name, func() error { return g.FS.Remove(name) })
}

// MkdirAll implements vfs.FS.
func (g *Guard) MkdirAll(directory string, permissions os.FileMode) error {
	return g.runWrite(directory, func() error { return g.FS.MkdirAll(directory, permissions) })
}

// Unwrap implements vfs.FS.
func (g *Guard) Unwrap() vfs.FS { return g.FS }

type file struct {
	vfs.File
	guard *Guard
	name  string
	// isNonWaiting is set for the files of DisableSpaceWaits.
	isNonWaiting bool
}

func (f *file) Read(buffer []byte) (int, error) {
	defer f.guard.beginOperation().Add(-1)
	return f.File.Read(buffer)
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	defer f.guard.beginOperation().Add(-1)
	return readFileAt(f.File, buffer, offset)
}

func (f *file) Write(data []byte) (writtenCount int, err error) {
	err = f.guard.repeatWrite(f.name, !f.isNonWaiting, func() error {
		count, err := f.File.Write(data[writtenCount:])
		writtenCount += max(count, 0)
		return err
	})
	f.guard.writtenBytes.Add(int64(writtenCount))
	return writtenCount, err
}

func (f *file) WriteAt(data []byte, offset int64) (writtenCount int, err error) {
	err = f.guard.repeatWrite(f.name, !f.isNonWaiting, func() error {
		count, err := f.File.WriteAt(data[writtenCount:], offset+int64(writtenCount))
		writtenCount += max(count, 0)
		return err
	})
	f.guard.writtenBytes.Add(int64(writtenCount))
	return writtenCount, err
}

func (f *file) Sync() error {
	return f.guard.runTimedSync(f.name, func() error { return syncFile(f.File) })
}

func (f *file) SyncData() error {
	return f.guard.runTimedSync(f.name, func() error { return syncFileData(f.File) })
}

func (f *file) SyncTo(length int64) (isFullSync bool, err error) {
	err = f.guard.runSync(f.name, func() (err error) {
		isFullSync, err = syncFileTo(f.File, length)
		return err
	})
	return isFullSync, err
}
