//go:build !linux || !(amd64 || arm64)

package disk

import "github.com/cockroachdb/pebble/v2/vfs"

func syncFile(target vfs.File) error { return target.Sync() }

func syncFileData(target vfs.File) error { return target.SyncData() }

func syncFileTo(target vfs.File, length int64) (isFullSync bool, err error) {
	return target.SyncTo(length)
}

// ContinueWriteback does nothing on this platform.
func ContinueWriteback(uintptr, int64) error { return nil }

func readFileAt(target vfs.File, buffer []byte, offset int64) (int, error) {
	return target.ReadAt(buffer, offset)
}
