package builder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/index/bindings"
	"github.com/palisade-docs/quire/internal/index/builder/coverage"
)

const (
	// streamedSizeDivisor scales a streamed body in a backfillBatch, which reads only its descriptor.
	streamedSizeDivisor = 256
	// maxBatchDescriptorBytes bounds the metadata and chunk lists of a batch, which the sizes of its bodies do not predict.
	maxBatchDescriptorBytes = maxBatchBytes * 3 / 2
)

var errBatchTooLarge = errors.New("the descriptors of the batch exceed maxBatchDescriptorBytes")

// backfillBatch names missing documents by keys that bind them at a version.
type backfillBatch struct {
	version   uint64
	keys      []string
	documents []uint32
	sizes     []uint64
}

func (b backfillBatch) selectRange(start, end int) backfillBatch {
	return backfillBatch{version: b.version, keys: b.keys[start:end], documents: b.documents[start:end], sizes: b.sizes[start:end]}
}

// runBackfill makes passes while documents are missing.
//
// A pass needs no pin. Each batch takes its descriptors at the newest version of the bindings, so
// their chunks are still referenced, also when the key that introduced the content is long gone. A
// document that moves behind the cursor is found by the next pass.
func (l *lineage) runBackfill(ctx context.Context) {
	var retries backoff
	examiner := failureExaminer{lineage: l}
	for l.backfillSignal.Wait(ctx) {
		var start coverage.Checkpoint
		var lastFailure error
		missing := roaring.New()
		l.runLocked(func() {
			if start, lastFailure = l.tracker.GetNewestCheckpoint(), l.deferred.lastFailure; start.Bindings != nil && !l.progress.isScanning {
				missing = l.tracker.CopyMissingDocuments()
			}
			if !missing.IsEmpty() && l.progress.backfillStartTime.IsZero() {
				l.progress.backfillStartTime, l.progress.backfilledCount = time.Now(), 0
			}
		})
		if missing.IsEmpty() {
			if lastFailure == nil {
				retries = backoff{}
			}
			continue
		}
		hasFullQueue, err := l.runBackfillPass(ctx, start, missing, examiner.examineFailures(ctx, start, missing))
		if err = cmp.Or(err, lastFailure); err == nil && !hasFullQueue {
			retries = backoff{}
			lifetime.Sleep(ctx, roundInterval)
		} else if retries.sleep(ctx) && err != nil {
			l.partition.logger.Warn("the text index waits for unreadable bodies", "error", err)
		}
		l.backfillSignal.Send()
	}
}

// runBackfillPass tokenizes or defers the documents of unseen that a key binds, and abandons the others.
// hasFullQueue is set if a document stays missing since the queue of its tenant is full, or if a key was skipped.
func (l *lineage) runBackfillPass(ctx context.Context, start coverage.Checkpoint, unseen *roaring.Bitmap, skippedKeyCounts map[uint32]uint32) (hasFullQueue bool, err error) {
	// A postponed document stays in unseen, since the tenant of another of its keys may have capacity.
	postponed := roaring.New()
	postponeDocument := func(binding bindings.Binding) (isPostponed bool) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if isPostponed = skippedKeyCounts[binding.Document] > 0; isPostponed {
			skippedKeyCounts[binding.Document]--
		}
		if isPostponed = isPostponed || l.deferred.documents.Contains(binding.Document) && !l.deferred.hasCapacity(getTenant(binding.Key)); isPostponed {
			postponed.Add(binding.Document)
		}
		return isPostponed
	}
	var workers errgroup.Group
	defer func() { _ = workers.Wait() }() // No worker may outlive a panic of the pass.
	for remaining := l.keyRange; !remaining.IsEmpty() && !unseen.IsEmpty(); {
		if err = l.waitForSegmentMemory(ctx); err == nil {
			err = l.host.backfillSlots.acquire(ctx)
		}
		if err != nil {
			return false, cmp.Or(workers.Wait(), err)
		}
		var batch backfillBatch
		maxCount := maxBatchDocumentCount
		if l.isPaced() {
			maxCount = maxPacedDocumentCount
		}
		l.partition.runRecovering(func() {
			batch, remaining = selectBackfillBatch(l.getCheckpoint(), remaining, unseen, maxCount, postponeDocument)
		})
		workers.Go(func() error {
			defer l.partition.recoverPanic()
			defer l.host.backfillSlots.release()
			return l.backfillDocuments(ctx, batch)
		})
		if l.partition.hasPanicked.Load() {
			return false, errDefect
		}
		l.paceRebuild(ctx, batch.estimateCost())
	}
	unseen.AndNot(postponed)
	l.runLocked(func() {
		l.tracker.AbandonDocuments(start, unseen)
		l.deferred.removeDocuments(roaring.AndNot(unseen, l.tracker.SelectLiveDocuments(unseen)))
		l.publishTextLocked(false)
	})
	return !postponed.IsEmpty(), workers.Wait()
}

