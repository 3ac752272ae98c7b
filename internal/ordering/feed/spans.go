package feed

import (
	"bytes"
	"sync"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
)

const (
	// maxPooledBoundBytes keeps the buffer of a large entry out of spanBuilderPool.
	maxPooledBoundBytes = 1 << 20
	// Once the bounds of an entry have maxExactBoundBytes, one span covers the remaining keys of each record.
	maxExactBoundBytes = 2 << 20
)

// entrySpans has, for each committed record of an entry, one range for each run of write keys that share
// a parent prefix. It is three allocations without inner pointers, since the feed retains thousands.
type entrySpans struct {
	// bounds is the start and the end of each span, and boundEnds has the offset after each of them.
	bounds    string
	boundEnds []uint32
	// The spans of the record at position are those from firstSpans[position] to firstSpans[position+1].
	firstSpans []uint32
	// isCoarse is set if a span covers keys with different parent prefixes.
	isCoarse bool
}

func (s entrySpans) getMemoryBytes() int {
	return len(s.bounds) + 4*(cap(s.boundEnds)+cap(s.firstSpans))
}

func (s entrySpans) getSpan(index int) keyspace.Range {
	var offset uint32
	if index > 0 {
		offset = s.boundEnds[2*index-1]
	}
	middle, end := s.boundEnds[2*index], s.boundEnds[2*index+1]
	return keyspace.Range{Start: s.bounds[offset:middle], End: s.bounds[middle:end]}
}

// isOverlapping reports whether the committed record at position may write into ranges.
func (s entrySpans) isOverlapping(position int, ranges keyspace.RangeSet) bool {
	for index := s.firstSpans[position]; index < s.firstSpans[position+1]; index++ {
		if ranges.Overlaps(s.getSpan(int(index))) {
			return true
		}
	}
	return false
}

// spanBuilder collects the bounds of an entrySpans.
type spanBuilder struct {
	bounds    []byte
	boundEnds []uint32
	// While isOpen, bounds ends with the start of a span and its last key so far, whose first
	// parentLength bytes are their parent prefix.
	isOpen       bool
	parentLength int
	isCoarse     bool
}

var spanBuilderPool = sync.Pool{New: func() any { return new(spanBuilder) }}

func computeSpans(batch certifier.Batch, committed []uint32) entrySpans {
	builder := spanBuilderPool.Get().(*spanBuilder)
	*builder = spanBuilder{bounds: builder.bounds[:0], boundEnds: make([]uint32, 0, 4*len(committed))}
	firstSpans := make([]uint32, 1, len(committed)+1)
	for _, recordIndex := range committed {
		batch.Records[recordIndex].VisitWriteKeys(builder.addKey)
		builder.closeSpan()
		firstSpans = append(firstSpans, uint32(len(builder.boundEnds)/2))
	}
	spans := entrySpans{bounds: string(builder.bounds), boundEnds: builder.boundEnds, firstSpans: firstSpans, isCoarse: builder.isCoarse}
	if cap(builder.bounds) <= maxPooledBoundBytes {
		spanBuilderPool.Put(builder)
	}
	return spans
}

func (b *spanBuilder) addKey(key []byte) bool {
	if b.isOpen {
		parentEnd := int(b.boundEnds[len(b.boundEnds)-1]) + b.parentLength
		name, hasParent := bytes.CutPrefix(key, b.bounds[parentEnd-b.parentLength:parentEnd])
		if hasParent && bytes.IndexByte(name, keyspace.Delimiter) < 0 {
			b.bounds = append(b.bounds[:parentEnd], name...)
			return true
		}
		if lastKeyOffset := parentEnd - b.parentLength; lastKeyOffset >= maxExactBoundBytes {
			b.bounds, b.parentLength, b.isCoarse = append(b.bounds[:lastKeyOffset], key...), 0, true
			return true
		}
		b.closeSpan()
	}
	b.bounds = append(b.bounds, key...)
	b.boundEnds = append(b.boundEnds, uint32(len(b.bounds)))
	b.bounds, b.isOpen, b.parentLength = append(b.bounds, key...), true, bytes.LastIndexByte(key, keyspace.Delimiter)+1
	return true
}

// closeSpan ends the open span, if any, at the successor of its last key.
func (b *spanBuilder) closeSpan() {
	if b.isOpen {
		b.bounds, b.isOpen = append(b.bounds, 0), false
		b.boundEnds = append(b.boundEnds, uint32(len(b.bounds)))
	}
}
