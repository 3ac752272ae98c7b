package scenario

import (
	"io/fs"
	"math/rand/v2"
	"path"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/storage/disk"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// maxSyncDelay is many network round trips, so that a reply that does not wait for a sync arrives
// while its data is still volatile.
const maxSyncDelay = 32 * time.Millisecond

// Disk holds the faults of one node's disk. Its log syncs always take time.
type Disk struct {
	totalBytes int64

	mutex  sync.Mutex
	random *rand.Rand
	// mounted is the file system of the node's latest run.
	mounted      *mountedFS
	stalledUntil time.Time
	syncDelay    time.Duration
	// foreignBytes is the space that another program has taken.
	foreignBytes int64
	// failingPrefix selects the files whose next sync fails, unless it is empty.
	failingPrefix string
}

// mountedFS is a Disk as one run of a node sees it. Disk.mutex guards its fields.
type mountedFS struct {
	vfs.FS
	disk *Disk
	// freeBytes is a lower bound, which a write that exceeds it measures again.
	freeBytes      int64
	hasFailedSync  bool
	failureTime    time.Time
	laterSyncCount int
}

func (d *Disk) mount(memory vfs.FS) vfs.FS {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.mounted = &mountedFS{FS: memory, disk: d}
	return d.mounted
}

// Stall delays every read, write and sync until duration has passed.
func (d *Disk) Stall(duration time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.stalledUntil = time.Now().Add(duration)
}

// SetSyncDelay adds delay to every later sync of a file.
func (d *Disk) SetSyncDelay(delay time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.syncDelay = delay
}

// FailNextSync makes one sync fail, of a file whose path in the data directory starts with prefix.
func (d *Disk) FailNextSync(prefix string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.failingPrefix = path.Join(testcluster.DataDirectory, prefix)
}

// CountSyncsAfterFailure returns the syncs that the node's latest run has begun since one failed.
func (d *Disk) CountSyncsAfterFailure() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.mounted.laterSyncCount
}

// Fill gives all free space but freeBytes to another program.
func (d *Disk) Fill(freeBytes int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.foreignBytes += d.mounted.measureFreeBytes() - freeBytes
	d.mounted.freeBytes = 0
}

// Unfill undoes every Fill.
func (d *Disk) Unfill() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.foreignBytes = 0
}

// VisitFiles calls visit for each file at or under root. It skips those that are removed meanwhile.
func VisitFiles(fileSystem vfs.FS, root string, visit func(path string, size int64)) {
	info, err := fileSystem.Stat(root)
	if err != nil {
		return
	}
	if !info.IsDir() {
		visit(root, info.Size())
		return
	}
	names, _ := fileSystem.List(root)
	for _, name := range names {
		VisitFiles(fileSystem, path.Join(root, name), visit)
	}
}

func (m *mountedFS) measureFreeBytes() int64 {
	m.freeBytes = m.disk.totalBytes - m.disk.foreignBytes
	VisitFiles(m.FS, testcluster.DataDirectory, func(_ string, size int64) { m.freeBytes -= size })
	m.freeBytes = max(m.freeBytes, 0)
	return m.freeBytes
}

func (m *mountedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if m.disk.totalBytes == 0 {
		return vfs.DiskUsage{}, vfs.ErrUnsupported
	}
	m.disk.mutex.Lock()
	defer m.disk.mutex.Unlock()
	return vfs.DiskUsage{TotalBytes: uint64(m.disk.totalBytes), AvailBytes: uint64(m.measureFreeBytes())}, nil
}

func (m *mountedFS) waitForStallEnd() {
	m.disk.mutex.Lock()
	remaining := time.Until(m.disk.stalledUntil)
	m.disk.mutex.Unlock()
	time.Sleep(remaining)
}

func (m *mountedFS) wrapFile(name string, file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &faultyFile{File: file, fs: m, name: name}, nil
}

func (m *mountedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := m.FS.Create(name, category)
	return m.wrapFile(name, file, err)
}

func (m *mountedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := m.FS.Open(name, options...)
	return m.wrapFile(name, file, err)
}

func (m *mountedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := m.FS.OpenReadWrite(name, category, options...)
	return m.wrapFile(name, file, err)
}

type faultyFile struct {
	vfs.File
	fs   *mountedFS
	name string
}

func (f *faultyFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.fs.waitForStallEnd()
	return f.File.ReadAt(buffer, offset)
}

// allocateSpace takes the space for length bytes at offset, or at the end if offset is negative.
func (f *faultyFile) allocateSpace(offset int64, length int) error {
	if f.fs.waitForStallEnd(); f.fs.disk.totalBytes == 0 {
		return nil
	}
	growth := int64(length)
	if info, err := f.Stat(); err == nil && offset >= 0 {
		growth = max(0, offset+growth-info.Size())
	}
	f.fs.disk.mutex.Lock()
	defer f.fs.disk.mutex.Unlock()
	if growth > f.fs.freeBytes && growth > f.fs.measureFreeBytes() {
		return &fs.PathError{Op: "write", Path: f.name, Err: syscall.ENOSPC}
	}
	f.fs.freeBytes -= growth
	return nil
}

func (f *faultyFile) Write(data []byte) (int, error) {
	if err := f.allocateSpace(-1, len(data)); err != nil {
		return 0, err
	}
	return f.File.Write(data)
}

func (f *faultyFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.allocateSpace(offset, len(data)); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

// Preallocate takes space only for the ballast, since it has to write zeros to do so.
func (f *faultyFile) Preallocate(offset, length int64) (err error) {
	if path.Base(f.name) == disk.BallastFileName {
		_, err = f.WriteAt(make([]byte, length), offset)
	}
	return err
}

func (f *faultyFile) Sync() error { return f.SyncData() }

// SyncData delays only the syncs of log segments, by a log-uniform time, so that the disks of a
// quorum often finish far apart.
func (f *faultyFile) SyncData() error {
	d := f.fs.disk
	d.mutex.Lock()
	delay := d.syncDelay
	if extension := path.Ext(f.name); extension == ".wal" || extension == ".spare" {
		delay += time.Duration(d.random.Int64N(int64(maxSyncDelay >> d.random.IntN(8))))
	}
	// A sync that begins at the instant of the failure may have been admitted before it.
	if f.fs.hasFailedSync && time.Now().After(f.fs.failureTime) {
		f.fs.laterSyncCount++
	}
	isFailing := d.failingPrefix != "" && strings.HasPrefix(f.name, d.failingPrefix)
	if isFailing {
		d.failingPrefix, f.fs.hasFailedSync, f.fs.failureTime = "", true, time.Now()
	}
	d.mutex.Unlock()
	if isFailing {
		return &fs.PathError{Op: "sync", Path: f.name, Err: syscall.EIO}
	}
	time.Sleep(delay)
	f.fs.waitForStallEnd()
	return f.File.Sync()
}
