package pagestore

import (
	"cmp"
	"runtime"
	"time"

	"github.com/palisade-docs/quire/internal/base/heapsize"
	"github.com/palisade-docs/quire/internal/data/shard/store/rowstore"
)

// Options are the settings of a Store. A zero field selects its default. Memory is allocated on use.
type Options struct {
	// CacheBytes bounds the pages in memory. The default is 1/16 of the machine's memory, at most 8 GiB.
	CacheBytes int64
	// HistoryBytes bounds the history in memory. It has the same default as CacheBytes.
	HistoryBytes int64
	// HistoryDelay is the age at which history is written although it fits into memory. That bounds
	// the deferral of a checkpoint. The default is 150 s, a little above the default read window.
	HistoryDelay time.Duration
	// WorkerCount bounds the goroutines that apply a large batch. The default is half of the cores, at most 4.
	WorkerCount int
	// PageBytes is the size above which a page with several entries is split.
	PageBytes int
	// GroupPageCount bounds the pages of one directory group.
	GroupPageCount int
	// SegmentBytes is the size of a history segment, at most 16 MiB.
	SegmentBytes int
	// FileBytes is the size at which a file is closed.
	FileBytes int
	Rows      rowstore.Options
}

func (o Options) applyDefaults() Options {
	o.CacheBytes = cmp.Or(o.CacheBytes, min(heapsize.GetMemoryLimit()/16, 8<<30))
	o.HistoryBytes = cmp.Or(o.HistoryBytes, min(heapsize.GetMemoryLimit()/16, 8<<30))
	o.HistoryDelay = cmp.Or(o.HistoryDelay, 150*time.Second)
	o.WorkerCount = cmp.Or(o.WorkerCount, min(max(runtime.GOMAXPROCS(0)/2, 1), 4))
	o.PageBytes = cmp.Or(o.PageBytes, 8<<10)
	o.GroupPageCount = cmp.Or(o.GroupPageCount, 64)
	o.SegmentBytes = min(cmp.Or(o.SegmentBytes, 1<<20), 1<<segmentOffsetBits)
	o.FileBytes = cmp.Or(o.FileBytes, 64<<20)
	return o
}
