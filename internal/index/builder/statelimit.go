package builder

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/index/bindings"
)

// Bindings and content tables are in memory, and grow with the keys that clients store. While those of a node exceed
// their limit without a rebuild, its largest partition is evicted: it frees its memory and answers nothing. Later it compares its files
// with a snapshot, and not with the journal, so that it returns once enough keys are deleted.

const (
	// The limit is the node's memory divided by stateMemoryDivisor, or minStateLimitBytes.
	stateMemoryDivisor = 2
	minStateLimitBytes = 4 << 20
	evictionDuration   = 20 * time.Second
	// Within the limit divided by compactionMarginDivisor of it, the pages of the bindings lose their spare capacity.
	compactionMarginDivisor = 16
)

var errEvicted = errors.New("the partition was evicted from memory")

func (h *Host) getStateLimitBytes() int64 {
	return max(minStateLimitBytes, h.config.GetMemoryBytes()/stateMemoryDivisor)
}

// getStateBytes returns the bytes that count toward the limit. It returns 0 if l is nil.
func (l *lineage) getStateBytes() int64 {
	tableBytes, treeBytes := l.measureState()
	return tableBytes + treeBytes
}

func (l *lineage) measureState() (tableBytes, treeBytes int64) {
	if l == nil {
		return 0, 0
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// The earlier versions of a round have only a loose upper bound, and the next round releases them.
	return l.tracker.GetMemoryBytes(), l.tracker.GetNewestCheckpoint().Bindings.GetTreeBytes()
}

func (h *Host) enforceStateLimit() (freeBytes int64) {
	limitBytes := h.getStateLimitBytes()
	return h.enforceLimit(limitBytes, func(totalBytes int64) int64 { return totalBytes - limitBytes })
}

// enforceLimit suspends the largest rebuild, or else evicts a predecessor whose successor has loaded, or else the
// largest partition, if the limit is exceeded.
// It returns the limit minus the bytes in use. getExcessBytes returns how many of those must be freed.
func (h *Host) enforceLimit(limitBytes int64, getExcessBytes func(totalBytes int64) int64) (freeBytes int64) {
	h.evictionMutex.Lock()
	defer h.evictionMutex.Unlock()
	var largest, largestReloading, largestRebuilding, superseded *partition
	var totalBytes, largestBytes, reloadingBytes, largestRecordedBytes, largestRebuildBytes int64
	for _, running := range h.listPartitions() {
		if running.isEvicted.Load() {
			continue
		}
		current, replacement := running.getLineages()
		addedBytes := replacement.getStateBytes() + running.loadingBytes.Load()
		if running.cancelRebuild != nil && running.isRebuildSuspended.Load() {
			addedBytes = 0 // The replacement is being closed.
		} else if running.cancelRebuild != nil && addedBytes > largestRebuildBytes {
			largestRebuilding, largestRebuildBytes = running, addedBytes
		}
		byteCount := current.getStateBytes() + addedBytes
		if predecessor, countedBytes := current.findSharingPredecessor(); predecessor != nil {
			superseded, byteCount = predecessor, byteCount-countedBytes
		}
		if totalBytes += byteCount; byteCount > largestBytes {
			largest, largestBytes = running, byteCount
		}
		if recordedBytes := running.getEvictedBytes(); recordedBytes > 0 {
			if reloadingBytes += byteCount; recordedBytes > largestRecordedBytes {
				largestReloading, largestRecordedBytes = running, recordedBytes
			}
		}
	}
	// A partition that is loading again counts with its size at the eviction. Otherwise the partitions would evict each other in turn.
	// If evicting all such partitions would not free enough, they would be evicted forever while the others cannot advance.
	if largestRecordedBytes > largestBytes && reloadingBytes >= getExcessBytes(totalBytes) {
		largest, largestBytes = largestReloading, largestRecordedBytes
	}
	if totalBytes > limitBytes && largestRebuilding != nil {
		largestRebuilding.logger.Warn("the rebuild waits, since the node has no memory for a second index; add memory or nodes, or use `quire index drop`",
			"total_bytes", totalBytes, "limit_bytes", limitBytes)
		largestRebuilding.isRebuildSuspended.Store(true)
		largestRebuilding.cancelRebuild()
	} else if totalBytes > limitBytes {
		evicted := cmp.Or(superseded, largest)
		evicted.logger.Warn("the node's indexes do not fit in its memory, so this partition stops answering; add memory or nodes, or delete objects",
			"largest_partition_bytes", largestBytes, "total_bytes", totalBytes, "limit_bytes", limitBytes)
		evicted.isEvicted.Store(true)
		evicted.cancelLineages(errEvicted)
	}
	return limitBytes - totalBytes
}

// compactNearLimit returns next, the successor of the lineage's bindings, or a compacted equivalent.
// The caller holds the host's growthMutex until it has finished the round.
func (l *lineage) compactNearLimit(next *bindings.Set) *bindings.Set {
	grownBytes := next.GetTreeBytes() - l.getCheckpoint().Bindings.GetTreeBytes()
	if excessBytes := grownBytes + l.host.getStateLimitBytes()/compactionMarginDivisor - l.host.enforceStateLimit(); excessBytes > 0 {
		// Compaction copies several times the bytes that it frees.
		return next.Compact(min(excessBytes, l.host.measureHeap().getAvailableBytes()/compactionMarginDivisor))
	}
	return next
}

func (p *partition) setRebuildCancellation(cancel context.CancelFunc) {
	p.host.evictionMutex.Lock()
	defer p.host.evictionMutex.Unlock()
	p.cancelRebuild = cancel
}

// attemptRebuild is replaceLineage within the limit. After a suspension, it returns once a second lineage may fit.
func (p *partition) attemptRebuild(ctx context.Context) {
	rebuildContext, cancel := context.WithCancel(ctx)
	defer cancel()
	// A lineage that runs out of document ids cannot wait. An eviction replaces it.
	if !p.getCurrent().hasLowIDCount() {
		p.setRebuildCancellation(cancel)
	}
	defer p.isRebuildSuspended.Store(false)
	p.replaceLineage(rebuildContext)
	current, replacement := p.getLineages()
	isSuspended := replacement != nil && ctx.Err() == nil
	if isSuspended {
		replacement.close(false)
		p.setLineages(current, nil)
	}
	p.setRebuildCancellation(nil)
	p.suspensionTimer.setCondition(isSuspended)
	defer p.suspensionTimer.setCondition(false)
	for isSuspended && lifetime.Sleep(ctx, evictionDuration) {
		isSuspended = p.host.enforceStateLimit() < current.getStateBytes() && !current.hasLowIDCount()
	}
}

// beginResidence returns a context that ends with errEvicted at the partition's next eviction.
func (p *partition) beginResidence(parent context.Context) (ctx context.Context) {
	p.host.evictionMutex.Lock()
	defer p.host.evictionMutex.Unlock()
	ctx, p.cancelLineages = context.WithCancelCause(parent)
	p.isEvicted.Store(false)
	return ctx
}

// loadingCharge counts the memory of bindings that no lineage has yet. Its owner calls release.
type loadingCharge struct {
	partition *partition
	byteCount int64
}

// setBytes returns errEvicted if the partition must free its memory.
func (c *loadingCharge) setBytes(ctx context.Context, byteCount int64) error {
	c.partition.loadingBytes.Add(byteCount - c.byteCount)
	c.byteCount = byteCount
	if err := c.partition.checkStateLimit(); err != nil {
		return err
	}
	return c.partition.waitForHeap(ctx, 0)
}

func (c *loadingCharge) release() {
	c.partition.loadingBytes.Add(-c.byteCount)
	c.byteCount = 0
}

// checkStateLimit precedes each growth. It returns errEvicted if the partition must free its memory.
func (p *partition) checkStateLimit() error {
	if p.host.enforceStateLimit(); p.isEvicted.Load() {
		return errEvicted
	}
	return nil
}
