//go:build !linux

package disk

import "github.com/cockroachdb/pebble/v2/vfs"

func syncFile(target vfs.File) error { return target.Sync() }

func syncFileData(target vfs.File) error { return target.SyncData() }
