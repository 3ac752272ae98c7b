package pagestore

import (
	"strings"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// newEmptyPage returns a page without entries and history.
func (s *Store) newEmptyPage(keyRange keyspace.Range) *page {
	s.lastGeneration++
	return s.newPage(keyspace.Range{Start: strings.Clone(keyRange.Start), End: strings.Clone(keyRange.End)}, s.lastGeneration, pageImage{})
}

// replacePages lists consecutive pages instead of those that cover exactly their range. A reader
// that finds a retired page looks it up again.
func (s *Store) replacePages(added ...*page) {
	for _, removed := range s.directory.replacePages(added) {
		s.skipped.removePage(removed)
		s.buffers.releaseBuffer(s.replaceImage(removed, pageImage{}, true))
	}
}

// chooseBounds returns the keys at which to divide an oversized page. Among the entries near the
// ideal position it prefers the one that shares the least with its predecessor, which keeps folders
// together and bounds short. An append leaves the lower parts nearly full, for ascending loads.
func (s *Store) chooseBounds(result editResult) (bounds []string) {
	content, pageBytes := result.content, s.options.PageBytes
	if len(content) <= pageBytes {
		return nil
	}
	var candidate []byte
	partOffset, candidateOffset, isCandidateInWindow := 0, 0, false
	visitEntries(content, func(offset int, key []byte, current entry) {
		remainingBytes := len(content) - partOffset
		if remainingBytes <= pageBytes {
			return
		}
		low, high := pageBytes*3/10, pageBytes*7/10
		if result.isAppend || remainingBytes > pageBytes*3/2 {
			low, high = pageBytes*6/10, pageBytes*9/10
		}
		if offset > partOffset && (!isCandidateInWindow || current.getSharedLength() < len(candidate)) {
			candidate, candidateOffset = append(candidate[:0], key[:current.getSharedLength()+1]...), offset
			isCandidateInWindow = offset-partOffset >= low
		}
		if candidateOffset > partOffset && offset+current.getSize()-partOffset > high {
			bounds = append(bounds, string(candidate))
			partOffset, isCandidateInWindow = candidateOffset, false
		}
	})
	return bounds
}

// dividePage returns the parts of p, with the state image, between the ascending bounds.
func (s *Store) dividePage(p *page, image pageImage, bounds []string) []*page {
	parts := make([]*page, 0, len(bounds)+1)
	position, start := cursor{data: image.data}, p.keyRange.Start
	for _, end := range append(bounds, p.keyRange.End) {
		part, offset := image, position.offset
		if image.location != damagedLocation {
			position.seek(end)
			part = pageImage{head: image.head}
			if entries := entry(image.data[offset:position.offset]); len(entries) > 0 {
				part.size = len(entries) + entries.getSharedLength()
				part.data = appendRebased(s.buffers.acquireBuffer(part.size), entries, start, 0)
			}
		}
		parts, start = append(parts, s.newPage(keyspace.Range{Start: start, End: end}, p.generation, part)), end
	}
	return parts
}

// splitAt makes bound the start of a page, unless it is the end of the key space.
func (w *worker) splitAt(bound string) error {
	p := w.directory.findPage(bound)
	if bound == p.keyRange.Start || bound >= p.keyRange.End {
		return nil
	}
	var parts []*page
	bounds := []string{strings.Clone(bound)}
	err := w.useContent(p, func(data []byte) { parts = w.dividePage(p, pageImage{data: data, head: p.head}, bounds) })
	if err != nil {
		if err := w.reportCorruption(err); err != nil {
			return err
		}
		parts = w.divideDamagedPage(p, bounds)
	}
	w.replacePages(parts...)
	return nil
}
