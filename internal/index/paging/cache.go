package paging

import (
	"math/rand/v2"
	"sync"
	"weak"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// pageOverheadBytes is what stays in memory for an evicted page: its Page and frame, the runtime's records, and a tree node with its separator.
	pageOverheadBytes = 512
	// The buffers may always take the limit divided by minBufferDivisor.
	minBufferDivisor = 4
	// Dirty pages may take dirtyQuarterCount quarters of the memory for buffers. So a read never has to write.
	dirtyQuarterCount = 3
)

// Config describes a Cache.
type Config struct {
	FS vfs.FS
	// Path names the file, which exists only once a page has been written.
	Path string
	// LimitBytes bounds the buffers together with the overhead of all pages, until SetLimit replaces it.
	LimitBytes int64
	// CheckSpace precedes each growth of the file by byteCount, and prevents it with an error.
	CheckSpace func(byteCount int64) error
	// OnLoss is called once for each page that cannot be read. It must not block.
	OnLoss func(error)
}

// Statistics describes a Cache. Its sizes include the dead pages that have not been garbage collected.
type Statistics struct {
	// ResidentBytes is the size of the buffers in memory, and TotalBytes that of all.
	ResidentBytes, TotalBytes, OverheadBytes int64
	ReadCount, WriteCount                    uint64
	// IsBusy is set during a read or a write.
	IsBusy bool
}

type frameState uint8

const (
	stateDirty frameState = iota
	stateClean
	// stateEvicted is also that of a dead page.
	stateEvicted
)

// frame is the Cache's record of a Page. It outlives the page, and the Cache's mutex guards it.
type frame struct {
	cache     *Cache
	page      weak.Pointer[Page]
	byteCount int64
	// offset is that of the page's extent, or noOffset. It is constant from the page's first write until its release.
	offset int64
	// index is that in the frameList of state.
	index       int32
	state       frameState
	isAbandoned bool
}

type frameList struct {
	frames    []*frame
	byteCount int64
}

// Cache evicts random pages, and gives those that were used a second chance. Unlike the least recently used
// one, a random victim lets a repeated scan of too many pages find some of them. It is safe for concurrent use.
type Cache struct {
	config Config
	file   pageFile
	// writeSlot is held by the one goroutine that writes.
	writeSlot chan struct{}

	mutex                sync.Mutex
	lists                [stateEvicted]frameList
	pageCount, pageBytes int64
	extents              extentAllocator
	// hasWriteFailed leaves further writes to Reclaim.
	hasWriteFailed bool
}

// NewCache returns an empty Cache, and deletes the file of an earlier process.
func NewCache(config Config) *Cache {
	_ = config.FS.Remove(config.Path) // The first write replaces a file that remains.
	return &Cache{config: config, file: pageFile{fs: config.FS, path: config.Path, cipher: newCipher()}, writeSlot: make(chan struct{}, 1)}
}

// Close deletes the file. The evicted pages are then lost.
func (c *Cache) Close() {
	c.writeSlot <- struct{}{}
	defer func() { <-c.writeSlot }()
	c.file.remove()
	c.file.isClosed = true
}

