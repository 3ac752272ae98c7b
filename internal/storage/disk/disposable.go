package disk

import (
	"cmp"
	"fmt"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// DisposableFS is a Guard for derived data, whose failed syncs are not fatal. The kernel reports a failed writeback
// to the file that it concerns, so no other file misses one. The caller must not rely on a file whose sync has failed.
// An append returns ENOSPC instead of taking the last half of the reserve, which deletes need.
type DisposableFS struct{ *Guard }

func markDisposable(opened vfs.File, err error) (vfs.File, error) {
	if guarded, isGuarded := opened.(*file); isGuarded {
		return disposableFile{guarded, new(atomic.Int64)}, err
	}
	return opened, err
}

// Create implements vfs.FS.
func (fs DisposableFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return markDisposable(fs.Guard.Create(name, category))
}

// OpenReadWrite implements vfs.FS.
func (fs DisposableFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return markDisposable(fs.Guard.OpenReadWrite(name, category, options...))
}

// OpenDir implements vfs.FS.
func (fs DisposableFS) OpenDir(name string) (vfs.File, error) {
	return markDisposable(fs.Guard.OpenDir(name))
}

type disposableFile struct {
	*file
	requestedBytes *atomic.Int64
}

// maxUncheckedFileBytes of each file may use the whole reserve. That covers a manifest, whose write releases older files.
const maxUncheckedFileBytes = 64 << 10

func (f disposableFile) Write(data []byte) (int, error) {
	if byteCount := int64(len(data)); f.requestedBytes.Add(byteCount) > maxUncheckedFileBytes {
		if freeBytes, reservedBytes := f.guard.EstimateSpace(); freeBytes-byteCount < reservedBytes/2 {
			return 0, fmt.Errorf("%w: derived data must leave %d bytes free", syscall.ENOSPC, reservedBytes/2)
		}
	}
	return f.file.Write(data)
}

// runSync lets the Guard detect a stall of sync, and hides its error.
func (f disposableFile) runSync(runGuarded func(string, func() error) error, sync func() error) (syncError error) {
	guardError := runGuarded(f.name, func() error {
		syncError = sync()
		return nil
	})
	return cmp.Or(guardError, syncError)
}

func (f disposableFile) Sync() error { return f.runSync(f.guard.runTimedSync, f.File.Sync) }

func (f disposableFile) SyncData() error { return f.runSync(f.guard.runTimedSync, f.File.SyncData) }

func (f disposableFile) SyncTo(length int64) (isFullSync bool, err error) {
	err = f.runSync(f.guard.runSync, func() (err error) {
		isFullSync, err = f.File.SyncTo(length)
		return err
	})
	return isFullSync, err
}
