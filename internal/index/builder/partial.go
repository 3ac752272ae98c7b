package builder

import (
	"github.com/palisade-docs/quire/internal/index/builder/coverage"
	"github.com/palisade-docs/quire/internal/index/generation"
)

// publishPartialTextLocked publishes the checkpoints that lack documents, for the searches whose range binds none of them.
// These are the newest one, and the newest settled one, which advances even if a range gains bodies in every round.
func (l *lineage) publishPartialTextLocked() {
	settled, isSettled := l.tracker.FindSettledCheckpoint()
	if !l.isServing {
		return
	}
	// After a scan, the deferred documents include those that a predecessor has indexed.
	tolerated := l.deferred.documents
	if l.progress.finalRound > 0 {
		tolerated = l.deferred.failed
	}
	if isSettled && settled.Through > l.settledThrough && l.tracker.LacksOnlyDocuments(settled, tolerated) {
		l.settledThrough = settled.Through
		l.publishSummaryLocked()
	}
	newest, pending := l.tracker.FindPartialCheckpoint()
	publishCheckpoint := func(checkpoint coverage.Checkpoint) {
		if pending != nil && checkpoint.Through > l.published[generation.KindText].through {
			l.host.config.Catalog.Publish(l.partition.id, generation.KindText, &generation.Generation{
				Range: l.keyRange, From: checkpoint.From, Through: checkpoint.Through,
				Bindings: checkpoint.Bindings, Segments: unwrapSegments(l.segments), Pending: pending,
			})
		}
	}
	if isSettled && settled.Round < newest.Round {
		publishCheckpoint(settled)
	}
	publishCheckpoint(newest)
}
