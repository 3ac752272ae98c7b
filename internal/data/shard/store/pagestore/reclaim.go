package pagestore

import (
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/shard/versionmap"
)

const (
	// maxMergeAttemptCount bounds the merges of one Reclaim, and maxMergedPageCount the pages of one merge.
	maxMergeAttemptCount = 64
	maxMergedPageCount   = 256
	// scrubInterval is the time between the end of one verification of all stored pages and the
	// start of the next. Each Reclaim verifies at most scrubStepBytes.
	scrubInterval  = 6 * time.Hour
	scrubStepBytes = 1 << 20
)

// reclaimer is the progress of Reclaim.
type reclaimer struct {
	// mergeKeys are the starts of the pages that were small at the last checkpoint.
	mergeKeys []string
	// scrubKey is where the scrub continues at scrubTime, which is zero before the first Reclaim.
	scrubKey  string
	scrubTime time.Time
}

// Reclaim implements store.Store. The space is freed by the following checkpoints.
func (s *Store) Reclaim(keyspace.Version) (hasMore bool, err error) {
	if err := s.files.removeSparesIfFull(); err != nil {
		return false, err
	}
	if hasMore, err = s.reclaimHistory(); hasMore || err != nil {
		return hasMore, err
	}
	if hasMore, err = s.relocateSources(); hasMore || err != nil {
		return hasMore, err
	}
	if hasMore, err = s.mergeSmallPages(); hasMore || err != nil {
		return hasMore, err
	}
	return false, s.scrubPages()
}

// reclaimHistory removes the segments below all floors. Of the segments that only the lower floors
// need, it filters one.
func (s *Store) reclaimHistory() (hasMore bool, err error) {
	s.ioLock.acquire()
	defer s.ioLock.release()
	// The order matters. Floors apply only to records that precede them, since DropRange resets them,
	// and a finishing checkpoint needs the history of the floors that it has recorded.
	segments := s.history.listSegments(0, s.history.sealedNumber.Load())
	floors := s.GetFloors()
	if s.isCheckpointFinishing.Load() {
		return false, nil
	}
	lowest, highest := floors.GetMin(keyspace.FullRange), floors.GetMax(keyspace.FullRange)
	var removed []*segment
	for _, next := range segments {
		isGarbage := next.maxVersion <= lowest
		if !isGarbage && !hasMore && next.maxVersion <= highest && needsFiltering(next, floors) {
			hasMore = true
			isGarbage, err = s.filterSegment(next, floors)
		}
		if isGarbage {
			removed = append(removed, next)
			s.garbageBytes.Add(next.stored.getSize() + int64(len(next.referencedFiles))*int64(s.options.FileBytes))
		}
	}
	if s.history.removeSegments(removed); hasMore || len(removed) > 0 {
		s.hasGarbage.Store(true)
	}
	// Without commits, nothing else would wake the flusher.
	if next := s.history.findUnwritten(s.history.sealedNumber.Load()); next != nil && s.isWriteDue(next, false) {
		s.flushSignal.Send()
	}
	return hasMore, err
}

func needsFiltering(target *segment, floors versionmap.Map) bool {
	return target.retainedRanges == nil || slices.ContainsFunc(target.retainedRanges, func(retained keyspace.Range) bool {
		return floors.GetMax(retained) >= target.maxVersion
	})
}

// readRetainedRecords returns the content of target without the records that no read needs.
// They are zeroed, which keeps the addresses of the others and takes almost no space when compressed.
func (s *Store) readRetainedRecords(target *segment, floors versionmap.Map) (records []byte, retainedBytes, removedBytes int, err error) {
	if records, err = s.readSegment(target); err != nil {
		return nil, 0, 0, err
	}
	var reader recordReader
	for rest := records; len(rest) > 0; {
		record := getRecord(rest)
		reader.openRecord(record)
		first, isFound := reader.readValue()
		if err := reader.getError(); err != nil {
			return nil, 0, 0, err
		}
		if isFound && reader.version > floors.GetMin(reader.envelope.getRange(first.key)) {
			retainedBytes += len(record)
		} else if isFound {
			removedBytes += len(record)
			clear(record[recordLengthBytes:])
		}
		rest = rest[len(record):]
	}
	return records, retainedBytes, removedBytes, nil
}

