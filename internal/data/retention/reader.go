package retention

import (
	"bytes"
	"cmp"
	"math"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard/store"
)

const (
	// A scan alternates between rows and live keys. It collects old values up to these limits at a time.
	maxWindowValueCount = 64
	maxWindowBytes      = 1 << 20
	maxWindowRowCount   = 2048
	// maxSteppedRowCount is the number of rows of one key after which a seek is cheaper than further steps.
	maxSteppedRowCount = 32
)

// Reader reads the history of the ranges that a replica holds.
type Reader struct {
	Store store.Reader
	Table *Table
	// AppliedVersion is the version at which Store is read. The caller checks the store's floors afterward.
	AppliedVersion keyspace.Version
	NowMs          uint64
}

// visitRows calls visit, which is like a store.Visitor, for the rows of rowRange.
func (r Reader) visitRows(rowRange keyspace.Range, visit func(rowKey string, decoded *row) (resumeAt string)) error {
	var decoded row
	var decodeErr error
	err := r.Store.Scan(r.AppliedVersion, rowRange, func(entry object.Entry) string {
		if decoded, decodeErr = decodeRow(entry); decodeErr != nil {
			return keyspace.MaxBound
		}
		r.Table.markErasures(entry.Key, &decoded)
		return visit(entry.Key, &decoded)
	})
	return cmp.Or(err, decodeErr)
}

// readRetained calls read, and returns an error unless version is readable in keyRange before and afterward. read
// returns the time of the earliest write above version that it has seen, or math.MaxUint64.
func (r Reader) readRetained(keyRange keyspace.Range, version keyspace.Version, read func() (endTimeMs uint64, err error)) error {
	checkHorizon := func(endTimeMs uint64) error {
		covered, err := r.Table.findCoverage(keyRange, r.NowMs)
		if err == nil && (version < covered.Version || endTimeMs < covered.TimeMs) {
			return covered.newVersionError(version)
		}
		return err
	}
	if err := checkHorizon(math.MaxUint64); err != nil {
		return err
	}
	endTimeMs, err := read()
	if err != nil {
		return err
	}
	return checkHorizon(endTimeMs)
}

// GetEntry returns the state of key at version.
func (r Reader) GetEntry(version keyspace.Version, key string) (entry object.Entry, err error) {
	err = r.readRetained(GetKeyRange(key), version, func() (uint64, error) {
		var next row
		entry, next, err = r.findEntry(version, key)
		return next.timeMs, cmp.Or(err, next.checkNotErased(key))
	})
	return entry, err
}

// findEntry is GetEntry without a check of the horizon. next has the version and time of the following write, or
// math.MaxUint64 for both.
func (r Reader) findEntry(version keyspace.Version, key string) (entry object.Entry, next row, err error) {
	next, live := row{version: math.MaxUint64, timeMs: math.MaxUint64}, []object.Entry{{Key: key}}
	if err := r.Store.Get(r.AppliedVersion, live); err != nil || live[0].Exists() && live[0].Version <= version {
		return live[0], next, err
	}
	entry.Key = key
	err = r.visitRows(getVersionRange(key, version, r.AppliedVersion), func(_ string, first *row) string {
		if next.version, next.timeMs = first.version, first.timeMs; first.hasValueAt(version) {
			entry.Version, entry.Descriptor, next.flags = first.previous.Version, bytes.Clone(first.previous.Descriptor), first.flags
		}
		return keyspace.MaxBound
	})
	return entry, next, err
}

// ScanUntil implements store.DeadlineScanner. After an error the caller discards the visited entries.
func (r Reader) ScanUntil(version keyspace.Version, keyRange keyspace.Range, deadline time.Time, visit store.Visitor) (nextStart string, err error) {
	err = r.readRetained(keyRange, version, func() (uint64, error) {
		scan := stateScan{Reader: r, version: version, endTimeMs: math.MaxUint64}
		for rest := keyRange; !rest.IsEmpty() && nextStart == ""; {
			windowEnd, err := scan.collectOldValues(rest)
			if err != nil {
				return 0, err
			}
			if rest.Start, err = scan.mergeLiveKeys(keyspace.Range{Start: rest.Start, End: windowEnd}, visit); err != nil {
				return 0, err
			}
			if !rest.IsEmpty() && !deadline.IsZero() && time.Now().After(deadline) {
				nextStart = rest.Start
			}
		}
		return scan.endTimeMs, nil
	})
	return nextStart, err
}

