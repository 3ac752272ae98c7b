package pagestore

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

const segmentOffsetBits = 24

// segment is a run of history records. It is appended to in memory, then sealed, and written
// unless it is removed first.
type segment struct {
	number uint64
	// The next three fields belong to the writer until the segment is sealed, and are constant afterward.
	length     int
	maxVersion keyspace.Version
	sealTime   time.Time

	// mutex is held shared to read data and stored. They change under both mutex and the store's ioLock.
	mutex sync.RWMutex
	// data is nil once evicted, and stored is zero until written. A removed segment has neither.
	data   []byte
	stored storedSegment

	// retainedRanges had floors below maxVersion when the other records were removed. It is nil
	// before that, and needs the store's ioLock.
	retainedRanges keyspace.RangeSet

	// referencedFiles have the sources of the old values. It belongs to the writer until the segment is
	// sealed, and then needs the store's ioLock.
	referencedFiles fileNumbers
	// sourceBytes maps each of those files to the size of the sources in it. It is nil until the segment
	// has been filtered, or if its sources cannot move. It needs the store's ioLock.
	sourceBytes map[uint32]int64

	shortcutTable shortcutTable
}

func (s *segment) getStored() storedSegment {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.stored
}

// history is the log of old values.
type history struct {
	// segments are in ascending order. Elements are never overwritten, and changes need mutex.
	segments atomic.Pointer[[]*segment]
	mutex    sync.Mutex
	// sealedNumber is the last sealed segment. active is its successor or nil, and belongs to the writer.
	sealedNumber atomic.Uint64
	active       *segment
	// maxVersion is at or above that of every sealed segment, and belongs to the writer.
	maxVersion keyspace.Version
	// appendMutex serializes the reservations of concurrent workers in the active segment, and
	// runningCopies counts the reservations that are not filled yet.
	appendMutex   sync.Mutex
	runningCopies sync.WaitGroup

	// All segments through writtenNumber are written, and all through evictedNumber are evicted. Both
	// need the store's ioLock.
	writtenNumber, evictedNumber uint64
	// memoryBytes is the size of the buffers of all segments.
	memoryBytes atomic.Int64
	buffers     segmentPool
}

// listSegments returns the segments with numbers in (after, through].
func (h *history) listSegments(after, through uint64) []*segment {
	segments := *h.segments.Load()
	compare := func(s *segment, number uint64) int { return cmp.Compare(s.number, number) }
	low, _ := slices.BinarySearchFunc(segments, after+1, compare)
	high, _ := slices.BinarySearchFunc(segments, through+1, compare)
	return segments[low:max(low, high)]
}

// findSegment returns nil for a removed segment.
func (h *history) findSegment(number uint64) *segment {
	if segments := *h.segments.Load(); len(segments) > 0 {
		// Recent segments are numbered without gaps.
		distance := segments[len(segments)-1].number - number
		if index := len(segments) - 1 - int(distance); distance < uint64(len(segments)) && segments[index].number == number {
			return segments[index]
		}
	}
	if found := h.listSegments(number-1, number); len(found) > 0 {
		return found[0]
	}
	return nil
}

// findUnwritten returns the first unwritten segment at or below through, which is sealed, or nil.
// The caller holds the store's ioLock.
func (h *history) findUnwritten(through uint64) *segment {
	for _, next := range h.listSegments(h.writtenNumber, through) {
		if next.stored == (storedSegment{}) {
			return next
		}
		h.writtenNumber = next.number
	}
	return nil
}

// appendRecord returns the link to a copy of record, and reports whether it sealed a segment.
func (h *history) appendRecord(record []byte, version keyspace.Version, referencedFile uint32) (added link, isSealed bool) {
	h.appendMutex.Lock()
	if isSealed = h.active != nil && h.active.length+len(record) > h.buffers.segmentBytes; isSealed {
		h.sealSegment()
	}
	if h.active == nil {
		h.startSegment(len(record))
	}
	active := h.active
	added = link{address: active.number<<segmentOffsetBits | uint64(active.length), version: version}
	free := active.data[active.length:]
	active.length, active.maxVersion = active.length+len(record), max(active.maxVersion, version)
	active.referencedFiles.addNumber(referencedFile)
	h.runningCopies.Add(1)
	h.appendMutex.Unlock()
	defer h.runningCopies.Done()
	// The next records go to memory that was last used minutes ago.
	free = free[copy(free, record):]
	prefetchSlice(free[:min(len(free), 2<<10)])
	return added, isSealed
}

func (h *history) startSegment(minBytes int) {
	h.active = &segment{number: h.sealedNumber.Load() + 1, data: h.buffers.acquireBuffer(minBytes)}
	h.memoryBytes.Add(int64(len(h.active.data)))
	h.mutex.Lock()
	defer h.mutex.Unlock()
	segments := append(*h.segments.Load(), h.active)
	h.segments.Store(&segments)
}

func (h *history) sealSegment() {
	if h.active != nil {
		h.runningCopies.Wait()
		h.active.sealTime, h.maxVersion = time.Now(), max(h.maxVersion, h.active.maxVersion)
		h.sealedNumber.Store(h.active.number)
		h.active = nil
	}
}

// evictSegment frees the buffer of a sealed segment and sets where it is stored.
func (h *history) evictSegment(target *segment, stored storedSegment) {
	target.mutex.Lock()
	data := target.data
	target.data, target.stored = nil, stored
	target.mutex.Unlock()
	h.memoryBytes.Add(-int64(len(data)))
	h.buffers.releaseBuffer(data)
}

// freeMemory frees all buffers. A read that still follows a chain fails.
func (h *history) freeMemory() {
	for _, next := range *h.segments.Load() {
		h.evictSegment(next, storedSegment{table: damagedLocation})
	}
	h.buffers.freeBuffers()
}

// removeSegments removes sealed segments, which are in ascending order.
func (h *history) removeSegments(removed []*segment) {
	if len(removed) == 0 {
		return
	}
	for _, target := range removed {
		h.evictSegment(target, storedSegment{})
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	segments := slices.DeleteFunc(slices.Clone(*h.segments.Load()), func(candidate *segment) bool {
		isRemoved := len(removed) > 0 && candidate == removed[0]
		if isRemoved {
			removed = removed[1:]
		}
		return isRemoved
	})
	h.segments.Store(&segments)
}
