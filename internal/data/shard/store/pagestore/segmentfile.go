package pagestore

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"
	"weak"

	"github.com/klauspost/compress/s2"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/data/shard/store"
)

// A stored segment is S2 blocks of whole records, and then a table that has for each block its
// decompressed length, its stored length and its checksum, as uint32s.
const blockBytes = 16 << 10

// A record has no size limit, since the deletes of absent keys add to it. Concurrent reads hold at most
// largeBlockBudgetBytes for blocks above maxSmallBlockBytes, or else one such block.
const (
	maxSmallBlockBytes    = 2 * blockBytes
	largeBlockBudgetBytes = 32 << 20
	// maxLargeBlockWait bounds the queue for that budget. A read has no context, so its caller may have gone long before.
	maxLargeBlockWait = 2 * time.Second
)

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
			recordBytes := len(getRecord(records[length:]))
			if length > 0 && length+recordBytes > maxSmallBlockBytes {
				// A read of the preceding records must not need a large block.
				break
			}
			length += recordBytes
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
	// reservedBytes is the part of fileSet.largeBlockBudget that block holds. Only abandonable readers
	// reserve: the others hold writeLock or ioLock, which bounds their number.
	reservedBytes int64
	shared        *sharedBlock
}

// sharedBlock is an immutable decoded block.
type sharedBlock struct {
	source  location
	records []byte
}

// blockCache lets the reads that wait for one large block decode it once. It retains no memory.
type blockCache struct {
	mutex sync.Mutex
	last  weak.Pointer[sharedBlock]
}

func (c *blockCache) storeBlock(block *sharedBlock) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.last = weak.Make(block)
}

// findBlock returns nil unless the cached block has the position and the checksum of source.
func (c *blockCache) findBlock(source location) *sharedBlock {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if block := c.last.Value(); block != nil && block.source == source {
		return block
	}
	return nil
}

func (f *fileSet) reserveLargeBlock(byteCount int64) error {
	ctx, cancel := context.WithTimeout(context.Background(), maxLargeBlockWait)
	defer cancel()
	if f.largeBlockBudget.Acquire(ctx, byteCount) != nil {
		return fmt.Errorf("other reads have held the memory for large history blocks for %v", maxLargeBlockWait)
	}
	return nil
}

// releaseLargeBlock drops the last block if it holds a reservation.
func (r *blockReader) releaseLargeBlock(files *fileSet) {
	if r.reservedBytes > 0 {
		files.largeBlockBudget.Release(r.reservedBytes)
		r.compressed, r.block, r.shared, r.reservedBytes = nil, nil, nil, 0
	}
}

// readFrom returns the records of source from offset to the end of their block, or nil if offset
// is the end of the segment. An abandonable reader calls releaseLargeBlock after each call.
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
		if r.isAbandonable && length > maxSmallBlockBytes {
			byteCount := min(int64(length)+int64(next.length), largeBlockBudgetBytes)
			if err := files.reserveLargeBlock(byteCount); err != nil {
				return nil, err
			}
			r.reservedBytes = byteCount
			if r.shared = files.lastLargeBlock.findBlock(next); r.shared != nil {
				return r.shared.records[offset-r.blockOffset:], nil
			}
		}
		if r.compressed, err = files.readUnlessStalled(next, r.compressed, r.isAbandonable); err != nil {
			return nil, err
		}
		block, err := s2.Decode(r.block[:cap(r.block)], r.compressed)
		if err != nil || len(block) != length {
			return nil, errMalformedSegment
		}
		if r.block = block; r.reservedBytes > 0 {
			r.shared = &sharedBlock{source: next, records: block}
			files.lastLargeBlock.storeBlock(r.shared)
		}
		return block[offset-r.blockOffset:], nil
	}
	return nil, nil
}

// readSegment returns a copy of the records of a sealed segment, or none if it has been removed. Without ioLock, it may fail if the segment moves.
func (s *Store) readSegment(source *segment) ([]byte, error) {
	source.mutex.RLock()
	stored := source.stored
	if source.data != nil {
		defer source.mutex.RUnlock()
		return slices.Clone(source.data[:source.length]), nil
	}
	if source.mutex.RUnlock(); stored == (storedSegment{}) {
		return nil, nil
	}
	var reader blockReader
	records := make([]byte, 0, s.options.SegmentBytes)
	for {
		block, err := reader.readFrom(&s.files, stored, len(records))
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
	// references are the values of the current record that have a source.
	references []oldValue
}

// visitInlineValues is visitRecord, except that it appends the values with a source to references.
func (r *chainReader) visitInlineValues(s *Store, current link, visit func(oldValue)) (link, error) {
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
			defer r.blocks.releaseLargeBlock(&s.files)
			return r.visitValues(records, visit)
		}
		r.blocks.releaseLargeBlock(&s.files)
		failed = stored
	}
}

func (r *chainReader) visitValues(records []byte, visit func(oldValue)) (link, error) {
	r.records.openRecord(getRecord(records))
	for value, isFound := r.records.readValue(); isFound; value, isFound = r.records.readValue() {
		if value.source.file == 0 {
			visit(value)
		} else {
			value.key = strings.Clone(value.key)
			r.references = append(r.references, value)
		}
	}
	err := r.records.getError()
	// The reader must not retain this block while it waits for the reservation of the next.
	r.records.reader = codec.Reader{}
	return r.records.previous, err
}
