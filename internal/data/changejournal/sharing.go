package changejournal

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/storage/wal"
)

// A busy node that follows all keys has each bundle in its bundle log already. Its blocks refer to those records, and the
// journal pins their segments. See journal/shared-bundles.md.
//
// Invariants:
//   - A batch is synced, and its segment durably pinned, before a block refers to it.
//   - A segment is unpinned only after the durable removal of every journal segment that may refer to it.

const (
	// These bound the memory of one batch, and of all batches, that a read of one block decodes.
	maxSharedBatchBytes = 1 << 20
	maxSharedBlockBytes = 4 << 20
)

// BundleLog is the node's log of bundle batches. See blob.BundleLog.
type BundleLog interface {
	IsShareable() bool
	LocateBatch(ref object.BatchRef) (position wal.Position, memoryBytes int, isStored bool)
	ListSegments() []wal.SegmentInfo
	ListPinnedSegments() []wal.SegmentInfo
	PinSegment(number uint64) error
	UnpinSegment(number uint64, isSuspect bool) error
}

// sharedSegment is a segment of the bundle log to which blocks refer.
type sharedSegment struct {
	// lastJournalSegment has the last of those blocks, and byteCount counts toward its size.
	lastJournalSegment uint64
	byteCount          int64
}

// sharedSegments tracks the journal's use of the bundle log. It is safe for concurrent use.
type sharedSegments struct {
	mutex sync.Mutex
	// bundleLog is nil until Journal.ShareBundleLog.
	bundleLog BundleLog
	segments  map[uint64]sharedSegment
	// No further block may refer to a segment below firstShareable.
	firstShareable uint64
	// reserved are the segments to which the block that is being written may refer.
	reserved []uint64
	// suspects has the segments whose reads have failed. Their files are not reused.
	suspects sync.Map
}

// ShareBundleLog lets later blocks refer to bundleLog, which is the log in Config.BundleLogDirectory, and lets Trim unpin its segments.
func (j *Journal) ShareBundleLog(bundleLog BundleLog) {
	j.shared.excludeSegmentsBelow(getActiveSegment(bundleLog.ListSegments()))
	j.shared.mutex.Lock()
	defer j.shared.mutex.Unlock()
	j.shared.bundleLog = bundleLog
}

func getActiveSegment(segments []wal.SegmentInfo) uint64 { return segments[len(segments)-1].Number }

func (s *sharedSegments) getBundleLog() BundleLog {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.bundleLog
}

func (s *sharedSegments) excludeSegmentsBelow(number uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.firstShareable = max(s.firstShareable, number)
}

// addReferences records that journalSegment refers to batches.
func (s *sharedSegments) addReferences(batches []wal.Position, journalSegment uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, position := range batches {
		shared := s.segments[position.Segment]
		shared.lastJournalSegment = max(shared.lastJournalSegment, journalSegment)
		shared.byteCount = max(shared.byteCount, int64(position.Offset)+int64(position.Length))
		s.segments[position.Segment] = shared
	}
}

// reserveSegment reports whether a block may refer to a segment, which then stays pinned at least until endReservations.
func (s *sharedSegments) reserveSegment(number uint64) bool {
	s.mutex.Lock()
	bundleLog, isShareable := s.bundleLog, number >= s.firstShareable
	if isShareable {
		s.reserved = append(s.reserved, number)
	}
	s.mutex.Unlock()
	// After any error the block has the bundles itself.
	return isShareable && bundleLog.PinSegment(number) == nil
}

func (s *sharedSegments) endReservations() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.reserved = s.reserved[:0]
}

// hasAllBatches reports whether the bundle log has synced the batches of all commits.
func (s *sharedSegments) hasAllBatches(commits []commitDetail) bool {
	bundleLog, previous := s.getBundleLog(), object.BatchRef{}
	for index := range commits {
		if ref := commits[index].ref.Batch; ref != previous {
			if _, _, isStored := bundleLog.LocateBatch(ref); !isStored {
				return false
			}
			previous = ref
		}
	}
	return true
}

// omitBundles empties those bundles of commits that the bundle log has, and returns the references to them. The
// caller calls endReservations.
func (s *sharedSegments) omitBundles(commits []commitDetail, bundles [][]byte) (list referenceList) {
	bundleLog, batchNumbers, remainingBytes := s.getBundleLog(), map[object.BatchRef]int{}, maxSharedBlockBytes
	list.locations = make([]byte, 0, 3*len(commits))
	for index := range commits {
		ref := &commits[index].ref
		batchNumber, isKnown := batchNumbers[ref.Batch]
		if !isKnown {
			position, memoryBytes, isStored := bundleLog.LocateBatch(ref.Batch)
			if isStored && memoryBytes <= min(maxSharedBatchBytes, remainingBytes) && s.reserveSegment(position.Segment) {
				list.batches, remainingBytes = append(list.batches, position), remainingBytes-memoryBytes
				batchNumber = len(list.batches)
			}
			batchNumbers[ref.Batch] = batchNumber
		}
		if list.locations = binary.AppendUvarint(list.locations, uint64(batchNumber)); batchNumber > 0 {
			list.locations, list.checksum = binary.AppendUvarint(list.locations, uint64(ref.Index)), codec.UpdateChecksum(list.checksum, ref.Hash[:])
			list.omittedBytes, bundles[index] = list.omittedBytes+len(bundles[index]), []byte{}
		}
	}
	return list
}

// hasNewSegment reports whether no block refers to the segment of one of batches yet.
func (s *sharedSegments) hasNewSegment(batches []wal.Position) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.ContainsFunc(batches, func(position wal.Position) bool { return s.segments[position.Segment] == sharedSegment{} })
}

// addSharedBytes adds the size of each shared segment to the last of journalSegments that refers to it.
func (s *sharedSegments) addSharedBytes(journalSegments []wal.SegmentInfo) []wal.SegmentInfo {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, shared := range s.segments {
		if index := slices.IndexFunc(journalSegments, func(info wal.SegmentInfo) bool { return info.Number == shared.lastJournalSegment }); index >= 0 {
			journalSegments[index].Bytes += shared.byteCount
		}
	}
	return journalSegments
}

// unpinUnused unpins the segments to which no indexed block from firstJournalSegment onward refers.
func (s *sharedSegments) unpinUnused(firstJournalSegment uint64) error {
	bundleLog := s.getBundleLog()
	if bundleLog == nil {
		return nil
	}
	var unused []uint64
	pinned := bundleLog.ListPinnedSegments()
	s.mutex.Lock()
	maps.DeleteFunc(s.segments, func(_ uint64, shared sharedSegment) bool { return shared.lastJournalSegment < firstJournalSegment })
	for _, info := range pinned {
		if shared, isUsed := s.segments[info.Number]; isUsed {
			s.segments[info.Number] = sharedSegment{shared.lastJournalSegment, max(shared.byteCount, info.Bytes)}
		} else if !slices.Contains(s.reserved, info.Number) {
			unused, s.firstShareable = append(unused, info.Number), max(s.firstShareable, info.Number+1)
		}
	}
	s.mutex.Unlock()
	for _, number := range unused {
		_, isSuspect := s.suspects.LoadAndDelete(number)
		if err := bundleLog.UnpinSegment(number, isSuspect); err != nil {
			return err
		}
	}
	return nil
}