// waitForSegmentMemory waits until there is memory for another segment. It fails only when ctx ends.
func (l *lineage) waitForSegmentMemory(ctx context.Context) error {
	for l.waitForSegmentBudget(ctx) {
		l.mutex.Lock()
		hasMemory := l.getSegmentMemoryBytesLocked() < maxBackfillMemoryBytes
		l.mutex.Unlock()
		if hasMemory || !lifetime.Sleep(ctx, memoryPollInterval) {
			break
		}
	}
	return ctx.Err()
}

// selectBackfillBatch moves the first documents of keyRange from unseen into a batch, except where postponeDocument
// returns true. It returns the part of keyRange that it has not examined.
func selectBackfillBatch(
	checkpoint coverage.Checkpoint, keyRange keyspace.Range, unseen *roaring.Bitmap, maxCount int, postponeDocument func(bindings.Binding) bool,
) (batch backfillBatch, remaining keyspace.Range) {
	batch.version = checkpoint.Through
	var byteCount uint64
	checkpoint.Bindings.Scan(batch.version, keyRange, func(binding bindings.Binding) bool {
		if !unseen.Contains(binding.Document) || postponeDocument(binding) {
			return true
		}
		unseen.Remove(binding.Document)
		key := strings.Clone(binding.Key)
		batch.keys, batch.documents, batch.sizes = append(batch.keys, key), append(batch.documents, binding.Document), append(batch.sizes, binding.Size)
		if binding.Size > maxBufferedBodyBytes {
			binding.Size /= streamedSizeDivisor
		}
		if byteCount += binding.Size; len(batch.keys) < maxCount && byteCount < maxBatchBytes {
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
	loadedBytes := 0
	entries, err := l.host.config.Shards.GetMetered(ctx, batch.version, batch.keys, func(byteCount int) error {
		if loadedBytes += byteCount; loadedBytes > maxBatchDescriptorBytes && len(batch.keys) > 1 {
			return errBatchTooLarge
		}
		return nil
	})
	if errors.Is(err, errBatchTooLarge) {
		middle := len(batch.keys) / 2
		return cmp.Or(l.backfillDocuments(ctx, batch.selectRange(0, middle)), l.backfillDocuments(ctx, batch.selectRange(middle, len(batch.keys))))
	}
	if err != nil {
		return fmt.Errorf("read %d descriptors at version %d: %w", len(batch.keys), batch.version, err)
	}
	var jobs []tokenizerJob
	l.runLocked(func() {
		l.tracker.MarkQueued(roaring.BitmapOf(batch.documents...))
		for index, entry := range entries {
			job := tokenizerJob{document: batch.documents[index], isBackfill: true, size: batch.sizes[index], tenant: getTenant(batch.keys[index]), descriptor: entry.Descriptor}
			var descriptor object.Descriptor
			if descriptor.DecodeHeader(job.descriptor) == nil && !isDeferred(&descriptor) && !l.deferred.documents.Contains(job.document) {
				jobs = append(jobs, job)
			} else if !l.deferJobLocked(job) {
				l.tracker.MarkMissing(job.document)
			}
		}
	})
	if len(jobs) > 0 {
		l.tokenizeBatch(ctx, jobs, unlimitedDuration)
	}
	return nil
}
