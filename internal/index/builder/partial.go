package builder

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/index/builder/coverage"
	"github.com/palisade-docs/quire/internal/index/generation"
)

// publishPartialTextLocked publishes the checkpoints that lack documents, for the searches whose range binds none of them.
// These are the newest one, and the newest settled one, which advances even if a range gains bodies in every round.
func (l *lineage) publishPartialTextLocked() {
	settled, isSettled := l.tracker.FindSettledCheckpoint()
	if !l.isServing || l.partition.hasPanicked.Load() {
		return
	}
	// After a scan, the deferred documents include those that a predecessor has indexed.
	tolerated := l.deferred.documents
	if l.progress.hasScanned {
		tolerated = l.deferred.failed
	}
	if isSettled && settled.Through > l.settledThrough && l.tracker.LacksOnlyDocuments(settled, tolerated) {
		l.settledThrough = settled.Through
		l.publishSummaryLocked()
	}
	newest, pending := l.tracker.FindPartialCheckpoint()
	if isSettled && settled.Round < newest.Round {
		l.publishPartialCheckpointLocked(settled, l.keyRange, pending)
	}
	l.newestPartial = l.publishPartialCheckpointLocked(newest, l.keyRange, pending)
	l.releaseInheritedGenerationsLocked()
}

// publishPartialCheckpointLocked returns nil if pending is nil or a complete generation has reached checkpoint.
func (l *lineage) publishPartialCheckpointLocked(checkpoint coverage.Checkpoint, keyRange keyspace.Range, pending *roaring.Bitmap) *generation.Generation {
	if pending == nil || checkpoint.Through <= l.published[generation.KindText].through {
		return nil
	}
	partial := &generation.Generation{
		Range: keyRange, LostRanges: l.partition.lostRanges, From: checkpoint.From, Through: checkpoint.Through,
		Bindings: checkpoint.Bindings, Segments: unwrapSegments(l.segments), Pending: pending,
	}
	if checkpoint.From < l.tracker.GetFloor() {
		// The documents that were removed since checkpoint matter only to the ranges that bind them.
		partial.Pending, partial.HasRemovedDocuments = roaring.Or(pending, l.tracker.ListRemovedDocuments()), true
	}
	l.host.config.Catalog.Publish(l.partition.id, generation.KindText, partial)
	return partial
}
