package disk

import (
	"errors"
	"io"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestOpenErrorIsDeferredOnlyForEIOOfAnExistingFile(t *testing.T) {
	fs := vfs.NewMem()
	if err := fs.MkdirAll("/data", 0o700); err != nil {
		t.Fatal(err)
	}
	created, err := fs.Create("/data/existing", vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := created.Write([]byte("content")); errors.Join(err, created.Close()) != nil {
		t.Fatal(err)
	}
	var openErr error
	openFile := func(name string) (vfs.File, error) {
		return openOrDefer(fs, name, func() (vfs.File, error) {
			if openErr != nil {
				return nil, openErr
			}
			return fs.Open(name)
		})
	}
	for name, expected := range map[string]error{"/data/missing": syscall.EIO, "/data/existing": syscall.EMFILE} {
		openErr = expected
		if _, err := openFile(name); !errors.Is(err, expected) {
			t.Errorf("the open of %q returned %v, expected %v", name, err, expected)
		}
	}
	openErr = syscall.EIO
	deferred, err := openFile("/data/existing")
	if err != nil {
		t.Fatal(err)
	}
	defer deferred.Close()
	_, readErr := io.ReadAll(deferred)
	if _, writeErr := deferred.WriteAt([]byte("x"), 0); !errors.Is(readErr, syscall.EIO) || !errors.Is(writeErr, syscall.EIO) {
		t.Errorf("the read returned %v and the write %v, expected EIO", readErr, writeErr)
	}
	openErr = nil
	if content, err := io.ReadAll(deferred); err != nil || string(content) != "content" {
		t.Errorf("after the transient error, the read returned %q and %v", content, err)
	}
}
