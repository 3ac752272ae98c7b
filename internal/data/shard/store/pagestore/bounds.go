package pagestore

import (
	"strings"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// The bound between two pages is a prefix of the key that followed it at their split, and outlives that key. It can move
// within the gap between the pages' keys, as long as no read needs an old value of a key that changes its page.

// RecomputeBounds implements store.RowStore. A step visits the end of the page of start.
func (s *Store) RecomputeBounds(start string) (nextStart string, byteCount int, err error) {
	s.writeLock.acquire()
	defer s.writeLock.release()
	left := s.directory.findPage(start)
	oldBound := left.keyRange.End
	// A changed page is dirty, and must not take the last space of puts.
	if oldBound == keyspace.MaxBound || isSpaceShort(s.config.Disk) {
		return keyspace.MaxBound, 0, nil
	}
	right := s.directory.findPage(oldBound)
	firstKey, _, rightContent, err := s.readPageKeys(right)
	if byteCount = len(rightContent); err != nil || strings.HasPrefix(firstKey, oldBound) {
		return oldBound, byteCount, err
	}
	_, lastKey, leftContent, err := s.readPageKeys(left)
	if byteCount += len(leftContent); err != nil {
		return "", byteCount, err
	}
	// An empty page joins its predecessor.
	newBound := right.keyRange.End
	if len(rightContent) > 0 {
		newBound = firstKey[:keyspace.GetCommonPrefixLength(max(lastKey, left.keyRange.Start), firstKey)+1]
	}
	moved := keyspace.Range{Start: min(oldBound, newBound), End: max(oldBound, newBound)}
	for _, p := range []*page{left, right} {
		if isNeeded, err := s.hasNeededHistory(p, moved); isNeeded || err != nil {
			return oldBound, byteCount, err
		}
	}
	// Other generations keep range reads from taking the chain of one page for that of its neighbor.
	copyPage := func(keyRange keyspace.Range, content []byte, head link) *page {
		image := pageImage{size: len(content), head: head}
		if image.size > 0 {
			image.data = append(s.buffers.acquireBuffer(image.size), content...)
		}
		s.lastGeneration++
		return s.newPage(keyRange, s.lastGeneration, image)
	}
	newBound, nextStart = strings.Clone(newBound), left.keyRange.Start
	pages := []*page{copyPage(keyspace.Range{Start: left.keyRange.Start, End: newBound}, leftContent, left.head)}
	if len(rightContent) > 0 {
		pages, nextStart = append(pages, copyPage(keyspace.Range{Start: newBound, End: right.keyRange.End}, rightContent, right.head)), newBound
	}
	s.replacePages(pages...)
	s.hasGarbage.Store(true)
	return nextStart, byteCount, s.limitMemory()
}

// readPageKeys returns the first and the last key of p, or "", and a copy of its content. The caller is the writer.
func (s *Store) readPageKeys(p *page) (firstKey, lastKey string, content []byte, err error) {
	if err := s.workers[0].useContent(p, func(data []byte) { content = append(content, data...) }); err != nil {
		return "", "", nil, err
	}
	visitEntries(content, func(offset int, key []byte, current entry) {
		if offset == 0 {
			firstKey = string(key)
		}
		if offset+current.getSize() == len(content) {
			lastKey = string(key)
		}
	})
	return firstKey, lastKey, content, nil
}

// hasNeededHistory reports whether the chain of p has an old value in keyRange that ends above a floor there. The caller is the writer.
func (s *Store) hasNeededHistory(p *page, keyRange keyspace.Range) (isNeeded bool, err error) {
	var chain chainReader
	floor := s.GetFloors().GetMin(keyRange)
	for current := p.head; current.version > floor && !isNeeded && err == nil; {
		current, err = chain.visitRecord(s, current, func(value oldValue) {
			isNeeded = isNeeded || value.end > floor && keyRange.Contains(value.key)
		})
	}
	return isNeeded, err
}
