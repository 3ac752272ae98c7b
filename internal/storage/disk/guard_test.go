package disk

import (
	"errors"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// startGuard returns a Guard whose writes and syncs fail with the stored errno, and one of its files.
func startGuard(t *testing.T, errno *atomic.Uintptr, onFatal func(error)) (*Guard, vfs.File) {
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if code := errno.Load(); code != 0 && (operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileSync) {
			return syscall.Errno(code)
		}
		return nil
	}))
	guard := NewGuard(Config{FS: fs, Directory: "/", Logger: slog.New(slog.DiscardHandler), OnFatal: onFatal})
	guard.StartMonitoring()
	t.Cleanup(guard.Stop)
	file, err := guard.Create("file", vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	return guard, file
}

func TestWriteWaitsForSpaceUntilStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var errno atomic.Uintptr
		guard, file := startGuard(t, &errno, func(err error) { t.Error(err) })
		for _, test := range []struct {
			endWait  func()
			expected error
		}{{func() { errno.Store(0) }, nil}, {guard.Stop, syscall.ENOSPC}} {
			if time.Sleep(time.Second); guard.IsStalled() {
				t.Error("an idle disk is stalled")
			}
			errno.Store(uintptr(syscall.ENOSPC))
			result := make(chan error, 1)
			go func() {
				_, err := file.Write([]byte("data"))
				result <- err
			}()
			if time.Sleep(2 * time.Second); len(result) > 0 || !guard.IsStalled() {
				t.Error("the write does not wait, or the disk is not stalled")
			}
			test.endWait()
			if err := <-result; !errors.Is(err, test.expected) {
				t.Errorf("the write returned %v, expected %v", err, test.expected)
			}
		}
	})
}

func TestFailedSyncFailsEveryLaterWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var errno atomic.Uintptr
		fatalCount := 0
		guard, file := startGuard(t, &errno, func(error) { fatalCount++ })
		errno.Store(uintptr(syscall.EIO))
		firstErr := file.Sync()
		errno.Store(0)
		_, writeErr := file.Write([]byte("data"))
		for index, err := range []error{firstErr, file.Sync(), file.SyncData(), writeErr, guard.Remove("file"), guard.Rename("file", "other")} {
			if !errors.Is(err, syscall.EIO) {
				t.Errorf("operation %d returned %v, expected EIO", index, err)
			}
		}
		if fatalCount != 1 {
			t.Errorf("OnFatal was called %d times, expected once", fatalCount)
		}
	})
}

func TestPauseHoldsBackWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guard, file := startGuard(t, new(atomic.Uintptr), nil)
		result := make(chan error)
		err := guard.PauseWrites(t.Context(), func(fileSystem vfs.FS) error {
			go func() {
				_, err := file.Write([]byte("data"))
				result <- err
			}()
			time.Sleep(time.Second)
			info, err := fileSystem.Stat("file")
			if err == nil && info.Size() != 0 {
				t.Errorf("the file has %d bytes during the pause, expected 0", info.Size())
			}
			return err
		})
		if err := errors.Join(err, <-result); err != nil {
			t.Fatal(err)
		}
	})
}

// The only processor has a run queue of 400 ms. A sync returns to that queue after each of its system calls.
func TestWaitForProcessorIsNoStall(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	guard, _ := startGuard(t, new(atomic.Uintptr), nil)
	stalled := *guard.nextStall.Load()
	var isDone atomic.Bool
	var spinners sync.WaitGroup
	defer spinners.Wait()
	defer isDone.Store(true)
	for range 80 {
		spinners.Go(func() {
			for startTime := time.Now(); !isDone.Load(); {
				if time.Since(startTime) >= 5*time.Millisecond {
					runtime.Gosched()
					startTime = time.Now()
				}
			}
		})
	}
	_ = guard.runSync("file", func() error {
		for range 3 {
			runtime.Gosched()
		}
		return nil
	})
	select {
	case <-stalled:
		t.Error("the disk counted as stalled while its only operation was runnable")
	default:
	}
}
