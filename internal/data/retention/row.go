package retention

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
	"github.com/palisade-docs/quire/internal/data/shard/store"
)

// The key of a row is store.RowPrefix, the written key with 1 added to each byte, a zero byte, and the big-endian
// version. UTF-8 has no byte that overflows, so rows sort by key and then by version, even if a key contains zeros.
//
// The value is the flags, the time and the principal; with flagMove, the length of the key's prefix that the move
// replaced and the source's prefix; and with flagPrevious, the age in versions and the descriptor of the replaced value.
const (
	rowSuffixBytes = 1 + 8
	// MaxRowKeyBytes bounds the keys of a shard store.
	MaxRowKeyBytes = len(store.RowPrefix) + keyspace.MaxKeyBytes + rowSuffixBytes
)

const (
	flagDelete = 1 << iota
	flagMove
	flagPrevious
	// flagErased marks the write of the row as erased, and flagPreviousErased that of the replaced value.
	flagErased
	flagPreviousErased
	knownFlags = 1<<iota - 1
)

// ordinaryKeys excludes the hidden keys, which have no history.
var ordinaryKeys = keyspace.NewPrefixRange("")

// GetLiveRange returns the part of the store that has the current and recent values of keyRange.
func GetLiveRange(keyRange keyspace.Range) keyspace.Range {
	return keyRange.Intersect(keyspace.Range{End: store.RowPrefix})
}

// GetRowRange returns the part of the store that has the rows of keyRange.
func GetRowRange(keyRange keyspace.Range) keyspace.Range {
	return keyspace.Range{Start: string(appendRowBound(nil, keyRange.Start)), End: string(appendRowBound(nil, keyRange.End))}
}

// ListStoredRanges returns the live range and the row range of keyRange.
func ListStoredRanges(keyRange keyspace.Range) [2]keyspace.Range {
	return [...]keyspace.Range{GetLiveRange(keyRange), GetRowRange(keyRange)}
}

// EstimateRange is source.EstimateRange for keyRange with its rows. The larger of the two parts gives the split key.
func EstimateRange(source store.Reader, keyRange keyspace.Range) (byteCount uint64, splitKey string, err error) {
	byteCount, splitKey, err = source.EstimateRange(GetLiveRange(keyRange))
	rowBytes, rowKey, rowErr := source.EstimateRange(GetRowRange(keyRange))
	if rowBytes > byteCount && rowKey != "" && DecodeRowKey(rowKey) > keyRange.Start {
		splitKey = DecodeRowKey(rowKey)
	}
	return byteCount + rowBytes, splitKey, cmp.Or(err, rowErr)
}

// GetKeyRange returns the range that has only key.
func GetKeyRange(key string) keyspace.Range {
	return keyspace.Range{Start: key, End: keyspace.GetSuccessor(key)}
}

// appendRowBound appends the bound that separates the rows of the keys below bound from the others.
func appendRowBound(buffer []byte, bound string) []byte {
	buffer = append(append(buffer, store.RowPrefix...), bound...)
	shifted := buffer[len(buffer)-len(bound):]
	for index, value := range shifted {
		if value >= math.MaxUint8-1 {
			// No ordinary key has this byte, so the rest of bound separates none.
			return append(buffer[:len(buffer)-len(bound)+index], math.MaxUint8)
		}
		shifted[index] = value + 1
	}
	return buffer
}

func appendRowKey(buffer []byte, key string, version keyspace.Version) []byte {
	return binary.BigEndian.AppendUint64(append(appendRowBound(buffer, key), 0), version)
}

// getVersionRange returns the range of the rows of key with versions in (after, through].
func getVersionRange(key string, after, through keyspace.Version) keyspace.Range {
	return keyspace.Range{Start: string(appendRowKey(nil, key, after+1)), End: string(appendRowKey(nil, key, through+1))}
}

// replaceRowVersion returns the key of the row at version for the same written key as rowKey.
func replaceRowVersion(rowKey string, version keyspace.Version) string {
	return string(binary.BigEndian.AppendUint64([]byte(rowKey[:len(rowKey)-8]), version))
}

// DecodeRowKey returns the key whose write the row at rowKey describes.
func DecodeRowKey(rowKey string) string {
	key := []byte(rowKey[len(store.RowPrefix) : len(rowKey)-rowSuffixBytes])
	for index := range key {
		key[index]--
	}
	return string(key)
}

