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

// MeasureCloneBytes returns the total size of the files that CloneTree would copy instead of linking.
func MeasureCloneBytes(fileSystem vfs.FS, sourcePath string, isImmutable func(path string) bool) (byteCount uint64, err error) {
	info, err := fileSystem.Stat(sourcePath)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return 0, nil
	case err != nil || !info.IsDir() && isImmutable(sourcePath):
		return 0, err
	case !info.IsDir():
		return uint64(info.Size()), nil
	}
	names, err := fileSystem.List(sourcePath)
	for _, name := range names {
		childBytes, childErr := MeasureCloneBytes(fileSystem, fileSystem.PathJoin(sourcePath, name), isImmutable)
		byteCount, err = byteCount+childBytes, errors.Join(err, childErr)
	}
	return byteCount, err
}
