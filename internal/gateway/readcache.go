package gateway

import (
	"hash/maphash"
	"sync"

	"github.com/palisade-docs/quire/internal/keyspace"
	"github.com/palisade-docs/quire/internal/shard"
)

const (
	readCacheSlotCount = 4096
	maxReadCacheBytes  = 64 << 20
	// cachedEntryOverheadBytes is charged for each entry and witness besides its key and descriptor.
	cachedEntryOverheadBytes = 64
)

// versionSpan is the versions from first through last, at all of which a read has the same result.
type versionSpan struct{ first, last keyspace.Version }

// readCache holds the results of repeated reads from other nodes. Without it the three replicas of
// the most popular folder bound the read rate of the whole cluster. It is never invalidated: a result
// is used only if its span overlaps that of the new read.
type readCache struct {
	seed maphash.Seed

	mutex     sync.Mutex
	slots     []readCacheSlot
	byteCount int
}

type readCacheSlot struct {
	// missedHash belongs to the last read that was offered. Only its repetition is stored, so that
	// reads which occur once evict nothing.
	missedHash uint64
	options    shard.ListOptions
	span       versionSpan
	page       shard.Page
	byteCount  int
}

func newReadCache() *readCache { return &readCache{seed: maphash.MakeSeed()} }

// findPage returns the result of options in span, which must not be modified.
func (c *readCache) findPage(options shard.ListOptions, span versionSpan) (page shard.Page, isFound bool) {
	index := maphash.Comparable(c.seed, options) % readCacheSlotCount
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.slots == nil {
		return shard.Page{}, false
	}
	slot := &c.slots[index]
	if slot.options != options || span.first > slot.span.last || span.last < slot.span.first {
		return shard.Page{}, false
	}
	slot.span.last = max(slot.span.last, span.last)
	return slot.page, true
}

// offerPage stores the result of options in span if the read was a repetition and there is room.
func (c *readCache) offerPage(options shard.ListOptions, span versionSpan, page shard.Page) {
	hash, byteCount := maphash.Comparable(c.seed, options), len(page.PackedEntries)
	for _, entry := range page.Entries {
		byteCount += len(entry.Key) + len(entry.Descriptor) + cachedEntryOverheadBytes
	}
	for _, witness := range page.Witnesses {
		byteCount += len(witness) + cachedEntryOverheadBytes
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.slots == nil {
		c.slots = make([]readCacheSlot, readCacheSlotCount)
	}
	slot := &c.slots[hash%readCacheSlotCount]
	switch {
	case slot.options == options && span.last < slot.span.last:
		return
	case slot.options != options && slot.missedHash != hash:
		slot.missedHash = hash
		return
	}
	if c.byteCount += byteCount - slot.byteCount; c.byteCount > maxReadCacheBytes {
		// The results that are still in use return after two reads.
		clear(c.slots)
		c.byteCount = 0
		return
	}
	*slot = readCacheSlot{options: options, span: span, page: page, byteCount: byteCount}
}
