package blob

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
	"github.com/palisade-docs/quire/internal/storage/wal"
)

// An unindexed segment may be removed once one of these holds:
//
//   - It has been read completely (rescanSegments).
//   - The node has an intact copy of each record that the replay skipped (matchSkippedRecords, matchCopiedItems).
//   - The node has every live item that is as old as the segment (sweepproof.go, and the bundle floor).
//
// Counting the holders (replacement.go) assumes that none has lost data unnoticed. It therefore ends the report of
// a segment, but permits its removal only if the damaged bytes cannot become readable again.

type unindexedSegment struct {
	hasReadError bool
	// isReplaced means that counting has shown other copies of the items.
	isReplaced bool
	// isMatched means that each skipped record has an intact copy.
	isMatched bool
	// skippedRecords has, by payload length, the damaged ranges for which no intact copy is known.
	skippedRecords map[int][]wal.SkippedRecord
	// matchedIDs are the items that have replaced a skipped record.
	matchedIDs map[itemID]bool
}

// unindexedSegments is the set of the unindexed segments of one log. The zero value is empty.
type unindexedSegments struct {
	mutex    sync.Mutex
	segments map[uint64]*unindexedSegment
	// hasRereadReplacedSegment is set when a segment with isReplaced has become readable.
	hasRereadReplacedSegment atomic.Bool
}

// obtainSegment creates the entry if needed. The caller holds u.mutex.
func (u *unindexedSegments) obtainSegment(number uint64) *unindexedSegment {
	if u.segments == nil {
		u.segments = map[uint64]*unindexedSegment{}
	}
	if u.segments[number] == nil {
		u.segments[number] = &unindexedSegment{skippedRecords: map[int][]wal.SkippedRecord{}, matchedIDs: map[itemID]bool{}}
	}
	return u.segments[number]
}

func (u *unindexedSegments) addSegment(number uint64, cause error) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.obtainSegment(number).hasReadError = errors.Is(cause, syscall.EIO)
}

// addSkippedRecord is wal.Options.OnSkippedRecord.
func (u *unindexedSegments) addSkippedRecord(skipped wal.SkippedRecord) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	records, length := u.obtainSegment(skipped.Position.Segment).skippedRecords, int(skipped.Position.Length)
	records[length] = append(records[length], skipped)
}

// removeSegments must not be concurrent with rescanSegments, which adds index entries for the segments.
func (u *unindexedSegments) removeSegments(shouldRemove func(number uint64, segment *unindexedSegment) bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	maps.DeleteFunc(u.segments, shouldRemove)
}

func (u *unindexedSegments) removeAllSegments() {
	u.removeSegments(func(uint64, *unindexedSegment) bool { return true })
}

// markReplaced retains only the segments that returned EIO, and omits those from listSegments.
func (u *unindexedSegments) markReplaced() {
	u.removeSegments(func(_ uint64, segment *unindexedSegment) bool {
		segment.isReplaced = true
		return !segment.hasReadError
	})
}

// matchSkippedRecords takes an intact item in the durable record at position. It replaces a skipped record of
// an earlier segment that has its length, and either its item header or its record checksum.
func (u *unindexedSegments) matchSkippedRecords(groupID uint64, item *blobpb.Item, position wal.Position) {
	u.removeSkippedRecord(groupID, item, func(skipped wal.SkippedRecord, _ *unindexedSegment, checksums itemChecksums) bool {
		return skipped.Position.Segment < position.Segment &&
			(bytes.HasPrefix(skipped.PayloadPrefix, appendRecordHeader(nil, groupID, item)) || skipped.PayloadChecksum == checksums.record && checksums.record != 0)
	})
}

// matchCopiedItems takes durable items that the node lacked. Each replaces a skipped record that has its length
// and its second half. Two items may have the same content, so that does not apply to bytes that may become readable.
func (u *unindexedSegments) matchCopiedItems(groupID uint64, items []*blobpb.Item) {
	for _, item := range items {
		u.removeSkippedRecord(groupID, item, func(skipped wal.SkippedRecord, segment *unindexedSegment, checksums itemChecksums) bool {
			return !segment.hasReadError && skipped.TailChecksum == checksums.tail
		})
	}
}

// itemChecksums are the PayloadChecksum and the TailChecksum of an item's record, as in wal.SkippedRecord.
type itemChecksums struct{ record, tail uint32 }

// removeSkippedRecord removes one skipped record with the length of item from each segment in which item has replaced none.
func (u *unindexedSegments) removeSkippedRecord(groupID uint64, item *blobpb.Item, isMatch func(wal.SkippedRecord, *unindexedSegment, itemChecksums) bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	length := recordHeaderBytes + len(item.Data)
	for _, segment := range u.segments {
		records := segment.skippedRecords[length]
		if len(records) == 0 || segment.matchedIDs[getItemID(item)] {
			continue
		}
		record := append(appendRecordHeader(nil, groupID, item), item.Data...)
		checksums := itemChecksums{codec.ComputeChecksum(record), codec.ComputeChecksum(record[length-length/2:])}
		index := slices.IndexFunc(records, func(skipped wal.SkippedRecord) bool { return isMatch(skipped, segment, checksums) })
		if index < 0 {
			continue
		}
		if segment.skippedRecords[length] = slices.Delete(records, index, index+1); len(records) == 1 {
			delete(segment.skippedRecords, length)
		}
		segment.matchedIDs[getItemID(item)], segment.isMatched = true, len(segment.skippedRecords) == 0
	}
}

// selectSegments returns numbers in ascending order.
func (u *unindexedSegments) selectSegments(isSelected func(*unindexedSegment) bool) []uint64 {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(u.segments)), func(number uint64) bool { return !isSelected(u.segments[number]) })
}

// listSegments returns the segments that count as unreadable data.
func (u *unindexedSegments) listSegments() []uint64 {
	return u.selectSegments(func(segment *unindexedSegment) bool { return !segment.isReplaced })
}

// listRetainedSegments returns the segments that must not be removed.
func (u *unindexedSegments) listRetainedSegments() []uint64 {
	return u.selectSegments(func(*unindexedSegment) bool { return true })
}

// listUnreadableSegments returns the segments that returned EIO, and so may become readable again.
func (u *unindexedSegments) listUnreadableSegments() []uint64 {
	return u.selectSegments(func(segment *unindexedSegment) bool { return segment.hasReadError })
}

func (u *unindexedSegments) hasReadErrors() bool { return len(u.listUnreadableSegments()) > 0 }

// rescanSegments passes the records of each segment that returned EIO to indexRecord, and removes the
// segments that are matched, or intact now.
func (u *unindexedSegments) rescanSegments(ctx context.Context, log *wal.Log, indexRecord func(wal.Position, []byte) error) {
	u.removeSegments(func(_ uint64, segment *unindexedSegment) bool { return segment.isMatched })
	for _, scanned := range u.listUnreadableSegments() {
		if ctx.Err() != nil {
			return
		}
		err := log.ScanSegment(scanned, indexRecord)
		u.removeSegments(func(number uint64, segment *unindexedSegment) bool {
			if number == scanned && errors.Is(err, wal.ErrCorrupt) {
				segment.hasReadError = errors.Is(err, syscall.EIO)
			}
			isIndexed := number == scanned && err == nil
			u.hasRereadReplacedSegment.CompareAndSwap(false, isIndexed && segment.isReplaced)
			return isIndexed
		})
	}
}
