package bindings

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/index/glob"
)

const (
	gramBytes      = 4
	filterHashBits = 13
)

// gramFilter is a Bloom filter, with one hash function, of the 4-byte substrings of directories and names. It
// ignores ASCII case, so that it serves both globs and the words of names.
type gramFilter struct {
	words [1 << filterHashBits / 64]uint64
	// nonASCIIRecords has a bit for each record whose name has a byte above 0x7f.
	nonASCIIRecords [(maxPackedCount + 63) / 64]uint64
	// The filter covers the first recordCount records and dataBytes of data.
	recordCount, dataBytes int
}

func hashGram(data []byte) uint32 {
	return (binary.LittleEndian.Uint32(data) | 0x20202020) * 0x9e3779b1 >> (32 - filterHashBits)
}

// fillFilter takes an empty filter.
func (p *page) fillFilter(filter *gramFilter) {
	filter.recordCount, filter.dataBytes = len(p.records), len(p.data)
	directoryOffset := -1
	for index, entry := range p.records {
		if int(entry.directoryOffset) != directoryOffset {
			directory, sharedBytes := p.getText(entry.directoryOffset), 0
			if directoryOffset >= 0 {
				sharedBytes = keyspace.GetCommonPrefixLength(p.getText(uint16(directoryOffset)), directory)
			}
			filter.addGrams(directory[max(sharedBytes-gramBytes+1, 0):])
			directoryOffset = int(entry.directoryOffset)
		}
		name := p.getText(entry.nameOffset)
		if filter.addGrams(name); !isASCII(name) {
			filter.nonASCIIRecords[index/64] |= 1 << (index % 64)
		}
	}
}

func (f *gramFilter) addGrams(text []byte) {
	for ; len(text) >= gramBytes; text = text[1:] {
		hash := hashGram(text)
		f.words[hash/64] |= 1 << (hash % 64)
	}
}

// appendLowered appends text with the case bit set in every byte, and up to 7 bytes of padding.
func appendLowered(buffer, text []byte) []byte {
	start := len(buffer)
	buffer = append(append(buffer, text...), make([]byte, -len(text)&7)...)
	for rest := buffer[start:]; len(rest) >= 8; rest = rest[8:] {
		binary.LittleEndian.PutUint64(rest, binary.LittleEndian.Uint64(rest)|0x2020202020202020)
	}
	return buffer
}

func isASCII(text []byte) bool {
	var union uint64
	for ; len(text) >= 8; text = text[8:] {
		union |= binary.LittleEndian.Uint64(text)
	}
	for _, value := range text {
		union |= uint64(value)
	}
	return union&0x8080808080808080 == 0
}

// removeASCIINames removes the records that the filter covers and whose names are ASCII.
func (f *gramFilter) removeASCIINames(records *recordSet) {
	for index, word := range f.nonASCIIRecords {
		records[index] &= word | ^uint64(0)<<max(f.recordCount-64*index, 0)
	}
}

func (f *gramFilter) mayContain(literal []byte) bool {
	for ; len(literal) >= gramBytes; literal = literal[1:] {
		if hash := hashGram(literal); f.words[hash/64]&(1<<(hash%64)) == 0 {
			return false
		}
	}
	return true
}

// maySatisfy returns false only if no key in the page satisfies all requirements. A literal without
// "/" lies within a directory or within a name, so it is contiguous in the data.
func (p *page) maySatisfy(requirements []glob.Requirement) bool {
	for _, requirement := range requirements {
		if !slices.ContainsFunc(requirement, p.containsLiteral) {
			return false
		}
	}
	return true
}

func (p *page) containsLiteral(literal []byte) bool {
	if p.filter.mayContain(literal) {
		return bytes.Contains(p.data, literal)
	}
	return bytes.Contains(p.data[p.filter.dataBytes:], literal)
}
