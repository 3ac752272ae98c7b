package bindings

import (
	"encoding/binary"
	"math"
	"strings"
	"sync/atomic"
	"unsafe"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/index/paging"
)

const (
	maxSlotCount = 128
	// lengthBytes is the size of the length that precedes a directory or a name in page data.
	lengthBytes = 2
	// maxEntryOverheadBytes bounds the page data of one entry beyond its key and attributes.
	maxEntryOverheadBytes = 2*lengthBytes + fieldsHeaderBytes + 2*binary.MaxVarintLen64
	// The header of an entry's fields has the time, and then the lengths of the attributes and of the varints.
	fieldsHeaderBytes   = 8
	timeBits            = 48
	attributeLengthBits = 11
	maxAttributeBytes   = 1<<attributeLengthBits - 1
	// largeSize in a record means that the size is in the page data.
	largeSize = math.MaxUint32
	// nodeBytes is the allocation size of a node, and separatorBytes a leaf's typical cost in its parent.
	nodeBytes      = 192
	separatorBytes = 96
	filterBytes    = int(unsafe.Sizeof(gramFilter{}))
	recordBytes    = int(unsafe.Sizeof(record{}))
)

// Totals are the number and the summed size of objects.
type Totals struct {
	Count, Bytes uint64
}

// node is a branch if branch is set, and otherwise a leaf.
type node struct {
	totals Totals
	// editorID identifies the editor that may modify the node.
	editorID uint64
	branch   *branch
	leafStorage
	// slots[:totals.Count] are the indexes of a leaf's live records, in key order.
	slots [maxSlotCount]uint8
}

type branch struct {
	// separators[i] is the lower bound of children[i+1]. The slice is never modified in place.
	separators []string
	children   []*node
}

// leafStorage locates the page of a leaf. It stays in memory while the page is evicted.
type leafStorage struct {
	// buffer has the filter, recordCapacity records, and dataCapacity bytes of data. The leaf uses the first recordCount and dataBytes.
	buffer *paging.Page
	// names is shared by all copies and forks of the page. It never holds nil.
	names *atomic.Pointer[nameIndex]
	// lineageID identifies the sequence of editors that may append.
	lineageID                   uint64
	dataBytes, dataCapacity     uint16
	recordCount, recordCapacity uint8
	// isFork is set if a replay has copied the page. It has then appended privateRecordCount records, which names must not describe.
	isFork             bool
	privateRecordCount uint8
}

// page is the append-only contents of a leaf.
type page struct {
	// data holds directories (length, bytes) and entries (length, name, fields). The fields are a header, the
	// attributes, the version as a varint, and the size as a varint if that of the record is largeSize.
	data    []byte
	records []record
	filter  *gramFilter
}

// record locates one entry in page data. A key is its directory, through the last "/", and its name.
type record struct {
	nameOffset, directoryOffset uint16
	document                    uint32
	// size is the object's size, up to largeSize. A text query sums it without loading page data.
	size uint32
}

func (n *node) getSlots() []uint8 { return n.slots[:n.totals.Count] }

func (n *node) getEntry(slot int) Entry {
	buffer := n.buffer.Load()
	return Entry{data: buffer[n.getDataOffset():][:n.dataBytes], record: paging.ViewAsElements[record](buffer[filterBytes:])[n.slots[slot]]}
}

func (s *leafStorage) getMemoryBytes() int64 {
	return int64(nodeBytes + separatorBytes + s.getDataOffset() + int(s.dataCapacity))
}

func (s *leafStorage) getDataOffset() int { return filterBytes + int(s.recordCapacity)*recordBytes }

func (s *leafStorage) viewPage(buffer []byte) page {
	dataOffset := s.getDataOffset()
	return page{
		data: buffer[dataOffset:][:s.dataBytes], records: paging.ViewAsElements[record](buffer[filterBytes:dataOffset])[:s.recordCount],
		filter: (*gramFilter)(unsafe.Pointer(&buffer[0])),
	}
}

