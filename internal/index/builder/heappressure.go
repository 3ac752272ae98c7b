package builder

import (
	"context"
	"runtime"
	"time"

	"github.com/palisade-docs/quire/internal/base/heapsize"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/data/shard"
	"github.com/palisade-docs/quire/internal/index/bindings"
)

// The state limit counts only current keys. A replaced page lives for as long as a generation, a checkpoint, a persist or a
// query refers to it, so those pages are measured instead. While the heap is full, the indexes first give up search tables and
// superseded generations, then stop replacing pages, and finally evict a partition. See journal/index-memory-pressure.md.

const (
	// The indexes may always use the memory divided by guaranteedMemoryDivisor.
	guaranteedMemoryDivisor = 4
	// A round may always copy the memory divided by minCopyDivisor. One commit may exceed the free heap by the memory divided by maxExcessDivisor.
	minCopyDivisor   = 64
	maxExcessDivisor = 8
	heapPollInterval = 200 * time.Millisecond
	// A partition is evicted when the heap has been full for minEvictionDelay, or for maxEvictionDelay if freeing the replaced pages would suffice.
	minEvictionDelay = time.Second
	maxEvictionDelay = 30 * time.Second
	// While the heap exceeds its soft limit by the memory divided by overloadDivisor, the indexes wait for up to
	// maxOverloadDelay after each growth by the memory divided by minCopyDivisor.
	overloadDivisor  = 8
	maxOverloadDelay = 5 * time.Second
)

// heapUsage is a measurement of the process.
type heapUsage struct {
	memoryBytes, freeBytes int64
	// indexBytes includes replacedBytes.
	indexBytes, replacedBytes int64
}

// getAvailableBytes returns by how much the indexes may grow. It is negative while they must shrink.
func (u heapUsage) getAvailableBytes() int64 {
	return max(u.freeBytes, u.memoryBytes/guaranteedMemoryDivisor-u.indexBytes)
}

func (u heapUsage) isOverloaded() bool { return u.freeBytes < -u.memoryBytes/overloadDivisor }

// getEvictionDelay returns how long to wait for neededBytes to become available.
func (u heapUsage) getEvictionDelay(neededBytes int64) time.Duration {
	// The newest Set refers to the pages that its own round has replaced.
	if u.getAvailableBytes()+u.replacedBytes-2*u.memoryBytes/minCopyDivisor >= neededBytes {
		return maxEvictionDelay
	}
	return minEvictionDelay
}

func (h *Host) measureHeap() heapUsage {
	usage := heapUsage{memoryBytes: heapsize.GetMemoryLimit(), freeBytes: heapsize.MeasureFreeBytes(), indexBytes: bindings.GetAllocatedBytes()}
	usage.replacedBytes = usage.indexBytes
	for _, running := range h.listPartitions() {
		usage.replacedBytes -= running.loadingBytes.Load()
		current, replacement := running.getLineages()
		for _, l := range []*lineage{current, replacement} {
			tableBytes, treeBytes := l.measureState()
			usage.indexBytes, usage.replacedBytes = usage.indexBytes+tableBytes, usage.replacedBytes-treeBytes
		}
	}
	return usage
}

// waitDuringOverload slows the indexes, also within their guaranteed memory, while a burst of commits takes the process near its limit.
func (h *Host) waitDuringOverload(ctx context.Context) error {
	usage := h.measureHeap()
	baseBytes := h.overloadBaseBytes.Load()
	if !usage.isOverloaded() || usage.indexBytes < baseBytes {
		h.overloadBaseBytes.Store(usage.indexBytes)
		return nil
	}
	if usage.indexBytes <= baseBytes+usage.memoryBytes/minCopyDivisor {
		return nil
	}
	defer h.overloadBaseBytes.Store(usage.indexBytes)
	for startTime := time.Now(); h.measureHeap().isOverloaded() && time.Since(startTime) < maxOverloadDelay; {
		if !lifetime.Sleep(ctx, heapPollInterval) {
			return context.Cause(ctx)
		}
	}
	return nil
}

// waitForHeap waits until the indexes may grow by neededBytes. It fails if ctx ends, as it does at the partition's eviction.
func (p *partition) waitForHeap(ctx context.Context, neededBytes int64) error {
	h := p.host
	if err := h.waitDuringOverload(ctx); err != nil {
		return err
	}
	if h.measureHeap().getAvailableBytes() >= neededBytes {
		return nil
	}
	if err := h.heapReliefSlot.acquire(ctx); err != nil {
		return err
	}
	defer h.heapReliefSlot.release()
	for startTime := time.Now(); ; {
		runtime.GC() // An idle process would not update the measurements.
		usage := h.measureHeap()
		if usage.getAvailableBytes() >= neededBytes {
			return nil
		}
		if h.config.Catalog.ReleaseCaches() || h.config.Catalog.EvictSupersededHalf() {
			continue
		}
		if time.Since(startTime) >= usage.getEvictionDelay(neededBytes) {
			excessBytes := neededBytes - usage.getAvailableBytes()
			if p.getEvictedBytes() > 0 {
				excessBytes -= usage.memoryBytes / minCopyDivisor // The buffers of its scan are not among its bytes.
			}
			h.enforceLimit(0, func(int64) int64 { return excessBytes })
			startTime = time.Now().Add(closeTimeout)
		}
		if !lifetime.Sleep(ctx, heapPollInterval) {
			return context.Cause(ctx)
		}
	}
}

// fitPageToHeap returns the first commits of page whose changes to set fit in the heap, at least one.
func (l *lineage) fitPageToHeap(ctx context.Context, set *bindings.Set, page shard.Changes) (shard.Changes, error) {
	usage := l.host.measureHeap()
	// Other partitions and the rest of the node may grow at the same time.
	page, copiedBytes := truncatePage(set, page, max(usage.getAvailableBytes()/4, usage.memoryBytes/minCopyDivisor))
	return page, l.partition.waitForHeap(ctx, max(0, copiedBytes-usage.memoryBytes/maxExcessDivisor))
}

// truncatePage ends page before a commit, other than the first, with which Apply would copy over maxBytes of set.
// copiedBytes is 0 if all of set fits.
func truncatePage(set *bindings.Set, page shard.Changes, maxBytes int64) (truncated shard.Changes, copiedBytes int64) {
	if set.GetTreeBytes() <= maxBytes {
		return page, 0
	}
	estimator := set.NewCopyEstimator()
	for index, commit := range page.Commits {
		for _, mutation := range commit.Mutations {
			estimator.AddChange(mutation.Key, len(mutation.Descriptor) == 0)
		}
		if index > 0 && estimator.GetCopiedBytes() > maxBytes {
			page.Commits, page.Through = page.Commits[:index], page.Commits[index-1].Version
			break
		}
		copiedBytes = estimator.GetCopiedBytes()
	}
	return page, copiedBytes
}
