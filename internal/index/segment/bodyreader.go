package segment

import (
	"slices"

	"github.com/palisade-docs/quire/internal/base/codec"
)

// maxReadaheadBytes bounds how far a bodyReader reads past a request.
const maxReadaheadBytes = 64 << 10

// bodyReader reads ranges of one segment's body through a window of verified pages.
type bodyReader struct {
	window []byte
	start  int64
	// buffer backs window for a segment in a file. It survives reset.
	buffer         []byte
	readaheadBytes int64
}

// reset prepares the reader for another segment.
func (r *bodyReader) reset() { *r = bodyReader{buffer: r.buffer} }

// readRange returns length bytes at offset. They are valid until the next call.
func (r *bodyReader) readRange(s *Segment, offset, length int64) ([]byte, error) {
	if offset < r.start || offset+length > r.start+int64(len(r.window)) {
		if err := r.moveWindow(s, offset, length); err != nil {
			return nil, err
		}
	}
	return r.window[offset-r.start:][:length], nil
}

func (r *bodyReader) moveWindow(s *Segment, offset, length int64) error {
	if offset < 0 || length > s.bodyBytes-offset {
		return s.newCorruptionError("%d bytes at offset %d exceed the body of %d bytes", length, offset, s.bodyBytes)
	}
	if s.file == nil {
		r.window, r.start = s.body, 0
		return nil
	}
	start := offset &^ (pageBytes - 1)
	if len(r.window) > 0 && start >= r.start && start <= r.start+int64(len(r.window))+r.readaheadBytes/2 {
		r.readaheadBytes = min(2*r.readaheadBytes+pageBytes, maxReadaheadBytes)
	} else {
		r.readaheadBytes = 0
	}
	byteCount := int(min((offset+length+r.readaheadBytes+pageBytes-1)&^(pageBytes-1), s.bodyBytes) - start)
	r.window, r.buffer = nil, slices.Grow(r.buffer[:0], byteCount)[:byteCount]
	if err := s.readFile(r.buffer, start); err != nil {
		return err
	}
	for pageStart := 0; pageStart < byteCount; pageStart += pageBytes {
		page := (start + int64(pageStart)) / pageBytes
		if codec.ComputeChecksum(r.buffer[pageStart:min(pageStart+pageBytes, byteCount)]) != s.pageChecksums[page] {
			return s.newCorruptionError("checksum mismatch in page %d", page)
		}
	}
	r.window, r.start = r.buffer, start
	return nil
}

// decodeUvarint returns the varint at data[index:] and the index after it. For a truncated or
// overlong varint, and for an index past the end, the returned index exceeds len(data).
func decodeUvarint(data []byte, index int) (value uint64, next int) {
	for shift := uint(0); index < len(data) && shift < 63; shift += 7 {
		part := data[index]
		index++
		value |= uint64(part&0x7f) << shift
		if part < 0x80 {
			return value, index
		}
	}
	return 0, len(data) + 1
}
