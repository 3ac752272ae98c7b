package pagestore

import (
	"testing"

	"github.com/palisade-docs/quire/internal/shard/store/storetest"
)

// tinyOptions make every few commits split pages and groups, evict, seal segments and fill files.
var tinyOptions = Options{CacheBytes: 1 << 10, HistoryBytes: 1 << 10, PageBytes: 128, GroupPageCount: 4, SegmentBytes: 512, FileBytes: 2 << 10}

func TestConformance(t *testing.T) {
	t.Run("default", func(t *testing.T) { storetest.Run(t, Open) })
	t.Run("tiny", func(t *testing.T) { storetest.Run(t, tinyOptions.Open) })
}