// row is a decoded row. Its slices alias the entry.
type row struct {
	version                keyspace.Version
	timeMs                 uint64
	flags                  byte
	principal              []byte
	destinationPrefixBytes int
	sourcePrefix           []byte
	// previous has no key.
	previous object.Entry
}

func decodeRow(entry object.Entry) (row, error) {
	reader := codec.NewReader(entry.Descriptor)
	decoded := row{version: entry.Version, flags: reader.ReadUint8(), timeMs: reader.ReadUvarint(), principal: reader.ReadBytes()}
	if decoded.flags&flagMove != 0 {
		decoded.destinationPrefixBytes, decoded.sourcePrefix = int(min(reader.ReadUvarint(), keyspace.MaxKeyBytes+1)), reader.ReadBytes()
	}
	if decoded.flags&flagPrevious != 0 {
		decoded.previous.Version = entry.Version - reader.ReadUvarint()
		decoded.previous.Descriptor = reader.GetRemaining()
	}
	if reader.Err() != nil || decoded.flags > knownFlags || decoded.destinationPrefixBytes > len(entry.Key)-len(store.RowPrefix)-rowSuffixBytes {
		return row{}, fmt.Errorf("%w: the history row %q is malformed", store.ErrCorrupt, entry.Key)
	}
	return decoded, nil
}

// GetStoredDescriptor returns the descriptor, if any, in an entry of a live range or of a row range.
func GetStoredDescriptor(entry object.Entry) ([]byte, error) {
	if entry.Key < store.RowPrefix {
		return entry.Descriptor, nil
	}
	decoded, err := decodeRow(entry)
	return decoded.previous.Descriptor, err
}

// hasValueAt reports whether r.previous is the value that its key had at version.
func (r *row) hasValueAt(version keyspace.Version) bool {
	return r.previous.Exists() && r.previous.Version <= version && version < r.version
}

func (r *row) getMoveSource(key string) string {
	if r.flags&flagMove == 0 {
		return ""
	}
	return string(r.sourcePrefix) + key[r.destinationPrefixBytes:]
}

func (r *row) buildEvent(key string) *retentionpb.Event {
	return &retentionpb.Event{
		Key: key, Version: r.version, TimeMs: r.timeMs, Principal: string(r.principal),
		IsDelete: r.flags&flagDelete != 0, MovedFrom: r.getMoveSource(key), WasPresent: r.previous.Exists(), IsErased: r.flags&flagErased != 0,
	}
}

// rowEncoder implements store.RowEncoder.
type rowEncoder struct {
	table *Table
	// moves are those of the commit at movesVersion.
	moves        object.Moves
	movesVersion keyspace.Version
}

// NewRowEncoder returns an encoder that derives a row for each write under a retention of t.
func (t *Table) NewRowEncoder() store.RowEncoder { return &rowEncoder{table: t} }

func (e *rowEncoder) IsEnabled() bool { return e.table.HasRules() }

func (e *rowEncoder) AppendRow(buffer []byte, commit *object.Commit, mutation object.Mutation, previous object.Entry) (extended []byte, keyBytes int) {
	if !e.table.isRecorded(mutation.Key, commit.Version, mutation.IsDelete() && !previous.Exists()) {
		return buffer, 0
	}
	if e.movesVersion != commit.Version {
		e.moves, e.movesVersion = commit.DecodeMoves(e.moves[:0]), commit.Version
	}
	extended = appendRowKey(buffer, mutation.Key, commit.Version)
	flagsOffset := len(extended)
	principal, _ := commit.Fields.Find(object.TagPrincipal)
	extended = codec.AppendBytes(binary.AppendUvarint(append(extended, 0), commit.TimeMs), principal)
	if mutation.IsDelete() {
		extended[flagsOffset] |= flagDelete
	} else if sourcePrefix, destinationPrefixBytes, isMove := e.moves.FindSource(mutation.Key); isMove {
		extended[flagsOffset] |= flagMove
		extended = codec.AppendBytes(binary.AppendUvarint(extended, uint64(destinationPrefixBytes)), sourcePrefix)
	}
	if previous.Exists() {
		extended[flagsOffset] |= flagPrevious
		extended = append(binary.AppendUvarint(extended, commit.Version-previous.Version), previous.Descriptor...)
	}
	return extended, flagsOffset - len(buffer)
}
