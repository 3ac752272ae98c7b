package retention

import (
	"bytes"
	"cmp"
	"math"
	"strings"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard/store"
)

const (
	// A scan alternates between rows and live keys. It collects old values up to these limits at a time.
	maxWindowKeyCount = 64
	maxWindowBytes    = 1 << 20
)

// Reader reads the history of the ranges that a replica holds.
type Reader struct {
	Store store.Reader
	Rows  store.Rows
	Table *Table
	// AppliedVersion is the version at which Store is read. The caller checks the store's floors afterward.
	AppliedVersion keyspace.Version
	NowMs          uint64
	// HistorySnapshot is the version through which erasures apply, or 0 for all.
	HistorySnapshot keyspace.Version
	// PurgeSnapshot is the version through which purges apply to GetEntry and ScanUntil, or 0 for all. It must be at
	// least the store's floors, before and after the read.
	PurgeSnapshot keyspace.Version
}

func (r Reader) findReadCoverage(keyRange keyspace.Range) (coverage, error) {
	return r.Table.findCoverageAtSnapshot(keyRange, r.NowMs, cmp.Or(r.PurgeSnapshot, latestSnapshot))
}

// visitRows calls visit, which is like a store.Visitor, for the selected rows.
func (r Reader) visitRows(selection store.RowSelection, visit func(key string, decoded *row) (resumeAt string)) error {
	var decoded row
	var decodeErr error
	err := r.Rows.ScanRows(selection, func(entry object.Entry) string {
		if decoded, decodeErr = decodeRow(entry); decodeErr != nil {
			return keyspace.MaxBound
		}
		if r.Table.markErasures(entry.Key, &decoded); r.HistorySnapshot != 0 {
			decoded.hideErasuresAbove(r.HistorySnapshot)
		}
		return visit(entry.Key, &decoded)
	})
	return cmp.Or(err, decodeErr)
}

