package shard

import (
	"slices"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/heapsize"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/changejournal"
)

const (
	// A page may retain twice its size, as parts of journal blocks.
	maxChangeCacheBytes = 64 << 20
	pageRetentionFactor = 2
	maxCachedPageCount  = 1024
	// One page takes at most the capacity divided by cachedPageDivisor.
	cachedPageDivisor = 8
	maxReadAheadBytes = 1 << 20
	cachedPageTTL     = 10 * time.Second
)

// changeCache holds recent pages of the stored journal. A reader requests most commits several times: it learns
// the size of a page first, and discards what one shard returns beyond the page of another. Its zero value is empty.
type changeCache struct {
	mutex sync.Mutex
	// pages are in order of insertion.
	pages []*cachedPage
	// reservedBytes is the read-ahead of the reads in progress.
	reservedBytes int
}

// cachedPage has every commit in (after, Through] that writes into ranges.
type cachedPage struct {
	changejournal.Page
	ranges    keyspace.RangeSet
	after     keyspace.Version
	byteCount int
	readTime  time.Time
	// isConsumed is set once a reader has continued after the page. Such pages are evicted first.
	isConsumed bool
}

func getChangeCacheCapacity() int {
	return heapsize.LimitCacheBytes(maxChangeCacheBytes) / pageRetentionFactor
}

// findPage returns cached commits above after, through the one that reaches maxBytes.
func (c *changeCache) findPage(ranges keyspace.RangeSet, after keyspace.Version, maxBytes int) (page changejournal.Page, isFound bool) {
	c.mutex.Lock()
	for _, cached := range c.pages {
		if cached.after <= after && cached.Through > max(after, page.Through) && slices.Equal(cached.ranges, ranges) {
			page, isFound = cached.Page, true
		}
	}
	c.mutex.Unlock()
	return slicePage(page, after, maxBytes), isFound
}

// reserveReadAhead returns a page size that shrinks as the cache fills, so that many readers do not evict
// each other's unread commits. The caller passes it to releaseReadAhead.
func (c *changeCache) reserveReadAhead(ranges keyspace.RangeSet, after keyspace.Version) (byteCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	freeBytes := getChangeCacheCapacity() - c.reservedBytes
	for _, cached := range c.pages {
		if cached.isConsumed = cached.isConsumed || cached.Through == after && slices.Equal(cached.ranges, ranges); !cached.isConsumed {
			freeBytes -= cached.byteCount
		}
	}
	byteCount = min(max(freeBytes, 0)/(2*cachedPageDivisor), maxReadAheadBytes)
	c.reservedBytes += byteCount
	return byteCount
}

func (c *changeCache) releaseReadAhead(byteCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.reservedBytes -= byteCount
}

// addPage caches the result of a read, unless it is too large.
func (c *changeCache) addPage(ranges keyspace.RangeSet, after keyspace.Version, page changejournal.Page) {
	capacity := getChangeCacheCapacity()
	byteCount := max(changejournal.SumCommitBytes(page.Commits), capacity/maxCachedPageCount)
	if byteCount > capacity/cachedPageDivisor {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	totalBytes := byteCount
	for _, cached := range c.pages {
		totalBytes += cached.byteCount
	}
	for totalBytes > capacity {
		index := max(0, slices.IndexFunc(c.pages, func(cached *cachedPage) bool { return cached.isConsumed }))
		totalBytes -= c.pages[index].byteCount
		c.pages = slices.Delete(c.pages, index, index+1)
	}
	c.pages = append(c.pages, &cachedPage{Page: page, ranges: ranges, after: after, byteCount: byteCount, readTime: time.Now()})
}

func (c *changeCache) removeExpiredPages() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pages = slices.DeleteFunc(c.pages, func(cached *cachedPage) bool { return time.Since(cached.readTime) >= cachedPageTTL })
}

// slicePage returns the commits of page above after, through the one that reaches maxBytes.
func slicePage(page changejournal.Page, after keyspace.Version, maxBytes int) changejournal.Page {
	_, page.Commits = changejournal.SplitCommits(page.Commits, after)
	for index, commit := range page.Commits {
		if maxBytes -= changejournal.GetCommitBytes(commit); maxBytes <= 0 {
			return changejournal.Page{Commits: slices.Clip(page.Commits[:index+1]), Through: commit.Version}
		}
	}
	return page
}
