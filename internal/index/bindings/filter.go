package bindings

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/palisade-docs/quire/internal/index/glob"
)

const (
	gramBytes      = 4
	filterHashBits = 13
)

// gramFilter is a Bloom filter, with one hash function, of the 4-byte substrings of page data.
type gramFilter [1 << filterHashBits / 64]uint64

func hashGram(data []byte) uint32 {
	return binary.LittleEndian.Uint32(data) * 0x9e3779b1 >> (32 - filterHashBits)
}

func newGramFilter(data []byte) *gramFilter {
	filter := new(gramFilter)
	for ; len(data) >= gramBytes; data = data[1:] {
		hash := hashGram(data)
		filter[hash/64] |= 1 << (hash % 64)
	}
	return filter
}

func (f *gramFilter) mayContain(literal []byte) bool {
	for ; len(literal) >= gramBytes; literal = literal[1:] {
		if hash := hashGram(literal); f[hash/64]&(1<<(hash%64)) == 0 {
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
	return bytes.Contains(p.data[p.filteredBytes:], literal)
}
