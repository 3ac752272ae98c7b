package disk

import (
	"log/slog"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// untruncatingFS preallocates by writing, and takes a second to return from Remove.
type untruncatingFS struct{ vfs.FS }

func (fs untruncatingFS) Remove(name string) error {
	defer time.Sleep(time.Second)
	return fs.FS.Remove(name)
}

func (fs untruncatingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, category, options...)
	return zeroFillingFile{file}, err
}

type zeroFillingFile struct{ vfs.File }

func (f zeroFillingFile) Preallocate(offset, length int64) error {
	_, err := f.WriteAt(make([]byte, length), offset)
	return err
}

func TestBallastCountsAsFreeWhileItIsRecreated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guard := NewGuard(Config{FS: untruncatingFS{vfs.NewMem()}, Directory: "/", Logger: slog.New(slog.DiscardHandler)})
		guard.Stop()
		guard.adjustBallast(vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 30})
		go guard.shrinkBallast(minBallastStepBytes)
		synctest.Wait()
		const expectedBytes = minBallastBytes - minBallastStepBytes
		if usage := guard.computeEffectiveUsage(vfs.DiskUsage{TotalBytes: 1 << 40}); usage.AvailBytes != expectedBytes {
			t.Errorf("%d bytes count as free for deletes, expected %d", usage.AvailBytes, expectedBytes)
		}
		time.Sleep(time.Second)
	})
}

// interruptingFS fails the first two preallocations of each file with EINTR.
type interruptingFS struct{ vfs.FS }

func (fs interruptingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, category, options...)
	return &interruptedFile{zeroFillingFile: zeroFillingFile{file}}, err
}

type interruptedFile struct {
	zeroFillingFile
	callCount int
}

func (f *interruptedFile) Preallocate(offset, length int64) error {
	if f.callCount++; f.callCount <= 2 {
		return syscall.EINTR
	}
	return f.zeroFillingFile.Preallocate(offset, length)
}

func TestInterruptedAllocationOfTheBallastIsRepeated(t *testing.T) {
	guard := NewGuard(Config{FS: interruptingFS{vfs.NewMem()}, Directory: "/", Logger: slog.New(slog.DiscardHandler)})
	guard.Stop()
	guard.adjustBallast(vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 30})
	if byteCount := guard.measureBallast(); byteCount != minBallastBytes {
		t.Errorf("the ballast has %d bytes, expected %d", byteCount, minBallastBytes)
	}
}
