package store

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard/versionmap"
	"github.com/palisade-docs/quire/internal/storage/disk"
)

// ErrCorrupt is wrapped by every error that damaged or missing stored data causes.
var ErrCorrupt = errors.New("shard store is corrupt")

// Config holds what every implementation needs to open a store.
type Config struct {
	FS        vfs.FS
	Directory string
	// Disk, if set, lets Get, Scan and Export fail with disk.ErrStalled instead of waiting for it.
	Disk   *disk.Guard
	Logger *slog.Logger
	// MinDeferredBytes is the size of the old versions below which no checkpoint of a DeferringStore is
	// deferred. The store writes them as they arise then, instead of in one burst for each checkpoint.
	MinDeferredBytes int64
	// NewRowEncoder, if set, is called by a RowStore once for each of its goroutines.
	NewRowEncoder func() RowEncoder
	// GetRowWeight may be nil. Files store sums of its results, so it must be the same at each start.
	GetRowWeight func(row object.Entry) uint64
	// OnCorruption reports damage that background work found. It must not block.
	OnCorruption func(error)
	// OnFatal reports a background write or sync that failed.
	OnFatal func(error)
}

// OpenFunc opens the store in config.Directory, or creates an empty one.
type OpenFunc func(config Config) (Store, error)

// Cursor is a position in the export order: keys ascending, and each key's versions descending.
// The zero value is the start.
type Cursor struct {
	Key string
	// Version is the last exported version of Key.
	Version keyspace.Version
}

// Visitor receives the entries of a scan. The key and descriptor of entry are valid only during the
// call. It returns "" to continue, or a bound above entry.Key at which the scan resumes.
// keyspace.MaxBound ends the scan.
type Visitor func(entry object.Entry) (resumeAt string)

// Reader is the part of a Store that is safe to call concurrently with every method except Close.
// Callers must not modify the returned descriptors.
type Reader interface {
	// Get sets Version and Descriptor of each entry to the state of its Key at version. Both are
	// zero for an absent key.
	Get(version keyspace.Version, entries []object.Entry) error
	// Scan visits the keys of keyRange that exist at version, in ascending order. visit must not
	// block or call the store.
	Scan(version keyspace.Version, keyRange keyspace.Range, visit Visitor) error
	// Export returns the next writes after the cursor in keyRange, among those at or below through
	// that a read at or above the floor may need. A delete has an empty descriptor. The page ends
	// after the entry that reaches maxBytes. through must be at or above the floor.
	Export(keyRange keyspace.Range, through keyspace.Version, after Cursor, maxBytes int) (entries []object.Entry, isDone bool, err error)
	// EstimateRange returns the approximate size of keyRange, and a key above keyRange.Start that
	// divides it about evenly, or "" if there is none.
	EstimateRange(keyRange keyspace.Range) (byteCount uint64, splitKey string, err error)
}

// DeadlineScanner is a Reader whose scan can also end among keys that do not exist at its version.
type DeadlineScanner interface {
	// ScanUntil is Scan that stops soon after deadline, unless that is zero. nextStart is then the start of
	// the rest of keyRange, above keyRange.Start. It is "" if the scan ended otherwise.
	ScanUntil(version keyspace.Version, keyRange keyspace.Range, deadline time.Time, visit Visitor) (nextStart string, err error)
}

// Writer is the part of a Store whose calls the caller serializes.
type Writer interface {
	// Apply writes commits, which are in ascending order and above all earlier ones of this
	// process. It may retain them.
	Apply(commits []object.Commit) error
	// Import writes the next entries of an Export through the given version. Their range has been
	// dropped, and since then has received only the earlier entries and commits above through.
	// Two exports are interleaved only if each has one entry for a key. After ErrCorrupt, the caller drops the range of entries.
	Import(through keyspace.Version, entries []object.Entry) error
	// DropRange removes every version in keyRange and resets its floors to 0.
	DropRange(keyRange keyspace.Range) error
	// RaiseFloors raises the floor of each key to its version in floors, if that is higher.
	RaiseFloors(floors versionmap.Map) error
	// GetFloors returns the floors. They survive a crash together with the reclamation they permit.
	GetFloors() versionmap.Map
	// BeginCheckpoint starts to make metadata and all earlier writes durable, atomically. Writes
	// may continue meanwhile. The caller calls wait before the next BeginCheckpoint or Reset.
	BeginCheckpoint(metadata []byte) (wait func(context.Context) error, err error)
	// ReadMetadata returns the metadata of the last checkpoint, or nil if there is none.
	ReadMetadata() ([]byte, error)
	// Reset durably removes all data, floors and metadata, even if they are corrupt.
	Reset() error
}

// CheckpointNeed tells how much a store gains from a checkpoint, apart from a shorter replay.
type CheckpointNeed int

const (
	// CheckpointUnneeded means that a checkpoint would free no space.
	CheckpointUnneeded CheckpointNeed = iota
	// CheckpointUseful asks for the next periodic checkpoint even if no commit is applied.
	CheckpointUseful
	// CheckpointUrgent asks for a checkpoint now, because garbage accumulates quickly.
	CheckpointUrgent
)

// Store is a versioned map from keys to descriptors.
type Store interface {
	Reader
	Writer
	// Reclaim does a bounded amount of work to remove the versions that no read at or above the
	// floor needs, and reports whether more is due. Commits through appliedVersion will not be
	// applied again. One Reclaim may run concurrently with all other methods except Close.
	Reclaim(appliedVersion keyspace.Version) (hasMore bool, err error)
	// GetCheckpointNeed may be called concurrently with all other methods except Close.
	GetCheckpointNeed() CheckpointNeed
	// GetRows returns nil unless the store is a RowStore or wraps one, which a replica requires.
	GetRows() Rows
	// Close releases the store without a checkpoint.
	Close() error
}

// GetEntryBytes returns the size by which entry counts toward a byte limit.
func GetEntryBytes(entry object.Entry) int { return len(entry.Key) + len(entry.Descriptor) }

// HasPut reports whether any of mutations is not a delete.
func HasPut(mutations []object.Mutation) bool {
	return slices.ContainsFunc(mutations, func(mutation object.Mutation) bool { return !mutation.IsDelete() })
}
