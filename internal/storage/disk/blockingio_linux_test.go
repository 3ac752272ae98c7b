//go:build amd64 || arm64

package disk

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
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

func TestReadFileAtMatchesReaderAtWithAPartlyCachedFile(t *testing.T) {
	source := rand.NewChaCha8([32]byte{1})
	random, content := rand.New(source), make([]byte, 100_000)
	_, _ = source.Read(content)
	target, err := vfs.Default.Create(filepath.Join(t.TempDir(), "file"), vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	defer target.Close()
	for page := range slices.Chunk(content, os.Getpagesize()) {
		if _, err := target.Write(page); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := syncFileTo(target, int64(len(content))); err != nil {
		t.Fatal(err)
	}
	if err := syncFileData(target); err != nil {
		t.Fatal(err)
	}
	for range 100 {
		if err := unix.Fadvise(int(target.Fd()), random.Int64N(int64(len(content))), 0, unix.FADV_DONTNEED); err != nil {
			t.Fatal(err)
		}
		offset, length := random.Int64N(110_000), 1+random.IntN(50_000)
		actual, expected := make([]byte, length), make([]byte, length)
		count, err := readFileAt(target, actual, offset)
		expectedCount, expectedErr := bytes.NewReader(content).ReadAt(expected, offset)
		if count != expectedCount || !errors.Is(err, expectedErr) || !bytes.Equal(actual, expected) {
			t.Fatalf("the read of %d bytes at offset %d returned %d, %v; expected %d, %v and equal bytes", length, offset, count, err, expectedCount, expectedErr)
		}
	}
}
