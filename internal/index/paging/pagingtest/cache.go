// Package pagingtest makes tests run with evicted pages.
package pagingtest

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/index/paging"
)

// NewCache returns a Cache of limitBytes whose file is in memory.
func NewCache(limitBytes int64) *paging.Cache {
	return paging.NewCache(paging.Config{
		FS: vfs.NewMem(), Path: "pages", LimitBytes: limitBytes, CheckSpace: func(int64) error { return nil }, OnLoss: func(error) {},
	})
}
