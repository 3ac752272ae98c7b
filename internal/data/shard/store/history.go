package store

import (
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
)

// OldValue is a descriptor that its key had in the versions [Version, End).
type OldValue struct {
	object.Entry
	End keyspace.Version
}

// HistoryCursor is a position in an export of old values. The zero value is the start. It is valid only in the process that returned it.
type HistoryCursor struct{ Position, End uint64 }

// HistoryPage is a result of ExportHistory.
type HistoryPage struct {
	// Values are in the order of their keys.
	Values []OldValue
	Next   HistoryCursor
	IsDone bool
	// ScannedBytes also counts the old values of other ranges.
	ScannedBytes int
}

// HistoryStore is a Store that transfers its old values apart from the current ones, in the order in which they are stored.
type HistoryStore interface {
	// ExportHistory returns about maxBytes of the old values in ranges that end above their floor and at or below through. Its pages
	// may repeat a value, and omit none that ends above the floor after the last page. The store has applied through at the first
	// call, and drops no part of ranges until the last. It may run concurrently with every method except Close.
	ExportHistory(ranges keyspace.RangeSet, through keyspace.Version, cursor HistoryCursor, maxBytes int) (HistoryPage, error)
	// ImportHistory is a Writer method. It adds a part of the Values of one page. The floors of their range are 0, and Import
	// has written all its entries at the version of that export.
	ImportHistory(values []OldValue) error
}
