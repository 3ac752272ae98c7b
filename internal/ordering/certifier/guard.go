package certifier

import (
	"bytes"
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// A guard keeps a delayed record from replacing a write that began after its caller gave up. The callers of a guard group
// were all waiting at one instant, so none of their writes began after another had given up, and they may replace each other.

const (
	// maxGroupedWriteCount bounds the writes of a record whose GuardGroup has an effect.
	maxGroupedWriteCount = 64
	groupWriteSlotCount  = 4096
	// firstGuardRangeIndex is the conflictIndex of GuardRanges[0]. It is above that of every key.
	firstGuardRangeIndex = math.MaxInt32 / 2
)

// CanJoinGuardGroup reports whether GuardGroup has an effect on r.
func (r *Record) CanJoinGuardGroup() bool {
	return len(r.WriteKeys) <= maxGroupedWriteCount && getSizeFlags(r) == 0
}

// groupWrite states that only members of group wrote key after guardVersion and through version.
type groupWrite struct {
	group, guardVersion, version uint64
	key                          []byte
}

// groupWrites is a direct-mapped table, in which a collision costs one retry. A slot matters only while its version is above the
// conflict floor, so a replay restores it like the rest of the writeHistory, and all voters decide alike.
type groupWrites [groupWriteSlotCount]groupWrite

func (g *groupWrites) getSlot(group uint64, key []byte) *groupWrite {
	return &g[(xxhash.Sum64(key)^group)*0x9e3779b97f4a7c15>>32%groupWriteSlotCount]
}

func (d *decodedRecord) isGroupMember() bool {
	return d.guardGroup != 0 && d.guardVersion != 0 && len(d.writeKeys) <= maxGroupedWriteCount
}

// addGroupWrites records the writes of a member that has just committed.
func (m *Machine) addGroupWrites(record *decodedRecord) {
	for _, key := range record.writeKeys {
		slot := m.history.groupWrites.getSlot(record.guardGroup, key)
		*slot = groupWrite{group: record.guardGroup, guardVersion: record.guardVersion, version: m.state.Watermarks.Version, key: append(slot.key[:0], key...)}
	}
}

// findNewerWrite returns the index of the first of record.writeKeys that violates its guard, or -1.
func (m *Machine) findNewerWrite(record *decodedRecord) int {
	h := m.history
	if !record.isGroupMember() {
		return h.findWrittenKey(&record.writeList, record.writeKeys, max(record.snapshot, record.guardVersion))
	}
	for index, key := range record.writeKeys {
		version := record.guardVersion
		if slot := h.groupWrites.getSlot(record.guardGroup, key); slot.group == record.guardGroup && slot.guardVersion == version && bytes.Equal(slot.key, key) {
			version = slot.version
		}
		if h.successor = append(append(h.successor[:0], key...), 0); h.isRangeWritten(key, h.successor, version) {
			return index
		}
	}
	return -1
}

// findWrittenRange returns the index of the first range that was written after version, or -1. bounds holds the
// start and the end of each, in ascending order. One query clears all ranges that have no write between them.
func (h *writeHistory) findWrittenRange(bounds [][]byte, version keyspace.Version) int {
	if len(bounds) == 0 || !h.isIndexedRangeWritten(bounds[0], bounds[len(bounds)-1], version) {
		return -1
	}
	middle := len(bounds) / 4
	if middle == 0 {
		return 0
	}
	if index := h.findWrittenRange(bounds[:2*middle], version); index >= 0 {
		return index
	}
	if index := h.findWrittenRange(bounds[2*middle:], version); index >= 0 {
		return middle + index
	}
	return -1
}

// describeGuardRange is describeConflict for GuardRanges[index]. It reports a range of one key as that key.
func (d *decodedRecord) describeGuardRange(outcome *Outcome, index uint64) bool {
	if index >= uint64(len(d.guardBounds)/2) {
		return false
	}
	if start, end := string(d.guardBounds[2*index]), string(d.guardBounds[2*index+1]); end == keyspace.GetSuccessor(start) {
		outcome.ConflictKey = start
	} else {
		outcome.ConflictRange = keyspace.Range{Start: start, End: end}
	}
	return true
}
