package gateway

import (
	"context"
	"hash/maphash"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/palisade-docs/quire/internal/base/heapsize"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard"
)

const (
	readCacheSlotCount = 16384
	maxReadCacheBytes  = 64 << 20
	// cachedEntryOverheadBytes is charged for each entry and witness besides its key and descriptor.
	cachedEntryOverheadBytes = 64
)

// versionSpan is the versions from first through last, at all of which a read has the same result.
type versionSpan struct{ first, last keyspace.Version }

// readCache holds the results of repeated reads. Without it the three nodes that hold the most popular
// folder or body bound the read rate of the whole cluster.
type readCache struct {
	pages  slotCache[shard.ListOptions, shard.Page]
	chunks slotCache[object.ChunkRef, []byte]
}

func newReadCache() *readCache {
	cache := &readCache{}
	cache.pages.seed, cache.chunks.seed = maphash.MakeSeed(), maphash.MakeSeed()
	return cache
}

// slotCache is direct-mapped and never invalidated: a result is used only if its span overlaps that
// of the new read. The zero Key is not valid.
type slotCache[Key comparable, Result any] struct {
	seed maphash.Seed

	mutex     sync.Mutex
	slots     []cacheSlot[Key, Result]
	byteCount int
}

type cacheSlot[Key comparable, Result any] struct {
	// missedHash belongs to the last read that was offered since the last hit. Only its repetition is
	// stored, so that a less frequent read rarely evicts a more frequent one.
	missedHash uint64
	key        Key
	span       versionSpan
	result     Result
	byteCount  int
}

// findResult returns the result of key in span, which must not be modified.
func (c *slotCache[Key, Result]) findResult(key Key, span versionSpan) (result Result, isFound bool) {
	index := maphash.Comparable(c.seed, key) % readCacheSlotCount
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.slots == nil {
		return result, false
	}
	slot := &c.slots[index]
	if slot.key != key || span.first > slot.span.last || span.last < slot.span.first {
		return result, false
	}
	slot.span.last, slot.missedHash = max(slot.span.last, span.last), 0
	return slot.result, true
}

// offerResult stores the result of key in span if the read was a repetition and there is room.
func (c *slotCache[Key, Result]) offerResult(key Key, span versionSpan, result Result, byteCount int) {
	hash := maphash.Comparable(c.seed, key)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.slots == nil {
		c.slots = make([]cacheSlot[Key, Result], readCacheSlotCount)
	}
	slot := &c.slots[hash%readCacheSlotCount]
	switch {
	case slot.key == key && span.last < slot.span.last:
		return
	case slot.key != key && slot.missedHash != hash:
		slot.missedHash = hash
		return
	}
	if c.byteCount += byteCount - slot.byteCount; c.byteCount > heapsize.LimitCacheBytes(maxReadCacheBytes) {
		// The results that are still in use return after two reads.
		clear(c.slots)
		c.byteCount = 0
		return
	}
	*slot = cacheSlot[Key, Result]{key: key, span: span, result: result, byteCount: byteCount}
}

// offerPage copies the strings that may alias a request's frame, which the cache would otherwise retain.
func (c *readCache) offerPage(key shard.ListOptions, span versionSpan, page shard.Page) {
	key.Prefix, key.Range = strings.Clone(key.Prefix), keyspace.Range{Start: strings.Clone(key.Range.Start), End: strings.Clone(key.Range.End)}
	if key.Range.End == "" {
		page.Entries = slices.Clone(page.Entries)
		page.Entries[0].Key = key.Range.Start
	}
	c.pages.offerResult(key, span, page, measurePage(page)+len(key.Prefix)+len(key.Range.Start)+len(key.Range.End))
}

func measurePage(page shard.Page) (byteCount int) {
	for _, entry := range page.Entries {
		byteCount += len(entry.Key) + len(entry.Descriptor) + cachedEntryOverheadBytes
	}
	for _, witness := range page.Witnesses {
		byteCount += len(witness) + cachedEntryOverheadBytes
	}
	return byteCount + len(page.PackedEntries) + len(page.Tails)
}

// readWholeBody returns a body that must not be modified. One with a single chunk may come from the cache.
func (g *Gateway) readWholeBody(ctx context.Context, descriptor *object.Descriptor) ([]byte, error) {
	if len(descriptor.Chunks) != 1 {
		return g.config.Blobs.ReadBody(ctx, descriptor, 0, descriptor.Size)
	}
	// A chunk never changes, and its reference includes its checksum.
	ref, allVersions := descriptor.Chunks[0], versionSpan{0, math.MaxUint64}
	if body, isFound := g.shards.cache.chunks.findResult(ref, allVersions); isFound {
		return body, nil
	}
	body, err := g.config.Blobs.GetChunk(ctx, ref)
	if err == nil {
		g.shards.cache.chunks.offerResult(ref, allVersions, body, len(body))
	}
	return body, err
}
