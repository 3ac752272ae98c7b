package gateway

import (
	"context"
	"math"
	"slices"
	"strings"

	"github.com/palisade-docs/quire/internal/base/heapsize"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/blob"
	"github.com/palisade-docs/quire/internal/data/shard"
)

const (
	maxReadCacheBytes = 64 << 20
	// No result takes more than 1/minCachedResultCount of a cache, or 1/minSharedResultCount if concurrent reads loaded it.
	minCachedResultCount = 32
	minSharedResultCount = 8
	// readCache.partlyReadChunks has the size of a cache divided by partlyReadDivisor.
	partlyReadDivisor = 2
	// cachedEntryOverheadBytes is charged for each entry and witness besides its key and descriptor.
	cachedEntryOverheadBytes = 64
)

// readCache holds the results of repeated reads. Without it the three nodes that hold the most popular
// folder or body bound the read rate of the whole cluster.
type readCache struct {
	pages  spanCache[shard.ListOptions, shard.Page]
	chunks spanCache[object.ChunkRef, []byte]
	// partlyReadChunks has large chunks in which a read has ended, since the next one of a download continues there.
	partlyReadChunks spanCache[object.ChunkRef, []byte]
}

// offerPage copies whatever may alias a request's frame or a page of the local store, which the cache would otherwise retain.
func (c *readCache) offerPage(key shard.ListOptions, span versionSpan, page shard.Page, isShared bool) {
	byteCount := measurePage(page) + len(key.Prefix) + len(key.Range.Start) + len(key.Range.End)
	if !fitsInCache(byteCount, isShared) {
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

func fitsInCache(byteCount int, isShared bool) bool {
	maxBytes := getMaxCacheBytes()
	return byteCount <= maxBytes/minCachedResultCount || isShared && byteCount <= maxBytes/minSharedResultCount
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

// readBodyRange is blob.Client.ReadBody with cached chunks. Its result must not be modified.
func (g *Gateway) readBodyRange(ctx context.Context, descriptor *object.Descriptor, offset, length uint64) ([]byte, error) {
	partlyRead := &g.shards.cache.partlyReadChunks
	return blob.AssembleBody(ctx, descriptor, offset, length, func(ctx context.Context, ref object.ChunkRef) ([]byte, error) {
		if fitsInCache(int(ref.Size), false) {
			return g.getCachedChunk(ctx, ref)
		}
		if data, isFound := partlyRead.findResult(ref, allVersions); isFound {
			return data, nil
		}
		data, err := g.getCachedChunk(ctx, ref)
		if err == nil && isWithinChunk(descriptor, offset+length, ref) {
			partlyRead.offerResult(ref, allVersions, data, len(data), getMaxCacheBytes()/partlyReadDivisor)
		}
		return data, err
	})
}

// isWithinChunk reports whether the bytes of a body before and at offset are both in the chunk with ref.
func isWithinChunk(descriptor *object.Descriptor, offset uint64, ref object.ChunkRef) bool {
	for _, chunk := range descriptor.Chunks {
		if offset < uint64(chunk.Size) {
			return offset > 0 && chunk == ref
		}
		offset -= uint64(chunk.Size)
	}
	return false
}

// allVersions is the span of a chunk. It never changes, and its reference includes its checksum.
var allVersions = versionSpan{0, math.MaxUint64}

func (g *Gateway) getCachedChunk(ctx context.Context, ref object.ChunkRef) ([]byte, error) {
	chunks := &g.shards.cache.chunks
	return chunks.findOrLoadResult(ctx, ref, allVersions, func() ([]byte, error) { return g.config.Blobs.GetChunk(ctx, ref) }, func(data []byte, isShared bool) {
		if fitsInCache(len(data), isShared) {
			chunks.offerResult(ref, allVersions, slices.Clone(data), len(data), getMaxCacheBytes())
		}
	})
}
