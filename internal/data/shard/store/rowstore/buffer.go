package rowstore

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
)

const (
	// A sort key has five bytes of a row's key above the row's index. maxBufferBytes keeps the indexes within rowIndexMask.
	rowIndexMask   = 1<<24 - 1
	maxBufferBytes = 4 << 20
	// Up to maxComparedRowCount rows are sorted by their whole keys.
	maxComparedRowCount = 3
)

// rowBuffer has rows in the order of their arrival.
type rowBuffer struct {
	store    *Store
	data     []byte
	rows     []bufferedRow
	sortKeys []uint64
}

// bufferedRow has offsets in rowBuffer.data.
type bufferedRow struct {
	keyOffset, valueOffset, endOffset uint32
	version                           keyspace.Version
}

func (b *rowBuffer) addRow(row object.Entry) {
	keyOffset := len(b.data)
	b.data = append(append(b.data, row.Key...), row.Descriptor...)
	b.rows = append(b.rows, bufferedRow{uint32(keyOffset), uint32(keyOffset + len(row.Key)), uint32(len(b.data)), row.Version})
}

func (b *rowBuffer) getKey(sortKey uint64) string {
	row := &b.rows[sortKey&rowIndexMask]
	return viewAsString(b.data[row.keyOffset:row.valueOffset])
}

// compareRows puts the later of two rows with one key and version first.
func (b *rowBuffer) compareRows(first, second uint64) int {
	if order := strings.Compare(b.getKey(first), b.getKey(second)); order != 0 {
		return order
	}
	first, second = first&rowIndexMask, second&rowIndexMask
	return cmp.Or(cmp.Compare(b.rows[first].version, b.rows[second].version), cmp.Compare(second, first))
}

// sortRows orders rows whose keys share prefixLength bytes as compareRows does. It sorts integers by the bytes that
// follow the common prefix, and then each group of equal ones, so no comparison reads a long folder name again.
func (b *rowBuffer) sortRows(sortKeys []uint64, prefixLength int) {
	if len(sortKeys) <= maxComparedRowCount {
		slices.SortFunc(sortKeys, b.compareRows)
		return
	}
	common := b.getKey(sortKeys[0])[prefixLength:]
	for index := len(sortKeys) - 1; index > 0 && common != ""; index-- {
		common = common[:keyspace.GetCommonPrefixLength(common, b.getKey(sortKeys[index])[prefixLength:])]
	}
	prefixLength += len(common)
	for index, sortKey := range sortKeys {
		sortKeys[index] = loadPaddedWord(b.getKey(sortKey)[prefixLength:])&^rowIndexMask | sortKey&rowIndexMask
	}
	if slices.Sort(sortKeys); sortKeys[0]^sortKeys[len(sortKeys)-1] <= rowIndexMask {
		// The keys are equal, or the shortest ends where the others have zero bytes.
		slices.SortFunc(sortKeys, b.compareRows)
		return
	}
	for start, end := 0, 1; start < len(sortKeys); start, end = end, end+1 {
		for end < len(sortKeys) && sortKeys[start]^sortKeys[end] <= rowIndexMask {
			end++
		}
		if end-start > 1 {
			b.sortRows(sortKeys[start:end], prefixLength)
		}
	}
}

// loadPaddedWord returns the first eight bytes of key in big-endian order, with zeros after its end.
func loadPaddedWord(key string) uint64 {
	if len(key) >= 8 {
		return binary.BigEndian.Uint64([]byte(key[:8]))
	}
	var word [8]byte
	copy(word[:], key)
	return binary.BigEndian.Uint64(word[:])
}

// buildRun empties b, and makes it the store's spare buffer.
func (b *rowBuffer) buildRun() (data []byte, sections []section) {
	for index := range b.rows {
		b.sortKeys = append(b.sortKeys, uint64(index))
	}
	b.sortRows(b.sortKeys, 0)
	encoder := builder{store: b.store, output: make([]byte, 0, len(b.data))}
	var last object.Entry
	for _, sortKey := range b.sortKeys {
		if row, key := &b.rows[sortKey&rowIndexMask], b.getKey(sortKey); row.version != last.Version || key != last.Key {
			last = object.Entry{Key: key, Version: row.version, Descriptor: b.data[row.valueOffset:row.endOffset]}
			encoder.addRow(last)
		}
	}
	encoder.finishSection()
	b.data, b.rows, b.sortKeys = b.data[:0], b.rows[:0], b.sortKeys[:0]
	b.store.spareBuffer.Store(b)
	return encoder.output, encoder.sections
}