// readRetained calls read, and returns an error unless version is readable in keyRange before and afterward. read
// returns the time of the earliest write above version that it has seen, or math.MaxUint64.
func (r Reader) readRetained(keyRange keyspace.Range, version keyspace.Version, read func() (endTimeMs uint64, err error)) error {
	checkHorizon := func(endTimeMs uint64) error {
		covered, err := r.findReadCoverage(keyRange)
		if err == nil && (version < covered.Version || endTimeMs < covered.TimeMs || r.Table.isReplacedByImport(version)) {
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

// findOldestWrite returns refusal, unless version precedes the history and wrote the oldest retained object of key.
func (r Reader) findOldestWrite(version keyspace.Version, key string, refusal error) (object.Entry, error) {
	entry, next, err := r.findEntry(version, key)
	covered, coverageErr := r.findReadCoverage(GetKeyRange(key))
	if err != nil || coverageErr != nil || entry.GetOriginalVersion() != version || !covered.retainsRow(&next) {
		return object.Entry{}, cmp.Or(err, refusal)
	}
	return entry, next.checkNotErased(key)
}

// resolveLiveEntry returns live as it was at version, and whether it was its key's value then.
func resolveLiveEntry(live object.Entry, version keyspace.Version) (entry object.Entry, isCurrent bool) {
	if live.Version > version {
		live.Version = live.GetOriginalVersion()
	}
	return live, live.Exists() && live.Version <= version
}

// GetEntry returns the state of key at version.
func (r Reader) GetEntry(version keyspace.Version, key string) (entry object.Entry, err error) {
	err = r.readRetained(GetKeyRange(key), version, func() (uint64, error) {
		var next row
		entry, next, err = r.findEntry(version, key)
		return next.timeMs, cmp.Or(err, next.checkNotErased(key))
	})
	if errcode.Has(err, errcode.SnapshotTooOld) {
		return r.findOldestWrite(version, key, err)
	}
	return entry, err
}

// findEntry is GetEntry without a check of the horizon. next has the version and time of the following write, or
// math.MaxUint64 for both.
func (r Reader) findEntry(version keyspace.Version, key string) (entry object.Entry, next row, err error) {
	next, live := row{version: math.MaxUint64, timeMs: math.MaxUint64}, []object.Entry{{Key: key}}
	if err := r.Store.Get(r.AppliedVersion, live); err != nil {
		return entry, next, err
	} else if resolved, isCurrent := resolveLiveEntry(live[0], version); isCurrent {
		return resolved, next, nil
	}
	entry.Key = key
	err = r.visitRows(store.RowSelection{Range: GetKeyRange(key), After: version, Through: r.AppliedVersion}, func(_ string, first *row) string {
		if next.version, next.timeMs = first.version, first.timeMs; first.hasValueAt(version) {
			entry.Version, entry.Descriptor = first.previous.Version, bytes.Clone(first.previous.Descriptor)
			next.flags, next.previous.Version = first.flags, first.previous.Version
		}
		return keyspace.MaxBound
	})
	return entry, next, err
}

// ScanUntil implements store.DeadlineScanner. After an error the caller discards the visited entries.
func (r Reader) ScanUntil(version keyspace.Version, keyRange keyspace.Range, deadline time.Time, visit store.Visitor) (nextStart string, err error) {
	if keyRange == GetKeyRange(keyRange.Start) {
		entry, err := r.GetEntry(version, keyRange.Start)
		if err == nil && entry.Exists() {
			visit(entry)
		}
		return "", err
	}
	err = r.readRetained(keyRange, version, func() (uint64, error) {
		scan := stateScan{Reader: r, version: version, visit: visit, rest: keyRange, endTimeMs: math.MaxUint64}
		err := scan.scanWindows(deadline)
		if !scan.rest.IsEmpty() {
			nextStart = scan.rest.Start
		}
		return scan.endTimeMs, err
	})
	return nextStart, err
}

// stateScan lists the state at version: the live values from before it, and the old values that span it.
type stateScan struct {
	Reader
	version keyspace.Version
	visit   store.Visitor
	// rest has the keys that visit has yet to receive. oldValues are those of its first keys.
	rest      keyspace.Range
	oldValues []oldValue
	// endTimeMs is the result for readRetained.
	endTimeMs uint64
}

// oldValue has an error if its object is erased.
type oldValue struct {
	object.Entry
	err error
}

// scanWindows empties rest, unless deadline passes.
func (s *stateScan) scanWindows(deadline time.Time) (mergeErr error) {
	keyCount, byteCount, isExpired := 0, 0, false
	err := s.visitRows(store.RowSelection{Range: s.rest, After: s.version, Through: s.AppliedVersion}, func(key string, first *row) string {
		if s.endTimeMs = min(s.endTimeMs, first.timeMs); first.hasValueAt(s.version) {
			entry := object.Entry{Key: strings.Clone(key), Version: first.previous.Version, Descriptor: bytes.Clone(first.previous.Descriptor)}
			s.oldValues = append(s.oldValues, oldValue{entry, first.checkNotErased(entry.Key)})
			byteCount += len(first.previous.Descriptor)
		}
		if keyCount++; keyCount < maxWindowKeyCount && byteCount < maxWindowBytes {
			return keyspace.GetSuccessor(key)
		}
		keyCount, byteCount, mergeErr = 0, 0, s.mergeLiveKeys(keyspace.GetSuccessor(key))
		if isExpired = !deadline.IsZero() && time.Now().After(deadline); isExpired || mergeErr != nil {
			return keyspace.MaxBound
		}
		return s.rest.Start
	})
	if err != nil || mergeErr != nil || isExpired || s.rest.IsEmpty() {
		return cmp.Or(err, mergeErr)
	}
	return s.mergeLiveKeys(s.rest.End)
}

// mergeLiveKeys visits the entries of rest below windowEnd, and advances rest.
func (s *stateScan) mergeLiveKeys(windowEnd string) error {
	var erasureErr error
	resumeAt, pending := "", s.oldValues
	visitEntry := func(entry object.Entry) {
		if entry.Key >= resumeAt {
			resumeAt = s.visit(entry)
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
	err := s.Store.Scan(s.AppliedVersion, keyspace.Range{Start: s.rest.Start, End: windowEnd}, func(live object.Entry) string {
		visitOldValuesBelow(live.Key)
		if resolved, isCurrent := resolveLiveEntry(live, s.version); isCurrent {
			visitEntry(resolved)
		}
		if resumeAt > live.Key {
			return resumeAt
		}
		return ""
	})
	visitOldValuesBelow(windowEnd)
	s.rest.Start, s.oldValues = max(resumeAt, windowEnd), s.oldValues[:0]
	return cmp.Or(err, erasureErr)
}
