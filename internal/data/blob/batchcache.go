package blob

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// batchCacheBytes holds about 200 ms of bundles at 60,000 transactions per second.
	batchCacheBytes     = 16 << 20
	maxCachedBatchBytes = batchCacheBytes / 4
	// A relay's cache takes 1/relayMemoryDivisor of the memory, up to maxRelayCacheBytes, for batches of
	// the last maxRelayAge. A replica that lags beyond it must fetch from the holders, which slows it further.
	relayMemoryDivisor = 128
	maxRelayCacheBytes = 256 << 20
	maxRelayAge        = 15 * time.Second
	// cacheEntryBytes is charged for each entry besides its batch.
	cacheEntryBytes = 128
)

// batchCache holds the most recent encoded batches by id. Readers verify bundle hashes, so an entry
// may be partial or may belong to a write that failed.
type batchCache struct {
	mutex   sync.Mutex
	batches map[uint64][]byte
	// positions has the index of each batch that was pushed.
	positions map[uint64][]bundlePosition
	// insertionOrder has the ids of batches, oldest first.
	insertionOrder []uint64
	insertionTimes []time.Time
	byteCount      int
	// relayLimitBytes raises the limit once the node has served as a relay.
	relayLimitBytes atomic.Int64
	// inserted, if not nil, is closed by the next insertion.
	inserted chan struct{}
}

func newBatchCache() *batchCache {
	return &batchCache{batches: map[uint64][]byte{}, positions: map[uint64][]bundlePosition{}}
}

// insertBatch keeps the first batch that it gets for an id.
func (c *batchCache) insertBatch(batchID uint64, batch []byte) {
	c.insertIndexedBatch(batchID, batch, nil)
}

func (c *batchCache) insertIndexedBatch(batchID uint64, batch []byte, positions []bundlePosition) {
	if len(batch) > maxCachedBatchBytes {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, exists := c.batches[batchID]; exists {
		return
	}
	c.batches[batchID], c.positions[batchID] = batch, positions
	c.insertionOrder, c.insertionTimes = append(c.insertionOrder, batchID), append(c.insertionTimes, time.Now())
	c.addBytes(c.getEntryBytes(batchID))
	if c.inserted != nil {
		close(c.inserted)
		c.inserted = nil
	}
}

func (c *batchCache) getEntryBytes(batchID uint64) int {
	const positionBytes = 8
	return len(c.batches[batchID]) + positionBytes*cap(c.positions[batchID]) + cacheEntryBytes
}

// addBytes evicts the oldest batches above the limit. The caller holds the mutex.
func (c *batchCache) addBytes(byteCount int) {
	c.byteCount += byteCount
	for c.byteCount > batchCacheBytes && (c.byteCount > int(c.relayLimitBytes.Load()) || time.Since(c.insertionTimes[0]) > maxRelayAge) {
		oldestID := c.insertionOrder[0]
		c.byteCount -= c.getEntryBytes(oldestID)
		delete(c.positions, oldestID)
		delete(c.batches, oldestID)
		c.insertionOrder, c.insertionTimes = c.insertionOrder[1:], c.insertionTimes[1:]
	}
}

// openBatch is newBatchReader for a result of findBatch, which it replaces with its decompressed form. The records of
// one batch can be spread over several log entries and pages, each of which would otherwise decompress all of it.
func (c *batchCache) openBatch(batchID uint64, batch []byte) (batchReader, error) {
	plain, err := decompressBatch(batch)
	if err != nil {
		return batchReader{}, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	reader, err := newBatchReader(plain)
	if cached := c.batches[batchID]; len(cached) > 0 && &cached[0] == &batch[0] {
		if reader.positions = c.positions[batchID]; &plain[0] != &batch[0] && len(plain) <= maxCachedBatchBytes {
			c.batches[batchID] = plain
			c.addBytes(len(plain) - len(batch))
		}
	}
	return reader, err
}

// findBatch returns the batch, or nil and a channel that the next insertion closes.
func (c *batchCache) findBatch(batchID uint64) ([]byte, <-chan struct{}) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if batch, exists := c.batches[batchID]; exists {
		return batch, nil
	}
	if c.inserted == nil {
		c.inserted = make(chan struct{})
	}
	return nil, c.inserted
}

func (c *batchCache) hasBatches() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.batches) > 0
}
