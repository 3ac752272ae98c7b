package certifier

import (
	"slices"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/ordering/certifier/conflict"
)

// IsUnwrittenSince reports whether the history proves that no commit above version, through at least the snapshot of record,
// has written the write keys that keyMask selects by their indexes. Keys that were absent at version are then absent at
// the snapshot. It runs beside Apply. See journal/absence-checks.md.
func (m *Machine) IsUnwrittenSince(record EncodedRecord, keyMask uint64, version keyspace.Version) bool {
	var keys [][]byte
	record.VisitWriteKeys(func(key []byte) bool {
		if keyMask&1 != 0 {
			keys = append(keys, slices.Clone(key))
		}
		keyMask >>= 1
		return keyMask != 0
	})
	var list conflict.KeyList
	list.Assign(keys)
	history := m.sharedHistory.Load()
	defer history.lockInBackground().release()
	// A version below the last gap may be that of a replica with another history.
	isCovered := version >= history.floor && version >= m.GetWatermarks().LastGapEnd && record.GetSnapshot() <= history.version
	return keyMask == 0 && isCovered && history.findWrittenKey(&list, keys, version) < 0
}
