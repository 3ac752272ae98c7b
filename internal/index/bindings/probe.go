package bindings

import (
	"strings"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// Probe searches one key range of several Sets for documents. It is not safe for concurrent use.
type Probe struct {
	Range keyspace.Range
	// VisitedCount is the number of keys and changes that the Probe has examined.
	VisitedCount int
	// lastMatch is the key of the last match. The next search starts there, since it is likely to match again.
	lastMatch string
}

// BindsAnyDocument reports whether a key of p.Range binds one of documents at the last version of s.
func (p *Probe) BindsAnyDocument(s *Set, documents *roaring.Bitmap) bool {
	start := max(p.lastMatch, p.Range.Start)
	return p.hasDocument(s.root, keyspace.Range{Start: start, End: p.Range.End}, documents) ||
		p.hasDocument(s.root, keyspace.Range{Start: p.Range.Start, End: start}, documents)
}

// FindUnboundVersion returns a version from which, through the end of the interval of s, no key of p.Range binds
// one of documents. isFound is false if a key binds one at that end. documents does not contain 0.
func (p *Probe) FindUnboundVersion(s *Set, documents *roaring.Bitmap) (version uint64, isFound bool) {
	if p.BindsAnyDocument(s, documents) {
		return 0, false
	}
	version = s.from
	// boundKeys holds, for each changed key, whether it binds one of documents after the changes so far.
	boundKeys := map[string]bool{}
	s.log.visitChanges(s.through, func(change *Change) {
		if p.VisitedCount++; !p.Range.Contains(change.Key) {
			return
		}
		wasBound, isKnown := boundKeys[change.Key]
		if wasBound || !isKnown && p.hasDocument(s.baseRoot, keyspace.Range{Start: change.Key, End: keyspace.GetSuccessor(change.Key)}, documents) {
			version = change.Version
		}
		boundKeys[strings.Clone(change.Key)] = !change.IsDelete && documents.Contains(change.Document)
	})
	return version, true
}

func (p *Probe) hasDocument(root *node, keyRange keyspace.Range, documents *roaring.Bitmap) (isFound bool) {
	if keyRange.IsEmpty() {
		return false
	}
	p.VisitedCount += maxSlotCount // A descent costs about as much as the keys of a leaf.
	(&View{root: root, keyRange: keyRange}).VisitEntries("", func(entry Entry) bool {
		p.VisitedCount++
		if isFound = documents.Contains(entry.GetDocument()); isFound {
			p.lastMatch = string(entry.appendKey(nil))
		}
		return !isFound
	})
	return isFound
}
