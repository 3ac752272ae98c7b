package retention

import (
	"slices"
	"strings"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard/store"
)

const rowWindowBytes = 4 << 10

// rowWindow is a store.Rows that reads ahead, so that the scans of adjacent keys share one seek.
type rowWindow struct {
	store.Rows
	through keyspace.Version
	// rows has all rows of keyRange. It ends with some of the next key that has any, which is keyRange.End.
	keyRange keyspace.Range
	rows     []object.Entry
}

// findFirstKey returns the first key of rest that has a row, or else rest.End. Between calls, only rest.Start changes, and it rises.
func (w *rowWindow) findFirstKey(rest keyspace.Range) (string, error) {
	for len(w.rows) > 0 && w.rows[0].Key < rest.Start {
		w.rows = w.rows[1:]
	}
	if w.keyRange.Start = rest.Start; w.keyRange.IsEmpty() {
		w.keyRange, w.rows = rest, nil
		byteCount := 0
		err := w.Rows.ScanRows(store.RowSelection{Range: rest, Through: w.through}, func(entry object.Entry) string {
			entry.Key, entry.Descriptor = strings.Clone(entry.Key), slices.Clone(entry.Descriptor)
			if w.rows, byteCount = append(w.rows, entry), byteCount+store.GetEntryBytes(entry); byteCount < rowWindowBytes {
				return ""
			}
			w.keyRange.End = entry.Key
			return keyspace.MaxBound
		})
		if err != nil {
			return "", err
		}
	}
	if len(w.rows) == 0 {
		return rest.End, nil
	}
	return w.rows[0].Key, nil
}

// ScanRows implements store.Rows.
func (w *rowWindow) ScanRows(selection store.RowSelection, visit store.Visitor) error {
	if !w.keyRange.Covers(selection.Range) || selection.Through > w.through || selection.StartAfter != 0 {
		return w.Rows.ScanRows(selection, visit)
	}
	for _, entry := range w.rows {
		if selection.Range.Contains(entry.Key) && entry.Version > selection.After && entry.Version <= selection.Through {
			selection.Range.Start = max(selection.Range.Start, visit(entry))
		}
	}
	return nil
}
