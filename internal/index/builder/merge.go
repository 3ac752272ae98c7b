package builder

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/palisade-docs/quire/internal/index/builder/generationstore"
	"github.com/palisade-docs/quire/internal/index/segment"
	"github.com/palisade-docs/quire/internal/storage/throttle"
)

const (
	// Segments stay in memory up to flushThresholdBytes, so that most short-lived documents never
	// reach the disk. If the disk falls behind, the backfill pauses first, and then new documents
	// become missing.
	flushThresholdBytes    = 96 << 20
	maxBackfillMemoryBytes = 2 * flushThresholdBytes
	maxSegmentMemoryBytes  = 3 * flushThresholdBytes
	// During a bulk backfill, larger segments wait for the flush, which merges them once, and files
	// are merged only if there are many.
	maxBulkMergeInputBytes = 512 << 10
	maxBulkFileCount       = 64
	// A new segment is not merged in memory until a sweep has examined its documents at an age of
	// minSurvivalAge, so that short-lived ones are never copied. At most maxYoungCount segments wait.
	minSurvivalAge = 2 * time.Second
	maxYoungCount  = 64
)

// maintainMemory merges the segments in memory, and sweeps unbound content.
func (l *lineage) maintainMemory(ctx context.Context) {
	var nextSweep sweepBase
	for l.mergeSignal.WaitWithTimeout(ctx, growthWindow) {
		l.host.writers.dropWriters(maxWriterIdleTime)
		l.sweepIfDue(&nextSweep)
		l.promoteSegments()
		l.runLocked(func() { l.bodyFailureTimer.setCondition(!l.deferred.failed.IsEmpty()) })
		if l.memoryMergeSlot.acquire(ctx) != nil {
			return
		}
		inputs := l.planMerge(func(entry *textSegment, isBulk bool) bool {
			return entry.IsInMemory() && !entry.isFlushing && !entry.isYoung() && (!isBulk || entry.GetByteCount() <= maxBulkMergeInputBytes)
		})
		if len(inputs) > 0 {
			if err := l.mergeSegments(ctx, inputs, "", nil); err == nil {
				l.mergeSignal.Send()
			} else if ctx.Err() == nil {
				l.partition.logger.Warn("cannot merge text segments", "error", err)
			}
		}
		l.memoryMergeSlot.release()
	}
}

// promoteSegments ends the wait of the young segments that the last sweep has examined, and of all but
// the newest maxYoungCount.
func (l *lineage) promoteSegments() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	cutoffTime, youngCount := l.lastSweep.captureTime.Add(-minSurvivalAge), 0
	for _, entry := range slices.Backward(l.segments) {
		if entry.youngSince.After(cutoffTime) && entry.isYoung() && youngCount < maxYoungCount {
			youngCount++
		} else {
			entry.youngSince = time.Time{}
		}
	}
}

// mergeFiles runs one merge of segment files, if any is worthwhile.
func (l *lineage) mergeFiles(ctx context.Context) error {
	inputs := l.planMerge(func(entry *textSegment, isBulk bool) bool {
		return entry.file != nil && (!isBulk || len(l.segments) > maxBulkFileCount)
	})
	if len(inputs) == 0 {
		return nil
	}
	err := l.mergeSegments(ctx, inputs, generationstore.NewFileName("segment"), l.host.config.Background.Maintenance)
	if err == nil {
		l.diskSignal.Send()
	}
	return err
}

// planMerge returns the inputs of the next merge among the candidates. isCandidate runs under the mutex.
func (l *lineage) planMerge(isCandidate func(entry *textSegment, isBulk bool) bool) []*textSegment {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isBulk := l.tracker.GetMissingCount() > maxBatchDocumentCount
	candidates := l.selectSegmentsLocked(func(entry *textSegment) bool { return isCandidate(entry, isBulk) })
	planned := segment.PlanMerge(unwrapSegments(candidates), l.tracker.GetLiveDocuments())
	return slices.DeleteFunc(candidates, func(entry *textSegment) bool { return !slices.Contains(planned, entry.Segment) })
}

func (l *lineage) selectLiveDocuments(segments []*textSegment) *roaring.Bitmap {
	documents := roaring.New()
	for _, entry := range segments {
		documents = roaring.Or(documents, entry.GetDocuments()) // The method Or would add each run value by value.
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.tracker.SelectLiveDocuments(documents)
}

// mergeSegments replaces inputs, which no other goroutine removes meanwhile, with one segment of
// their live documents. It is in memory if fileName is empty.
func (l *lineage) mergeSegments(ctx context.Context, inputs []*textSegment, fileName string, limiter *throttle.Limiter) error {
	var merged *textSegment
	if live := l.selectLiveDocuments(inputs); !live.IsEmpty() {
		startTime := time.Now()
		var err error
		if merged, err = l.writeMergedSegment(ctx, unwrapSegments(inputs), live, fileName, limiter); err != nil {
			if errors.Is(err, segment.ErrCorrupt) {
				l.reportCorruption(err)
			}
			return err
		}
		l.host.metrics.mergeSeconds.Observe(time.Since(startTime).Seconds())
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.replaceSegmentsLocked(inputs, merged)
	return nil
}

func (l *lineage) writeMergedSegment(ctx context.Context, inputs []*segment.Segment, live *roaring.Bitmap, fileName string, limiter *throttle.Limiter) (*textSegment, error) {
	lease := l.host.config.Processors.NewLease()
	defer lease.Release()
	if fileName == "" {
		merged, err := segment.Merge(ctx, inputs, live, segment.MergeOutput{Yield: lease.Acquire})
		return &textSegment{Segment: merged}, err
	}
	if err := l.directory.EnsureExists(); err != nil {
		return nil, err
	}
	merged, err := segment.Merge(ctx, inputs, live, segment.MergeOutput{
		FS: l.host.config.FS, Path: l.directory.GetPath(fileName), Yield: lease.Acquire,
		Throttle: func(byteCount int) error {
			lease.Release()
			return limiter.WaitForBytes(ctx, byteCount)
		},
	})
	if lease.Release(); err != nil {
		return nil, err
	}
	file, err := l.directory.DescribeFile(ctx, fileName)
	if err != nil {
		merged.Release()
		return nil, err
	}
	l.host.metrics.writtenBytes.Add(float64(file.Size))
	merged.EnablePaging(l.host.pages)
	return &textSegment{Segment: merged, file: file}, nil
}
