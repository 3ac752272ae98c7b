package faultfs

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Device holds the faults of one disk, which outlast the processes that mount it. The zero value has none.
type Device struct {
	mutex sync.Mutex
	// inodes is keyed by the current path.
	inodes map[string]*inode
	// shouldFailSync is nil unless a sync is to fail.
	shouldFailSync func(path string) bool
	// shouldFailRead is nil unless reads are to fail.
	shouldFailRead func(path string, offset int64) bool
}

// inode is the state of one file, which follows its renames. Device.mutex guards the fields.
type inode struct {
	path string
	// dirtyPages and failedPages map the offset of a page to its durable content. A sync writes only
	// dirtyPages, and a write moves a page from failedPages to dirtyPages.
	dirtyPages, failedPages map[int64][]byte
	unreadableOffsets       []int64
	isUnopenable            bool
}

// getInode creates the inode if needed. The caller holds d.mutex.
func (d *Device) getInode(path string) *inode {
	if d.inodes == nil {
		d.inodes = map[string]*inode{}
	}
	if d.inodes[path] == nil {
		d.inodes[path] = &inode{path: path, dirtyPages: map[int64][]byte{}, failedPages: map[int64][]byte{}}
	}
	return d.inodes[path]
}

// FailNextSync makes one sync return EIO: the first of a file with dirty pages for which shouldFail is true.
func (d *Device) FailNextSync(shouldFail func(path string) bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.shouldFailSync = shouldFail
}

// FailReads makes each read for which shouldFail is true return EIO, until it is called with nil.
func (d *Device) FailReads(shouldFail func(path string, offset int64) bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.shouldFailRead = shouldFail
}

// SetUnopenable makes every open of the file return EIO, until the file is removed.
func (d *Device) SetUnopenable(path string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.getInode(path).isUnopenable = true
}

// SetUnreadable makes every read that includes the byte at offset return EIO, until the file is removed.
func (d *Device) SetUnreadable(path string, offset int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	target := d.getInode(path)
	target.unreadableOffsets = append(target.unreadableOffsets, offset)
}

// EvictFailedPages restores the durable content of the pages that a failed sync left in the page cache,
// as a reboot does. memory is the file system below Mount, or a clone of it.
func (d *Device) EvictFailedPages(memory vfs.FS) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for path, target := range d.inodes {
		pages := target.failedPages
		target.dirtyPages, target.failedPages = map[int64][]byte{}, map[int64][]byte{}
		info, err := memory.Stat(path)
		if len(pages) == 0 || errors.Is(err, fs.ErrNotExist) {
			continue
		}
		opened, err := memory.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		for offset, content := range pages {
			if err == nil && offset < info.Size() {
				_, err = opened.WriteAt(content[:min(pageBytes, info.Size()-offset)], offset)
			}
		}
		if err := errors.Join(err, opened.Sync(), opened.Close()); err != nil {
			return err
		}
	}
	return nil
}

// Mount returns memory with the faults of d.
func (d *Device) Mount(memory vfs.FS) vfs.FS { return &mountedFS{FS: memory, device: d} }

type mountedFS struct {
	vfs.FS
	device *Device
}

func (m *mountedFS) Unwrap() vfs.FS { return m.FS }

func (m *mountedFS) wrapFile(path string, opened vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	m.device.mutex.Lock()
	defer m.device.mutex.Unlock()
	if m.device.getInode(path).isUnopenable {
		return nil, errors.Join(&os.PathError{Op: "open", Path: path, Err: syscall.EIO}, opened.Close())
	}
	return &file{File: opened, device: m.device, inode: m.device.getInode(path)}, nil
}

func (m *mountedFS) unlinkInode(path string) {
	m.device.mutex.Lock()
	defer m.device.mutex.Unlock()
	delete(m.device.inodes, path)
}

func (m *mountedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	m.unlinkInode(path)
	opened, err := m.FS.Create(path, category)
	return m.wrapFile(path, opened, err)
}

func (m *mountedFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	opened, err := m.FS.Open(path, options...)
	return m.wrapFile(path, opened, err)
}

func (m *mountedFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	opened, err := m.FS.OpenReadWrite(path, category, options...)
	return m.wrapFile(path, opened, err)
}

func (m *mountedFS) Remove(path string) error {
	m.unlinkInode(path)
	return m.FS.Remove(path)
}

func (m *mountedFS) RemoveAll(root string) error {
	m.device.mutex.Lock()
	defer m.device.mutex.Unlock()
	maps.DeleteFunc(m.device.inodes, func(path string, _ *inode) bool { return strings.HasPrefix(path+"/", root+"/") })
	return m.FS.RemoveAll(root)
}

func (m *mountedFS) Rename(oldPath, newPath string) error {
	m.device.mutex.Lock()
	defer m.device.mutex.Unlock()
	if err := m.FS.Rename(oldPath, newPath); err != nil {
		return err
	}
	renamed := m.device.getInode(oldPath)
	delete(m.device.inodes, oldPath)
	renamed.path, m.device.inodes[newPath] = newPath, renamed
	return nil
}
