package generation

import (
	"sync/atomic"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/index/bindings"
	"github.com/palisade-docs/quire/internal/index/segment"
)

// Kind names the queries that a generation answers.
type Kind uint8

const (
	// KindPath answers path and prefix queries.
	KindPath Kind = iota
	// KindText answers full-text queries.
	KindText
	kindCount
)

func (k Kind) String() string {
	if k == KindText {
		return "text"
	}
	return "path"
}

// Generation is an immutable index of one key range.
type Generation struct {
	Range keyspace.Range
	// LostRanges are the parts of Range for which the generation does not answer.
	LostRanges keyspace.RangeSet
	// From and Through bound the versions at which the generation is exact. They lie within the
	// interval of Bindings.
	From, Through uint64
	Bindings      *bindings.Set
	// Segments of a text generation hold every document that is bound in [From, Through], except those of Pending.
	Segments []*segment.Segment
	// Pending is set for a partial text generation, which answers only for key ranges that bind none of these documents.
	Pending *roaring.Bitmap
	// HasRemovedDocuments is set if Pending may have documents that an earlier generation of Bindings has indexed.
	HasRemovedDocuments bool

	// lastProbe is the last result of findInterval that visited at least minCachedProbeCount keys and changes.
	lastProbe atomic.Pointer[probeResult]
}

const minCachedProbeCount = 2000

type probeResult struct {
	keyRange keyspace.Range
	interval Interval
	isFound  bool
}

func (g *Generation) isPartial() bool { return g.Pending != nil }

// findInterval returns the versions at which g can answer for probe.Range, which lies in g.Range.
func (g *Generation) findInterval(probe *bindings.Probe) (interval Interval, isFound bool) {
	if !g.isPartial() {
		return Interval{From: g.From, Through: g.Through}, true
	}
	if last := g.lastProbe.Load(); last != nil && last.keyRange == probe.Range {
		return last.interval, last.isFound
	}
	earlierCount := probe.VisitedCount
	from, isFound := probe.FindUnboundVersion(g.Bindings, g.Pending)
	interval = Interval{From: max(from, g.From), Through: g.Through}
	if probe.VisitedCount-earlierCount >= minCachedProbeCount {
		g.lastProbe.Store(&probeResult{keyRange: probe.Range, interval: interval, isFound: isFound})
	}
	return interval, isFound
}

// canReplace reports whether earlier is a partial generation of the same state, to which g has added documents.
func (g *Generation) canReplace(earlier *Generation) bool {
	return earlier.isPartial() && g.Bindings == earlier.Bindings && g.From <= earlier.From && !g.HasRemovedDocuments
}

// Retain adds a reference to each segment.
func (g *Generation) Retain() {
	for _, textSegment := range g.Segments {
		textSegment.Retain()
	}
}

// Release removes a reference from each segment.
func (g *Generation) Release() {
	for _, textSegment := range g.Segments {
		textSegment.Release()
	}
}

// Covers reports whether g is exact at version.
func (g *Generation) Covers(version uint64) bool { return g.From <= version && version <= g.Through }
