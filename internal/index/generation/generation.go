package generation

import (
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
	// From and Through bound the versions at which the generation is exact. They lie within the
	// interval of Bindings.
	From, Through uint64
	Bindings      *bindings.Set
	// Segments of a text generation hold every document that is bound in [From, Through].
	Segments []*segment.Segment
	// HasPendingKey is set for a partial text generation, whose Segments lack the documents of some keys.
	// It reports whether keyRange may contain such a key.
	HasPendingKey func(keyRange keyspace.Range) bool
}

func (g *Generation) isPartial() bool { return g.HasPendingKey != nil }

func (g *Generation) canAnswer(keyRange keyspace.Range) bool {
	return g.Range.Covers(keyRange) && (!g.isPartial() || !g.HasPendingKey(keyRange))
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
