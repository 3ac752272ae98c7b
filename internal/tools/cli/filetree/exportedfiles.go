package filetree

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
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
	// directoryMutexes, indexed by the parent's inode, make the check of a destination atomic with the rename.
	directoryMutexes [251]sync.Mutex
	// mutex guards the fields below.
	mutex sync.Mutex
	ids   map[fileID]struct{}
	// warn, if set, receives each collision, which is then counted and is no error.
	warn                       func(message string)
	skippedCount, skippedBytes int64
}

// renameFile moves the file at temporaryPath to the path of e, in the same directory, unless a member
// of the set is there.
func (f *exportedFiles) renameFile(root *os.Root, temporaryPath string, e entry) error {
	directory, err := root.OpenRoot(filepath.Dir(e.path))
	if err != nil {
		return err
	}
	defer directory.Close()
	sourceName, destinationName := filepath.Base(temporaryPath), filepath.Base(e.path)
	directoryInfo, directoryErr := directory.Lstat(".")
	source, sourceErr := directory.Lstat(sourceName)
	if err := errors.Join(directoryErr, sourceErr); err != nil {
		return err
	}
	directoryMutex := &f.directoryMutexes[getFileID(directoryInfo).inode%uint64(len(f.directoryMutexes))]
	directoryMutex.Lock()
	defer directoryMutex.Unlock()
	switch destination, err := directory.Lstat(destinationName); {
	case err == nil && f.containsFile(destination):
		return f.skipEntry(root, temporaryPath, e)
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	}
	f.addFile(source)
	return directory.Rename(sourceName, destinationName)
}

func (f *exportedFiles) containsFile(info fs.FileInfo) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	_, isExported := f.ids[getFileID(info)]
	return isExported
}

func (f *exportedFiles) addFile(info fs.FileInfo) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.ids == nil {
		f.ids = map[fileID]struct{}{}
	}
	f.ids[getFileID(info)] = struct{}{}
}

func (f *exportedFiles) skipEntry(root *os.Root, temporaryPath string, e entry) error {
	if f.warn == nil {
		return ErrPathCollision
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.warn(fmt.Sprintf("skipping key %q: %v", e.key, ErrPathCollision))
	f.skippedCount++
	f.skippedBytes += e.size
	return root.Remove(temporaryPath)
}