// keyRun counts the consecutive rows of one key.
type keyRun struct {
	encodedKey []byte
	rowCount   int
}

func (k *keyRun) addRow(rowKey string) (isNewKey bool) {
	encodedKey := rowKey[:len(rowKey)-rowSuffixBytes]
	if isNewKey = encodedKey != string(k.encodedKey); isNewKey {
		k.encodedKey, k.rowCount = append(k.encodedKey[:0], encodedKey...), 0
	}
	k.rowCount++
	return isNewKey
}

// stateScan lists the state at version: the live values from before it, and the old values that span it.
type stateScan struct {
	Reader
	version keyspace.Version
	// endTimeMs is the result for readRetained.
	endTimeMs uint64
	oldValues []oldValue
}

// oldValue has an error if its object is erased.
type oldValue struct {
	object.Entry
	err error
}

// collectOldValues sets oldValues to those of the keys of keyRange below windowEnd.
func (s *stateScan) collectOldValues(keyRange keyspace.Range) (windowEnd string, err error) {
	var run keyRun
	rowCount, byteCount := 0, 0
	s.oldValues, windowEnd = s.oldValues[:0], keyRange.End
	err = s.visitRows(GetRowRange(keyRange), func(rowKey string, next *row) string {
		if rowCount++; run.addRow(rowKey) && (len(s.oldValues) >= maxWindowValueCount || byteCount >= maxWindowBytes || rowCount > maxWindowRowCount) {
			windowEnd = DecodeRowKey(rowKey)
			return keyspace.MaxBound
		}
		if next.version > s.version {
			s.endTimeMs = min(s.endTimeMs, next.timeMs)
		}
		if next.hasValueAt(s.version) {
			entry := object.Entry{Key: DecodeRowKey(rowKey), Version: next.previous.Version, Descriptor: bytes.Clone(next.previous.Descriptor)}
			s.oldValues = append(s.oldValues, oldValue{entry, next.checkNotErased(entry.Key)})
			byteCount += len(next.previous.Descriptor)
		}
		switch {
		case run.rowCount < maxSteppedRowCount:
			return ""
		case next.version <= s.version:
			return replaceRowVersion(rowKey, s.version+1)
		}
		return replaceRowVersion(rowKey, math.MaxUint64)
	})
	return windowEnd, err
}

// mergeLiveKeys visits the entries of window, and returns the bound at which the scan continues.
func (s *stateScan) mergeLiveKeys(window keyspace.Range, visit store.Visitor) (nextStart string, err error) {
	var erasureErr error
	resumeAt, pending := "", s.oldValues
	visitEntry := func(entry object.Entry) {
		if entry.Key >= resumeAt {
			resumeAt = visit(entry)
		}
	}
	visitOldValuesBelow := func(bound string) {
		for ; len(pending) > 0 && pending[0].Key < bound; pending = pending[1:] {
			if pending[0].err != nil && pending[0].Key >= resumeAt {
				erasureErr, resumeAt = pending[0].err, keyspace.MaxBound
			}
			visitEntry(pending[0].Entry)
		}
	}
	err = s.Store.Scan(s.AppliedVersion, window, func(live object.Entry) string {
		if visitOldValuesBelow(live.Key); live.Version <= s.version {
			visitEntry(live)
		}
		if resumeAt > live.Key {
			return resumeAt
		}
		return ""
	})
	visitOldValuesBelow(window.End)
	return max(resumeAt, window.End), cmp.Or(err, erasureErr)
}
