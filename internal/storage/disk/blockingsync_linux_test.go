package disk

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestBlockingSyncRunsDuringGarbageCollections(t *testing.T) {
	target, err := vfs.Default.Create(filepath.Join(t.TempDir(), "file"), vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	if _, isSystemFile := target.(syscall.Conn); !isSystemFile {
		t.Fatalf("%T does not implement syscall.Conn, so its syncs hold a processor", target)
	}
	var running sync.WaitGroup
	for range 8 {
		running.Go(runtime.GC)
		running.Go(func() {
			_, err := target.WriteAt([]byte("data"), 0)
			if err := errors.Join(err, syncFileData(target), syncFile(target)); err != nil {
				t.Error(err)
			}
		})
	}
	running.Wait()
	if err := target.Close(); err != nil {
		t.Fatal(err)
	}
	if syncFileData(target) == nil {
		t.Error("syncFileData succeeded on a closed file")
	}
}

func TestBlockingSyncReturnsTheKernelError(t *testing.T) {
	device, err := vfs.Default.Open(os.DevNull)
	if err != nil {
		t.Fatal(err)
	}
	defer device.Close()
	for _, err := range []error{syncFile(device), syncFileData(device)} {
		if !errors.Is(err, syscall.EINVAL) {
			t.Errorf("the sync of %s returned %v; expected EINVAL", os.DevNull, err)
		}
	}
}
