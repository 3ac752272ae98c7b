package certifier

import (
	"errors"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/ordering/certifier/conflict"
)

const (
	// maxDecodedBytes bounds the keys of one record after decompression. It is above what the
	// largest request can carry.
	maxDecodedBytes = 256 << 20
	// maxRetainedBytes bounds the buffers that a decodedRecord keeps between entries.
	maxRetainedBytes = 64 << 10
)

// decodedRecord is a record with decompressed keys. Each decode reuses its buffers.
type decodedRecord struct {
	// isMalformed makes the other fields meaningless.
	isMalformed bool
	// unknownFieldErr is set if the record is well-formed, and has a required field of a later release.
	unknownFieldErr error
	recordHeader
	guardVersion, guardGroup uint64
	// guardBounds holds the start and the end of each of Record.GuardRanges.
	guardBounds    [][]byte
	ignoresRestore bool
	// large has the keys of a record with flagIsLarge. The following lists are then empty.
	large     *largeRecord
	writeKeys [][]byte
	// readKeys holds the read keys that are also written, then the others.
	readKeys [][]byte
	// rangeBounds holds the start and the end of each read range.
	rangeBounds [][]byte
	keyBytes    []byte
	// writeList and readList hold writeKeys and readKeys. readList may point to writeList.
	writeList, separateReadList conflict.KeyList
	readList                    *conflict.KeyList
}

// decode replaces the contents of d.
func (d *decodedRecord) decode(encoded EncodedRecord) {
	reader := codec.NewReader(encoded)
	d.recordHeader.decode(&reader)
	d.writeKeys, d.readKeys, d.rangeBounds, d.keyBytes = d.writeKeys[:0], d.readKeys[:0], d.rangeBounds[:0], d.keyBytes[:0]
	d.large = nil
	if d.isLarge && !d.isResolve {
		d.large = indexLargeRecord(encoded, &d.recordHeader, &reader)
	}
	hasKeyLists := !d.isLarge && !d.isResolve
	if hasKeyLists {
		d.decodeWriteKeys(encoded, &reader)
	}
	writtenReadCount := len(d.readKeys)
	if hasKeyLists {
		d.decodeReads(&reader)
	}
	d.writeList.Assign(d.writeKeys)
	d.readList = &d.writeList
	if writtenReadCount != len(d.writeKeys) || writtenReadCount != len(d.readKeys) {
		d.separateReadList.Assign(d.readKeys)
		d.readList = &d.separateReadList
	}
	err := d.decodeFields(&reader)
	if d.isMalformed, d.unknownFieldErr = err != nil, nil; errors.Is(err, codec.ErrUnknownField) {
		d.unknownFieldErr = err
	}
}

func (d *decodedRecord) decodeWriteKeys(encoded EncodedRecord, reader *codec.Reader) {
	var key []byte
	for range reader.ReadCount() {
		head := reader.ReadUvarint()
		literal, copied := encoded.readSuffix(reader, d.hasCopies)
		key = d.appendKey(reader, key, head>>1, literal, copied)
		if len(key) == 0 || len(key) > keyspace.MaxKeyBytes || len(d.writeKeys) == keyspace.MaxRecordWriteCount {
			reader.Fail()
			return
		}
		d.writeKeys = append(d.writeKeys, key)
		if head&1 != 0 {
			d.readKeys = append(d.readKeys, key)
		}
	}
}

func (d *decodedRecord) decodeReads(reader *codec.Reader) {
	var key []byte
	for range reader.ReadCount() {
		key = d.readBasedKey(reader, key)
		d.readKeys = append(d.readKeys, key)
	}
	var end []byte
	for range reader.ReadCount() {
		start := d.readBasedKey(reader, end)
		end = d.readKey(reader, start)
		d.rangeBounds = append(d.rangeBounds, start, end)
	}
}

func (d *decodedRecord) readBasedKey(reader *codec.Reader, previous []byte) []byte {
	if base := reader.ReadUvarint(); base > uint64(len(d.writeKeys)) {
		reader.Fail()
	} else if base > 0 {
		previous = d.writeKeys[base-1]
	}
	return d.readKey(reader, previous)
}

func (d *decodedRecord) readKey(reader *codec.Reader, previous []byte) []byte {
	sharedLength := reader.ReadUvarint()
	return d.appendKey(reader, previous, sharedLength, reader.ReadBytes(), nil)
}

// appendKey stores and returns the first sharedLength bytes of previous, literal and copied.
func (d *decodedRecord) appendKey(reader *codec.Reader, previous []byte, sharedLength uint64, literal, copied []byte) []byte {
	offset := len(d.keyBytes)
	if sharedLength > uint64(len(previous)) || int(sharedLength)+len(literal)+len(copied) > keyspace.MaxKeyBytes+1 || offset > maxDecodedBytes {
		reader.Fail()
		return nil
	}
	d.keyBytes = append(append(append(d.keyBytes, previous[:sharedLength]...), literal...), copied...)
	return d.keyBytes[offset:]
}

// describeConflict sets the key or the range of outcome from a verdict's conflictIndex. It returns false
// if the record has no such item.
func (d *decodedRecord) describeConflict(outcome *Outcome, index uint64) bool {
	switch rangeCount := uint64(len(d.rangeBounds) / 2); {
	case index >= firstGuardRangeIndex:
		return d.describeGuardRange(outcome, index-firstGuardRangeIndex)
	case d.large != nil:
		return d.large.describeConflict(outcome, index)
	case index < rangeCount:
		outcome.ConflictRange = keyspace.Range{Start: string(d.rangeBounds[2*index]), End: string(d.rangeBounds[2*index+1])}
	case index-rangeCount < uint64(len(d.readKeys)):
		outcome.ConflictKey = string(d.readKeys[index-rangeCount])
	case index-d.getReadCount() < uint64(len(d.writeKeys)):
		outcome.ConflictKey = string(d.writeKeys[index-d.getReadCount()])
	default:
		return false
	}
	return true
}

// getReadCount returns the number of ranges and read keys of a record that is not large.
func (d *decodedRecord) getReadCount() uint64 { return uint64(len(d.rangeBounds)/2 + len(d.readKeys)) }

// isReadItem reports whether a verdict's conflictIndex names a read, and not a key that is only written.
func (d *decodedRecord) isReadItem(index int) bool {
	if d.large == nil {
		return uint64(index) < d.getReadCount()
	}
	if index >= d.large.getWriteCount() {
		return true
	}
	cursor := d.large.newCursor(sectionWriteKeys)
	cursor.seekKey(index)
	return cursor.isRead
}

// releaseLargeBuffers frees the buffers that an unusually large record left behind.
func (d *decodedRecord) releaseLargeBuffers() {
	const sliceHeaderBytes = 24
	d.large = nil
	if cap(d.keyBytes)+sliceHeaderBytes*(cap(d.writeKeys)+cap(d.readKeys)+cap(d.rangeBounds)) > maxRetainedBytes {
		*d = decodedRecord{}
	}
}
