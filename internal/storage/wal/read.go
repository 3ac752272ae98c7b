package wal

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/heapsize"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

const (
	scanWindowBytes = 256 << 10
	// sectorBytes is the unit in which a read through the page cache fails.
	sectorBytes = 4096
	// skippedPrefixBytes bounds SkippedRecord.PayloadPrefix.
	skippedPrefixBytes = 32
)

// SkippedRecord is a damaged range between intact records, decoded as if it were one record. The range may
// have several records, and only Position is reliable.
type SkippedRecord struct {
	Position        Position
	PayloadChecksum uint32
	// PayloadPrefix is nil if the start of the range is unreadable.
	PayloadPrefix []byte
	// TailChecksum is that of the last Position.Length/2 bytes, or 0 if they are unreadable or too many for a record.
	TailChecksum uint32
}

// Read returns the payload at position in a new buffer, after verifying its checksum.
func (l *Log) Read(position Position) ([]byte, error) {
	target, length, err := l.acquireSegment(position.Segment, false)
	if err != nil {
		return nil, err
	}
	payload, err := readRecord(target, length, position)
	return payload, l.releaseSegment(target, err)
}

func readRecord(target *segment, segmentLength uint32, position Position) ([]byte, error) {
	if uint64(position.Offset)+RecordOverheadBytes+uint64(position.Length) > uint64(segmentLength) {
		return nil, newRecordError(position.Segment, position.Offset)
	}
	buffer := make([]byte, RecordOverheadBytes+position.Length)
	byteCount, err := target.file.ReadAt(buffer, int64(position.Offset))
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("read segment %d at offset %d: %w", position.Segment, position.Offset, durable.ClassifyReadError(err, ErrCorrupt))
	}
	header, isValid := decodeRecordHeader(buffer, target.seed, position.Offset)
	payload := buffer[RecordOverheadBytes:]
	if byteCount < len(buffer) || !isValid || header.length != position.Length || header.payloadChecksum != codec.ComputeChecksum(payload) {
		return nil, newRecordError(position.Segment, position.Offset)
	}
	return payload, nil
}

func newRecordError(segment uint64, offset uint32) error {
	return fmt.Errorf("segment %d has an invalid record at offset %d: %w", segment, offset, ErrCorrupt)
}

// ScanSegment calls visit for each record that the segment has when the call begins, in order. The
// payload is valid only during the call. It returns the first error of visit unchanged.
func (l *Log) ScanSegment(segment uint64, visit func(Position, []byte) error) error {
	target, length, err := l.acquireSegment(segment, true)
	if err != nil {
		return err
	}
	scanner := &scanner{file: target.file, number: segment, seed: target.seed, end: length}
	damage, err := scanner.visitRecords(l.options.Salvage, visit)
	if damage = l.releaseSegment(target, damage); err != nil {
		return err
	}
	return damage
}

// scanner reads the records of one segment below the offset end, through a buffer.
type scanner struct {
	file   vfs.File
	number uint64
	seed   uint32
	end    uint32
	// acceptDamagedRecord is nil, or Options.AcceptDamagedRecord.
	acceptDamagedRecord func(Position, []byte, uint32) bool
	// onSkippedRecord is nil, or Options.OnSkippedRecord.
	onSkippedRecord func(SkippedRecord)

	window       []byte
	windowOffset uint32
	// unreadableEnd is the end of the sector whose EIO failed the last readBytes, or 0.
	unreadableEnd uint32
	// hasReadError is set once EIO has failed a readBytes.
	hasReadError bool
	// hasUnreadableRecord is set once findLength has met EIO in a record.
	hasUnreadableRecord bool
	// err is the first I/O error other than EIO. After it, every read comes back short.
	err error
}

// readBytes returns length bytes at offset, or nil if they are unreadable or the segment or the file ends
// before them.
func (s *scanner) readBytes(offset, length uint32) []byte {
	if s.unreadableEnd = 0; s.err != nil || uint64(offset)+uint64(length) > uint64(s.end) {
		return nil
	}
	if offset < s.windowOffset || offset+length > s.windowOffset+uint32(len(s.window)) {
		err := s.fillWindow(offset, int(min(max(length, scanWindowBytes), s.end-offset)))
		if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, syscall.EIO) {
			s.err = fmt.Errorf("read segment %d at offset %d: %w", s.number, offset, err)
		}
		if windowEnd := offset + uint32(len(s.window)); windowEnd < offset+length {
			if errors.Is(err, syscall.EIO) {
				s.unreadableEnd, s.hasReadError = min(windowEnd-windowEnd%sectorBytes+sectorBytes, s.end), true
			}
			return nil
		}
	}
	return s.window[offset-s.windowOffset:][:length:length]
}

// fillWindow reads up to size bytes at offset. After EIO, the window ends at the first unreadable sector.
func (s *scanner) fillWindow(offset uint32, size int) error {
	if cap(s.window) < size {
		s.window = nil
		heapsize.PrepareAllocation(size)
		s.window = make([]byte, size)
	}
	byteCount, err := s.file.ReadAt(s.window[:size], int64(offset))
	if errors.Is(err, syscall.EIO) {
		for byteCount, err = 0, nil; byteCount < size && err == nil; {
			start := int(offset) + byteCount
			var sectorByteCount int
			sectorByteCount, err = s.file.ReadAt(s.window[byteCount:min(size, byteCount+sectorBytes-start%sectorBytes)], int64(start))
			byteCount += sectorByteCount
		}
	}
	s.window, s.windowOffset = s.window[:byteCount], offset
	return err
}

