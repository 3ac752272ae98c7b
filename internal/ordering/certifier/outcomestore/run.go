package outcomestore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

// A run file is a sequence of sections, each followed by its CRC-32C. All but the last are blocks
// of items in key order. The last is the metadata: the format version, the first key and the
// length of each block, and the filter.
const (
	runFormatVersion = 1
	checksumBytes    = 4
	targetBlockBytes = 8 << 10
)

// blockHandle locates a block, including its checksum.
type blockHandle struct {
	firstKey       Key
	offset, length uint64
}

// run is an open run file.
type run struct {
	info        *certifierpb.OutcomeRun
	path        string
	file        vfs.File
	cache       *pageCache
	indexPages  []indexPage
	filterPages []metadataPage
	filterBytes uint64
}

func newCorruptError(path, format string, arguments ...any) error {
	return fmt.Errorf("outcome run %s %s: %w", path, fmt.Sprintf(format, arguments...), durable.ErrCorrupt)
}

func (s *Store) openRun(info *certifierpb.OutcomeRun) (*run, error) {
	path := s.getPath(info.FileNumber)
	file, err := s.fileSystem.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, newCorruptError(path, "is missing")
	} else if err != nil {
		return nil, err
	}
	r := &run{info: info, path: path, file: file, cache: &s.pages}
	if err := r.loadMetadata(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return r, nil
}

func (r *run) newChecksumError(offset, length uint64) error {
	return newCorruptError(r.path, "fails the checksum of %d bytes at offset %d", length, offset)
}

// convertReadError describes the failure of a read that should have reached endOffset.
func (r *run) convertReadError(err error, endOffset uint64) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return newCorruptError(r.path, "ends before offset %d", endOffset)
	}
	return fmt.Errorf("read outcome run %s: %w", r.path, durable.ClassifyReadError(err, durable.ErrCorrupt))
}

func (r *run) readBytes(buffer []byte, offset uint64) error {
	if count, err := r.file.ReadAt(buffer, int64(offset)); count < len(buffer) {
		return r.convertReadError(err, offset+uint64(len(buffer)))
	}
	return nil
}

// readBlock returns a verified block without its checksum, in buffer if that is large enough.
func (r *run) readBlock(buffer []byte, block blockHandle) ([]byte, error) {
	buffer = slices.Grow(buffer[:0], int(block.length))[:block.length]
	if err := r.readBytes(buffer, block.offset); err != nil {
		return nil, err
	}
	end := len(buffer) - checksumBytes
	if end < 0 || codec.ComputeChecksum(buffer[:end]) != binary.LittleEndian.Uint32(buffer[end:]) {
		return nil, r.newChecksumError(block.offset, block.length)
	}
	return buffer[:end], nil
}

func (r *run) mayContain(key Key) (bool, error) {
	if !key.isChosen() {
		return r.info.MinSnapshot <= key.snapshot && key.snapshot <= r.info.MaxSnapshot, nil
	}
	if r.filterBytes == 0 {
		return false, nil
	}
	offset := getFilterOffset(key, r.filterBytes)
	page, err := r.readPage(r.filterPages[offset/filterPageBytes])
	return err == nil && (*filterBlock)(page[offset%filterPageBytes:]).mayContain(key), err
}

// findValue reads at most one block.
func (r *run) findValue(key Key) (Value, bool, error) {
	if isPossible, err := r.mayContain(key); !isPossible {
		return Value{}, false, err
	}
	cursor := r.seekBlock(key)
	for cursor.advance() {
		if order := compareKeys(cursor.item.key, key); order >= 0 || len(cursor.reader.GetRemaining()) == 0 {
			return cursor.item.value, order == 0, nil
		}
	}
	return Value{}, false, cursor.err
}

// runCursor iterates over the items of a run.
type runCursor struct {
	run *run
	// handles is the rest of an index page, and starts with the block at blockOffset. indexPages follow it.
	handles     codec.Reader
	blockOffset uint64
	indexPages  []indexPage
	buffer      []byte
	reader      codec.Reader
	item        item
	err         error
}

// seekBlock returns a cursor before the only block that can hold key.
func (r *run) seekBlock(key Key) *runCursor {
	end := sort.Search(len(r.indexPages), func(index int) bool { return compareKeys(r.indexPages[index].firstBlock.firstKey, key) > 0 })
	c := &runCursor{run: r, indexPages: r.indexPages[max(end-1, 0):]}
	c.loadHandles()
	for handles, offset := c.handles, c.blockOffset; len(handles.GetRemaining()) > 0; {
		position := handles
		block := r.readBlockHandle(&handles, offset)
		if compareKeys(block.firstKey, key) > 0 {
			break
		}
		c.handles, c.blockOffset, offset = position, offset, offset+block.length
	}
	return c
}

// loadHandles reads the next index page if handles is empty. It returns false at the end, or after setting err.
func (c *runCursor) loadHandles() bool {
	if len(c.handles.GetRemaining()) == 0 && len(c.indexPages) > 0 && c.err == nil {
		var content []byte
		content, c.err = c.run.readPage(c.indexPages[0].metadataPage)
		c.handles, c.blockOffset, c.indexPages = codec.NewReader(content), c.indexPages[0].firstBlock.offset, c.indexPages[1:]
	}
	return len(c.handles.GetRemaining()) > 0
}

// advance moves to the next item. It returns false at the end, or after setting err.
func (c *runCursor) advance() bool {
	if len(c.reader.GetRemaining()) == 0 {
		if !c.loadHandles() {
			return false
		}
		block := c.run.readBlockHandle(&c.handles, c.blockOffset)
		if c.buffer, c.err = c.run.readBlock(c.buffer, block); c.err != nil {
			return false
		}
		c.reader, c.item.key, c.blockOffset = codec.NewReader(c.buffer), block.firstKey, block.offset+block.length
	}
	c.item = readItem(&c.reader, c.item.key.snapshot, c.run.info.MinVersion)
	if c.reader.Err() != nil {
		c.err = newCorruptError(c.run.path, "has a malformed block")
	}
	return c.err == nil
}