// GetStatistics returns zeros if c is nil.
func (c *Cache) GetStatistics() Statistics {
	if c == nil {
		return Statistics{}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return Statistics{
		ResidentBytes: c.lists[stateDirty].byteCount + c.lists[stateClean].byteCount, TotalBytes: c.pageBytes, OverheadBytes: c.pageCount * pageOverheadBytes,
		ReadCount: c.file.readCount.Load(), WriteCount: c.file.writeCount.Load(), IsBusy: c.file.pendingCount.Load() > 0,
	}
}

// SetLimit takes effect at the next Reclaim, or when a page is created or read.
func (c *Cache) SetLimit(limitBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.config.LimitBytes = limitBytes
}

// Reclaim retries after a failed write, and deletes the file if no page needs it. It returns an error while the
// dirty pages exceed the limit. The caller must then create no more. c may be nil.
func (c *Cache) Reclaim() error {
	if c == nil {
		return nil
	}
	err := c.writeDirtyPages(true)
	c.removeUnusedFile()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.lists[stateDirty].byteCount <= c.getBufferLimitLocked() {
		return nil
	}
	return err
}

func (c *Cache) tryReclaim() { _ = c.writeDirtyPages(false) }

func (c *Cache) getBufferLimitLocked() int64 {
	return max(c.config.LimitBytes-c.pageCount*pageOverheadBytes, c.config.LimitBytes/minBufferDivisor)
}

func (c *Cache) hasExcessDirtyPagesLocked() bool {
	return c.lists[stateDirty].byteCount > c.getBufferLimitLocked()/4*dirtyQuarterCount
}

func (c *Cache) writeDirtyPages(isRetry bool) (err error) {
	defer c.evictCleanPages(0)
	c.mutex.Lock()
	isDue := c.hasExcessDirtyPagesLocked() && (isRetry || !c.hasWriteFailed)
	c.mutex.Unlock()
	if !isDue {
		return nil
	}
	c.writeSlot <- struct{}{}
	defer func() { <-c.writeSlot }()
	for err == nil {
		victim := c.selectVictim(stateDirty, c.hasExcessDirtyPagesLocked)
		if victim == nil {
			break
		}
		err = victim.writeBack()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.hasWriteFailed = err != nil
	return err
}

// evictCleanPages makes room for addedBytes. It keeps the share of the clean pages even if the dirty ones exceed theirs.
func (c *Cache) evictCleanPages(addedBytes int64) {
	isOverLimit := func() bool {
		limitBytes := c.getBufferLimitLocked()
		return c.lists[stateClean].byteCount+addedBytes > limitBytes-min(c.lists[stateDirty].byteCount, limitBytes/4*dirtyQuarterCount)
	}
	for victim := c.selectVictim(stateClean, isOverLimit); victim != nil; victim = c.selectVictim(stateClean, isOverLimit) {
		victim.evictIfClean()
	}
}

// selectVictim returns a page in state, or nil if there is none or isNeeded returns false. isNeeded runs under the mutex.
func (c *Cache) selectVictim(state frameState, isNeeded func() bool) *Page {
	const maxSkippedCount = 8
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for list, skippedCount := &c.lists[state], 0; len(list.frames) > 0 && isNeeded(); {
		candidate := list.frames[rand.IntN(len(list.frames))]
		if page := candidate.page.Value(); page == nil {
			candidate.setStateLocked(stateEvicted)
		} else if skippedCount++; !page.isReferenced.Swap(false) || skippedCount > maxSkippedCount {
			return page
		}
	}
	return nil
}

func (c *Cache) removeUnusedFile() {
	select {
	case c.writeSlot <- struct{}{}:
		defer func() { <-c.writeSlot }()
	default:
		return
	}
	c.mutex.Lock()
	isUnused := c.extents.endOffset > 0 && c.extents.usedCount == 0
	if isUnused {
		c.extents = extentAllocator{}
	}
	if c.mutex.Unlock(); isUnused {
		c.file.remove()
	}
}

func (c *Cache) addFrame(f *frame) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pageCount, c.pageBytes, f.state = c.pageCount+1, c.pageBytes+f.byteCount, stateEvicted
	f.setStateLocked(stateDirty)
}

// release runs after the garbage collection of the page.
func (f *frame) release() {
	c := f.cache
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pageCount, c.pageBytes = c.pageCount-1, c.pageBytes-f.byteCount
	if f.setStateLocked(stateEvicted); f.offset != noOffset {
		c.extents.freeExtent(f.offset, computeExtentBytes(f.byteCount), !f.isAbandoned)
	}
}

func (f *frame) setState(state frameState) {
	f.cache.mutex.Lock()
	defer f.cache.mutex.Unlock()
	f.setStateLocked(state)
}

func (f *frame) setStateLocked(state frameState) {
	if f.state != stateEvicted {
		list := &f.cache.lists[f.state]
		lastIndex := len(list.frames) - 1
		last := list.frames[lastIndex]
		list.frames[f.index], last.index = last, f.index
		list.frames[lastIndex] = nil
		list.frames, list.byteCount = list.frames[:lastIndex], list.byteCount-f.byteCount
	}
	if f.state = state; state != stateEvicted {
		list := &f.cache.lists[state]
		f.index = int32(len(list.frames))
		list.frames, list.byteCount = append(list.frames, f), list.byteCount+f.byteCount
	}
}

// allocateExtent does nothing if the frame has one. The caller holds the writeSlot.
func (f *frame) allocateExtent() error {
	if f.offset != noOffset {
		return nil
	}
	c, extentBytes := f.cache, computeExtentBytes(f.byteCount)
	c.mutex.Lock()
	isGrowth := !c.extents.hasFreeExtent(extentBytes)
	if c.mutex.Unlock(); isGrowth {
		if err := c.config.CheckSpace(extentBytes); err != nil {
			return err
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	f.offset = c.extents.allocateExtent(extentBytes)
	return nil
}

// abandonExtent keeps an unreadable extent from being reused.
func (f *frame) abandonExtent() {
	f.cache.mutex.Lock()
	defer f.cache.mutex.Unlock()
	f.isAbandoned = true
}
