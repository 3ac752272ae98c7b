package durable

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/codec"
)

// A file is the magic, the format version, the payload, and the CRC-32C of all three.
const (
	FileMagic     = "QRDF"
	headerBytes   = len(FileMagic) + 4
	checksumBytes = 4
)

// ErrCorrupt reports a file that is truncated, is unreadable or fails its checksum.
var ErrCorrupt = errors.New("corrupt file")

// ErrNewerFormat reports an intact file whose format version is above the supported ones.
var ErrNewerFormat = errors.New("a newer release has written the file, and only such a release can read it")

// EncodeFile returns the content that WriteFile writes.
func EncodeFile(formatVersion uint32, payload []byte) []byte {
	content := make([]byte, 0, headerBytes+len(payload)+checksumBytes)
	content = binary.LittleEndian.AppendUint32(append(content, FileMagic...), formatVersion)
	content = append(content, payload...)
	return binary.LittleEndian.AppendUint32(content, codec.ComputeChecksum(content))
}

// WriteFile atomically replaces the file at path. Calls for one path must not be concurrent.
func WriteFile(fs vfs.FS, path string, formatVersion uint32, payload []byte) error {
	return ReplaceFile(fs, path, EncodeFile(formatVersion, payload))
}

// ReplaceFile is WriteFile for content that has its own format and checksums.
func ReplaceFile(fs vfs.FS, path string, content []byte) error {
	return replaceFile(fs, path, content, math.MaxInt)
}

// ReplaceFileInPages is ReplaceFile for a file that then gets small, synced overwrites. Linux caches one large write in
// large folios, and an overwrite dirties, scans and is charged for a whole folio.
func ReplaceFileInPages(fs vfs.FS, path string, content []byte) error {
	return replaceFile(fs, path, content, os.Getpagesize())
}

func replaceFile(fs vfs.FS, path string, content []byte, maxWriteBytes int) error {
	temporaryPath := path + ".tmp"
	file, err := fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return fmt.Errorf("create %s: %w", temporaryPath, err)
	}
	for part := range slices.Chunk(content, maxWriteBytes) {
		if _, err = file.Write(part); err != nil {
			break
		}
	}
	if err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return fmt.Errorf("write %s: %w", temporaryPath, err)
	}
	if err := fs.Rename(temporaryPath, path); err != nil {
		return fmt.Errorf("replace %s: %w", path, err)
	}
	return SyncDirectory(fs, fs.PathDir(path))
}

// ReadFile returns the payload of a file that WriteFile wrote with the same formatVersion. The
// error wraps fs.ErrNotExist for a missing file and ErrCorrupt for a damaged one. An intact file of
// another format version gives an error that wraps neither.
func ReadFile(fs vfs.FS, path string, formatVersion uint32) ([]byte, error) {
	payload, _, err := ReadFileSince(fs, path, formatVersion, formatVersion)
	return payload, err
}

// ReadFileSince is ReadFile for any format version from oldestVersion through formatVersion. It also
// returns the version of the file.
func ReadFileSince(fs vfs.FS, path string, oldestVersion, formatVersion uint32) (payload []byte, version uint32, err error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, 0, err
	}
	content, err := io.ReadAll(file)
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, 0, fmt.Errorf("read %s: %w", path, ClassifyReadError(err, ErrCorrupt))
	}
	return DecodeFile(path, content, oldestVersion, formatVersion)
}

// DecodeFile is ReadFileSince for the content of the file. Its errors name path.
func DecodeFile(path string, content []byte, oldestVersion, formatVersion uint32) (payload []byte, version uint32, err error) {
	end := len(content) - checksumBytes
	if end < headerBytes || string(content[:len(FileMagic)]) != FileMagic ||
		binary.LittleEndian.Uint32(content[end:]) != codec.ComputeChecksum(content[:end]) {
		return nil, 0, fmt.Errorf("%s (%d bytes): %w", path, len(content), ErrCorrupt)
	}
	if version = binary.LittleEndian.Uint32(content[len(FileMagic):]); version > formatVersion {
		return nil, 0, fmt.Errorf("%s has format version %d, expected %d: %w", path, version, formatVersion, ErrNewerFormat)
	} else if version < oldestVersion {
		return nil, 0, fmt.Errorf("%s has format version %d, expected %d", path, version, formatVersion)
	}
	return content[headerBytes:end], version, nil
}

// MakeDirectory creates path and its missing ancestors, and makes their names durable.
func MakeDirectory(fs vfs.FS, path string) error {
	if err := fs.MkdirAll(path, 0o700); err != nil {
		return err
	}
	// Existing ancestors are synced too: a process that crashed may have created them without a sync.
	for parent := fs.PathDir(path); parent != path; path, parent = parent, fs.PathDir(parent) {
		err := SyncDirectory(fs, parent)
		if errors.Is(err, syscall.EACCES) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EINVAL) {
			return nil // MkdirAll created nothing in an unreadable directory or a read-only file system.
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// SyncDirectory makes the creations, renames and removals in the directory at path durable.
func SyncDirectory(fs vfs.FS, path string) error {
	directory, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	if err := errors.Join(directory.Sync(), directory.Close()); err != nil {
		return fmt.Errorf("sync directory %s: %w", path, err)
	}
	return nil
}
