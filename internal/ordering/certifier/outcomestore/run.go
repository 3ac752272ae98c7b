package outcomestore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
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

// run is an open run file. Its block index and its filter stay in memory.
type run struct {
	info   *certifierpb.OutcomeRun
	path   string
	file   vfs.File
	blocks []blockHandle
	filter filter
}

func newCorruptError(path, format string, arguments ...any) error {
	return fmt.Errorf("outcome run %s %s: %w", path, fmt.Sprintf(format, arguments...), durable.ErrCorrupt)
}

func openRun(fileSystem vfs.FS, path string, info *certifierpb.OutcomeRun) (*run, error) {
	file, err := fileSystem.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, newCorruptError(path, "is missing")
	} else if err != nil {
		return nil, err
	}
	r := &run{info: info, path: path, file: file}
	if err := r.loadMetadata(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return r, nil
}

func (r *run) loadMetadata() error {
	metadata, err := r.readSection(nil, r.info.MetadataOffset, r.info.FileBytes-r.info.MetadataOffset)
	if err != nil {
		return err
	}
	reader := codec.NewReader(metadata)
	if version := reader.ReadUint8(); version != runFormatVersion {
		return fmt.Errorf("outcome run %s has format version %d, expected %d", r.path, version, runFormatVersion)
	}
	r.blocks = make([]blockHandle, reader.ReadCount())
	var offset uint64
	for index := range r.blocks {
		firstKey := Key{snapshot: reader.ReadUvarint(), high: reader.ReadUint64(), low: reader.ReadUvarint()}
		r.blocks[index] = blockHandle{firstKey: firstKey, offset: offset, length: min(reader.ReadUvarint(), r.info.FileBytes)}
		offset += r.blocks[index].length
	}
	r.filter = append(r.filter, reader.ReadBytes()...)
	if reader.Finish() != nil || offset != r.info.MetadataOffset || len(r.filter)%filterBlockBytes != 0 {
		return newCorruptError(r.path, "has malformed metadata")
	}
	return nil
}

// readSection returns a verified section without its checksum, in buffer if that is large enough.
func (r *run) readSection(buffer []byte, offset, length uint64) ([]byte, error) {
	if uint64(cap(buffer)) < length {
		buffer = make([]byte, length)
	}
	buffer = buffer[:length]
	if count, err := r.file.ReadAt(buffer, int64(offset)); count < len(buffer) {
		if errors.Is(err, io.EOF) {
			return nil, newCorruptError(r.path, "ends before offset %d", offset+length)
		}
		return nil, fmt.Errorf("read outcome run %s: %w", r.path, durable.ClassifyReadError(err, durable.ErrCorrupt))
	}
	end := len(buffer) - checksumBytes
	if end < 0 || codec.ComputeChecksum(buffer[:end]) != binary.LittleEndian.Uint32(buffer[end:]) {
		return nil, newCorruptError(r.path, "fails the checksum of %d bytes at offset %d", length, offset)
	}
	return buffer[:end], nil
}

func (r *run) mayContain(key Key) bool {
	if key.isChosen() {
		return r.filter.mayContain(key)
	}
	return r.info.MinSnapshot <= key.snapshot && key.snapshot <= r.info.MaxSnapshot
}

// findValue reads at most one block.
func (r *run) findValue(key Key) (Value, bool, error) {
	end := sort.Search(len(r.blocks), func(index int) bool { return compareKeys(r.blocks[index].firstKey, key) > 0 })
	cursor := runCursor{run: r, blocks: r.blocks[max(end-1, 0):end]}
	for cursor.advance() {
		if order := compareKeys(cursor.item.key, key); order >= 0 {
			return cursor.item.value, order == 0, nil
		}
	}
	return Value{}, false, cursor.err
}

// runCursor iterates over the items of some blocks of a run.
type runCursor struct {
	run    *run
	blocks []blockHandle
	buffer []byte
	reader codec.Reader
	item   item
	err    error
}

// advance moves to the next item. It returns false at the end, or after setting err.
func (c *runCursor) advance() bool {
	if len(c.reader.GetRemaining()) == 0 {
		if len(c.blocks) == 0 {
			return false
		}
		if c.buffer, c.err = c.run.readSection(c.buffer, c.blocks[0].offset, c.blocks[0].length); c.err != nil {
			return false
		}
		c.reader, c.item.key, c.blocks = codec.NewReader(c.buffer), c.blocks[0].firstKey, c.blocks[1:]
	}
	c.item = readItem(&c.reader, c.item.key.snapshot, c.run.info.MinVersion)
	if c.reader.Err() != nil {
		c.err = newCorruptError(c.run.path, "has a malformed block")
	}
	return c.err == nil
}
