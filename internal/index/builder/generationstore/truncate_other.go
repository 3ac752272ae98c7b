//go:build !unix

package generationstore

import "github.com/cockroachdb/pebble/v2/vfs"

func truncateFile(vfs.File, int64) error { return nil }
