package builder

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/blob"
	"github.com/palisade-docs/quire/internal/index/bindings"
	"github.com/palisade-docs/quire/internal/index/builder/contenttable"
	"github.com/palisade-docs/quire/internal/index/builder/coverage"
	"github.com/palisade-docs/quire/internal/index/extraction"
)

// One examination covers maxExaminedCount failed documents. It checks no further body once those that
// are not lost have taken maxExaminationDelay, since the backfill of all tenants waits for it.
const (
	maxExaminedCount    = 1024
	maxExaminationDelay = 5 * time.Second
)

// qualifyContentID returns the id of the body of encodedDescriptor, given the id of its header. A body that may be lost shares
// its id only with the bodies that are lost exactly if it is. Its hits then depend on no other key of the partition.
func (l *lineage) qualifyContentID(id contenttable.ContentID, encodedDescriptor []byte) contenttable.ContentID {
	var descriptor object.Descriptor
	if !object.HasChunks(encodedDescriptor) || descriptor.Decode(encodedDescriptor) != nil {
		return id
	}
	clusterMap := l.host.config.View.GetState().Map
	for _, ref := range descriptor.Chunks {
		if blob.MayBeLost(clusterMap, ref) {
			id = id.DeriveChunkID(ref)
		}
	}
	return id
}

// failureExaminer decides how the backfill retries the documents whose bodies it could not index. The keys of
// one document may have different chunks, of which only some are readable. It belongs to the goroutine of runBackfill.
type failureExaminer struct {
	lineage   *lineage
	passCount uint32
	// nextDocument is where the next examination starts.
	nextDocument uint32
}

// examineFailures indexes as damaged those documents of missing whose keys all have a lost body, and removes them
// from missing. For others it returns the number of keys that the pass from start must skip.
func (e *failureExaminer) examineFailures(ctx context.Context, start coverage.Checkpoint, missing *roaring.Bitmap) (skippedKeyCounts map[uint32]uint32) {
	l, undecided, lost := e.lineage, e.selectDocuments(missing), roaring.New()
	if undecided.IsEmpty() {
		return nil
	}
	examined, skippedKeyCounts := undecided.Clone(), map[uint32]uint32{}
	var delay time.Duration
	start.Bindings.Scan(start.Through, l.keyRange, func(binding bindings.Binding) bool {
		if !undecided.Contains(binding.Document) {
			return true
		}
		if startTime := time.Now(); delay < maxExaminationDelay && l.hasLostBody(ctx, start.Through, strings.Clone(binding.Key)) {
			lost.Add(binding.Document)
			skippedKeyCounts[binding.Document]++
		} else {
			delay += time.Since(startTime)
			undecided.Remove(binding.Document)
			lost.Remove(binding.Document)
		}
		return !undecided.IsEmpty()
	})
	// Successive passes try each of the remaining keys.
	e.passCount++
	extraCounts := start.Bindings.GetView(start.Through, l.keyRange).GetDocuments().ExtraCounts
	for document := range roaring.Values(examined) {
		skippedKeyCounts[document] += e.passCount % max(1, extraCounts[document]+1-skippedKeyCounts[document])
	}
	missing.AndNot(l.indexLostDocuments(start, lost))
	return skippedKeyCounts
}

// selectDocuments returns the next failed documents of missing.
func (e *failureExaminer) selectDocuments(missing *roaring.Bitmap) *roaring.Bitmap {
	e.lineage.mutex.Lock()
	failed := roaring.And(missing, e.lineage.deferred.failed)
	e.lineage.mutex.Unlock()
	failed.RemoveRange(0, uint64(e.nextDocument))
	// Select returns 0 with an error if no document remains for the next call.
	var err error
	if e.nextDocument, err = failed.Select(maxExaminedCount); err == nil {
		failed.RemoveRange(uint64(e.nextDocument), roaring.MaxRange)
	}
	return failed
}

// hasLostBody returns false after any failure.
func (l *lineage) hasLostBody(ctx context.Context, version uint64, key string) bool {
	entries, err := l.host.config.Shards.GetMetered(ctx, version, []string{key}, func(int) error { return nil })
	return err == nil && l.isBodyLost(ctx, entries[0].Descriptor)
}

func (l *lineage) isBodyLost(ctx context.Context, encodedDescriptor []byte) bool {
	var descriptor object.Descriptor
	return descriptor.Decode(encodedDescriptor) == nil &&
		slices.ContainsFunc(descriptor.Chunks, func(ref object.ChunkRef) bool { return l.host.config.Blobs.IsChunkLost(ctx, ref) })
}

// indexLostDocuments indexes as damaged, and returns, the documents of lost that no key has bound since start.
func (l *lineage) indexLostDocuments(start coverage.Checkpoint, lost *roaring.Bitmap) *roaring.Bitmap {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if lost = l.tracker.DetachDocuments(start, lost); lost.IsEmpty() {
		return lost
	}
	l.changeCount++
	writer := l.host.writers.acquireWriter()
	defer l.host.writers.releaseWriter(writer)
	for document := range roaring.Values(lost) {
		writer.AddSkipped(document, string(extraction.Damaged))
	}
	built, err := writer.Finish()
	if err != nil {
		return roaring.New() // The next pass repeats the attempt.
	}
	l.partition.logger.Warn("a forced removal has lost bodies; text searches count their objects as damaged", "body_count", lost.GetCardinality())
	for _, queue := range l.deferred.queues {
		queue.awaited = coverage.Checkpoint{} // It may bind one of the documents to a key whose body was intact.
	}
	l.assignCheckpointLocked(l.tracker.GetNewestCheckpoint())
	l.tracker.MarkQueued(lost)
	l.tracker.MarkIndexed(lost)
	l.deferred.removeDocuments(lost)
	l.replaceSegmentsLocked(nil, &textSegment{Segment: built, youngSince: time.Now()})
	l.mergeSignal.Send()
	return lost
}
