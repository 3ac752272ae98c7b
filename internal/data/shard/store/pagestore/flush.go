package pagestore

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/storage/disk"
)

const (
	// batchBytes is the size at which a batch of pages is written.
	batchBytes = 512 << 10
	// History that takes slowGrowthDuration to grow by MinDeferredBytes is written, maxEarlyWriteCount segments for each
	// signal. Deferring it would save the disk little, and triple the replay. See journal/failures-at-peak.md.
	slowGrowthDuration = 2 * time.Second
	maxEarlyWriteCount = 2
)

// runFlusher writes old history and evicts what exceeds the memory budgets. After a lack of
// space, the next signal repeats the attempt.
func (s *Store) runFlusher(ctx context.Context) {
	for {
		select {
		case <-s.flushSignal:
		case <-ctx.Done():
			return
		}
		s.history.buffers.prepareBuffer()
		var err error
		for stepCount, hasMore := 0, true; hasMore && err == nil && ctx.Err() == nil; stepCount++ {
			hasMore, err = s.flushStep(stepCount < maxEarlyWriteCount && s.isHistoryGrowthSlow())
		}
		if ignoreNoSpace(err) != nil {
			s.config.OnFatal(err)
			return
		}
	}
}

func ignoreNoSpace(err error) error {
	if errors.Is(err, syscall.ENOSPC) {
		return nil
	}
	return err
}

// checkCacheOverflow starts the eviction that is due, and reports whether it has fallen behind.
func (s *Store) checkCacheOverflow() bool {
	excessBytes := s.cachedBytes.Load() - s.options.CacheBytes
	if excessBytes > 0 {
		s.flushSignal.Send()
	}
	return excessBytes > s.options.CacheBytes/8
}

// limitMemory makes the writer help a flusher that has fallen behind. On a full disk, the budgets
// are exceeded instead, so that deletes can still be applied.
func (s *Store) limitMemory() (err error) {
	maxHistoryBytes := s.options.HistoryBytes + s.options.HistoryBytes/8 + 2*int64(s.options.SegmentBytes)
	for hasMore := true; hasMore && err == nil && (s.checkCacheOverflow() || s.history.memoryBytes.Load() > maxHistoryBytes); {
		hasMore, err = s.flushStep(false)
	}
	return ignoreNoSpace(err)
}

// GetMemoryBytes implements store.DeferringStore.
func (s *Store) GetMemoryBytes() int64 {
	return s.cachedBytes.Load() + s.history.memoryBytes.Load() + s.rowStore.GetMemoryBytes()
}

// IsMemoryExhausted implements store.DeferringStore.
func (s *Store) IsMemoryExhausted() (forPuts, forDeletes bool) {
	forDeletes = s.history.memoryBytes.Load() > 2*s.options.HistoryBytes+2*int64(s.options.SegmentBytes)
	if !forDeletes && s.cachedBytes.Load()+s.rowStore.GetMemoryBytes() <= 3*s.options.CacheBytes {
		return false, false
	}
	s.flushSignal.Send()
	if s.config.Disk.HasRoomForEviction() {
		return false, false
	}
	return true, forDeletes
}

func (s *Store) isHistoryGrowthSlow() bool {
	sealedNumber, segmentCount := s.history.sealedNumber.Load(), uint64(s.config.MinDeferredBytes)/uint64(s.options.SegmentBytes)
	if segmentCount == 0 || segmentCount >= sealedNumber {
		return false
	}
	earlier := s.history.findSegment(sealedNumber - segmentCount)
	return earlier != nil && time.Since(earlier.sealTime) >= slowGrowthDuration
}

// flushStep writes at most one segment and one batch of pages. With shouldWriteEarly, that segment need not be old.
func (s *Store) flushStep(shouldWriteEarly bool) (hasMore bool, err error) {
	s.ioLock.acquire()
	defer s.ioLock.release()
	for _, next := range s.history.listSegments(s.history.evictedNumber, s.history.writtenNumber) {
		if s.history.memoryBytes.Load() <= s.options.HistoryBytes {
			break
		}
		s.history.evictSegment(next, next.stored)
		s.history.evictedNumber = next.number
	}
	if next := s.history.findUnwritten(s.history.sealedNumber.Load()); next != nil {
		if hasMore = s.history.memoryBytes.Load() > s.options.HistoryBytes && s.config.Disk.HasRoomForEviction() || s.isWriteDue(next, shouldWriteEarly); hasMore {
			if err := s.writeNextSegment(next); err != nil {
				return false, err
			}
		}
	}
	if s.cachedBytes.Load() > s.options.CacheBytes {
		canWrite := s.config.Disk.HasRoomForEviction()
		return canWrite, s.evictPages(canWrite)
	}
	return hasMore, nil
}

