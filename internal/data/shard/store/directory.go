package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// RenameDirectory durably renames a closed store's directory within its parent directory.
func RenameDirectory(fs vfs.FS, from, to string) error {
	if err := fs.Rename(from, to); err != nil {
		return err
	}
	parent, err := fs.OpenDir(fs.PathDir(to))
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
}
