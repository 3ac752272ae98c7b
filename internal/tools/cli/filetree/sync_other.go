//go:build !linux

package filetree

import (
	"errors"
	"io/fs"
	"os"
)

func canSyncFileSystem(string) bool { return false }

func syncFileSystem(*os.Root) error { return errors.ErrUnsupported }

func isSameDevice(_, _ fs.FileInfo) bool { return false }
