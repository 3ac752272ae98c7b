package backup

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	scratchDirectoryPrefix = "quire-restore-"
	// minAbandonedAge spares a database that has created its lock file and not yet locked it.
	minAbandonedAge = time.Minute
)

// scratchFS encrypts the files of a scratch database with a key that only this process has, so a kill leaves no plaintext.
//
// It records a failed write instead of returning it, since Pebble would retry without end and block its callers. The
// database is invalid from then on, so every call of it is followed by getFailure.
type scratchFS struct {
	vfs.FS
	blockCipher cipher.Block
	failure     atomic.Pointer[error]
	// freeSpace may be nil.
	freeSpace func()
}

func newScratchFS(inner vfs.FS, freeSpace func()) (*scratchFS, error) {
	key := make([]byte, sha256.Size)
	rand.Read(key)
	blockCipher, err := aes.NewCipher(key)
	return &scratchFS{FS: inner, blockCipher: blockCipher, freeSpace: freeSpace}, err
}

// runWrite repeats a failed write once after freeSpace, since the cache of downloads shares the disk and is dispensable.
func (s *scratchFS) runWrite(write func() error) error {
	err := write()
	if err == nil || s.freeSpace == nil {
		return err
	}
	s.freeSpace()
	return write()
}

// recordFailure accepts nil, and keeps the first error.
func (s *scratchFS) recordFailure(err error) {
	if err != nil {
		s.failure.CompareAndSwap(nil, new(newScratchError(err)))
	}
}

// newScratchError does not wrap err, which would pass for an error of the backup's own files.
func newScratchError(err error) error {
	return fmt.Errorf("the temporary database failed: %s; set TMPDIR to a writable directory with more space", err.Error())
}

func (s *scratchFS) getFailure() error {
	if failure := s.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// wrapFile returns an empty file in memory in place of one that cannot be opened. Pebble reads no file after renaming it,
// and writes no offset of a name twice.
func (s *scratchFS) wrapFile(name string, file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		s.recordFailure(err)
		return vfs.NewMem().Create("discarded", vfs.WriteCategoryUnspecified)
	}
	return &scratchFile{File: file, fs: s, nonce: sha256.Sum256([]byte(name))}, nil
}

func (s *scratchFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	var file vfs.File
	err := s.runWrite(func() (err error) {
		file, err = s.FS.Create(name, category)
		return err
	})
	return s.wrapFile(name, file, err)
}

func (s *scratchFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := s.FS.Open(name, options...)
	return s.wrapFile(name, file, err)
}

func (s *scratchFS) Rename(from, to string) error {
	s.recordFailure(s.FS.Rename(from, to))
	return nil
}

func (*scratchFS) OpenReadWrite(string, vfs.DiskWriteCategory, ...vfs.OpenOption) (vfs.File, error) {
	return nil, errors.ErrUnsupported
}

func (*scratchFS) ReuseForWrite(string, string, vfs.DiskWriteCategory) (vfs.File, error) {
	return nil, errors.ErrUnsupported
}

// scratchFile is encrypted in counter mode. The checksums of Pebble detect damage.
type scratchFile struct {
	vfs.File
	fs    *scratchFS
	nonce digest
	// offset is that of the next Read or Write.
	offset int64
}

func (f *scratchFile) applyKeyStream(destination, source []byte, offset int64) {
	const nonceBytes = aes.BlockSize - 8
	stream := cipher.NewCTR(f.fs.blockCipher, binary.BigEndian.AppendUint64(f.nonce[:nonceBytes:nonceBytes], uint64(offset/aes.BlockSize)))
	skipped := make([]byte, offset%aes.BlockSize)
	stream.XORKeyStream(skipped, skipped)
	stream.XORKeyStream(destination, source)
}

func (f *scratchFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	f.applyKeyStream(buffer, buffer[:count], offset)
	return count, err
}

func (f *scratchFile) Read(buffer []byte) (int, error) {
	count, err := f.File.Read(buffer)
	f.applyKeyStream(buffer, buffer[:count], f.offset)
	f.offset += int64(count)
	return count, err
}

func (f *scratchFile) WriteAt(data []byte, offset int64) (int, error) {
	ciphertext := make([]byte, len(data))
	f.applyKeyStream(ciphertext, data, offset)
	f.fs.recordFailure(f.fs.runWrite(func() error {
		_, err := f.File.WriteAt(ciphertext, offset)
		return err
	}))
	return len(data), nil
}

func (f *scratchFile) Write(data []byte) (int, error) {
	f.offset += int64(len(data))
	return f.WriteAt(data, f.offset-int64(len(data)))
}

func (f *scratchFile) Close() error {
	f.fs.recordFailure(f.File.Close())
	return nil
}

// No file outlives the process, so none is synced.

func (*scratchFile) Sync() error                    { return nil }
func (*scratchFile) SyncData() error                { return nil }
func (*scratchFile) SyncTo(int64) (bool, error)     { return false, nil }
func (*scratchFile) Preallocate(int64, int64) error { return nil }

// removeAbandonedScratch removes the databases of killed runs from parent. Those of release 0.5.0 are not encrypted. It
// ignores each failure, such as that for a directory of another user.
func removeAbandonedScratch(parent string) {
	entries, _ := os.ReadDir(parent)
	for _, entry := range entries {
		if !entry.IsDir() || !strings.HasPrefix(entry.Name(), scratchDirectoryPrefix) {
			continue
		}
		directory := filepath.Join(parent, entry.Name())
		lockPath := filepath.Join(directory, "LOCK")
		if info, err := os.Lstat(lockPath); err != nil || !info.Mode().IsRegular() || !isOwnDirectory(entry) || time.Since(info.ModTime()) < minAbandonedAge {
			continue
		}
		if lock, err := vfs.Default.Lock(lockPath); err == nil {
			_ = errors.Join(os.RemoveAll(directory), lock.Close())
		}
	}
}

func isOwnDirectory(entry os.DirEntry) bool {
	info, err := entry.Info()
	if err != nil {
		return false
	}
	status, hasOwner := info.Sys().(*syscall.Stat_t)
	return hasOwner && int(status.Uid) == os.Getuid()
}
