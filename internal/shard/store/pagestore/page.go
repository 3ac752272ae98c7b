package pagestore

import (
	"fmt"
	"sync"

	"github.com/palisade-docs/quire/internal/keyspace"
	"github.com/palisade-docs/quire/internal/shard/store"
)

// damagedLocation replaces the location of a page that has missed a write. No file has its number.
var damagedLocation = location{length: 1}

// pageImage is the state of a page at one time.
type pageImage struct {
	// data is nil if the page is empty or evicted. Others than the writer use it only under the
	// page's mutex, because the writer reuses the buffer once it has replaced it.
	data []byte
	size int
	// head is the newest history record of the page.
	head link
	// location is zero if the page is empty or dirty.
	location location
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
	// epoch is the last checkpoint that has the state of the page, or does not need it.
	epoch uint64
	// isRetired is set once the directory no longer lists the page.
	isRetired bool
	// isReferenced is set by each use and cleared by the eviction scan.
	isReferenced bool
	// captured is the state at the start of a checkpoint that has not reached the page yet.
	captured *pageImage

	envelope envelope
	keyRange keyspace.Range
	// generation differs between adjacent pages unless the history that either one's chain holds for
	// the keys of the other is valid.
	generation uint64
}

// newPage returns a page that no running checkpoint needs. The caller is the writer.
func (s *Store) newPage(keyRange keyspace.Range, generation uint64, image pageImage) *page {
	s.cachedBytes.Add(int64(cap(image.data)))
	return &page{pageImage: image, epoch: s.epoch, isReferenced: true, envelope: newEnvelope(keyRange), keyRange: keyRange, generation: generation}
}

// setData replaces the buffer of p. The caller holds p.mutex.
func (s *Store) setData(p *page, data []byte) {
	if difference := cap(data) - cap(p.data); difference != 0 {
		s.cachedBytes.Add(int64(difference))
	}
	p.data = data
}

// replaceImage changes the state of p, and reports whether a checkpoint took over the old buffer.
// The caller is the writer.
func (s *Store) replaceImage(p *page, image pageImage, isRetired bool) (isCaptured bool) {
	p.mutex.Lock()
	if isCaptured = p.epoch < s.epoch; isCaptured {
		captured := p.pageImage
		p.captured, p.epoch = &captured, s.epoch
	}
	s.setData(p, image.data)
	p.pageImage, p.isRetired, p.isReferenced = image, isRetired, true
	p.revision++
	p.mutex.Unlock()
	return isCaptured
}

// loadPage returns the content of the evicted page p in a new buffer, which it also caches if
// shouldCache is set. The caller holds p.mutex, which loadPage releases for the read. isCurrent is
// false if p has changed or moved meanwhile.
func (s *Store) loadPage(p *page, shouldCache bool) (data []byte, isCurrent bool, err error) {
	source, revision := p.location, p.revision
	p.mutex.Unlock()
	if data, err = s.files.read(source, nil); err == nil && !isValidPage(data) {
		err = fmt.Errorf("%w: page %v is malformed", store.ErrCorrupt, p.keyRange)
	}
	shouldCache = shouldCache && err == nil && !s.checkCacheOverflow()
	p.mutex.Lock()
	if p.revision != revision || p.location != source {
		return nil, false, nil
	}
	if shouldCache && p.data == nil {
		s.setData(p, data)
	}
	return data, true, err
}

// getContent returns the content of p without a copy. The caller is the writer.
func (s *Store) getContent(p *page) ([]byte, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.isEvicted() {
		if data, isCurrent, err := s.loadPage(p, false); isCurrent {
			return data, err
		}
	}
	return p.data, nil
}

// pageCopy is a reader's private copy of a page.
type pageCopy struct {
	page *page
	data []byte
	head link
}

// copyPage sets target to the page that contains key, reusing its buffer.
func (s *Store) copyPage(target *pageCopy, key string, shouldCache bool) error {
	for {
		p := s.directory.findPage(key)
		p.mutex.Lock()
		data, isCurrent, err := p.data, !p.isRetired, error(nil)
		if p.isEvicted() {
			data, isCurrent, err = s.loadPage(p, shouldCache)
		}
		if isCurrent && err == nil {
			target.page, target.data, target.head = p, append(target.data[:0], data...), p.head
			p.isReferenced = p.isReferenced || shouldCache
		}
		p.mutex.Unlock()
		if isCurrent {
			return err
		}
	}
}
