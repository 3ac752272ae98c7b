package store

import (
	"slices"
	"strings"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard/versionmap"
)

// A row is an object.Entry that describes the write of its key at its version. Its value, in Descriptor,
// starts with the time of that write as a uvarint.

// RowSelection selects the rows of Range with versions in (After, Through].
type RowSelection struct {
	Range          keyspace.Range
	After, Through keyspace.Version
	// StartAfter also omits the rows of the key Range.Start at or below it.
	StartAfter keyspace.Version
	// VerifiesIndexes also checks the stored bytes that only FindFirstVersion reads.
	VerifiesIndexes bool
}

// Rows is the set of a store's rows. Its checkpoints include them. AddRows and EraseRows are Writer methods.
type Rows interface {
	// ScanRows visits rows in the order of their keys and versions. visit may block, and may call the store.
	ScanRows(selection RowSelection, visit Visitor) error
	// FindFirstVersion returns the lowest version of the rows of keyRange whose time is above timeMs, or math.MaxUint64.
	FindFirstVersion(keyRange keyspace.Range, timeMs uint64) (keyspace.Version, error)
	// SumWeights sums Config.GetRowWeight over the rows of keyRange with a version in (after, through] and a time of at least minTimeMs.
	SumWeights(keyRange keyspace.Range, after, through keyspace.Version, minTimeMs uint64) (uint64, error)
	// EstimateRows is Reader.EstimateRange for rows. It reads no file.
	EstimateRows(keyRange keyspace.Range) (byteCount uint64, splitKey string)
	// MeasureUsage returns the memory of the rows and their indexes, and the size of their files.
	MeasureUsage() (memoryBytes, diskBytes int64)
	// AddRows copies rows, which may be in any order. Each replaces a row of its key and version, whose time it must keep.
	AddRows(rows []object.Entry) error
	// EraseRows removes the present rows of each key that are at or below its version in through.
	EraseRows(through versionmap.Map)
}

// RowEncoder derives rows. One goroutine uses it at a time.
type RowEncoder interface {
	// IsEnabled reports whether any write may have a row.
	IsEnabled() bool
	// AppendRow appends the value of the row for a mutation of commit, which replaces previous, or nothing if there is none.
	AppendRow(buffer []byte, commit *object.Commit, mutation object.Mutation, previous object.Entry) []byte
}

// RowStore is a Store whose Apply also adds the rows of Config.NewRowEncoder.
type RowStore interface {
	Store
	// RetireFiles makes the following checkpoints move the live data out of all existing files, and delete those. It
	// returns about the size of that data, and does not run concurrently with a checkpoint or Reset.
	RetireFiles() (liveBytes int64, areRemoved func() bool, err error)
	// TrackHistory returns a function that reports whether all old values that exist now have been reclaimed.
	TrackHistory() (isReclaimed func() bool)
	// RecomputeBounds removes the parts of deleted keys from the index of the store, in one step from the key start. It returns
	// the start of the next step, which is keyspace.MaxBound after the last, and the bytes that it has read.
	RecomputeBounds(start string) (nextStart string, byteCount int, err error)
	// HasSkippedWrites reports whether damage has delayed a write in keyRange, whose row is then missing.
	HasSkippedWrites(keyRange keyspace.Range) bool
}

// ExportState returns the first entries of keyRange at version, which end after the one that reaches maxBytes.
func ExportState(source Reader, keyRange keyspace.Range, version keyspace.Version, maxBytes int) (entries []object.Entry, isDone bool, err error) {
	return collectEntries(func(visit Visitor) error { return source.Scan(version, keyRange, visit) }, maxBytes)
}

// ExportRows is Reader.Export for rows, whose versions ascend.
func ExportRows(source Rows, keyRange keyspace.Range, through keyspace.Version, after Cursor, maxBytes int) (rows []object.Entry, isDone bool, err error) {
	selection := RowSelection{Range: keyRange, Through: through, VerifiesIndexes: true}
	if after.Key >= keyRange.Start {
		selection.Range.Start, selection.StartAfter = after.Key, after.Version
	}
	return collectEntries(func(visit Visitor) error { return source.ScanRows(selection, visit) }, maxBytes)
}

func collectEntries(scan func(Visitor) error, maxBytes int) (entries []object.Entry, isDone bool, err error) {
	maxBytes = max(maxBytes, 1)
	err = scan(func(entry object.Entry) string {
		entries = append(entries, object.Entry{Key: strings.Clone(entry.Key), Version: entry.Version, Descriptor: slices.Clone(entry.Descriptor)})
		if maxBytes -= GetEntryBytes(entry); maxBytes <= 0 {
			return keyspace.MaxBound
		}
		return ""
	})
	return entries, maxBytes > 0 && err == nil, err
}
