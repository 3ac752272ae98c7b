package certifier

import "math/bits"

// maxUnsplitItemCount is the number of items up to which checking each is cheaper than another bisection.
const maxUnsplitItemCount = 4

// readCheck checks one section of a large record by bisection. One query of the range that encloses
// many items clears them all, so the cost follows the writes that lie between the items, and not the
// number of items.
type readCheck struct {
	isRangeWritten     func(start, end []byte, version uint64) bool
	version            uint64
	includesUnreadKeys bool
	starts, ends       *keyCursor
	successor          []byte
}

// findConflict returns the index of the first item that r read and that was written after version, or else that of the first
// write key that was also written after a non-zero guardVersion, or -1. The index counts the items of all sections.
func (r *largeRecord) findConflict(version, guardVersion uint64, isRangeWritten func(start, end []byte, version uint64) bool) int {
	offset := 0
	for kind := range sectionKindCount {
		itemCount := r.getItemCount(kind)
		if itemCount > 0 && (kind != sectionWriteKeys || r.hasReadWrites) {
			check := readCheck{isRangeWritten: isRangeWritten, version: version, starts: r.newCursor(kind), ends: r.newCursor(kind)}
			if index := check.findWrittenItem(0, itemCount); index >= 0 {
				return offset + index
			}
		}
		offset += itemCount
	}
	if guardVersion == 0 || r.getWriteCount() == 0 {
		return -1
	}
	check := readCheck{
		isRangeWritten: isRangeWritten, version: max(version, guardVersion), includesUnreadKeys: true,
		starts: r.newCursor(sectionWriteKeys), ends: r.newCursor(sectionWriteKeys),
	}
	return check.findWrittenItem(0, r.getWriteCount())
}

// findWrittenItem returns the first index in [first, limit) whose item was read and written, or -1.
func (c *readCheck) findWrittenItem(first, limit int) int {
	if !c.isSpanWritten(first, limit-1) {
		return -1
	}
	if limit-first <= maxUnsplitItemCount {
		for index := first; index < limit; index++ {
			if c.starts.kind == sectionWriteKeys {
				c.starts.seekKey(index)
			}
			if (c.starts.isRead || c.includesUnreadKeys) && c.isSpanWritten(index, index) {
				return index
			}
		}
		return -1
	}
	// Splitting at a power of two makes most seeks start at a restart, or continue forward.
	middle := first + 1<<(bits.Len(uint(limit-first-1))-1)
	if index := c.findWrittenItem(first, middle); index >= 0 {
		return index
	}
	return c.findWrittenItem(middle, limit)
}

// isSpanWritten checks the smallest range that holds the items from first through last.
func (c *readCheck) isSpanWritten(first, last int) bool {
	if c.starts.kind == sectionRangeBounds {
		return c.isRangeWritten(c.starts.seekKey(2*first), c.ends.seekKey(2*last+1), c.version)
	}
	c.successor = append(append(c.successor[:0], c.ends.seekKey(last)...), 0)
	return c.isRangeWritten(c.starts.seekKey(first), c.successor, c.version)
}
