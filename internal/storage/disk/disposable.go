package disk

import (
	"cmp"
	"fmt"
	"sync/atomic"
	"syscall"
	"time"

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
		if err := f.guard.CheckDisposableSpace(byteCount); err != nil {
			return 0, err
		}
	}
	return f.file.Write(data)
}

// An append within disposableRetryWindow after a refused one counts as its retry.
const disposableRetryWindow = time.Minute

// CheckDisposableSpace returns ENOSPC if byteCount bytes would take the last half of the reserve. A retry must also
// leave an unused reserve free, with a margin, since each attempt would otherwise make the node refuse puts. A nil Guard is allowed.
func (g *Guard) CheckDisposableSpace(byteCount int64) error {
	if g == nil {
		return nil
	}
	refusalTime := g.disposableRefusalTime.Load()
	isRetry := refusalTime != nil && time.Since(*refusalTime) < disposableRetryWindow
	if isRetry {
		_, _ = g.measureUsage() // The estimate may still count the files of the refused attempt.
	}
	freeBytes, reservedBytes := g.EstimateSpace()
	minFreeBytes := reservedBytes / 2
	if isRetry && freeBytes >= reservedBytes {
		minFreeBytes = reservedBytes + reservedBytes/16
	}
	if freeBytes-byteCount >= minFreeBytes {
		return nil
	}
	g.disposableRefusalTime.Store(new(time.Now()))
	return fmt.Errorf("%w: derived data must leave %d bytes free", syscall.ENOSPC, minFreeBytes)
}

// runSync lets the Guard detect a stall of sync, and hides its error.
func (f disposableFile) runSync(runGuarded func(string, func() error) error, sync func() error) (syncError error) {
	guardError := runGuarded(f.name, func() error {
		syncError = sync()
		return nil
	})
	return cmp.Or(guardError, syncError)
}

func (f disposableFile) Sync() error {
	return f.runSync(f.guard.runTimedSync, func() error { return syncFile(f.File) })
}

func (f disposableFile) SyncData() error {
	return f.runSync(f.guard.runTimedSync, func() error { return syncFileData(f.File) })
}

func (f disposableFile) SyncTo(length int64) (isFullSync bool, err error) {
	err = f.runSync(f.guard.runSync, func() (err error) {
		isFullSync, err = syncFileTo(f.File, length)
		return err
	})
	return isFullSync, err
}
