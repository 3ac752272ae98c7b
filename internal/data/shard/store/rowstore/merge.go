package rowstore

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/palisade-docs/quire/internal/data/shard/store"
)

const (
	// A merge takes at least minMergedRunCount runs, and is at least minMergeGrowth times as large as each, which
	// bounds the rewrites of a row.
	minMergedRunCount = 8
	minMergeGrowth    = 4
	// A merged file has at most maxFileBytes, or 1/maxFileDivisor of all rows, which bounds the space that a merge needs.
	maxFileBytes   = 2 << 30
	maxFileDivisor = 8
	// A file is rewritten once 1/erasedDivisor of it is erased, or 1/fullDiskErasedDivisor on a disk that is nearly full.
	erasedDivisor         = 3
	fullDiskErasedDivisor = 32
	// For busyDuration after a flush, files are merged only above maxBusyFileCount. Wider merges rewrite each row fewer times.
	busyDuration     = time.Minute
	maxBusyFileCount = 48

	noSpaceRetryDelay = 10 * time.Second
	damageRetryDelay  = 10 * time.Minute
)

// chooseMerge returns the longest sequence of runs that is worth merging into at most maxBytes, or nil.
func chooseMerge(runs []maskedRun, maxBytes int64) (chosen []maskedRun) {
	for start := range runs {
		var totalBytes, largestBytes int64
		for end := start + 1; end <= len(runs); end++ {
			if totalBytes, largestBytes = totalBytes+runs[end-1].byteCount, max(largestBytes, runs[end-1].byteCount); totalBytes > maxBytes || runs[end-1].isDamaged() {
				break
			}
			if end-start >= max(minMergedRunCount, len(chosen)+1) && totalBytes >= minMergeGrowth*largestBytes {
				chosen = runs[start:end]
			}
		}
	}
	return chosen
}

// runSorts continues during a flush, so that AddRows alternates between two buffers and allocates nothing.
func (s *Store) runSorts(ctx context.Context) {
	for s.sortSignal.Wait(ctx) {
		for _, next := range s.listRuns(isInMemory) {
			next.getSections()
		}
		s.memorySignal.Send()
	}
}

func (s *Store) runMemoryMerges(ctx context.Context) {
	for s.memorySignal.Wait(ctx) {
		if err := s.mergeMemoryRuns(ctx, 0); err != nil && ctx.Err() == nil {
			s.config.OnFatal(err)
			return
		}
	}
}

// mergeMemoryRuns flushes the runs in memory if that is due, and otherwise merges the small ones that reads have sealed.
// It does nothing if the flush before it has left fewer than minMemoryBytes.
func (s *Store) mergeMemoryRuns(ctx context.Context, minMemoryBytes int64) error {
	if err := s.flushLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.flushLock.Release(1)
	byteCount := s.GetMemoryBytes()
	if byteCount < minMemoryBytes {
		return nil
	}
	isDue, hasErasures := byteCount >= s.options.FlushBytes, slices.ContainsFunc(s.listRuns(isInMemory), maskedRun.hasErasures)
	isBlocked := (isDue || hasErasures) && (!s.config.Disk.HasRoomForEviction() || !s.config.Disk.HasRoomForCopy(byteCount))
	isFlush := isDue && !isBlocked
	if isFlush {
		s.lastFlushTime.Store(new(time.Now()))
	} else if isBlocked && hasErasures {
		return s.dropErasedMemoryRows(ctx)
	}
	source := s.acquireSnapshot(func(runs []maskedRun) []maskedRun {
		if runs = filterRuns(runs, isInMemory); isFlush {
			return runs
		}
		return chooseMerge(runs, s.options.FlushBytes/minMergeGrowth)
	})
	defer s.releaseSnapshot(source)
	if err := s.mergeRuns(ctx, source, source.runs, isFlush); !errors.Is(err, syscall.ENOSPC) {
		return err
	}
	return nil
}

// dropErasedMemoryRows rewrites each run in memory that has erased rows. Those count as pending bytes, and so could
// prevent the checkpoint that frees space on a full disk. The caller holds flushLock.
func (s *Store) dropErasedMemoryRows(ctx context.Context) error {
	for _, next := range filterRuns(s.listRuns(isInMemory), maskedRun.hasErasures) {
		source := s.acquireRun(next.run)
		err := s.mergeRuns(ctx, source, source.runs, false)
		if s.releaseSnapshot(source); err != nil {
			return err
		}
	}
	s.memorySignal.Send()
	return nil
}

func (s *Store) runFileMerges(ctx context.Context) {
	for ctx.Err() == nil {
		hasMerged, err := s.mergeFiles(ctx)
		switch err = errors.Join(err, s.removeUnusedFiles()); {
		case errors.Is(err, store.ErrCorrupt):
			s.reportDamage(err)
		case err != nil && ctx.Err() == nil && !errors.Is(err, syscall.ENOSPC):
			s.config.OnFatal(err)
			return
		}
		if len(s.listRuns(isInFile)) == 0 {
			s.filesSignal.Wait(ctx)
		} else if err != nil || !hasMerged {
			s.filesSignal.WaitWithTimeout(ctx, noSpaceRetryDelay)
		}
	}
}

func (s *Store) mergeFiles(ctx context.Context) (hasMerged bool, err error) {
	source := s.acquireNextMerge()
	defer s.releaseSnapshot(source)
	return len(source.runs) > 0, s.mergeRuns(ctx, source, source.runs, true)
}

// acquireNextMerge prefers the rewrite of a file with erased rows. Only that may use the disk's reserve.
func (s *Store) acquireNextMerge() *snapshot {
	files, divisor := s.listRuns(isInFile), int64(erasedDivisor)
	if freeBytes, reservedBytes := s.config.Disk.EstimateSpace(); freeBytes < 2*reservedBytes {
		divisor = fullDiskErasedDivisor
	}
	for _, next := range files {
		erasedBytes := next.estimateErasedBytes()
		isDue := next.isRetired.Load() || divisor*erasedBytes >= next.byteCount
		if isDue && !next.isDamaged() && s.config.Disk.HasRoomForCopy(next.byteCount-erasedBytes) {
			return s.acquireRun(next.run)
		}
	}
	maxBytes := max(maxFileBytes, sumBytes(files)/maxFileDivisor)
	if flushTime := s.lastFlushTime.Load(); flushTime != nil && time.Since(*flushTime) < busyDuration && len(files) <= maxBusyFileCount {
		maxBytes = 0
	} else if s.config.Disk.GetUsage().TotalBytes > 0 {
		freeBytes, reservedBytes := s.config.Disk.EstimateSpace()
		maxBytes = min(maxBytes, (freeBytes-reservedBytes)/2)
	}
	return s.acquireSnapshot(func(runs []maskedRun) []maskedRun { return chooseMerge(filterRuns(runs, isInFile), maxBytes) })
}

// mergeRuns merges inputs, which are runs of source.
func (s *Store) mergeRuns(ctx context.Context, source *snapshot, inputs []maskedRun, isToFile bool) error {
	if len(inputs) == 0 {
		return nil
	}
	writeRun := s.writeMemoryRun
	if isToFile {
		writeRun = s.writeFileRun
	}
	output, err := writeRun(ctx, inputs)
	if err == nil {
		s.replaceRuns(source, inputs, output)
	}
	return err
}