// filterSegment rewrites target without the records that no read needs, if those are most of it.
func (s *Store) filterSegment(target *segment, floors versionmap.Map) (isGarbage bool, err error) {
	records, retainedBytes, removedBytes, err := s.readRetainedRecords(target, floors)
	if err != nil {
		return false, err
	}
	if len(target.referencedFiles) > 0 {
		target.sourceBytes = measureSources(records)
	}
	unreferencedBytes := int64(len(target.referencedFiles)-len(target.sourceBytes)) * int64(s.options.FileBytes)
	// A write that waits for space would hold ioLock, which the removal of other segments needs.
	if retainedBytes > 0 && (removedBytes >= retainedBytes || unreferencedBytes > 0) && s.config.Disk.HasRoomForCopy(int64(retainedBytes)) {
		err = s.replaceRecords(target, records)
	}
	target.retainedRanges = floors.GetRangesBelow(target.maxVersion)
	return retainedBytes == 0, ignoreNoSpace(err)
}

// rewriteSegment stores records as the content of target. The caller holds ioLock.
func (s *Store) rewriteSegment(target *segment, records []byte) error {
	stored, err := s.writeSegment(pageStream, records)
	if err == nil {
		s.history.evictSegment(target, stored)
	}
	return err
}

// isSmall reports whether a page of the given size should be merged with its successors.
func (s *Store) isSmall(size int) bool { return size < s.options.PageBytes/4 }

func (s *Store) mergeSmallPages() (hasMore bool, err error) {
	s.ioLock.acquire()
	keys := s.reclaimer.mergeKeys
	count := min(len(keys), maxMergeAttemptCount)
	s.reclaimer.mergeKeys = keys[count:]
	s.ioLock.release()
	for _, key := range keys[:count] {
		if err := s.mergePages(key); err != nil {
			return false, err
		}
	}
	return count < len(keys), nil
}

// mergePages joins the page of key with as many successors as fit, if none needs its history.
func (s *Store) mergePages(key string) error {
	s.writeLock.acquire()
	defer s.writeLock.release()
	var pages []*page
	floors, size, maxSize := s.GetFloors(), 0, s.options.PageBytes*3/4
	// A merged page is dirty, and must not take the last space of puts.
	if freeBytes, reservedBytes := s.config.Disk.EstimateSpace(); freeBytes < reservedBytes*3/2 {
		maxSize = 0
	}
	for key < keyspace.MaxBound && len(pages) < maxMergedPageCount {
		p := s.directory.findPage(key)
		if size += p.size; p.head.version > floors.GetMin(p.keyRange) || size > maxSize {
			break
		}
		pages, key = append(pages, p), p.keyRange.End
	}
	if len(pages) < 2 {
		return nil
	}
	var merged editor
	for _, p := range pages {
		err := s.workers[0].useContent(p, func(data []byte) {
			visitEntries(data, func(_ int, key []byte, current entry) { merged.replaceEntry(string(key), current) })
		})
		if err != nil {
			return err
		}
	}
	image := pageImage{size: len(merged.output)}
	if image.size > 0 {
		image.data = append(s.buffers.acquireBuffer(image.size), merged.output...)
	}
	s.lastGeneration++
	s.replacePages(s.newPage(keyspace.Range{Start: pages[0].keyRange.Start, End: key}, s.lastGeneration, image))
	s.hasGarbage.Store(true)
	return s.limitMemory()
}

// scrubPages verifies the next stored pages, so that damage is found before another replica fails.
func (s *Store) scrubPages() error {
	s.ioLock.acquire()
	defer s.ioLock.release()
	progress := &s.reclaimer
	if progress.scrubTime.IsZero() {
		progress.scrubTime = time.Now().Add(scrubInterval / 32)
	}
	if time.Now().Before(progress.scrubTime) {
		return nil
	}
	byteCount := 0
	for _, p := range s.directory.findPages(progress.scrubKey) {
		p.mutex.Lock()
		stored := p.location
		p.mutex.Unlock()
		if progress.scrubKey = p.keyRange.End; progress.scrubKey == keyspace.MaxBound {
			progress.scrubKey, progress.scrubTime = "", time.Now().Add(scrubInterval)
		}
		if stored.length == 0 {
			continue
		}
		if _, err := s.files.read(stored, s.ioBuffer); err != nil {
			return err
		}
		if byteCount += int(stored.length); byteCount >= scrubStepBytes {
			break
		}
	}
	return nil
}
