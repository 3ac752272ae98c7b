package pebblestore

import (
	"bytes"
	"encoding/binary"
	"strings"
	"unsafe"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

const (
	deferredTable = 'd'
	floorsTable   = 'f'
	metadataTable = 'm'
	queueTable    = 'q'
	versionTable  = 'v'
)

// In the version table, a zero byte of the key is followed by escapeMarker, and the key ends with a
// zero byte and endMarker. This preserves the order of keys.
const (
	endMarker    = 0x01
	escapeMarker = 0xff
	versionBytes = 8
	// suffixBytes is the length of everything after the escaped key.
	suffixBytes = 2 + versionBytes
)

// appendBound appends the lower bound of the Pebble keys of all object keys at or above bound.
func appendBound(buffer []byte, bound string) []byte {
	buffer = append(buffer, versionTable)
	for {
		index := strings.IndexByte(bound, 0)
		if index < 0 {
			return append(buffer, bound...)
		}
		buffer = append(append(buffer, bound[:index+1]...), escapeMarker)
		bound = bound[index+1:]
	}
}

// appendVersionKey appends the Pebble key of one version. Newer versions of a key sort first.
func appendVersionKey(buffer []byte, key string, version keyspace.Version) []byte {
	return binary.BigEndian.AppendUint64(append(appendBound(buffer, key), 0, endMarker), ^version)
}

// splitVersionKey returns the part of pebbleKey that all versions of a key share, and the version.
func splitVersionKey(pebbleKey []byte) (keyPrefix []byte, version keyspace.Version) {
	offset := len(pebbleKey) - versionBytes
	return pebbleKey[:offset], ^binary.BigEndian.Uint64(pebbleKey[offset:])
}

// appendObjectKey appends the object key that pebbleKey encodes.
func appendObjectKey(buffer, pebbleKey []byte) []byte {
	escaped := pebbleKey[1 : len(pebbleKey)-suffixBytes]
	for {
		index := bytes.IndexByte(escaped, 0)
		if index < 0 {
			return append(buffer, escaped...)
		}
		buffer = append(buffer, escaped[:index+1]...)
		escaped = escaped[index+2:]
	}
}

func appendQueueKey(buffer []byte, version keyspace.Version) []byte {
	return binary.BigEndian.AppendUint64(append(buffer, queueTable), version)
}

func getDeferredKey(key string) []byte { return append([]byte{deferredTable}, key...) }

const arenaBlockBytes = 32 << 10

// arena copies keys and descriptors into a few shared allocations. It never overwrites a byte
// that it has returned, so successive reads continue in the same block.
type arena struct {
	block []byte
}

func (a *arena) reserve(byteCount int) {
	if cap(a.block)-len(a.block) < byteCount {
		a.block = make([]byte, 0, max(byteCount, arenaBlockBytes))
	}
}

func (a *arena) copyBytes(value []byte) []byte {
	if len(value) == 0 {
		return nil
	}
	a.reserve(len(value))
	offset := len(a.block)
	a.block = append(a.block, value...)
	return a.block[offset:len(a.block):len(a.block)]
}

// copyObjectKey returns the object key that pebbleKey encodes.
func (a *arena) copyObjectKey(pebbleKey []byte) string {
	a.reserve(len(pebbleKey))
	offset := len(a.block)
	a.block = appendObjectKey(a.block, pebbleKey)
	return unsafe.String(unsafe.SliceData(a.block[offset:]), len(a.block)-offset)
}
