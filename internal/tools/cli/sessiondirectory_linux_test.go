package cli

import (
	"errors"
	"os"
	"testing"
)

func TestSessionDirectoryIsPrivateAndInMemory(t *testing.T) {
	if path, err := makeSessionDirectory("/proc"); err == nil || path != "" {
		t.Errorf("got path %q and error %v outside a tmpfs, expected only an error", path, err)
	}
	for name, changeDirectory := range map[string]func(path string) error{
		"group access": func(path string) error { return os.Chmod(path, 0o770) },
		"symbolic link": func(path string) error {
			return errors.Join(os.Rename(path, path+"-target"), os.Symlink(path+"-target", path))
		},
		"other owner": func(path string) error { return os.Chown(path, os.Geteuid()+1, -1) },
	} {
		t.Run(name, func(t *testing.T) {
			parent, err := os.MkdirTemp(sharedMemoryDirectory, "quire-test-")
			if err != nil {
				t.Skipf("no shared memory: %v", err)
			}
			defer os.RemoveAll(parent)
			path, err := makeSessionDirectory(parent)
			if repeated, repeatedErr := makeSessionDirectory(parent); err != nil || repeatedErr != nil || repeated != path {
				t.Fatalf("got paths %q and %q, and errors %v and %v, expected one path", path, repeated, err, repeatedErr)
			}
			if err := changeDirectory(path); err != nil {
				t.Skipf("cannot change %s: %v", path, err)
			}
			if path, err := makeSessionDirectory(parent); err == nil || path != "" {
				t.Errorf("got path %q and error %v, expected only an error", path, err)
			}
		})
	}
}
