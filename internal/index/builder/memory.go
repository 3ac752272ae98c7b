package builder

import (
	"context"
	"errors"
	"runtime"
	"time"

	weighted "golang.org/x/sync/semaphore"

	"github.com/palisade-docs/quire/internal/base/heapsize"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/index/paging"
	"github.com/palisade-docs/quire/internal/storage/disk"
)

// Bindings, content tables and the document tables of segments are pages of one cache. All other memory that grows
// with the objects is a buffer, and each kind of buffer has a budget for the whole node. See journal/index-paging.md.

const (
	pageFileName = "pages"
	// The cache has what the rest of the node leaves of the heap, between the memory divided by these two.
	minPageMemoryDivisor, maxPageMemoryDivisor = 8, 2
	// The pages leave the memory divided by garbageMemoryDivisor for garbage, which each read of a page creates.
	garbageMemoryDivisor = 6
	// Each kind of buffer has the memory divided by bufferMemoryDivisor.
	bufferMemoryDivisor = 16
	// The indexes stop advancing while what remains of their evicted pages exceeds maxOverheadEighths of the memory, and
	// minOverheadBytes. A rebuild stops earlier, at maxRebuildOverheadEighths.
	maxOverheadEighths        = 3
	maxRebuildOverheadEighths = 2
	minOverheadBytes          = 4 << 20
	collectionInterval        = 5 * time.Second
	// scratchBytesPerKey is what a load or a persist needs temporarily.
	scratchBytesPerKey = 32
	// memoryPollInterval is how often a task that waits for a flush checks again.
	memoryPollInterval = 20 * time.Millisecond
)

var errPageLost = errors.New("a page of the node's indexes is unreadable")

func (h *Host) openMemoryBudgets() {
	fs := h.config.FS
	if h.config.Disk != nil {
		fs = disk.DisableSpaceWaits(h.config.Disk) // Searches write pages too.
	}
	h.scratchBytes, h.collections.Interval = weighted.NewWeighted(h.getBufferBudgetBytes()), collectionInterval
	h.pages = paging.NewCache(paging.Config{
		FS: fs, Path: fs.PathJoin(h.config.Directory, pageFileName), LimitBytes: h.getMaxPageLimitBytes(),
		CheckSpace: h.config.Disk.CheckDisposableSpace, OnLoss: h.reloadPartitions,
	})
}

func (h *Host) getMaxPageLimitBytes() int64 { return h.config.GetMemoryBytes() / maxPageMemoryDivisor }

// adjustPageLimit reacts once to the result of each garbage collection.
func (h *Host) adjustPageLimit() {
	if freeBytes := heapsize.MeasureFreeBytes(); h.lastFreeBytes.Swap(freeBytes) != freeBytes {
		statistics := h.pages.GetStatistics()
		h.pages.SetLimit(computePageLimit(h.config.GetMemoryBytes(), statistics.ResidentBytes+statistics.OverheadBytes, freeBytes))
	}
}

// computePageLimit leaves half of the heap's freeBytes to the rest of the node. They are negative above the collector's soft limit.
func computePageLimit(memoryBytes, usedBytes, freeBytes int64) int64 {
	freeBytes -= memoryBytes / garbageMemoryDivisor
	return min(max(usedBytes+min(freeBytes, freeBytes/2), memoryBytes/minPageMemoryDivisor), memoryBytes/maxPageMemoryDivisor)
}

func (h *Host) getBufferBudgetBytes() int64 { return h.config.GetMemoryBytes() / bufferMemoryDivisor }

// getBufferShareBytes returns one partition's part of a budget.
func (h *Host) getBufferShareBytes() int64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.getBufferBudgetBytes() / int64(max(1, len(h.partitions)))
}

// estimateResidentBytes returns the memory of pages whose total size is pageBytes.
func (h *Host) estimateResidentBytes(pageBytes int64) int64 {
	statistics := h.pages.GetStatistics()
	return int64(float64(pageBytes) * min(1, float64(statistics.ResidentBytes+statistics.OverheadBytes)/float64(max(1, statistics.TotalBytes))))
}

// reloadPartitions follows the loss of a page, which may belong to any of them.
func (h *Host) reloadPartitions(cause error) {
	h.config.Logger.Warn("the node's index partitions are loaded again from their files; check its disk", "error", cause)
	h.metrics.damagedFiles.Inc()
	h.recordWriteFailure()
	for _, running := range h.listPartitions() {
		running.interruptLineages(errPageLost)
	}
}

// reserveScratchMemory waits until a task may allocate in proportion to keyCount. release may be repeated.
func (h *Host) reserveScratchMemory(ctx context.Context, keyCount uint64) (release func(), err error) {
	byteCount := min(int64(keyCount)*scratchBytesPerKey, h.getBufferBudgetBytes())
	if err := h.scratchBytes.Acquire(ctx, byteCount); err != nil {
		return nil, err
	}
	return func() {
		h.scratchBytes.Release(byteCount)
		byteCount = 0
	}, nil
}

// waitForPageMemory waits until the lineage may create pages. It fails only when ctx ends.
func (l *lineage) waitForPageMemory(ctx context.Context) error {
	h, p := l.host, l.partition
	overheadTimer, eighthCount := &p.overheadTimer, int64(maxOverheadEighths)
	if current := p.getCurrent(); current != nil && current != l {
		overheadTimer, eighthCount = &p.suspensionTimer, maxRebuildOverheadEighths
	}
	defer overheadTimer.setCondition(false)
	defer p.pageWriteTimer.setCondition(false)
	maxOverheadBytes := max(h.config.GetMemoryBytes()/8, minOverheadBytes/maxOverheadEighths) * eighthCount
	for retries := (backoff{}); ctx.Err() == nil; {
		h.adjustPageLimit()
		err, isFull := h.pages.Reclaim(), h.pages.GetStatistics().OverheadBytes > maxOverheadBytes
		if err == nil && !isFull {
			return nil
		}
		if p.pageWriteTimer.setCondition(err != nil); err != nil {
			h.recordWriteFailure()
		}
		h.collections.Do(runtime.GC) // Dead pages count until a collection, which an idle process does not start.
		if retries.sleep(ctx) {
			overheadTimer.setCondition(isFull)
			p.logger.Warn("the index waits for memory; check the disk, or add memory or nodes", "has_too_many_pages", isFull, "write_error", err)
		}
	}
	return ctx.Err()
}

// getSegmentMemoryBytes returns 0 if l is nil.
func (l *lineage) getSegmentMemoryBytes() int64 {
	if l == nil {
		return 0
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.getSegmentMemoryBytesLocked()
}

// exceedsSegmentBudget reports whether the node's segments without a file exceed their budget, and those of l their share.
func (l *lineage) exceedsSegmentBudget() bool {
	if l.getSegmentMemoryBytes() <= l.host.getBufferShareBytes() {
		return false
	}
	budgetBytes := l.host.getBufferBudgetBytes()
	for _, running := range l.host.listPartitions() {
		current, replacement := running.getLineages()
		budgetBytes -= current.getSegmentMemoryBytes() + replacement.getSegmentMemoryBytes()
	}
	return budgetBytes < 0
}

// waitForSegmentBudget requests flushes until the lineage may build segments. It returns false if ctx ends first.
func (l *lineage) waitForSegmentBudget(ctx context.Context) bool {
	defer l.flushWaitTimer.setCondition(false)
	for l.exceedsSegmentBudget() {
		l.flushWaitTimer.setCondition(true)
		if l.diskSignal.Send(); !lifetime.Sleep(ctx, memoryPollInterval) {
			return false
		}
	}
	return true
}
