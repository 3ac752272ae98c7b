package wal

import (
	"encoding/binary"
	"fmt"

	"github.com/palisade-docs/quire/internal/base/codec"
)

const (
	segmentMagic         = "QWAL"
	segmentFormatVersion = 1
	segmentHeaderBytes   = 32

	// SegmentOverheadBytes is the size of a segment without records.
	SegmentOverheadBytes = segmentHeaderBytes
	// RecordOverheadBytes is the disk space that a record takes besides its payload.
	RecordOverheadBytes   = 16
	payloadChecksumOffset = 8
	// MaxRecordBytes bounds the payload of one record.
	MaxRecordBytes = 128 << 20
)

// segmentState says what the length in a segment header proves.
type segmentState uint32

const (
	// stateActive was written after the length was durable. More records may follow.
	stateActive segmentState = iota
	// stateRotated was written in the same sync as the last records: the length is durable only if a
	// later segment exists. Only releases through 0.3.0 write it.
	stateRotated
	// stateClosed was written after the last records were durable.
	stateClosed
)

// segmentHeader is stored as: magic, format version, number, salt, state, length, CRC-32C.
type segmentHeader struct {
	number uint64
	salt   uint32
	state  segmentState
	length uint32
}

func (h segmentHeader) encode() []byte {
	buffer := append(make([]byte, 0, segmentHeaderBytes), segmentMagic...)
	buffer = binary.LittleEndian.AppendUint32(buffer, segmentFormatVersion)
	buffer = binary.LittleEndian.AppendUint64(buffer, h.number)
	buffer = binary.LittleEndian.AppendUint32(buffer, h.salt)
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(h.state))
	buffer = binary.LittleEndian.AppendUint32(buffer, h.length)
	return binary.LittleEndian.AppendUint32(buffer, codec.ComputeChecksum(buffer))
}

func decodeSegmentHeader(data []byte, number uint64) (segmentHeader, error) {
	reader := codec.NewReader(data)
	magic, version := reader.ReadFixed(len(segmentMagic)), reader.ReadUint32()
	header := segmentHeader{number: reader.ReadUint64(), salt: reader.ReadUint32(), state: segmentState(reader.ReadUint32()), length: reader.ReadUint32()}
	checksum := reader.ReadUint32()
	switch {
	case reader.Finish() != nil || string(magic) != segmentMagic || checksum != codec.ComputeChecksum(data[:segmentHeaderBytes-4]):
		return segmentHeader{}, fmt.Errorf("segment %d has an invalid header: %w", number, ErrCorrupt)
	case version != segmentFormatVersion:
		return segmentHeader{}, fmt.Errorf("segment %d has format version %d, expected %d", number, version, segmentFormatVersion)
	case header.number != number:
		return segmentHeader{}, fmt.Errorf("segment %d has the header of segment %d: %w", number, header.number, ErrCorrupt)
	}
	return header, nil
}

// getChecksumSeed returns the seed of the record checksums in the segment.
func (h segmentHeader) getChecksumSeed() uint32 {
	return codec.UpdateChecksum(h.salt, binary.LittleEndian.AppendUint64(nil, h.number))
}

// recordHeader is stored as its three fields and their CRC-32C. A header validates without its
// payload, so that a scan can find the next record after damage.
type recordHeader struct {
	length uint32
	// syncedLength is the durable length of the segment when the record was appended.
	syncedLength    uint32
	payloadChecksum uint32
}

func (h recordHeader) put(buffer []byte, seed, offset uint32) {
	binary.LittleEndian.PutUint32(buffer, h.length)
	binary.LittleEndian.PutUint32(buffer[4:], h.syncedLength)
	binary.LittleEndian.PutUint32(buffer[payloadChecksumOffset:], h.payloadChecksum)
	binary.LittleEndian.PutUint32(buffer[12:], codec.UpdateChecksum(seed+offset, buffer[:12]))
}

// decodeRecordHeader decodes the first RecordOverheadBytes of buffer, which was read at offset.
func decodeRecordHeader(buffer []byte, seed, offset uint32) (header recordHeader, isValid bool) {
	header = recordHeader{
		length:          binary.LittleEndian.Uint32(buffer),
		syncedLength:    binary.LittleEndian.Uint32(buffer[4:]),
		payloadChecksum: binary.LittleEndian.Uint32(buffer[payloadChecksumOffset:]),
	}
	return header, header.syncedLength >= segmentHeaderBytes && header.syncedLength <= offset && header.length <= MaxRecordBytes &&
		binary.LittleEndian.Uint32(buffer[12:]) == codec.UpdateChecksum(seed+offset, buffer[:12])
}
