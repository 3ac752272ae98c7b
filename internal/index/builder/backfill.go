package builder

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/index/bindings"
	"github.com/palisade-docs/quire/internal/index/builder/coverage"
)

// backfillBatch names missing documents by keys that bind them at a version.
type backfillBatch struct {
	version   uint64
	keys      []string
	documents []uint32
	sizes     []uint64
}

// runBackfill makes passes while documents are missing.
//
// A pass needs no pin. Each batch takes its descriptors at the newest version of the bindings, so
// their chunks are still referenced, also when the key that introduced the content is long gone. A
// document that moves behind the cursor is found by the next pass.
func (l *lineage) runBackfill(ctx context.Context) {
	var retries backoff
	for l.backfillSignal.Wait(ctx) {
		l.mutex.Lock()
		start, missing := l.tracker.GetNewestCheckpoint(), roaring.New()
		if start.Bindings != nil && !l.progress.isScanning {
			missing = l.tracker.CopyMissingDocuments()
		}
		hasWork := !missing.IsEmpty()
		if hasWork && l.progress.backfillStartTime.IsZero() {
			l.progress.backfillStartTime, l.progress.backfilledCount = time.Now(), 0
		}
		l.mutex.Unlock()
		if !hasWork {
			retries = backoff{}
			continue
		}
		if err := l.runBackfillPass(ctx, start, missing); err == nil {
			retries = backoff{}
			lifetime.Sleep(ctx, roundInterval)
		} else if retries.sleep(ctx) {
			l.partition.logger.Warn("the text index waits for unreadable bodies", "error", err)
		}
		l.backfillSignal.Send()
	}
}

// runBackfillPass tokenizes the documents of unseen that a key binds, and abandons the others.
func (l *lineage) runBackfillPass(ctx context.Context, start coverage.Checkpoint, unseen *roaring.Bitmap) error {
	var workers errgroup.Group
	for remaining := l.keyRange; !remaining.IsEmpty() && !unseen.IsEmpty(); {
		if err := l.acquireTokenizerSlot(ctx, l.host.backfillSlots); err != nil {
			return cmp.Or(workers.Wait(), err)
		}
		var batch backfillBatch
		batch, remaining = selectBackfillBatch(l.getCheckpoint(), remaining, unseen)
		workers.Go(func() error {
			defer l.host.backfillSlots.release()
			return l.backfillDocuments(ctx, batch)
		})
	}
	l.mutex.Lock()
	l.tracker.AbandonDocuments(start, unseen)
	l.publishTextLocked(false)
	l.mutex.Unlock()
	return workers.Wait()
}

// acquireTokenizerSlot also waits until there is memory for another segment.
func (l *lineage) acquireTokenizerSlot(ctx context.Context, slots semaphore) error {
	for l.waitForMemoryBudget(ctx) {
		l.mutex.Lock()
		hasMemory := l.getSegmentMemoryBytesLocked() < maxBackfillMemoryBytes
		l.mutex.Unlock()
		if hasMemory {
			return slots.acquire(ctx)
		}
		if !lifetime.Sleep(ctx, memoryPollInterval) {
			break
		}
	}
	return ctx.Err()
}

// selectBackfillBatch moves the first documents of keyRange from unseen into a batch, and returns
// the part of keyRange that it has not examined.
func selectBackfillBatch(checkpoint coverage.Checkpoint, keyRange keyspace.Range, unseen *roaring.Bitmap) (batch backfillBatch, remaining keyspace.Range) {
	batch.version = checkpoint.Through
	var byteCount uint64
	checkpoint.Bindings.Scan(batch.version, keyRange, func(binding bindings.Binding) bool {
		if binding.Document == 0 || !unseen.CheckedRemove(binding.Document) {
			return true
		}
		key := strings.Clone(binding.Key)
		batch.keys, batch.documents, batch.sizes = append(batch.keys, key), append(batch.documents, binding.Document), append(batch.sizes, binding.Size)
		if byteCount += binding.Size; len(batch.keys) < maxBatchDocumentCount && byteCount < maxBatchBytes {
			return !unseen.IsEmpty()
		}
		remaining = keyspace.Range{Start: keyspace.GetSuccessor(key), End: keyRange.End}
		return false
	})
	return batch, remaining
}

func (l *lineage) backfillDocuments(ctx context.Context, batch backfillBatch) error {
	if len(batch.keys) == 0 {
		return nil
	}
	entries, err := l.host.config.Shards.Get(ctx, batch.version, batch.keys)
	if err != nil {
		return fmt.Errorf("read %d descriptors at version %d: %w", len(batch.keys), batch.version, err)
	}
	jobs := make([]tokenizerJob, len(entries))
	for index, entry := range entries {
		jobs[index] = tokenizerJob{document: batch.documents[index], size: batch.sizes[index], descriptor: entry.Descriptor}
	}
	slices.SortFunc(jobs, func(a, b tokenizerJob) int { return cmp.Compare(a.document, b.document) })
	queued := roaring.BitmapOf(batch.documents...)
	l.mutex.Lock()
	l.tracker.MarkQueued(queued)
	l.mutex.Unlock()
	indexedCount, err := l.tokenizeBatch(ctx, jobs, l.host.config.Background)
	l.mutex.Lock()
	l.progress.backfilledCount += uint64(indexedCount)
	l.mutex.Unlock()
	return err
}
