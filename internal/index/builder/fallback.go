package builder

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/index/builder/builderpb"
	"github.com/palisade-docs/quire/internal/index/builder/generationstore"
	"github.com/palisade-docs/quire/internal/index/generation"
	"github.com/palisade-docs/quire/internal/index/segment"
)

// A tenant with queued documents is answered by an older generation, which the final manifest of a handover lacks.
// The predecessor writes each such generation as a fallback, and the successor serves that until it has a newer one.
// A fallback is self-contained, so its document ids may be those of any lineage.

const fallbackCheckInterval = 5 * time.Second

// appendFallbackRanges adds the distinct ranges for which the newest checkpoint may not answer text searches.
func (l *lineage) appendFallbackRanges(ranges []keyspace.Range) []keyspace.Range {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	ranges = append(ranges, l.fallbackRanges...)
	for _, queue := range l.deferred.queues {
		ranges = append(ranges, keyspace.NewPrefixRange(queue.prefix).Intersect(l.keyRange))
	}
	slices.SortFunc(ranges, func(a, b keyspace.Range) int { return cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(a.End, b.End)) })
	return slices.Compact(ranges)
}

// acquireNewestText returns the retained generation that answers text searches in keyRange, or nil.
func (l *lineage) acquireNewestText(keyRange keyspace.Range) *generation.Generation {
	selector := l.getTextSelector()
	selector.Range = keyRange
	return l.host.config.Catalog.Acquire(selector, 0)
}

// writeFallback writes the part of g in keyRange. It refers to the segment files that the lineage still has, and merges the other segments.
func (l *lineage) writeFallback(ctx context.Context, g *generation.Generation, keyRange keyspace.Range) (stored *builderpb.Manifest, err error) {
	set := g.Bindings.Clip(keyRange)
	stored = &builderpb.Manifest{Range: topology.EncodeRange(keyRange), Through: g.Through}
	documents := set.CollectDocuments()
	var inputs []*segment.Segment
	unstored := roaring.New()
	l.mutex.Lock()
	for _, needed := range g.Segments {
		index := slices.IndexFunc(l.segments, func(entry *textSegment) bool { return entry.Segment == needed && entry.file != nil })
		switch bound := roaring.And(documents, needed.GetDocuments()); {
		case bound.IsEmpty():
		case index >= 0:
			stored.Segments = append(stored.Segments, l.segments[index].file)
		default:
			inputs = append(inputs, needed)
			unstored.Or(bound)
		}
	}
	l.mutex.Unlock()
	if len(inputs) > 0 {
		merged, err := l.writeMergedSegment(ctx, inputs, unstored, generationstore.NewFileName("segment"), l.host.config.Background.Maintenance)
		if err != nil {
			return nil, err
		}
		merged.Release()
		stored.Segments = append(stored.Segments, merged.file)
	}
	stored.Bindings, err = l.directory.WriteFile(ctx, l.host.config.Background.Maintenance, generationstore.NewFileName("bindings"), set.Encode)
	return stored, err
}

// writeFallbacks follows the final persist.
func (l *lineage) writeFallbacks(ctx context.Context, ranges []keyspace.Range) error {
	for _, keyRange := range ranges {
		g := l.acquireNewestText(keyRange)
		if g == nil {
			continue
		}
		stored, err := l.writeFallback(ctx, g, keyRange)
		if g.Release(); err != nil {
			return err
		}
		l.mutex.Lock()
		l.storedFallbacks = append(l.storedFallbacks, stored)
		l.mutex.Unlock()
	}
	return nil
}

// getStoredFallbacks returns nil if l is nil.
func (l *lineage) getStoredFallbacks() []*builderpb.Manifest {
	if l == nil {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.storedFallbacks
}

// loadFallbacks publishes the fallbacks of sources for a lineage that has not started. Their files are not
// in its manifest, so its next persist unlinks them.
func (l *lineage) loadFallbacks(ctx context.Context, sources []generationstore.Source) {
	for _, source := range sources {
		for _, stored := range source.Fallbacks {
			keyRange := topology.DecodeRange(stored.Range).Intersect(l.keyRange)
			if keyRange.IsEmpty() || slices.Contains(l.partition.timedOutNodes, source.Node) {
				continue
			}
			if err := l.loadFallback(ctx, source, stored, keyRange); err != nil {
				l.partition.logger.Warn("cannot load an older generation of a predecessor", "source_node", source.Node, "error", err)
				break
			}
		}
	}
}

func (l *lineage) loadFallback(ctx context.Context, source generationstore.Source, stored *builderpb.Manifest, keyRange keyspace.Range) (err error) {
	if err := l.directory.CopyFiles(ctx, source, append([]*builderpb.File{stored.Bindings}, stored.Segments...)); err != nil {
		return err
	}
	// As a partial generation, it supersedes no complete one.
	g := &generation.Generation{Range: keyRange, From: stored.Through, Through: stored.Through, Pending: roaring.New()}
	defer g.Release()
	for _, file := range stored.Segments {
		if index := slices.IndexFunc(l.segments, func(entry *textSegment) bool { return entry.file.GetName() == file.Name }); index >= 0 {
			l.segments[index].Retain()
			g.Segments = append(g.Segments, l.segments[index].Segment)
			continue
		}
		opened, err := l.openSegment(ctx, file)
		if err != nil {
			return err
		}
		g.Segments = append(g.Segments, opened)
	}
	if g.Bindings, err = l.loadBindings(ctx, stored); err != nil {
		return err
	}
	l.host.config.Catalog.Publish(l.partition.id, generation.KindText, g)
	l.holdGeneration(keyRange, g)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.fallbackRanges = append(l.fallbackRanges, keyRange)
	l.startTask(func(ctx context.Context) { l.releaseFallbackWhenSuperseded(ctx, keyRange, stored.Through) })
	return nil
}

func (l *lineage) releaseFallbackWhenSuperseded(ctx context.Context, keyRange keyspace.Range, through uint64) {
	for isNeeded := true; isNeeded && lifetime.Sleep(ctx, fallbackCheckInterval); {
		newest := l.acquireNewestText(keyRange)
		if isNeeded = newest != nil && newest.Through <= through; newest != nil {
			newest.Release()
		}
	}
	l.holdGeneration(keyRange, nil)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.fallbackRanges = slices.DeleteFunc(l.fallbackRanges, func(other keyspace.Range) bool { return other == keyRange })
}