// isWriteDue reports whether sealed must be written although it fits into memory.
func (s *Store) isWriteDue(sealed *segment, shouldWriteEarly bool) bool {
	memoryBytes, usage := s.history.memoryBytes.Load(), s.config.Disk.GetUsage()
	// The history of deletes is as large as what they remove, so on a full disk it expires in memory.
	if disk.GetSpaceLevel(usage) != disk.SpaceAvailable {
		return false
	}
	// A checkpoint may need all unwritten history at any time, and must not take that space from the
	// disk's reserve: the drop of a range, which frees a full disk, waits for a checkpoint.
	needsReserve := usage.TotalBytes > 0 && usage.AvailBytes < disk.GetReservedBytes(usage)+uint64(memoryBytes)
	isDue := shouldWriteEarly || needsReserve || memoryBytes < s.config.MinDeferredBytes || time.Since(sealed.sealTime) >= s.options.HistoryDelay
	// A replay can fill the disk between two polls of usage, so the space is measured again.
	return isDue && s.config.Disk.HasRoomForCopy(s.config.Disk.GetPendingBytes()+int64(disk.GetReservedBytes(usage)*3/4))
}

// writeNextSegment writes next, the result of findUnwritten. The caller holds ioLock.
func (s *Store) writeNextSegment(next *segment) error {
	stored, err := s.writeSegment(historyStream, next.data[:next.length])
	if err != nil {
		return err
	}
	next.mutex.Lock()
	next.stored = stored
	next.mutex.Unlock()
	s.history.writtenNumber = next.number
	return nil
}

// evictPages advances the eviction scan by at most one group. It evicts the pages that have not
// been used since its last pass, the dirty ones only if canWrite. The caller holds ioLock.
func (s *Store) evictPages(canWrite bool) error {
	batch := pageBatch{store: s, buffer: s.ioBuffer[:0], shouldEvict: true}
	targetBytes := s.options.CacheBytes - min(s.options.CacheBytes/16, batchBytes)
	for _, p := range s.directory.findPages(s.evictionKey) {
		if s.cachedBytes.Load()-int64(len(batch.buffer)) <= targetBytes || len(batch.buffer) >= batchBytes {
			break
		}
		p.mutex.Lock()
		switch {
		case p.isReferenced:
			p.isReferenced = false
		case !p.isDirty():
			s.evictPage(p)
		case canWrite:
			batch.addPage(p, p.revision, p.data, nil)
		}
		p.mutex.Unlock()
		if s.evictionKey = p.keyRange.End; s.evictionKey == keyspace.MaxBound {
			s.evictionKey = ""
		}
	}
	s.evictedBytes.Add(int64(len(batch.buffer)))
	return batch.writePages()
}

// pageBatch writes copies of several pages at once. Its user holds ioLock.
type pageBatch struct {
	store       *Store
	buffer      []byte
	items       []batchItem
	shouldEvict bool
}

type batchItem struct {
	page     *page
	revision uint64
	length   int
	// result, if not nil, receives the location even if the page has changed meanwhile.
	result *pageImage
}

func (b *pageBatch) addPage(p *page, revision uint64, data []byte, result *pageImage) {
	b.buffer, b.items = append(b.buffer, data...), append(b.items, batchItem{page: p, revision: revision, length: len(data), result: result})
}

// writePages empties the batch. The pages that have not changed since addPage become clean.
func (b *pageBatch) writePages() error {
	if len(b.items) == 0 {
		return nil
	}
	written, err := b.store.files.write(pageStream, b.buffer)
	if err != nil {
		return err
	}
	offset := 0
	for _, item := range b.items {
		stored, p := written.locatePart(offset, b.buffer[offset:][:item.length]), item.page
		if offset += item.length; item.result != nil {
			item.result.location, item.result.patch = stored, ""
		}
		p.mutex.Lock()
		if p.revision == item.revision {
			b.store.config.Disk.AddPendingBytes(-p.getDirtyBytes())
			b.store.countPatchChange(p.patch, "")
			if p.location, p.patch = stored, ""; b.shouldEvict {
				b.store.evictPage(p)
			}
		}
		p.mutex.Unlock()
	}
	b.store.ioBuffer, b.buffer, b.items = b.buffer, b.buffer[:0], b.items[:0]
	return nil
}