func (s *leafStorage) loadPage() page { return s.viewPage(s.buffer.Load()) }

// peekPage returns a page without a filter and without records if it is evicted.
func (s *leafStorage) peekPage() page {
	if buffer := s.buffer.Peek(); buffer != nil {
		return s.viewPage(buffer)
	}
	return page{}
}

// storePage replaces the buffer by one with the records and the data of contents, with spare capacity.
// fillFilter sets the filter of the copy.
func (s *leafStorage) storePage(cache *paging.Cache, contents *page, spareRecordCount, spareBytes int, fillFilter func(*gramFilter)) {
	s.recordCount, s.dataBytes = uint8(len(contents.records)), uint16(len(contents.data))
	s.recordCapacity = uint8(len(contents.records) + spareRecordCount)
	buffer := paging.AllocateBuffer(s.getDataOffset() + len(contents.data) + spareBytes)
	s.dataCapacity = uint16(min(len(buffer)-s.getDataOffset(), math.MaxUint16))
	stored := s.viewPage(buffer)
	copy(stored.records, contents.records)
	copy(stored.data, contents.data)
	fillFilter(stored.filter)
	s.buffer = cache.NewPage(buffer)
}

func (p *page) getEntry(recordIndex uint8) Entry {
	return Entry{data: p.data, record: p.records[recordIndex]}
}

func (p *page) getText(offset uint16) []byte { return getText(p.data, offset) }

func getText(data []byte, offset uint16) []byte {
	start := int(offset) + lengthBytes
	return data[start : start+int(binary.LittleEndian.Uint16(data[offset:]))]
}

// appendText appends a directory or a name, and returns its offset.
func (p *page) appendText(text string) uint16 {
	offset := len(p.data)
	p.data = append(binary.LittleEndian.AppendUint16(p.data, uint16(len(text))), text...)
	return uint16(offset)
}

func (p *page) appendEntry(directoryOffset uint16, name string, binding *Binding) {
	p.records = append(p.records, record{
		nameOffset: p.appendText(name), directoryOffset: directoryOffset, document: binding.Document, size: uint32(min(binding.Size, largeSize)),
	})
	headerOffset := len(p.data)
	data := binary.AppendUvarint(append(binary.LittleEndian.AppendUint64(p.data, 0), binding.Attributes...), binding.Version)
	if binding.Size >= largeSize {
		data = binary.AppendUvarint(data, binding.Size)
	}
	varintBytes := len(data) - headerOffset - fieldsHeaderBytes - len(binding.Attributes)
	lengths := uint64(len(binding.Attributes) | varintBytes<<attributeLengthBits)
	binary.LittleEndian.PutUint64(data[headerOffset:], min(binding.WriteTimeMs, 1<<timeBits-1)|lengths<<timeBits)
	p.data = data
}

// findSlot returns the first slot of a leaf whose key is at least key, and whether it equals key.
func (n *node) findSlot(key string) (slot int, isFound bool) {
	low, high, loaded := 0, int(n.totals.Count), n.loadPage()
	// Most probes have the directory of the previous one, so its comparison is reused.
	directoryOffset, directoryOrder, remainder := -1, 0, ""
	for low < high {
		middle := (low + high) / 2
		probe := loaded.records[n.slots[middle]]
		if int(probe.directoryOffset) != directoryOffset {
			directoryOffset = int(probe.directoryOffset)
			directoryOrder, remainder = compareDirectory(loaded.getText(probe.directoryOffset), key)
		}
		order := directoryOrder
		if order == 0 {
			order = strings.Compare(aliasString(loaded.getText(probe.nameOffset)), remainder)
		}
		switch {
		case order == 0:
			return middle, true
		case order < 0:
			low = middle + 1
		default:
			high = middle
		}
	}
	return low, false
}

