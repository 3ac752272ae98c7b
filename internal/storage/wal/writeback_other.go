//go:build !linux

package wal

import "github.com/cockroachdb/pebble/v2/vfs"

// startWriteback does nothing: only Linux can start writeback without waiting for it.
func startWriteback(vfs.File, int64, int64) {}
