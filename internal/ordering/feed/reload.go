package feed

import (
	"context"
	"fmt"
	"sync"

	"github.com/palisade-docs/quire/internal/base/heapsize"
)

const (
	// maxParallelReloads leaves most of a voter's cores, and the lock of its log, to consensus.
	maxParallelReloads = 2
	// Reloaded entries and their spans take at most the lesser of these.
	reloadedMemoryDivisor = 16
	maxReloadedBytes      = 384 << 20
)

// reloadCache returns evicted entries to memory. After a partition hundreds of replicas ask for the
// same ones, and parsing them for each would stop the voter. See journal/fleet.md.
type reloadCache struct {
	slots chan struct{}

	mutex sync.Mutex
	// batches have their entries in memory again, byteCount in all, oldest first.
	batches   []*decidedBatch
	byteCount int
}

// loadEntry returns the parsed entry of a batch that was evicted.
func (c *reloadCache) loadEntry(ctx context.Context, batch *decidedBatch, log EntryReader) (*parsedEntry, error) {
	select {
	case c.slots <- struct{}{}:
		defer func() { <-c.slots }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if parsed := batch.cached.Load(); parsed != nil {
		return parsed, nil
	}
	entry, err := log.ReadEntry(batch.LogIndex)
	if err != nil {
		return nil, fmt.Errorf("read log entry %d for the feed: %w", batch.LogIndex, err)
	}
	// A reloaded entry is never summarized, so its spans are all that it adds.
	parsed := batch.parseEntry(entry, func(int) {})
	memoryBytes := parsedEntryBytes + len(entry) + parsed.getSpans().getMemoryBytes()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if batch.cached.CompareAndSwap(nil, parsed) {
		c.batches, c.byteCount, batch.reloadedBytes = append(c.batches, batch), c.byteCount+memoryBytes, memoryBytes
		maxBytes := min(heapsize.GetMemoryLimit()/reloadedMemoryDivisor, maxReloadedBytes)
		c.evictWhile(func(*decidedBatch) bool { return int64(c.byteCount) > maxBytes })
	}
	return parsed, nil
}

// evictThrough frees the leading entries that the feed has dropped.
func (c *reloadCache) evictThrough(floor uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.evictWhile(func(batch *decidedBatch) bool { return batch.getLastVersion() <= floor })
}

func (c *reloadCache) evictWhile(isEvicted func(*decidedBatch) bool) {
	for len(c.batches) > 0 && isEvicted(c.batches[0]) {
		c.batches[0].cached.Store(nil)
		c.batches, c.byteCount = c.batches[1:], c.byteCount-c.batches[0].reloadedBytes
	}
}
