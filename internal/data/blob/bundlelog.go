package blob

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/storage/disk"
	"github.com/palisade-docs/quire/internal/storage/wal"
)

// GetBundleLogDirectory returns the directory of the bundle log of the Holder in directory.
func GetBundleLogDirectory(fs vfs.FS, directory string) string {
	return fs.PathJoin(directory, "batches")
}

// BundleLog is a Holder's log of batches, for a change journal that refers to its records.
type BundleLog struct {
	*wal.Log
	store *batchStore
}

// GetBundleLog returns the log of batches. It is valid until Close.
func (h *Holder) GetBundleLog() BundleLog { return BundleLog{h.batches.log, h.batches} }

// IsShareable reports whether records may be retained for the journal. A sole copy needs the journal as its second one,
// and a full disk needs the space that the bundle floor frees.
func (l BundleLog) IsShareable() bool {
	return !mayHoldSoleCopy(l.store.env) && disk.GetSpaceLevel(l.store.env.Disk.GetUsage()) == disk.SpaceAvailable
}

// LocateBatch returns the synced record of a batch, and the memory that OpenBatchRecord needs for it, the record included.
func (l BundleLog) LocateBatch(ref object.BatchRef) (position wal.Position, memoryBytes int, isStored bool) {
	l.store.mutex.Lock()
	defer l.store.mutex.Unlock()
	entry, isStored := l.store.entries[ref]
	return entry.position, int(entry.position.Length) + int(entry.decompressedBytes), isStored
}

// OpenBatchRecord returns the bundles in a record of the bundle log by index, or none if it is malformed.
func OpenBatchRecord(record []byte) []OpenedBundle {
	_, item, _ := decodeRecord(record)
	return openBundles(item.GetData())
}
