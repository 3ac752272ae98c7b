package pagestore

import (
	"fmt"
	"sync"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/shard/store"
)

// damagedLocation replaces the location of a page that has missed a write. No file has its number.
var damagedLocation = location{length: 1}

// pageImage is the state of a page at one time.
type pageImage struct {
	// data is nil if the page is empty or evicted. It is used only under the page's mutex,
	// because its buffer is recycled.
	data []byte
	size int
	// head is the newest history record of the page.
	head link
	// location is zero if the page is empty or dirty.
	location location
	// patch, unless it is empty, turns the bytes at location into the content.
	patch string
}

func (i *pageImage) isDirty() bool   { return i.size > 0 && i.location == location{} }
func (i *pageImage) isEvicted() bool { return i.size > 0 && i.data == nil }

// page holds the latest entries of a fixed key range. A split or merge replaces it with new pages.
type page struct {
	// mutex guards the fields up to captured. Only the writer changes size and head.
	mutex sync.Mutex
	pageImage
	// revision rises with each change of the content.
	revision uint64
	// usage is nil, or the sum of this or an earlier revision.
	usage *pageUsage
	// epoch is the last checkpoint that has the state of the page, or does not need it.
	epoch uint64
	// isRetired is set once the directory no longer lists the page.
	isRetired bool
	// isReferenced is set by each use and cleared by the eviction scan.
	isReferenced bool
	// captured is the state at the start of a checkpoint that has not reached the page yet.
	captured *pageImage

	// run has the newest records of the chain that lack a shortcut. It belongs to the writer.
	run recordRun

	envelope envelope
	keyRange keyspace.Range
	// generation differs between adjacent pages unless the history that either one's chain holds for
	// the keys of the other is valid.
	generation uint64
}

// newPage returns a page that no running checkpoint needs. The caller is the writer.
func (s *Store) newPage(keyRange keyspace.Range, generation uint64, image pageImage) *page {
	s.cachedBytes.Add(int64(cap(image.data)))
	s.config.Disk.AddPendingBytes(image.getDirtyBytes())
	return &page{pageImage: image, epoch: s.epoch, isReferenced: true, envelope: newEnvelope(keyRange), keyRange: keyRange, generation: generation}
}

func (i *pageImage) getDirtyBytes() int {
	if i.isDirty() {
		return i.size
	}
	return 0
}

// setData replaces the buffer of p, and returns the old one. The caller holds p.mutex.
func (s *Store) setData(p *page, data []byte) (old []byte) {
	if difference := cap(data) - cap(p.data); difference != 0 {
		s.cachedBytes.Add(int64(difference))
	}
	old, p.data = p.data, data
	return old
}

// evictPage frees the buffer of a clean page. The caller holds p.mutex.
func (s *Store) evictPage(p *page) { s.buffers.releaseBuffer(s.setData(p, nil)) }

// replaceImage changes the state of p, and returns its old buffer unless a checkpoint needs that.
// The caller is the writer.
func (s *Store) replaceImage(p *page, image pageImage, isRetired bool) (old []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	previous := p.pageImage
	if old = s.setData(p, image.data); p.epoch < s.epoch {
		// Only dirty content is retained, which bounds the captures by the cache.
		if previous.isDirty() {
			old = nil
		} else {
			previous.data = nil
		}
		p.captured, p.epoch = new(previous), s.epoch
	}
	s.config.Disk.AddPendingBytes(image.getDirtyBytes() - previous.getDirtyBytes())
	s.countPatchChange(previous.patch, image.patch)
	if previous.location.file != 0 {
		s.garbageBytes.Add(int64(previous.size - image.size + image.getDirtyBytes()))
	}
	p.pageImage, p.isRetired, p.isReferenced = image, isRetired, true
	p.revision++
	return old
}

// getContent returns the content of p, which it reads into buffer if p is evicted. The caller holds
// p.mutex while it uses the result. getContent releases it during a read.
func (s *Store) getContent(p *page, buffer *[]byte, isAbandonable bool) ([]byte, error) {
	for p.isEvicted() {
		source, patch, revision := p.location, p.patch, p.revision
		p.mutex.Unlock()
		data, err := s.files.readUnlessStalled(source, *buffer, isAbandonable)
		*buffer = data
		data, isValid := applyPatch(data, patch)
		if err == nil && !isValid {
			err = newMalformedPageError(p)
		}
		p.mutex.Lock()
		if p.revision == revision && p.location == source {
			return data, err
		}
	}
	return p.data, nil
}

func newMalformedPageError(p *page) error {
	return fmt.Errorf("%w: page %v is malformed", store.ErrCorrupt, p.keyRange)
}

// useContent calls use with the content of p, under its mutex.
func (w *worker) useContent(p *page, use func(data []byte)) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	data, err := w.getContent(p, &w.loadBuffer, false)
	if err == nil {
		use(data)
	}
	return err
}

// pageCopy is a reader's private copy of a page.
type pageCopy struct {
	page *page
	data []byte
	head link
}

// copyPage sets target to the page that contains key, reusing its buffer. A foreground read caches
// the page, and is abandoned if the disk stalls.
func (s *Store) copyPage(target *pageCopy, key string, isForeground bool) error {
	for {
		p := s.directory.findPage(key)
		p.mutex.Lock()
		data, err := s.getContent(p, &target.data, isForeground)
		if repaired := s.skipped.repairedRange.Load(); repaired != nil && repaired.Contains(key) {
			err = errPageInRepair
		}
		isRetired := p.isRetired
		if !isRetired && err == nil {
			if isForeground && p.isEvicted() && !s.checkCacheOverflow() {
				s.setData(p, append(s.buffers.acquireBuffer(len(data)), data...))
			}
			prefetchSlice(data[:min(len(data), maxPrefetchBytes)])
			target.page, target.data, target.head = p, append(target.data[:0], data...), p.head
			p.isReferenced = p.isReferenced || isForeground
		}
		p.mutex.Unlock()
		if !isRetired {
			return err
		}
	}
}
