package filetree

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"unicode/utf8"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// walkDirectory visits every entry under directory except subdirectories, in name order. It follows
// directory itself if that is a symbolic link, and no link below it.
func walkDirectory(ctx context.Context, directory, prefix string, visit func(entry) error) error {
	children, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	return walkChildren(ctx, directory, prefix, children, visit)
}

func walkChildren(ctx context.Context, directory, prefix string, children []fs.DirEntry, visit func(entry) error) error {
	for _, child := range children {
		if err := ctx.Err(); err != nil {
			return err
		}
		// filepath.Join would resolve ".." in directory lexically, which is wrong after a symbolic link.
		path := directory + child.Name()
		if !os.IsPathSeparator(directory[len(directory)-1]) {
			path = directory + string(filepath.Separator) + child.Name()
		}
		var err error
		if !child.IsDir() {
			err = visit(inspectFile(path, prefix+child.Name(), child.Type()))
		} else if grandchildren, readErr := os.ReadDir(path); readErr != nil {
			err = visit(entry{path: path, problem: describeUnreadable(path, readErr)})
		} else {
			err = walkChildren(ctx, path, prefix+child.Name()+"/", grandchildren, visit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func inspectFile(path, key string, fileType fs.FileMode) entry {
	e := entry{key: key, path: path}
	switch {
	case fileType&fs.ModeSymlink != 0:
		e.problem, e.isIgnored = fmt.Errorf("%q: symbolic link", path), true
	case !fileType.IsRegular():
		e.problem, e.isIgnored = fmt.Errorf("%q: special file (pipe, socket or device)", path), true
	case !utf8.ValidString(key):
		e.problem = fmt.Errorf("%q: the name is not valid UTF-8", path)
	case len(key) > keyspace.MaxKeyBytes:
		e.problem = fmt.Errorf("%q: its key would have %d bytes; the limit is %d", path, len(key), keyspace.MaxKeyBytes)
	default:
		if info, err := statReadableFile(path); err != nil {
			e.problem = describeUnreadable(path, err)
		} else if e.size, e.modificationTime = info.Size(), info.ModTime(); e.size > keyspace.MaxObjectBytes {
			e.problem = fmt.Errorf("%q: it has %d bytes; the limit is %d", path, e.size, int64(keyspace.MaxObjectBytes))
		}
	}
	return e
}

// statReadableFile opens the file, because its mode alone does not tell whether it can be read.
func statReadableFile(path string) (fs.FileInfo, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return file.Stat()
}

func describeUnreadable(path string, err error) error {
	if pathErr, ok := errors.AsType[*fs.PathError](err); ok {
		err = pathErr.Err
	}
	return fmt.Errorf("%q: unreadable: %w", path, err)
}