// compareDirectory returns 0 and the rest of key if directory is a prefix of key, and otherwise
// the order of every key in directory relative to key.
func compareDirectory(directory []byte, key string) (order int, remainder string) {
	length := min(len(directory), len(key))
	return strings.Compare(aliasString(directory), key[:length]), key[length:]
}

func splitKey(key string) (directory, name string) {
	length := len(keyspace.GetFolder(key))
	return key[:length], key[length:]
}

// aliasString returns a string that shares the memory of data.
func aliasString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

// Entry refers to one binding and decodes its fields on demand. It stays valid after the visit
// that produced it.
type Entry struct {
	data   []byte
	record record
}

// GetDocument returns the text document, or 0.
func (e Entry) GetDocument() uint32 { return e.record.document }

// GetSize returns the object's size.
func (e Entry) GetSize() uint64 {
	if e.record.size < largeSize {
		return uint64(e.record.size)
	}
	return e.decodeSize()
}

func (e Entry) decodeSize() uint64 {
	_, varints := e.splitFields()
	_, versionBytes := binary.Uvarint(varints)
	size, _ := binary.Uvarint(varints[versionBytes:])
	return size
}

// GetWriteTimeMs returns the object's write time.
func (e Entry) GetWriteTimeMs() uint64 {
	return binary.LittleEndian.Uint64(e.getFields()) & (1<<timeBits - 1)
}

// GetAttributes returns Binding.Attributes. The caller must not modify it.
func (e Entry) GetAttributes() []byte {
	attributes, _ := e.splitFields()
	return attributes
}

// GetBinding returns the binding with a newly allocated key. Its Attributes keep the page reachable.
func (e Entry) GetBinding() Binding { return e.decodeBinding(e.GetKey()) }

// GetKey returns a newly allocated key.
func (e Entry) GetKey() string { return string(e.getDirectory()) + string(e.getName()) }

// CompareKey compares the entry's key with key, as strings.Compare does.
func (e Entry) CompareKey(key string) int {
	order, remainder := compareDirectory(e.getDirectory(), key)
	if order != 0 {
		return order
	}
	return strings.Compare(aliasString(e.getName()), remainder)
}

func (e Entry) getDirectory() []byte { return getText(e.data, e.record.directoryOffset) }

func (e Entry) getName() []byte { return getText(e.data, e.record.nameOffset) }

func (e Entry) appendKey(buffer []byte) []byte {
	return append(append(buffer, e.getDirectory()...), e.getName()...)
}

// getFields returns the page data from the entry's fields onward.
func (e Entry) getFields() []byte {
	return e.data[int(e.record.nameOffset)+lengthBytes+len(e.getName()):]
}

func decodeFieldLengths(fields []byte) (attributeBytes, varintBytes int) {
	lengths := int(binary.LittleEndian.Uint64(fields) >> timeBits)
	return lengths & maxAttributeBytes, lengths >> attributeLengthBits
}

func (e Entry) splitFields() (attributes, varints []byte) {
	fields := e.getFields()
	attributeBytes, varintBytes := decodeFieldLengths(fields)
	return fields[fieldsHeaderBytes:][:attributeBytes], fields[fieldsHeaderBytes+attributeBytes:][:varintBytes]
}

// getEncoding returns the entry's name and fields as they are stored.
func (e Entry) getEncoding() []byte {
	data := e.data[e.record.nameOffset:]
	nameEnd := lengthBytes + int(binary.LittleEndian.Uint16(data))
	attributeBytes, varintBytes := decodeFieldLengths(data[nameEnd:])
	return data[:nameEnd+fieldsHeaderBytes+attributeBytes+varintBytes]
}

func (e Entry) decodeBinding(key string) Binding {
	attributes, varints := e.splitFields()
	version, _ := binary.Uvarint(varints)
	return Binding{Key: key, Version: version, Size: e.GetSize(), WriteTimeMs: e.GetWriteTimeMs(), Attributes: aliasString(attributes), Document: e.record.document}
}
