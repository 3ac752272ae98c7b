package pagestore

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/data/shard/store"
)

// A stored segment is S2 blocks of whole records, and then a table that has for each block its
// decompressed length, its stored length and its checksum, as uint32s.
const blockBytes = 16 << 10

var errMalformedSegment = fmt.Errorf("%w: history segment is malformed", store.ErrCorrupt)

// storedSegment locates a written segment, whose blocks end where its table starts.
type storedSegment struct {
	table       location
	blocksBytes uint32
}

func (s storedSegment) getSize() int64 { return int64(s.table.length) + int64(s.blocksBytes) }

// writeSegment stores records. The caller holds ioLock.
func (s *Store) writeSegment(target stream, records []byte) (storedSegment, error) {
	output, table := s.ioBuffer[:0], []byte(nil)
	for len(records) > 0 {
		length := 0
		for length < min(blockBytes, len(records)) {
			length += len(getRecord(records[length:]))
		}
		output = slices.Grow(output, s2.MaxEncodedLen(length))
		block := s2.Encode(output[len(output):cap(output)], records[:length])
		for _, field := range [...]uint32{uint32(length), uint32(len(block)), codec.ComputeChecksum(block)} {
			table = binary.LittleEndian.AppendUint32(table, field)
		}
		output, records = output[:len(output)+len(block)], records[length:]
	}
	blocksBytes := len(output)
	output = append(output, table...)
	s.ioBuffer = output
	written, err := s.files.write(target, output)
	return storedSegment{table: written.locatePart(blocksBytes, table), blocksBytes: uint32(blocksBytes)}, err
}

// blockReader reads stored segments, and keeps the last table and block.
type blockReader struct {
	source                   storedSegment
	table, compressed, block []byte
	// blockOffset is the offset of block among the records of source.
	blockOffset   int
	isAbandonable bool
}

// readFrom returns the records of source from offset to the end of their block, or nil if offset
// is the end of the segment.
func (r *blockReader) readFrom(files *fileSet, source storedSegment, offset int) (records []byte, err error) {
	if source != r.source {
		r.source, r.block = storedSegment{}, r.block[:0]
		if r.table, err = files.readUnlessStalled(source.table, r.table, r.isAbandonable); err != nil {
			return nil, err
		}
		r.source = source
	}
	if offset >= r.blockOffset && offset < r.blockOffset+len(r.block) {
		return r.block[offset-r.blockOffset:], nil
	}
	r.blockOffset, r.block = 0, r.block[:0]
	next := location{file: source.table.file, offset: source.table.offset - source.blocksBytes}
	for table := codec.NewReader(r.table); len(table.GetRemaining()) > 0; next.offset += next.length {
		length := int(table.ReadUint32())
		next.length, next.checksum = table.ReadUint32(), table.ReadUint32()
		if offset >= r.blockOffset+length {
			r.blockOffset += length
			continue
		}
		if r.compressed, err = files.readUnlessStalled(next, r.compressed, r.isAbandonable); err != nil {
			return nil, err
		}
		block, err := s2.Decode(r.block[:cap(r.block)], r.compressed)
		if err != nil || len(block) != length {
			return nil, errMalformedSegment
		}
		r.block = block
		return block[offset-r.blockOffset:], nil
	}
	return nil, nil
}

// readSegment returns a copy of the records of a sealed segment. The caller holds ioLock.
func (s *Store) readSegment(source *segment) ([]byte, error) {
	if source.data != nil {
		return slices.Clone(source.data[:source.length]), nil
	}
	var reader blockReader
	records := make([]byte, 0, s.options.SegmentBytes)
	for {
		block, err := reader.readFrom(&s.files, source.stored, len(records))
		if block == nil {
			return records, err
		}
		records = append(records, block...)
	}
}

// chainReader follows history chains.
type chainReader struct {
	blocks  blockReader
	records recordReader
}

// visitRecord calls visit for each value in the record at current, and returns the link to its
// predecessor. The value is valid during the call.
func (r *chainReader) visitRecord(s *Store, current link, visit func(oldValue)) (link, error) {
	source, offset := s.history.findSegment(current.address>>segmentOffsetBits), int(current.address&(1<<segmentOffsetBits-1))
	if source == nil {
		return link{}, nil
	}
	var failed storedSegment
	for err := error(nil); ; {
		source.mutex.RLock()
		if source.data != nil {
			defer source.mutex.RUnlock()
			return r.visitValues(source.data[offset:], visit)
		}
		stored := source.stored
		source.mutex.RUnlock()
		switch stored {
		case storedSegment{}:
			return link{}, nil
		case failed:
			return link{}, err
		}
		var records []byte
		if records, err = r.blocks.readFrom(&s.files, stored, offset); err == nil {
			return r.visitValues(records, visit)
		}
		failed = stored
	}
}

func (r *chainReader) visitValues(records []byte, visit func(oldValue)) (link, error) {
	r.records.openRecord(getRecord(records))
	for value, isFound := r.records.readValue(); isFound; value, isFound = r.records.readValue() {
		visit(value)
	}
	return r.records.previous, r.records.getError()
}
