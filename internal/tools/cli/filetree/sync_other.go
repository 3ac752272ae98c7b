//go:build !linux

package filetree

import (
	"errors"
	"io/fs"
	"os"
)

const canSyncFileSystem = false

func syncFileSystem(*os.Root) error { return errors.ErrUnsupported }

func isSameDevice(_, _ fs.FileInfo) bool { return false }
