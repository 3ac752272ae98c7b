package durable

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// CloneTree copies the file or directory at sourcePath, if it exists, to targetPath, which must not exist. It
// hard-links the files whose paths isImmutable accepts. The caller syncs the parent of targetPath.
// vfs.Clone would read each file into memory, and links either all files or none.
func CloneTree(fileSystem vfs.FS, sourcePath, targetPath string, isImmutable func(path string) bool) error {
	info, err := fileSystem.Stat(sourcePath)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case !info.IsDir() && isImmutable(sourcePath):
		return vfs.LinkOrCopy(fileSystem, sourcePath, targetPath)
	case !info.IsDir():
		return vfs.Copy(fileSystem, sourcePath, targetPath)
	}
	names, err := fileSystem.List(sourcePath)
	if err := errors.Join(err, MakeDirectory(fileSystem, targetPath)); err != nil {
		return err
	}
	for _, name := range names {
		if err := CloneTree(fileSystem, fileSystem.PathJoin(sourcePath, name), fileSystem.PathJoin(targetPath, name), isImmutable); err != nil {
			return err
		}
	}
	return SyncDirectory(fileSystem, targetPath)
}
