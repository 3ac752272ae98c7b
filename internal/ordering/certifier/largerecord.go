package certifier

import (
	"bytes"
	"sort"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// A record above these counts would occupy the serial stage for too long, so it has flagIsLarge and
// takes another path. See journal/large-records.md.
//   - Its keys are not expanded: one pass validates them and builds a sparse index.
//   - The leader checks its reads before it proposes it (precheck.go), so the serial stage checks them
//     only against the commits that came in between (readcheck.go).
//   - If it has flagIsBulk, its writes enter the conflict history in the background (writehistory.go).
const (
	maxInlineReadCount   = 64
	maxInlineKeyCount    = 2048
	maxInlineFolderCount = 4096
)

// largeRecord is the keys of a record with flagIsLarge. It is immutable and aliases the log entry.
type largeRecord struct {
	encoded                  EncodedRecord
	hasCopies, hasReadWrites bool
	sections                 [sectionKindCount]keySection
}

// indexLargeRecord reads the keys that follow the header, and fails reader if they are malformed.
func indexLargeRecord(encoded EncodedRecord, header *recordHeader, reader *codec.Reader) *largeRecord {
	record := &largeRecord{encoded: encoded, hasCopies: header.hasCopies}
	for kind := range sectionKindCount {
		section, cursor := &record.sections[kind], record.newCursor(kind)
		if section.keyCount = reader.ReadCount(); kind == sectionRangeBounds {
			section.keyCount *= 2
		}
		section.restarts, cursor.reader = make([]keyPosition, 0, section.keyCount/restartInterval+1), *reader
		for index := range section.keyCount {
			cursor.readNextKey()
			record.hasReadWrites = record.hasReadWrites || kind == sectionWriteKeys && cursor.isRead
			if index%restartInterval == 0 && cursor.reader.Err() == nil {
				section.restarts = append(section.restarts, keyPosition{key: bytes.Clone(cursor.key), isRead: cursor.isRead, reader: cursor.reader})
			}
		}
		*reader = cursor.reader
	}
	itemCount := record.getWriteCount() + record.getItemCount(sectionReadKeys) + record.getItemCount(sectionRangeBounds)
	if record.getWriteCount() > keyspace.MaxRecordWriteCount || uint64(header.precheck.conflictNumber) > uint64(itemCount) {
		reader.Fail()
	}
	return record
}

func (r *largeRecord) getWriteCount() int { return r.sections[sectionWriteKeys].keyCount }

// getItemCount returns the number of keys or ranges in a section.
func (r *largeRecord) getItemCount(kind sectionKind) int {
	if kind == sectionRangeBounds {
		return r.sections[kind].keyCount / 2
	}
	return r.sections[kind].keyCount
}

// describeConflict sets the key or the range of outcome to the item at index, which counts the items of
// all sections. It returns false if there is none.
func (r *largeRecord) describeConflict(outcome *Outcome, index uint64) bool {
	for kind := range sectionKindCount {
		if itemCount := uint64(r.getItemCount(kind)); index >= itemCount {
			index -= itemCount
			continue
		}
		if cursor := r.newCursor(kind); kind == sectionRangeBounds {
			outcome.ConflictRange.Start = string(cursor.seekKey(2 * int(index)))
			outcome.ConflictRange.End = string(cursor.seekKey(2*int(index) + 1))
		} else {
			outcome.ConflictKey = string(cursor.seekKey(int(index)))
		}
		return true
	}
	return false
}

// hasKeyInRange reports whether the section of c, which is sorted, has a key in [start, end).
func (c *keyCursor) hasKeyInRange(start, end []byte) bool {
	section := &c.record.sections[c.kind]
	restartCount := sort.Search(len(section.restarts), func(index int) bool { return bytes.Compare(section.restarts[index].key, start) > 0 })
	for index := max(restartCount-1, 0) * restartInterval; index < section.keyCount; index++ {
		if key := c.seekKey(index); bytes.Compare(key, start) >= 0 {
			return bytes.Compare(key, end) < 0
		}
	}
	return false
}
