package pagestore

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/shard/store"
)

// A history record is its length as a uint32, and then its version, the link to its predecessor,
// the envelope of its page, and old values in key order. A removed record is all zero after its length.
const recordLengthBytes = 4

// link refers to a history record. The zero value ends a chain.
type link struct {
	// address is the number of the segment, followed by segmentOffsetBits for the offset in it.
	address uint64
	// version is at or above the end of every old value in the record and its predecessors.
	version keyspace.Version
}

func appendLink(buffer []byte, l link) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, l.address), l.version)
}

func readLink(reader *codec.Reader) link {
	return link{address: reader.ReadUvarint(), version: reader.ReadUvarint()}
}

// envelope describes a superset of the range of a page, relative to any key in it: the keys that
// share prefixLength bytes with that key and continue with a byte from low to high.
type envelope struct {
	prefixLength uint16
	low, high    byte
}

func newEnvelope(keyRange keyspace.Range) envelope {
	prefixLength := keyspace.GetCommonPrefixLength(keyRange.Start, keyRange.End)
	result := envelope{prefixLength: uint16(prefixLength), high: keyRange.End[prefixLength]}
	if prefixLength < len(keyRange.Start) {
		result.low = keyRange.Start[prefixLength]
	}
	return result
}

func (e envelope) getRange(key string) keyspace.Range {
	prefix := key[:min(int(e.prefixLength), len(key))]
	result := keyspace.Range{Start: prefix, End: prefix + string([]byte{e.high}) + keyspace.MaxBound}
	if e.low > 0 {
		result.Start += string([]byte{e.low})
	}
	return result
}

// oldValue is a descriptor that its key had in the versions [start, end). The delete of an absent
// key is an empty interval without a descriptor: an import may still bring the value that it ended.
type oldValue struct {
	key        string
	start, end keyspace.Version
	descriptor []byte
	// source, unless it is zero, is a stored page with the descriptor, which the record then omits.
	source location
}

// recordBuilder encodes one record at a time.
type recordBuilder struct {
	buffer      []byte
	version     keyspace.Version
	previousKey string
	// minStart and maxEnd bound the intervals of the values.
	minStart, maxEnd keyspace.Version
	// referencedFile has the source of the values, or is 0.
	referencedFile uint32
}

// beginRecord starts the successor of the newest record of p.
func (b *recordBuilder) beginRecord(p *page, version keyspace.Version) {
	b.version, b.previousKey, b.minStart, b.maxEnd = max(version, p.head.version), "", math.MaxUint64, 0
	b.referencedFile = 0
	b.buffer = appendLink(binary.AppendUvarint(append(b.buffer[:0], 0, 0, 0, 0), b.version), p.head)
	b.buffer = append(binary.AppendUvarint(b.buffer, uint64(p.envelope.prefixLength)), p.envelope.low, p.envelope.high)
}

func (b *recordBuilder) addValue(value oldValue) {
	sharedLength := keyspace.GetCommonPrefixLength(b.previousKey, value.key)
	buffer := codec.AppendBytes(binary.AppendUvarint(b.buffer, uint64(sharedLength)), value.key[sharedLength:])
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, b.version-value.end), value.end-value.start)
	b.buffer, b.previousKey = codec.AppendBytes(buffer, value.descriptor), value.key
	if value.source.file != 0 {
		b.buffer, b.referencedFile = appendSource(b.buffer, value.source), value.source.file
	}
	b.minStart, b.maxEnd = min(b.minStart, value.start), max(b.maxEnd, value.end)
}

// finishRecord returns the record, which is valid until the next beginRecord.
func (b *recordBuilder) finishRecord() []byte {
	binary.LittleEndian.PutUint32(b.buffer, uint32(len(b.buffer)))
	return b.buffer
}

// getRecord returns the record at the start of data, or nil if its length is invalid.
func getRecord(data []byte) []byte {
	if len(data) < recordLengthBytes {
		return nil
	}
	length := int(binary.LittleEndian.Uint32(data))
	if length <= recordLengthBytes || length > len(data) {
		return nil
	}
	return data[:length]
}

// recordReader decodes one record at a time.
type recordReader struct {
	reader codec.Reader
	// version is 0 for a removed record.
	version  keyspace.Version
	previous link
	envelope envelope
	key      []byte
	// encodedSource is the part of the record with the source of the last value that has one.
	encodedSource []byte
}

func (r *recordReader) openRecord(record []byte) {
	r.reader, r.key, r.previous = codec.NewReader(record), r.key[:0], link{}
	r.reader.ReadUint32()
	if r.version = r.reader.ReadUvarint(); r.version == 0 {
		r.reader.ReadFixed(len(r.reader.GetRemaining()))
		return
	}
	r.previous = readLink(&r.reader)
	r.envelope = envelope{prefixLength: uint16(r.reader.ReadUvarint()), low: r.reader.ReadUint8(), high: r.reader.ReadUint8()}
}

// readValue returns the next value, which is valid until the next call.
func (r *recordReader) readValue() (value oldValue, isFound bool) {
	if len(r.reader.GetRemaining()) == 0 {
		return value, false
	}
	r.key = r.reader.ReadKey(r.key)
	value.key, value.end = viewAsString(r.key), r.version-r.reader.ReadUvarint()
	value.start = value.end - r.reader.ReadUvarint()
	if value.descriptor = r.reader.ReadBytes(); len(value.descriptor) == 0 && value.start < value.end {
		remaining := r.reader.GetRemaining()
		value.source = readLocation(&r.reader)
		r.encodedSource = remaining[:len(remaining)-len(r.reader.GetRemaining())]
	}
	return value, r.reader.Err() == nil
}

func (r *recordReader) getError() error {
	if err := r.reader.Err(); err != nil {
		return fmt.Errorf("%w: history record: %w", store.ErrCorrupt, err)
	}
	return nil
}
