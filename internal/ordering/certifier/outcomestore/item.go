package outcomestore

import (
	"cmp"
	"encoding/binary"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

const reasonBits = 3

// Key identifies a transaction.
type Key struct {
	// snapshot is 0 for a chosen id, and low is 0 for a generated one.
	snapshot, high, low uint64
}

// NewKey returns the Key of an id with the given embedded snapshot, or 0, and uniform hash. A
// generated id keeps 64 bits of its hash, since it competes only with the ids of one snapshot.
func NewKey(snapshot keyspace.Version, hash [16]byte) Key {
	high, low := binary.LittleEndian.Uint64(hash[:]), binary.LittleEndian.Uint64(hash[8:])
	if snapshot != 0 {
		return Key{snapshot: snapshot, high: high ^ low}
	}
	return Key{high: high, low: low}
}

func (k Key) isChosen() bool { return k.snapshot == 0 }

func compareKeys(a, b Key) int {
	if a.snapshot != b.snapshot {
		return cmp.Compare(a.snapshot, b.snapshot)
	}
	if a.high != b.high {
		return cmp.Compare(a.high, b.high)
	}
	return cmp.Compare(a.low, b.low)
}

// Value is a decision.
type Value struct {
	// Version is the newest commit just after the decision. It is at or above the snapshot that the
	// id embeds.
	Version      keyspace.Version
	WritesDigest [8]byte
	// Reason is 0 for a commit, and less than 8.
	Reason uint8
}

type item struct {
	key   Key
	value Value
}

// appendItem encodes the snapshot relative to the previous one, and the version relative to the
// snapshot or, for a chosen id, to the run's minVersion.
func appendItem(buffer []byte, it item, previousSnapshot, minVersion uint64) []byte {
	buffer = binary.AppendUvarint(buffer, it.key.snapshot-previousSnapshot)
	buffer = binary.LittleEndian.AppendUint64(buffer, it.key.high)
	baseVersion := it.key.snapshot
	if it.key.isChosen() {
		buffer, baseVersion = binary.LittleEndian.AppendUint64(buffer, it.key.low), minVersion
	}
	buffer = binary.AppendUvarint(buffer, (it.value.Version-baseVersion)<<reasonBits|uint64(it.value.Reason))
	return append(buffer, it.value.WritesDigest[:]...)
}

func readItem(reader *codec.Reader, previousSnapshot, minVersion uint64) item {
	var it item
	it.key.snapshot = previousSnapshot + reader.ReadUvarint()
	it.key.high = reader.ReadUint64()
	baseVersion := it.key.snapshot
	if it.key.isChosen() {
		it.key.low, baseVersion = reader.ReadUint64(), minVersion
	}
	packed := reader.ReadUvarint()
	it.value.Version, it.value.Reason = baseVersion+packed>>reasonBits, uint8(packed%(1<<reasonBits))
	copy(it.value.WritesDigest[:], reader.ReadFixed(len(it.value.WritesDigest)))
	return it
}
