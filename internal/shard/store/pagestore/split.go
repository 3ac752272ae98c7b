package pagestore

import (
	"errors"
	"strings"

	"github.com/palisade-docs/quire/internal/keyspace"
	"github.com/palisade-docs/quire/internal/shard/store"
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
		s.replaceImage(removed, pageImage{}, true)
	}
}

// chooseBounds returns the keys at which to divide an oversized page. Among the entries near the
// ideal position it prefers the one that shares the least with its predecessor, which keeps folders
// together and bounds short. isAppend leaves the lower parts nearly full, for ascending loads.
func (s *Store) chooseBounds(content []byte, isAppend bool) []string {
	var bounds []string
	var candidate []byte
	pageBytes := s.options.PageBytes
	partOffset, candidateOffset, isCandidateInWindow := 0, 0, false
	visitEntries(content, func(offset int, key []byte, current entry) {
		remainingBytes := len(content) - partOffset
		if remainingBytes <= pageBytes {
			return
		}
		low, high := pageBytes*3/10, pageBytes*7/10
		if isAppend || remainingBytes > pageBytes*3/2 {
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
				part.data = appendRebased(make([]byte, 0, max(part.size, s.options.PageBytes)), entries, start, 0)
			}
		}
		parts, start = append(parts, s.newPage(keyspace.Range{Start: start, End: end}, p.generation, part)), end
	}
	return parts
}

// splitAt makes bound the start of a page, unless it is the end of the key space.
func (s *Store) splitAt(bound string) error {
	p := s.directory.findPage(bound)
	if bound == p.keyRange.Start || bound >= p.keyRange.End {
		return nil
	}
	data, err := s.getContent(p)
	image := pageImage{data: data, size: p.size, head: p.head}
	if errors.Is(err, store.ErrCorrupt) {
		s.config.OnCorruption(err)
		image.data, image.location = nil, damagedLocation
	} else if err != nil {
		return err
	}
	s.replacePages(s.dividePage(p, image, []string{strings.Clone(bound)})...)
	return nil
}
