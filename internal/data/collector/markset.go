package collector

import (
	"cmp"
	"container/heap"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"log/slog"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/blob"
)

// A markSet is an external sort. A missing id deletes a chunk, so the position, length and checksum of each block stay in memory,
// and any failed read fails the cycle. A failed write only keeps the block in memory, since a full disk needs collection most.

const (
	markBytes = 24
	// The buffer of one markSet takes the node's memory divided by markMemoryDivisor.
	markMemoryDivisor = 64
	idsPerBlock       = 1024
)

type mark struct {
	groupID uint64
	id      object.ChunkID
}

// markBlock is up to idsPerBlock ascending ids of one group, in the encoding of object.EncodeChunkIDs.
type markBlock struct {
	// resident is nil if the block is in the file.
	resident                  []byte
	offset                    int64
	length, checksum, idCount uint32
}

// spillConfig says where and when a markSet spills.
type spillConfig struct {
	fileSystem       vfs.FS
	path             string
	maxBufferedCount int
	logger           *slog.Logger
}

// markSet lists chunk ids by blob group. One goroutine at a time calls addID and then finishWriting; afterward it is immutable.
type markSet struct {
	config spillConfig
	buffer []mark
	// runs has, by group id, sequences of blocks whose ids ascend. An id may be in several runs.
	runs    map[uint64][][]markBlock
	idCount uint64
	// file has no name, so a crash frees its space. It is nil until the first spill.
	file           vfs.File
	fileBytes      int64
	hasFailedWrite bool
	referenceCount atomic.Int32
}

// newMarkSet returns a set with one reference.
func newMarkSet(config spillConfig) *markSet {
	s := &markSet{config: config, runs: map[uint64][][]markBlock{}}
	s.referenceCount.Store(1)
	return s
}

func (s *markSet) releaseReference() {
	if s.referenceCount.Add(-1) == 0 && s.file != nil {
		_ = s.file.Close() // Nothing reads the file again.
	}
}

func (s *markSet) addID(groupID uint64, id object.ChunkID) {
	if len(s.buffer) >= s.config.maxBufferedCount {
		// Copies and versions of one object repeat its ids.
		if s.sortBuffer(); 2*len(s.buffer) > s.config.maxBufferedCount {
			s.addRuns(s.spillBlocks)
		}
	}
	s.buffer = append(s.buffer, mark{groupID, id})
}

// finishWriting keeps the last runs in memory, so a small set has no file.
func (s *markSet) finishWriting() {
	s.sortBuffer()
	s.addRuns(func([]markBlock) {})
	s.buffer = nil
}

func (s *markSet) sortBuffer() {
	slices.SortFunc(s.buffer, func(a, b mark) int {
		if a.groupID != b.groupID {
			return cmp.Compare(a.groupID, b.groupID)
		}
		return blob.CompareChunkIDs(a.id, b.id)
	})
	s.buffer = slices.Compact(s.buffer)
}

// addRuns turns the sorted buffer into one run for each of its groups, and passes each to storeRun.
func (s *markSet) addRuns(storeRun func([]markBlock)) {
	ids := make([]object.ChunkID, 0, idsPerBlock)
	var run []markBlock
	for index, current := range s.buffer {
		isLast := index+1 == len(s.buffer) || s.buffer[index+1].groupID != current.groupID
		if ids = append(ids, current.id); isLast || len(ids) == idsPerBlock {
			encoded := object.EncodeChunkIDs(ids)
			run = append(run, markBlock{resident: encoded, length: uint32(len(encoded)), checksum: codec.ComputeChecksum(encoded), idCount: uint32(len(ids))})
			ids = ids[:0]
		}
		if isLast {
			storeRun(run)
			s.runs[current.groupID], run = append(s.runs[current.groupID], run), nil
		}
	}
	s.idCount, s.buffer = s.idCount+uint64(len(s.buffer)), s.buffer[:0]
}

func (s *markSet) spillBlocks(blocks []markBlock) {
	for index := 0; index < len(blocks) && !s.hasFailedWrite; index++ {
		block := &blocks[index]
		// Write may modify its argument.
		if err := s.appendToFile(slices.Clone(block.resident)); err != nil {
			s.config.logger.Warn("the marks of a collection stay in memory, because they cannot be written", "path", s.config.path, "error", err)
			s.hasFailedWrite = true
			return
		}
		block.resident, block.offset = nil, s.fileBytes
		s.fileBytes += int64(block.length)
	}
}

func (s *markSet) appendToFile(data []byte) error {
	if s.file == nil {
		file, err := s.config.fileSystem.Create(s.config.path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		s.file = file
		// Create makes a new file even if another set has just used the name, and that set may remove the name first.
		if err := s.config.fileSystem.Remove(s.config.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	_, err := s.file.Write(data)
	return err
}

func (s *markSet) readBlock(block markBlock) ([]byte, error) {
	encoded := block.resident
	if encoded == nil {
		encoded = make([]byte, block.length)
		if _, err := s.file.ReadAt(encoded, block.offset); err != nil {
			return nil, fmt.Errorf("read the marks at offset %d of the spill file: %w", block.offset, err)
		}
	}
	if checksum := codec.ComputeChecksum(encoded); checksum != block.checksum {
		return nil, fmt.Errorf("the marks at offset %d of the spill file have checksum %08x, expected %08x", block.offset, checksum, block.checksum)
	}
	return encoded, nil
}

// runCursor has the unread ids of one run: ids, and then those of blocks.
type runCursor struct {
	ids    []object.ChunkID
	blocks []markBlock
}

// cursorHeap implements heap.Interface for cursors whose ids are not empty.
type cursorHeap []*runCursor

func (h cursorHeap) Len() int           { return len(h) }
func (h cursorHeap) Less(i, j int) bool { return blob.CompareChunkIDs(h[i].ids[0], h[j].ids[0]) < 0 }
func (h cursorHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *cursorHeap) Push(cursor any)   { *h = append(*h, cursor.(*runCursor)) }

func (h *cursorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// mergeIDs yields the distinct ids of a group in ascending order, with one block of each run in memory. An error ends it.
func (s *markSet) mergeIDs(groupID uint64) iter.Seq2[object.ChunkID, error] {
	return func(yield func(object.ChunkID, error) bool) {
		var cursors cursorHeap
		pushNextBlock := func(blocks []markBlock) (isRead bool) {
			if len(blocks) == 0 {
				return true
			}
			var ids []object.ChunkID
			encoded, err := s.readBlock(blocks[0])
			if err == nil {
				ids, err = object.DecodeChunkIDs(encoded)
			}
			if err != nil {
				yield(object.ChunkID{}, err)
				return false
			}
			heap.Push(&cursors, &runCursor{ids, blocks[1:]})
			return true
		}
		for _, run := range s.runs[groupID] {
			if !pushNextBlock(run) {
				return
			}
		}
		var previous object.ChunkID
		for isFirst := true; len(cursors) > 0; isFirst = false {
			cursor := cursors[0]
			if (isFirst || cursor.ids[0] != previous) && !yield(cursor.ids[0], nil) {
				return
			}
			if previous = cursor.ids[0]; len(cursor.ids) > 1 {
				cursor.ids = cursor.ids[1:]
				heap.Fix(&cursors, 0)
			} else if heap.Pop(&cursors); !pushNextBlock(cursor.blocks) {
				return
			}
		}
	}
}
