package builder

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/index/builder/builderpb"
	"github.com/palisade-docs/quire/internal/index/builder/coverage"
	"github.com/palisade-docs/quire/internal/index/builder/generationstore"
	"github.com/palisade-docs/quire/internal/index/segment"
	"github.com/palisade-docs/quire/internal/storage/throttle"
)

const (
	diskCheckInterval = 5 * time.Second
	// Persisting rewrites all bindings, which a recovery can also scan. So it waits for quietPersistInterval unless
	// a recovery would tokenize one body for every persistDocumentDivisor keys. See journal/index-cost-in-a-fleet.md.
	persistInterval        = 45 * time.Second
	quietPersistInterval   = 150 * time.Second
	persistDocumentDivisor = 8
	// persistsPerRetention keeps a persisted generation, and the standby's copy, within a short journal.
	persistsPerRetention = 4
	// A periodic persist may write a past checkpoint whose age is this fraction of the longest interval.
	persistedAgeDivisor = 8
)

// maintainDisk is the only writer of the lineage's directory while the lineage runs.
func (l *lineage) maintainDisk(ctx context.Context) {
	var retries backoff
	var erasure erasurePass
	persistedAt, scrubbedAt := time.Now(), time.Now()
	for l.diskSignal.WaitWithTimeout(ctx, min(diskCheckInterval, l.getMaxPersistInterval())) {
		isScrubDue := time.Since(scrubbedAt) >= scrubInterval
		if l.checkFiles(ctx, isScrubDue); isScrubDue {
			scrubbedAt = time.Now()
		}
		var err error
		switch handover := l.getHandoverState(); {
		case handover == handoverRequested:
			err = l.prepareHandover(ctx)
		case handover == handoverNone && l.isPersistDue(time.Since(persistedAt)):
			if err = l.persistGeneration(ctx, l.host.config.Background.Maintenance, true); err == nil {
				persistedAt = time.Now()
			}
		case l.isFlushDue():
			err = l.flushSegments(ctx, l.host.config.Background.Maintenance, l.tracker.GetNewestCheckpoint)
		}
		if err == nil && l.getHandoverState() == handoverNone {
			err = errors.Join(l.mergeFiles(ctx), l.advanceErasure(ctx, &erasure))
		}
		if err == nil {
			retries = backoff{}
			continue
		}
		if ctx.Err() == nil && !errors.Is(err, segment.ErrCorrupt) {
			l.host.recordWriteFailure()
		}
		l.removeUnusedFiles()
		if retries.sleep(ctx) {
			l.partition.logger.Warn("cannot write index files; the index continues in memory", "error", err)
		}
	}
}

func (l *lineage) getMaxPersistInterval() time.Duration {
	retention := time.Duration(l.host.config.View.GetState().Map.Settings.GetJournalRetentionMs()) * time.Millisecond
	return max(time.Second, retention/persistsPerRetention)
}

func (l *lineage) getMaxPersistedAge() time.Duration {
	return min(l.getMaxPersistInterval(), quietPersistInterval) / persistedAgeDivisor
}

func (l *lineage) isFlushDue() bool {
	return l.getSegmentMemoryBytes() >= flushThresholdBytes || l.exceedsSegmentBudget()
}

func (l *lineage) isPersistDue(age time.Duration) bool {
	if !l.hasUnpersistedState() {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// Most documents since the last sweep are dead without being known to be.
	interval, documentCount := persistInterval, l.tracker.CountLiveDocuments(l.persistedNextDocument, l.sweptNextDocument)
	isQuiet := l.changeCount > l.persistedChangeCount && documentCount < l.manifest.GetObjectCount()/persistDocumentDivisor && !l.progress.isActive
	if isQuiet && l.wasLastPersistQuiet {
		interval = quietPersistInterval
	} else if isQuiet {
		// Partitions that were loaded together get different phases. Multiples of the golden ratio spread consecutive ids.
		interval += (quietPersistInterval - persistInterval) * time.Duration(l.partition.id*618%1000) / 1000
	}
	isDue := l.isPersistUrgent || age >= min(interval, l.getMaxPersistInterval())
	if isDue {
		l.wasLastPersistQuiet = isQuiet
	}
	return isDue
}

func (l *lineage) hasUnpersistedState() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	checkpoint := l.tracker.GetNewestCheckpoint()
	isUnlisted := func(entry *textSegment) bool { return !slices.Contains(l.manifest.GetSegments(), entry.file) }
	return checkpoint.Bindings != nil && (l.isPersistUrgent || l.changeCount != l.persistedChangeCount || checkpoint.Through != l.manifest.GetThrough() ||
		len(l.segments) != len(l.manifest.GetSegments()) || slices.ContainsFunc(l.segments, isUnlisted))
}

// flushSegments merges the segments that have no file, and that a checkpoint needs, into one that has.
// It calls captureCheckpoint under the mutex, at the moment when it selects them.
func (l *lineage) flushSegments(ctx context.Context, limiter *throttle.Limiter, captureCheckpoint func() coverage.Checkpoint) error {
	if err := l.memoryMergeSlot.acquire(ctx); err != nil {
		return err
	}
	var inputs []*textSegment
	l.runLocked(func() {
		checkpoint := captureCheckpoint()
		isNewest := checkpoint.Round == l.tracker.GetNewestCheckpoint().Round
		inputs = l.selectSegmentsLocked(func(entry *textSegment) bool {
			return entry.file == nil && (isNewest || checkpoint.MayBind(entry.GetDocuments().Minimum()))
		})
		for _, entry := range inputs {
			entry.isFlushing = true
		}
	})
	l.memoryMergeSlot.release()
	if len(inputs) == 0 {
		return nil
	}
	err := l.mergeSegments(ctx, inputs, generationstore.NewFileName("segment"), limiter)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, entry := range inputs {
		entry.isFlushing = false
	}
	return err
}

