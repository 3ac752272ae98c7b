package certifier

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/ordering/certifier/conflict"
)

const (
	// maxDeferredCount bounds the commits that a check searches one by one. Above it, Apply inserts the
	// oldest itself. Only a replay gets there, since the leader admits bulk records one at a time.
	maxDeferredCount = 32
	// maxDeferredBytes likewise bounds their records.
	maxDeferredBytes = 4 * keyspace.MaxRecordBytes
	// insertStepKeyCount deferred keys are inserted without releasing the lock.
	insertStepKeyCount = 16
	// backgroundSliceDuration is how long background work holds the lock before it lets Apply in.
	backgroundSliceDuration = 100 * time.Microsecond
)

// writeHistory is the writes above the conflict floor. Its answers do not depend on how far the
// deferred commits have been inserted.
type writeHistory struct {
	// Apply holds mutex for writing. Background work holds backgroundMutex, and mutex for reading: it is
	// as exclusive, but a waiting Apply has priority.
	mutex           sync.RWMutex
	backgroundMutex sync.Mutex

	// The history has every commit above floor, and version is the newest.
	floor, version keyspace.Version
	// budgetBytes changes no answer. Above it, a leader proposes a higher conflict floor.
	budgetBytes int
	// A conflict.History takes writes in version order, so the deferred commits have their own.
	inline, bulk *conflict.History
	// deferred holds the commits whose keys are not all in bulk yet, in version order.
	deferred    []*deferredCommit
	groupWrites groupWrites
	// The buffers of insertDeferredKeys and findWrittenKey.
	stepKeys  [insertStepKeyCount][]byte
	stepList  conflict.KeyList
	successor []byte
}

type deferredCommit struct {
	version                    keyspace.Version
	insertCursor, searchCursor *keyCursor
}

func newWriteHistory(version keyspace.Version, budgetBytes int) *writeHistory {
	generationBytes := budgetBytes / generationsPerBudget
	return &writeHistory{floor: version, version: version, budgetBytes: budgetBytes, inline: conflict.NewHistory(generationBytes), bulk: conflict.NewHistory(generationBytes)}
}

// addRecord records the writes of a commit at version.
func (h *writeHistory) addRecord(record *decodedRecord, version keyspace.Version) {
	h.version = version
	if record.large == nil {
		h.inline.Add(&record.writeList, version)
		return
	}
	cursor := record.large.newCursor(sectionWriteKeys)
	if !record.large.encoded.IsBulk() {
		for hasMore := true; hasMore; {
			hasMore = h.insertKeys(h.inline, cursor, version)
		}
		return
	}
	h.deferred = append(h.deferred, &deferredCommit{version: version, insertCursor: cursor, searchCursor: record.large.newCursor(sectionWriteKeys)})
	for len(h.deferred) > maxDeferredCount || h.getDeferredBytes() > maxDeferredBytes {
		h.insertDeferredKeys()
	}
}

func (h *writeHistory) getDeferredBytes() (byteCount int) {
	for _, commit := range h.deferred {
		byteCount += len(commit.insertCursor.record.encoded)
	}
	return byteCount
}

// insertKeys adds up to insertStepKeyCount keys that follow cursor to target.
func (h *writeHistory) insertKeys(target *conflict.History, cursor *keyCursor, version keyspace.Version) (hasMore bool) {
	remainingCount := cursor.record.getWriteCount() - cursor.index - 1
	keys := h.stepKeys[:min(remainingCount, insertStepKeyCount)]
	for index := range keys {
		keys[index] = append(keys[index][:0], cursor.seekKey(cursor.index+1)...)
	}
	h.stepList.Assign(keys)
	target.Add(&h.stepList, version)
	return remainingCount > len(keys)
}

// insertDeferredKeys does one step for the oldest deferred commit.
func (h *writeHistory) insertDeferredKeys() {
	if oldest := h.deferred[0]; !h.insertKeys(h.bulk, oldest.insertCursor, oldest.version) {
		h.deferred = slices.Delete(h.deferred, 0, 1)
	}
}

// drainDeferred inserts all deferred commits, unless ctx ends. The caller holds no lock.
func (h *writeHistory) drainDeferred(ctx context.Context) {
	lock := h.lockInBackground()
	defer lock.release()
	for ; len(h.deferred) > 0 && ctx.Err() == nil; lock.yieldIfDue() {
		h.insertDeferredKeys()
	}
}

func (h *writeHistory) isRangeWritten(start, end []byte, snapshot keyspace.Version) bool {
	return h.inline.IsRangeWritten(start, end, snapshot) || h.bulk.IsRangeWritten(start, end, snapshot) || h.isRangeDeferred(start, end, snapshot)
}

// isIndexedRangeWritten is isRangeWritten for a caller that checks many ranges in the same folders.
func (h *writeHistory) isIndexedRangeWritten(start, end []byte, snapshot keyspace.Version) bool {
	return h.inline.IsIndexedRangeWritten(start, end, snapshot) || h.bulk.IsIndexedRangeWritten(start, end, snapshot) || h.isRangeDeferred(start, end, snapshot)
}

func (h *writeHistory) isRangeDeferred(start, end []byte, snapshot keyspace.Version) bool {
	for _, commit := range h.deferred {
		if commit.version > snapshot && commit.searchCursor.hasKeyInRange(start, end) {
			return true
		}
	}
	return false
}

// findWrittenKey returns the index of the first of keys that was written after version, or -1. list holds keys.
func (h *writeHistory) findWrittenKey(list *conflict.KeyList, keys [][]byte, version keyspace.Version) int {
	// As unsigned, -1 is above every index.
	first := min(uint(h.inline.FindWrittenKey(list, version)), uint(h.bulk.FindWrittenKey(list, version)))
	if len(h.deferred) == 0 {
		return int(first)
	}
	for index, key := range keys[:min(first, uint(len(keys)))] {
		if h.successor = append(append(h.successor[:0], key...), 0); h.isRangeDeferred(key, h.successor, version) {
			return index
		}
	}
	return int(first)
}

// trimBelow declares that no later decision has a snapshot below floor.
func (h *writeHistory) trimBelow(floor keyspace.Version) {
	h.floor = max(h.floor, floor)
	h.inline.Trim(floor)
	h.bulk.Trim(floor)
	h.deferred = slices.DeleteFunc(h.deferred, func(commit *deferredCommit) bool { return commit.version <= floor })
}

func (h *writeHistory) getMemoryBytes() int {
	return h.inline.GetMemoryBytes() + h.bulk.GetMemoryBytes()
}

// backgroundLock is exclusive access to a writeHistory, in slices between which Apply can run.
type backgroundLock struct {
	history    *writeHistory
	acquiredAt time.Time
}

func (h *writeHistory) lockInBackground() *backgroundLock {
	lock := &backgroundLock{history: h}
	lock.acquire()
	return lock
}

func (l *backgroundLock) acquire() {
	l.history.backgroundMutex.Lock()
	l.history.mutex.RLock()
	l.acquiredAt = time.Now()
}

func (l *backgroundLock) release() {
	l.history.mutex.RUnlock()
	l.history.backgroundMutex.Unlock()
}

func (l *backgroundLock) yieldIfDue() {
	if time.Since(l.acquiredAt) >= backgroundSliceDuration {
		l.release()
		l.acquire()
	}
}
