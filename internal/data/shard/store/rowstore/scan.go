package rowstore

import (
	"cmp"
	"strings"
	"sync"

	"github.com/klauspost/compress/s2"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard/store"
	"github.com/palisade-docs/quire/internal/storage/disk"
)

// cursor reads the selected rows of one run. The start of the selection may rise between two calls.
type cursor struct {
	source    maskedRun
	runIndex  int
	selection *store.RowSelection
	guard     *disk.Guard
	// sections, blocks and rows are the unread parts of the run, of the current section and of the current block.
	sections     []section
	blocks, rows codec.Reader
	// isBlockSelected is set if the rows of the block need no check.
	isBlockSelected bool
	// row is the current row. It aliases the buffers.
	row                                                     object.Entry
	keyBuffer, sectionBuffer, blockBuffer, compressedBuffer []byte
}

var cursors = sync.Pool{New: func() any { return new(cursor) }}

func acquireCursor(source maskedRun, selection *store.RowSelection, guard *disk.Guard) *cursor {
	c := cursors.Get().(*cursor)
	c.source, c.selection, c.guard, c.sections = source, selection, guard, source.findSections(selection.Range)
	return c
}

func releaseCursor(c *cursor) {
	*c = cursor{keyBuffer: c.keyBuffer, sectionBuffer: c.sectionBuffer, blockBuffer: c.blockBuffer, compressedBuffer: c.compressedBuffer}
	cursors.Put(c)
}

// readRow sets row to the next selected row of the run.
func (c *cursor) readRow() (hasRow bool, err error) {
	for !c.readRowInBlock() {
		if hasBlock, err := c.loadNextBlock(); !hasBlock || err != nil {
			return false, err
		}
	}
	return true, nil
}

func (c *cursor) readRowInBlock() (hasRow bool) {
	for len(c.rows.GetRemaining()) > 0 {
		c.keyBuffer = c.rows.ReadKey(c.keyBuffer)
		c.row = object.Entry{Key: viewAsString(c.keyBuffer), Version: c.row.Version + readDifference(&c.rows), Descriptor: c.rows.ReadBytes()}
		if c.rows.Err() == nil && (c.isBlockSelected || c.isRowSelected()) {
			return true
		}
	}
	return false
}

func (c *cursor) isRowSelected() bool {
	key, version, selection := c.row.Key, c.row.Version, c.selection
	return version > selection.After && version <= selection.Through && selection.Range.Contains(key) &&
		(version > selection.StartAfter || key != selection.Range.Start) && version > c.source.erased.Get(key)
}

func (c *cursor) loadNextBlock() (hasBlock bool, err error) {
	for {
		for len(c.blocks.GetRemaining()) > 0 {
			block := readSummary(&c.blocks)
			if block.firstKey >= c.selection.Range.End {
				return false, c.checkDecoding()
			}
			if hasAny, hasOnly := block.matchRows(c.selection, c.source.erased); hasAny {
				return true, c.loadBlock(&block, hasOnly)
			}
		}
		if len(c.sections) == 0 {
			return false, c.checkDecoding()
		}
		next := &c.sections[0]
		c.sections = c.sections[1:]
		if hasAny, _ := next.matchRows(c.selection, c.source.erased); hasAny {
			if err := c.loadSection(next); err != nil {
				return false, err
			}
		}
	}
}

func (c *cursor) checkDecoding() error {
	return cmp.Or(c.source.checkDecoding(&c.blocks), c.source.checkDecoding(&c.rows))
}

func (c *cursor) loadSection(next *section) error {
	if c.selection.VerifiesIndexes {
		if _, err := c.source.readBytes(c.guard, next.timeline, &c.sectionBuffer); err != nil {
			return err
		}
	}
	return c.loadContent(&c.blocks, next.content, &c.sectionBuffer)
}

func (c *cursor) loadBlock(block *summary, isSelected bool) error {
	c.isBlockSelected, c.row.Version = isSelected, 0
	if err := c.loadContent(&c.rows, block.content, &c.compressedBuffer); err != nil || isInMemory(c.source) {
		return err
	}
	decoded, err := s2.Decode(c.blockBuffer, c.rows.GetRemaining())
	if c.blockBuffer, c.rows = decoded, codec.NewReader(decoded); err != nil {
		c.rows.Fail()
	}
	return c.checkDecoding()
}

func (c *cursor) loadContent(reader *codec.Reader, source extent, buffer *[]byte) error {
	if err := c.checkDecoding(); err != nil {
		return err
	}
	data, err := c.source.readBytes(c.guard, source, buffer)
	*reader = codec.NewReader(data)
	return err
}

// cursorHeap has the cursor with the lowest row first. container/heap would add two interface calls to each comparison.
type cursorHeap []*cursor

func (h cursorHeap) isBefore(first, second int) bool {
	a, b := h[first], h[second]
	if order := strings.Compare(a.row.Key, b.row.Key); order != 0 {
		return order < 0
	}
	return a.row.Version < b.row.Version || a.row.Version == b.row.Version && a.runIndex > b.runIndex
}

func (h cursorHeap) siftDown(index int) {
	for child := 2*index + 1; child < len(h); index, child = child, 2*child+1 {
		if child+1 < len(h) && h.isBefore(child+1, child) {
			child++
		}
		if !h.isBefore(child, index) {
			return
		}
		h[index], h[child] = h[child], h[index]
	}
}

// scanRuns merges runs, and visits the newest row of each key and version.
func scanRuns(runs []maskedRun, selection store.RowSelection, guard *disk.Guard, visit store.Visitor) error {
	heap := make(cursorHeap, 0, len(runs))
	for index, source := range runs {
		next := acquireCursor(source, &selection, guard)
		next.runIndex = index
		defer releaseCursor(next)
		if hasRow, err := next.readRow(); err != nil {
			return err
		} else if hasRow {
			heap = append(heap, next)
		}
	}
	for index := len(heap) / 2; index >= 0; index-- {
		heap.siftDown(index)
	}
	var lastKey []byte
	var lastVersion keyspace.Version
	for ; len(heap) > 0; heap.siftDown(0) {
		first := heap[0]
		if first.row.Key < selection.Range.Start {
			first.isBlockSelected = false
		} else if first.row.Version != lastVersion || first.row.Key != string(lastKey) {
			if resumeAt := visit(first.row); resumeAt >= selection.Range.End {
				return nil
			} else if resumeAt != "" {
				selection.Range.Start, selection.StartAfter = resumeAt, 0
			}
			lastKey, lastVersion = append(lastKey[:0], first.row.Key...), first.row.Version
		}
		if hasRow, err := first.readRow(); err != nil {
			return err
		} else if !hasRow {
			heap[0], heap = heap[len(heap)-1], heap[:len(heap)-1]
		}
	}
	return nil
}

// ScanRows implements store.Rows.
func (s *Store) ScanRows(selection store.RowSelection, visit store.Visitor) error {
	return s.readRuns(func(runs []maskedRun) error { return scanRuns(runs, selection, s.config.Disk, visit) })
}
