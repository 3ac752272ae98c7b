package gateway

import (
	"context"
	"math"
	"slices"
	"strings"

	"github.com/palisade-docs/quire/internal/base/heapsize"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard"
)

const (
	maxReadCacheBytes = 64 << 20
	// No result takes more than 1/minCachedResultCount of a cache.
	minCachedResultCount = 32
	// cachedEntryOverheadBytes is charged for each entry and witness besides its key and descriptor.
	cachedEntryOverheadBytes = 64
)

// readCache holds the results of repeated reads. Without it the three nodes that hold the most popular
// folder or body bound the read rate of the whole cluster.
type readCache struct {
	pages  spanCache[shard.ListOptions, shard.Page]
	chunks spanCache[object.ChunkRef, []byte]
}

// offerPage copies whatever may alias a request's frame or a page of the local store, which the cache would otherwise retain.
func (c *readCache) offerPage(key shard.ListOptions, span versionSpan, page shard.Page) {
	byteCount := measurePage(page) + len(key.Prefix) + len(key.Range.Start) + len(key.Range.End)
	if byteCount > getMaxCacheBytes()/minCachedResultCount {
		return
	}
	key.Prefix, key.Range = strings.Clone(key.Prefix), keyspace.Range{Start: strings.Clone(key.Range.Start), End: strings.Clone(key.Range.End)}
	page.Entries, page.Witnesses, page.NextStart = slices.Clone(page.Entries), slices.Clone(page.Witnesses), strings.Clone(page.NextStart)
	page.PackedEntries, page.Tails = slices.Clone(page.PackedEntries), slices.Clone(page.Tails)
	for index := range page.Entries {
		entry := &page.Entries[index]
		entry.Key, entry.Descriptor = strings.Clone(entry.Key), slices.Clone(entry.Descriptor)
	}
	for index, witness := range page.Witnesses {
		page.Witnesses[index] = strings.Clone(witness)
	}
	c.pages.offerResult(key, span, page, byteCount, getMaxCacheBytes())
}

func getMaxCacheBytes() int { return heapsize.LimitCacheBytes(maxReadCacheBytes) }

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
	if maxBytes := getMaxCacheBytes(); err == nil && len(body) <= maxBytes/minCachedResultCount {
		g.shards.cache.chunks.offerResult(ref, allVersions, slices.Clone(body), len(body), maxBytes)
	}
	return body, err
}
