package retention

import (
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
	"github.com/palisade-docs/quire/internal/data/shard/store"
)

// The value of a row is the time, the flags and the principal; with flagMove, the length of the key's prefix that the move
// replaced and the source's prefix; with flagErasureVersions, the commit versions of its two erasures; and with
// flagPrevious, the age in versions and the descriptor of the replaced value.
const (
	flagDelete = 1 << iota
	flagMove
	flagPrevious
	// flagErased marks the write of the row as erased, and flagPreviousErased that of the replaced value.
	flagErased
	flagPreviousErased
	// flagErasureVersions requires release.ClusterVersion6. No archived row has it.
	flagErasureVersions
	knownFlags = 1<<iota - 1
)

// ordinaryKeys excludes the hidden keys, which have no history.
var ordinaryKeys = keyspace.NewPrefixRange("")

// GetKeyRange returns the range that has only key.
func GetKeyRange(key string) keyspace.Range {
	return keyspace.Range{Start: key, End: keyspace.GetSuccessor(key)}
}

// row is a decoded row. Its slices alias the entry.
type row struct {
	version                keyspace.Version
	timeMs                 uint64
	flags                  byte
	principal              []byte
	destinationPrefixBytes int
	sourcePrefix           []byte
	// previous has no key, and its original version.
	previous object.Entry
	// These are the commits that set flagErased and flagPreviousErased. An erasure with version 0 precedes every snapshot.
	erasureVersion, previousErasureVersion keyspace.Version
}

func decodeRow(entry object.Entry) (row, error) {
	reader := codec.NewReader(entry.Descriptor)
	decoded := row{version: entry.Version, timeMs: reader.ReadUvarint(), flags: reader.ReadUint8(), principal: reader.ReadBytes()}
	if decoded.flags&flagMove != 0 {
		decoded.destinationPrefixBytes, decoded.sourcePrefix = int(min(reader.ReadUvarint(), keyspace.MaxKeyBytes+1)), reader.ReadBytes()
	}
	if decoded.flags&flagErasureVersions != 0 {
		decoded.erasureVersion, decoded.previousErasureVersion = reader.ReadUvarint(), reader.ReadUvarint()
	}
	if decoded.flags&flagPrevious != 0 {
		decoded.previous.Version = entry.Version - reader.ReadUvarint()
		decoded.previous.Descriptor = reader.GetRemaining()
	}
	if reader.Err() != nil || decoded.flags > knownFlags || decoded.destinationPrefixBytes > len(entry.Key) {
		return row{}, fmt.Errorf("%w: the history row of key %q at version %d is malformed", store.ErrCorrupt, entry.Key, entry.Version)
	}
	return decoded, nil
}

func (r *row) appendValue(buffer []byte) []byte {
	buffer = codec.AppendBytes(append(binary.AppendUvarint(buffer, r.timeMs), r.flags), r.principal)
	if r.flags&flagMove != 0 {
		buffer = codec.AppendBytes(binary.AppendUvarint(buffer, uint64(r.destinationPrefixBytes)), r.sourcePrefix)
	}
	if r.flags&flagErasureVersions != 0 {
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, r.erasureVersion), r.previousErasureVersion)
	}
	if r.flags&flagPrevious != 0 {
		buffer = append(binary.AppendUvarint(buffer, r.version-r.previous.Version), r.previous.Descriptor...)
	}
	return buffer
}

// ListReplacedValues returns the value that each of rows replaced, without its key.
func ListReplacedValues(rows []object.Entry) (values []object.Entry, err error) {
	for _, entry := range rows {
		decoded, err := decodeRow(entry)
		if err != nil {
			return nil, err
		}
		values = append(values, decoded.previous)
	}
	return values, nil
}

// hasValueAt reports whether r.previous is the value that its key had at version.
func (r *row) hasValueAt(version keyspace.Version) bool {
	return r.previous.Exists() && r.previous.Version <= version && version < r.version
}

// isRecreation reports whether the commit moved the previous object away, and gave key a new one.
func (r *row) isRecreation(key string) bool {
	return r.flags&flagMove != 0 && string(r.sourcePrefix) == key[:r.destinationPrefixBytes]
}

func (r *row) getMoveSource(key string) string {
	if r.flags&flagMove == 0 || r.isRecreation(key) {
		return ""
	}
	return string(r.sourcePrefix) + key[r.destinationPrefixBytes:]
}

func (r *row) buildEvent(key string) *retentionpb.Event {
	return &retentionpb.Event{
		Key: key, Version: r.version, TimeMs: r.timeMs, Principal: string(r.principal),
		IsDelete: r.flags&flagDelete != 0, MovedFrom: r.getMoveSource(key), WasPresent: r.previous.Exists() && !r.isRecreation(key),
		IsErased: r.flags&flagErased != 0, WasVisible: r.isErasedMarker(),
	}
}

// rowEncoder implements store.RowEncoder.
type rowEncoder struct {
	table *Table
	// The other fields describe the commit at version, to which a retention of prefix applies.
	version   keyspace.Version
	moves     object.Moves
	principal []byte
	prefix    string
}

// NewRowEncoder returns an encoder that derives a row for each write under a retention of t.
func (t *Table) NewRowEncoder() store.RowEncoder { return &rowEncoder{table: t} }

func (e *rowEncoder) IsEnabled() bool { return e.table.HasRules() }

func (e *rowEncoder) AppendRow(buffer []byte, commit *object.Commit, mutation object.Mutation, previous object.Entry) []byte {
	if !e.isRecorded(commit, mutation.Key, mutation.IsDelete() && !previous.Exists()) {
		return buffer
	}
	derived := row{version: commit.Version, timeMs: commit.TimeMs, principal: e.principal, previous: previous}
	if mutation.IsDelete() {
		derived.flags = flagDelete
	} else if sourcePrefix, destinationPrefixBytes, isMove := e.moves.FindSource(mutation.Key); isMove {
		derived.flags, derived.sourcePrefix, derived.destinationPrefixBytes = flagMove, []byte(sourcePrefix), destinationPrefixBytes
	}
	if previous.Exists() {
		derived.flags, derived.previous.Version = derived.flags|flagPrevious, previous.GetOriginalVersion()
	}
	return derived.appendValue(buffer)
}

// isRecorded also decodes the fields of commit, if it has a row.
func (e *rowEncoder) isRecorded(commit *object.Commit, key string, isDeleteOfAbsentKey bool) bool {
	if key >= ordinaryKeys.End || keyspace.IsRestoreKey(key) {
		return false
	} else if e.version == commit.Version && !isDeleteOfAbsentKey && strings.HasPrefix(key, e.prefix) {
		return true
	}
	prefix, isRecorded := e.table.findRecordedPrefix(key, commit.Version, isDeleteOfAbsentKey)
	if !isRecorded {
		return false
	} else if _, isImport := commit.Fields.Find(object.TagArchive); isImport {
		return false
	}
	if e.prefix = prefix; e.version != commit.Version {
		e.version, e.moves = commit.Version, commit.DecodeMoves(e.moves[:0])
		e.principal, _ = commit.Fields.Find(object.TagPrincipal)
	}
	return true
}
