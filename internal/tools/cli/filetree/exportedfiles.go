package filetree

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"syscall"
)

// ErrPathCollision reports a key whose path names the file of another key.
var ErrPathCollision = errors.New("another key was exported to the same file, through a symbolic link or because the file system ignores case or Unicode normalization")

type fileID struct{ device, inode uint64 }

func getFileID(info fs.FileInfo) fileID {
	status := info.Sys().(*syscall.Stat_t)
	return fileID{uint64(status.Dev), status.Ino} //nolint:unconvert // Dev is an int32 on macOS.
}

// exportedFiles is the set of files that one export has written. The zero value is empty.
type exportedFiles struct {
	// mutex makes the check of a destination atomic with the rename.
	mutex sync.Mutex
	ids   map[fileID]struct{}
	// warn, if set, receives each collision, which is then counted and is no error.
	warn                       func(message string)
	skippedCount, skippedBytes int64
}

// renameFile moves the file at temporaryPath to the path of e, unless a member of the set is there.
func (f *exportedFiles) renameFile(root *os.Root, temporaryPath string, e entry) error {
	source, err := root.Lstat(temporaryPath)
	if err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if destination, err := root.Lstat(e.path); err == nil {
		if _, isExported := f.ids[getFileID(destination)]; isExported {
			return f.skipEntryLocked(root, temporaryPath, e)
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if f.ids == nil {
		f.ids = map[fileID]struct{}{}
	}
	f.ids[getFileID(source)] = struct{}{}
	return root.Rename(temporaryPath, e.path)
}

func (f *exportedFiles) skipEntryLocked(root *os.Root, temporaryPath string, e entry) error {
	if f.warn == nil {
		return ErrPathCollision
	}
	f.warn(fmt.Sprintf("skipping key %q: %v", e.key, ErrPathCollision))
	f.skippedCount++
	f.skippedBytes += e.size
	return root.Remove(temporaryPath)
}