// selectCheckpointLocked returns the checkpoint to persist and the lineage's changeCount at it. A
// periodic persist prefers the base of the last sweep. The dead documents up to there are known, whereas
// most later ones are dead without being known to be, and would only fill the disk.
func (l *lineage) selectCheckpointLocked(isPeriodic bool) (checkpoint coverage.Checkpoint, changeCount uint64) {
	if swept := l.lastSweep; isPeriodic && !l.isPersistUrgent && swept.Bindings != nil && swept.Through > l.manifest.GetThrough() &&
		l.tracker.HasAllDocuments(swept.Checkpoint) {
		return swept.Checkpoint, swept.changeCount
	}
	return l.tracker.GetNewestCheckpoint(), l.changeCount
}

// persistGeneration writes the bindings of a checkpoint, the content table and the segments that exist.
// Documents that are not indexed yet are missing to whoever loads the result. limiter may be nil.
func (l *lineage) persistGeneration(ctx context.Context, limiter *throttle.Limiter, isPeriodic bool) error {
	startTime := time.Now()
	manifest := &builderpb.Manifest{Range: topology.EncodeRange(l.keyRange), Builder: l.host.config.NodeID, RebuildCount: l.rebuildCount}
	manifest.LostRanges = topology.EncodeRangeSet(l.partition.lostRanges)
	var changeCount uint64
	var encodeBindings func(io.Writer) error
	var encodedTable []byte
	var checkpoint coverage.Checkpoint
	releaseMemory, err := l.host.reserveScratchMemory(ctx, l.getObjectCount())
	if err != nil {
		return err
	}
	defer releaseMemory()
	err = l.flushSegments(ctx, limiter, func() coverage.Checkpoint {
		checkpoint, changeCount = l.selectCheckpointLocked(isPeriodic)
		manifest.ErasedPurgeTimeMs = l.erasedPurgeTimeMs
		manifest.Through, manifest.ObjectCount, manifest.IsReplacement = checkpoint.Through, checkpoint.Bindings.GetCount(), !l.isServing
		// The manifest lists the segments of later rounds too, so the table must know their documents.
		if changeCount == l.persistedChangeCount && l.changeCount == l.persistedChangeCount {
			manifest.Bindings, manifest.ContentTable = l.manifest.Bindings, l.manifest.ContentTable
		} else {
			encodeBindings, encodedTable = checkpoint.Bindings.Encode, l.tracker.AppendEncoding(nil)
		}
		return checkpoint
	})
	if err != nil {
		return err
	}
	if err := l.directory.EnsureExists(); err != nil {
		return err
	}
	if encodeBindings != nil {
		manifest.ContentTable, err = l.directory.WriteFile(ctx, limiter, generationstore.NewFileName("content"), func(output io.Writer) error {
			_, err := output.Write(encodedTable)
			return err
		})
		if releaseMemory(); err != nil {
			return err
		}
		manifest.Bindings, err = l.directory.WriteFile(ctx, limiter, generationstore.NewFileName("bindings"), func(output io.Writer) error {
			lease := l.host.config.Processors.NewLease()
			defer lease.Release()
			return encodeBindings(lease.WrapWriter(output))
		})
		if err != nil {
			return err
		}
		l.host.metrics.writtenBytes.Add(float64(manifest.Bindings.Size + manifest.ContentTable.Size))
	}
	manifest.Segments = l.listSegmentFiles()
	if err := l.directory.WriteManifest(manifest); err != nil {
		return err
	}
	l.mutex.Lock()
	l.manifest, l.persistedChangeCount, l.persistedNextDocument = manifest, changeCount, checkpoint.GetNextDocument()
	// A replacement that took over meanwhile must be persisted again as the serving lineage.
	l.isPersistUrgent = manifest.IsReplacement && l.isServing
	l.mutex.Unlock()
	if !isPeriodic && l.getHandoverState() == handoverRequested {
		l.retainHandoverBindings(checkpoint.Bindings)
	}
	l.removeUnusedFiles()
	if !manifest.IsReplacement {
		l.removeOtherLineages()
	}
	l.host.metrics.persistSeconds.Observe(time.Since(startTime).Seconds())
	return nil
}

func (l *lineage) listSegmentFiles() []*builderpb.File {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var files []*builderpb.File
	for _, entry := range l.segments {
		if entry.file != nil {
			files = append(files, entry.file)
		}
	}
	return files
}

func (l *lineage) getManifest() *builderpb.Manifest {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.manifest
}

// removeUnusedFiles may unlink segments that older generations still read through open handles.
func (l *lineage) removeUnusedFiles() {
	kept := append(generationstore.ListFiles(l.getManifest()), l.listSegmentFiles()...)
	for _, fallback := range l.getStoredFallbacks() {
		kept = append(kept, generationstore.ListFiles(fallback)...)
	}
	l.directory.RemoveOtherFiles(kept)
}

// removeOtherLineages deletes the partition's directories except this one and its replacement's.
func (l *lineage) removeOtherLineages() {
	own := l.directory.Location
	l.host.store.RemoveDirectories(func(location generationstore.Location) bool {
		return location.PartitionID == own.PartitionID && location.Lineage != own.Lineage && location.Lineage != own.Lineage+1
	})
}
