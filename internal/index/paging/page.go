package paging

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"
	"weak"
)

// LossError is the value of a panic at a page that could not be read.
type LossError struct{ cause error }

func (e LossError) Error() string { return "a page of the index is unreadable: " + e.cause.Error() }

// Page is a buffer of constant size that its Cache may evict. It is safe for concurrent use.
type Page struct {
	// resident is the start of the buffer, or nil while the page is evicted.
	resident  atomic.Pointer[byte]
	byteCount int
	// isReferenced protects the page from one eviction.
	isReferenced atomic.Bool

	// mutex precedes that of the Cache. It guards the fields below, and all changes of resident and of the buffer.
	mutex sync.Mutex
	// isDirty is set while the file lacks the buffer, and isModified by each Modify after the start of a write.
	isDirty, isModified bool
	// writeNumber identifies the last successful write.
	writeNumber uint64
	loss        *LossError
	// frame is nil without a Cache.
	frame *frame
}

// NewPage returns a Page that owns data, which is not empty. It may write other pages. If c is nil, the page is never evicted.
func (c *Cache) NewPage(data []byte) *Page {
	p := &Page{byteCount: len(data), isDirty: true}
	p.resident.Store(unsafe.SliceData(data))
	if c == nil {
		return p
	}
	p.isReferenced.Store(true)
	p.frame = &frame{cache: c, page: weak.Make(p), byteCount: int64(len(data)), offset: noOffset}
	c.addFrame(p.frame)
	runtime.AddCleanup(p, (*frame).release, p.frame)
	c.tryReclaim()
	return p
}

// Peek returns the buffer, or nil if the page is evicted.
func (p *Page) Peek() []byte {
	if start := p.resident.Load(); start != nil {
		return unsafe.Slice(start, p.byteCount)
	}
	return nil
}

// Load returns the buffer with all earlier modifications. Later ones may or may not appear in it.
func (p *Page) Load() []byte {
	start := p.resident.Load()
	if start == nil || !p.isReferenced.Load() {
		start = p.loadUnreferenced()
	}
	return unsafe.Slice(start, p.byteCount)
}

func (p *Page) loadUnreferenced() *byte {
	p.isReferenced.Store(true)
	for {
		p.mutex.Lock()
		start, writeNumber, loss := p.resident.Load(), p.writeNumber, p.loss
		p.mutex.Unlock()
		switch {
		case start != nil:
			return start
		case loss != nil:
			panic(*loss)
		}
		cache := p.frame.cache
		cache.evictCleanPages(p.frame.byteCount)
		data, err := cache.file.readExtent(p.frame.offset, p.byteCount, writeNumber)
		if p.finishRead(data, writeNumber, err) && err != nil {
			cache.config.OnLoss(err)
		} else if start = p.resident.Load(); start != nil {
			return start
		}
	}
}

// finishRead returns false if another goroutine has loaded the page meanwhile. Its extent may then have been overwritten.
func (p *Page) finishRead(data []byte, writeNumber uint64, err error) (isCurrent bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case p.resident.Load() != nil || p.writeNumber != writeNumber || p.loss != nil:
		return false
	case err != nil:
		p.loss = &LossError{cause: err}
		p.frame.abandonExtent()
	default:
		p.resident.Store(unsafe.SliceData(data))
		p.frame.setState(stateClean)
	}
	return true
}

// Modify calls change with the buffer. change uses no other Page, and writes no byte that another goroutine reads.
func (p *Page) Modify(change func(data []byte)) {
	p.mutex.Lock()
	for p.resident.Load() == nil {
		p.mutex.Unlock()
		p.loadUnreferenced()
		p.mutex.Lock()
	}
	if wasClean := p.modifyAndUnlock(change); wasClean {
		p.frame.cache.tryReclaim()
	}
}

func (p *Page) modifyAndUnlock(change func(data []byte)) (wasClean bool) {
	defer p.mutex.Unlock()
	if wasClean = !p.isDirty; wasClean {
		p.frame.setState(stateDirty)
	}
	p.isDirty, p.isModified = true, true
	change(p.Peek())
	return wasClean
}

// writeBack makes a dirty page clean, unless it is modified meanwhile. The caller holds the Cache's writeSlot.
func (p *Page) writeBack() error {
	file := &p.frame.cache.file
	if err := p.frame.allocateExtent(); err != nil {
		return err
	}
	p.mutex.Lock()
	sealed, writeNumber := file.sealPage(p.Peek())
	p.isModified = false
	p.mutex.Unlock()
	if err := file.writeExtent(p.frame.offset, sealed); err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isModified {
		p.isDirty, p.writeNumber = false, writeNumber
		p.frame.setState(stateClean)
	}
	return nil
}

func (p *Page) evictIfClean() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isDirty {
		p.resident.Store(nil)
		p.frame.setState(stateEvicted)
	}
}

// AllocateBuffer returns at least minBytes zeros for a Page. It adds the bytes by which the allocator would round the buffer up.
func AllocateBuffer(minBytes int) []byte {
	buffer := slices.Grow([]byte(nil), minBytes+tagBytes)
	return buffer[:cap(buffer)-tagBytes]
}