// readRecord returns the record at offset. The payload is nil unless the record is intact.
func (s *scanner) readRecord(offset uint32) (header recordHeader, payload []byte) {
	encoded := s.readBytes(offset, RecordOverheadBytes)
	if encoded == nil {
		return recordHeader{}, nil
	}
	header, isValid := decodeRecordHeader(encoded, s.seed, offset)
	if !isValid {
		return recordHeader{}, nil
	}
	record := s.readBytes(offset, RecordOverheadBytes+header.length)
	if record == nil || codec.ComputeChecksum(record[RecordOverheadBytes:]) != header.payloadChecksum {
		return header, nil
	}
	return header, record[RecordOverheadBytes:]
}

// findHeader returns the first valid record header at or after offset.
func (s *scanner) findHeader(offset uint32) (foundOffset uint32, header recordHeader, isFound bool) {
	for s.readBytes(offset, RecordOverheadBytes) != nil || s.unreadableEnd != 0 {
		if s.unreadableEnd != 0 {
			offset = s.unreadableEnd
			continue
		}
		for data := s.window[offset-s.windowOffset:]; len(data) >= RecordOverheadBytes; data, offset = data[1:], offset+1 {
			if header, isValid := decodeRecordHeader(data, s.seed, offset); isValid {
				return offset, header, true
			}
		}
	}
	return 0, recordHeader{}, false
}

// visitRecords visits the records up to s.end. It returns the first invalid record as damage, and
// an error of the file or of visit as err. damage wraps EIO if any of the skipped bytes were unreadable.
func (s *scanner) visitRecords(salvage bool, visit func(Position, []byte) error) (damage, err error) {
	for offset := uint32(segmentHeaderBytes); offset < s.end; {
		header, payload := s.readRecord(offset)
		if payload != nil {
			if err := visit(Position{Segment: s.number, Offset: offset, Length: uint32(len(payload))}, payload); err != nil {
				return nil, err
			}
			offset += RecordOverheadBytes + uint32(len(payload))
			continue
		}
		if s.offerDamagedRecord(offset, header) {
			offset += RecordOverheadBytes + header.length
			continue
		}
		if damage == nil {
			damage = newRecordError(s.number, offset)
		}
		if !salvage {
			break
		}
		next, _, isFound := s.findHeader(offset + 1)
		if !isFound {
			next = s.end
		}
		if s.onSkippedRecord != nil {
			s.onSkippedRecord(s.decodeSkippedRange(offset, next))
		}
		offset = next
	}
	if damage != nil && s.hasReadError {
		damage = fmt.Errorf("%w: %w", damage, syscall.EIO)
	}
	return damage, s.err
}

func (s *scanner) decodeSkippedRange(start, end uint32) SkippedRecord {
	skipped := SkippedRecord{Position: Position{Segment: s.number, Offset: start, Length: end - min(end, start+RecordOverheadBytes)}}
	if encoded := s.readBytes(start, RecordOverheadBytes+min(skipped.Position.Length, skippedPrefixBytes)); encoded != nil {
		header, _ := decodeRecordHeader(encoded, s.seed, start)
		skipped.PayloadChecksum, skipped.PayloadPrefix = header.payloadChecksum, slices.Clone(encoded[RecordOverheadBytes:])
	}
	if tailLength := skipped.Position.Length / 2; tailLength <= MaxRecordBytes/2 {
		skipped.TailChecksum = codec.ComputeChecksum(s.readBytes(end-tailLength, tailLength))
	}
	return skipped
}

// offerDamagedRecord reports whether acceptDamagedRecord takes the record at offset, for which readRecord
// has returned header and no payload.
func (s *scanner) offerDamagedRecord(offset uint32, header recordHeader) bool {
	if s.acceptDamagedRecord == nil || header == (recordHeader{}) || s.unreadableEnd != 0 {
		return false
	}
	record := s.readBytes(offset, RecordOverheadBytes+header.length)
	return record != nil && s.acceptDamagedRecord(Position{Segment: s.number, Offset: offset, Length: header.length}, record[RecordOverheadBytes:], header.payloadChecksum)
}

// findLength scans a segment that was active at a crash from start, which is known to be durable. length
// is the offset of the first invalid record that no later record proves to have been durable, and
// syncedLength is the highest offset below which a record proves that.
func (s *scanner) findLength(start uint32) (length, syncedLength uint32, err error) {
	for offset, syncedLength := start, start; ; {
		if header, payload := s.readRecord(offset); payload != nil {
			offset, syncedLength = offset+RecordOverheadBytes+header.length, max(syncedLength, header.syncedLength)
			continue
		}
		// Unreadable bytes may have been synced, so they are damage and not a torn tail.
		if unreadableEnd := s.unreadableEnd; unreadableEnd != 0 {
			next, _, _ := s.findHeader(unreadableEnd)
			syncedLength, s.hasUnreadableRecord = max(syncedLength, unreadableEnd, next), true
		}
		for next, header, isFound := s.findHeader(offset + 1); isFound; next, header, isFound = s.findHeader(next + RecordOverheadBytes) {
			syncedLength = max(syncedLength, header.syncedLength)
		}
		if syncedLength <= offset {
			return offset, syncedLength, s.err
		}
		offset = syncedLength
	}
}
