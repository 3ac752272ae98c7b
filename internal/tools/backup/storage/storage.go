// Package storage holds the files of a backup in a directory or an S3 bucket, and can encrypt them in either.
// A file's name is relative to the backup, with "/" as the separator.
package storage

import (
	"errors"
	"io"

	"github.com/palisade-docs/quire/internal/base/errcode"
)

// ErrCorrupt is wrapped by the error of a read that the stored bytes cause, as opposed to the network or access rights.
var ErrCorrupt = errors.New("corrupt file")

// ErrLockLost reports that a Storage refuses every further change, because another writer may have taken its lock.
var ErrLockLost = errcode.New(errcode.AlreadyExists, "this run has lost the lock of the backup")

// Storage is safe for concurrent use, except for writes of one name. It serves one operation, whose context it may hold.
type Storage interface {
	// Open returns an error that wraps fs.ErrNotExist for an absent file.
	Open(name string) (io.ReadCloser, error)
	// OpenWithHints is Open for a caller that knows how it will use the file.
	OpenWithHints(name string, hints ReadHints) (io.ReadCloser, error)
	// Write creates or replaces a file atomically and durably. It publishes nothing if a read of content fails.
	Write(name string, content io.Reader) error
	Exists(name string) (bool, error)
	// List returns the files and subdirectories in directory, which is "" for the top level. An absent one is empty.
	List(directory string) ([]string, error)
	// ListFrom is List that may omit the names through startAfter. The stored names must sort like the given ones.
	ListFrom(directory, startAfter string) ([]string, error)
	// Rename may leave both names after a crash.
	Rename(from, to string) error
	// Remove accepts an absent file and an empty subdirectory. It is durable at the top level.
	Remove(name string) error
	// BeginRemoval must precede Remove for names that a later writer may need again, and be closed after those calls.
	BeginRemoval(names []string) (io.Closer, error)
	// HasPendingRemoval reports whether an announced removal of name, by this or an earlier writer, may still take effect.
	HasPendingRemoval(name string) bool
	// Lock excludes other writers until the result is closed, or the process ends. After ErrLockLost no change succeeds.
	Lock() (io.Closer, error)
	// Locate returns the path or URL under which an operator finds the file.
	Locate(name string) string
	// IsRemote reports that a server checks each write and repairs its own copies, and that reads are costly.
	IsRemote() bool
}

// ReadHints change the bytes that a remote Storage downloads, and never the result of a read.
type ReadHints struct {
	// IsPartial states that the caller may need only the start of the file.
	IsPartial bool
	// MayRepeat states that the same bytes may be read again. See EnableDownloadCache.
	MayRepeat bool
}

// LockName starts the names of the files that Lock creates.
const LockName = "lock"

type readCloser struct {
	io.Reader
	io.Closer
}

// errorMappingReader applies mapError to each error of source but io.EOF.
type errorMappingReader struct {
	source   io.Reader
	mapError func(error) error
}

func (r errorMappingReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	if err != nil && err != io.EOF { //nolint:errorlint // A wrapped io.EOF is a closed connection.
		err = r.mapError(err)
	}
	return count, err
}
