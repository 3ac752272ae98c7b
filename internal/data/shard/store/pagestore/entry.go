package pagestore

import (
	"encoding/binary"
	"unsafe"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// The content of a page, in memory and on disk, is its entries in key order. An entry is:
//
//	uint16  the exact length of the prefix that its key shares with the previous key; 0 for the first
//	uint16  the length of the rest of the key
//	uint32  the length of the descriptor
//	uint64  the version
//	the rest of the key, and the descriptor
const entryHeaderBytes = 16

// entry is the encoding of one entry, followed by the rest of its page.
type entry []byte

func (e entry) getSharedLength() int         { return int(binary.LittleEndian.Uint16(e)) }
func (e entry) getSuffixLength() int         { return int(binary.LittleEndian.Uint16(e[2:])) }
func (e entry) getDescriptorLength() int     { return int(binary.LittleEndian.Uint32(e[4:])) }
func (e entry) getVersion() keyspace.Version { return binary.LittleEndian.Uint64(e[8:]) }
func (e entry) getSize() int {
	return entryHeaderBytes + e.getSuffixLength() + e.getDescriptorLength()
}
func (e entry) getSuffix() []byte { return e[entryHeaderBytes:][:e.getSuffixLength()] }
func (e entry) getDescriptor() []byte {
	return e[entryHeaderBytes+e.getSuffixLength():][:e.getDescriptorLength()]
}

func appendEntryHeader(buffer []byte, sharedLength, suffixLength, descriptorLength int, version keyspace.Version) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(sharedLength)|uint64(suffixLength)<<16|uint64(descriptorLength)<<32)
	return binary.LittleEndian.AppendUint64(buffer, version)
}

// appendRebased appends entries, re-encoding the first to share sharedLength bytes with its new
// predecessor. neighbor starts with the prefix that the first entry omits.
func appendRebased(buffer []byte, entries entry, neighbor string, sharedLength int) []byte {
	if len(entries) == 0 {
		return buffer
	}
	oldLength := entries.getSharedLength()
	buffer = appendEntryHeader(buffer, sharedLength, entries.getSuffixLength()+oldLength-sharedLength, entries.getDescriptorLength(), entries.getVersion())
	if sharedLength < oldLength {
		return append(append(buffer, neighbor[sharedLength:oldLength]...), entries[entryHeaderBytes:]...)
	}
	return append(buffer, entries[entryHeaderBytes+sharedLength-oldLength:]...)
}

// visitEntries calls visit with the offset and key of each entry of data. key is valid during the call.
func visitEntries(data []byte, visit func(offset int, key []byte, current entry)) {
	var key []byte
	for offset := 0; offset < len(data); offset += entry(data[offset:]).getSize() {
		current := entry(data[offset:])
		key = append(key[:current.getSharedLength()], current.getSuffix()...)
		visit(offset, key, current)
	}
}

// isValidPage reports whether all entries of data can be parsed.
func isValidPage(data []byte) bool {
	for keyLength, rest := 0, entry(data); len(rest) > 0; rest = rest[rest.getSize():] {
		if len(rest) < entryHeaderBytes || rest.getSize() > len(rest) || rest.getSharedLength() > keyLength {
			return false
		}
		keyLength = rest.getSharedLength() + rest.getSuffixLength()
	}
	return true
}

// viewAsString returns data without a copy. data must not change while the result is in use.
func viewAsString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

// cursor seeks ascending keys in a page without reconstructing the keys that it passes.
type cursor struct {
	data []byte
	// offset is that of the first entry at or above key, the target of the last seek.
	offset int
	key    string
	// previousShared and nextShared are the prefix lengths that key shares with the entry before
	// offset and with the entry at offset.
	previousShared, nextShared int
}

// seek moves to the first entry at or above key, and reports whether it has that key.
func (c *cursor) seek(key string) bool {
	return c.seekNext(key, keyspace.GetCommonPrefixLength(c.key, key))
}

// seekNext is seek for a key that shares keyShared bytes with the last target.
func (c *cursor) seekNext(key string, keyShared int) (isFound bool) {
	data, offset, matched := c.data, c.offset, min(c.previousShared, keyShared)
	for offset < len(data) {
		header := binary.LittleEndian.Uint64(data[offset:])
		sharedLength, suffixLength := int(uint16(header)), int(uint16(header>>16))
		if sharedLength < matched {
			c.nextShared = sharedLength
			break
		}
		if sharedLength == matched {
			suffix, rest := viewAsString(data[offset+entryHeaderBytes:][:suffixLength]), key[matched:]
			count := 0
			if len(rest) == 0 || len(suffix) == 0 || suffix[0] == rest[0] {
				count = keyspace.GetCommonPrefixLength(suffix, rest)
			}
			if count == len(rest) || count < len(suffix) && suffix[count] > rest[count] {
				c.nextShared, isFound = matched+count, count == len(suffix)
				break
			}
			matched += count
		}
		offset += entryHeaderBytes + suffixLength + int(header>>32)
	}
	c.offset, c.key, c.previousShared = offset, key, matched
	return isFound
}

func (c *cursor) getEntry() entry { return c.data[c.offset:] }

// editor builds the next content of a page from changes in ascending key order.
type editor struct {
	cursor
	output []byte
	// outputShared is the prefix length that the cursor's key shares with the last key of output.
	outputShared int
}

// removeKey copies the entries below key and skips that of key, which it returns, or nil.
func (e *editor) removeKey(key string) entry {
	before := e.cursor
	keyShared := keyspace.GetCommonPrefixLength(before.key, key)
	isFound := e.seekNext(key, keyShared)
	if e.offset > before.offset {
		e.output = appendRebased(e.output, e.data[before.offset:e.offset], before.key, min(e.outputShared, before.nextShared))
		e.outputShared = e.previousShared
	} else {
		e.outputShared = min(e.outputShared, keyShared)
	}
	if !isFound {
		return nil
	}
	removed := e.getEntry()
	e.offset, e.previousShared = e.offset+removed.getSize(), len(key)
	if e.offset < len(e.data) {
		e.nextShared = e.getEntry().getSharedLength()
	}
	return removed
}

// putEntry adds an entry for the key of the last removeKey.
func (e *editor) putEntry(version keyspace.Version, descriptor []byte) {
	suffix := e.key[e.outputShared:]
	e.output = appendEntryHeader(e.output, e.outputShared, len(suffix), len(descriptor), version)
	e.output = append(append(e.output, suffix...), descriptor...)
	e.outputShared = len(e.key)
}

// replaceEntry gives key the version and the descriptor of source.
func (e *editor) replaceEntry(key string, source entry) {
	e.removeKey(key)
	e.putEntry(source.getVersion(), source.getDescriptor())
}

// finishPage copies the remaining entries and returns the new content.
func (e *editor) finishPage() []byte {
	return appendRebased(e.output, e.getEntry(), e.key, min(e.outputShared, e.nextShared))
}
