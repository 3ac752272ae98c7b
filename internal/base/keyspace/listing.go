package keyspace

import (
	"encoding/binary"
	"math/bits"
	"strings"
)

// GetFolder returns key up to and including its last Delimiter, or "" if it has none.
// It examines 8 bytes at a time, which strings.LastIndexByte does not.
func GetFolder(key string) string {
	const lowBits, delimiters = 0x7f7f7f7f7f7f7f7f, 0x0101010101010101 * uint64(Delimiter)
	for ; len(key) >= 8; key = key[:len(key)-8] {
		word := binary.LittleEndian.Uint64([]byte(key[len(key)-8:])) ^ delimiters
		// matches has the high bit of each zero byte of word.
		if matches := ^(word&lowBits + lowBits | word | lowBits); matches != 0 {
			return key[:len(key)-bits.LeadingZeros64(matches)/8]
		}
	}
	return key[:strings.LastIndexByte(key, Delimiter)+1]
}

// GetChildPrefix returns the child prefix under which a delimited listing of prefix groups key:
// key up to and including its first Delimiter after prefix. It returns false for a direct child.
func GetChildPrefix(prefix, key string) (string, bool) {
	index := strings.IndexByte(key[len(prefix):], Delimiter)
	if index < 0 {
		return "", false
	}
	return key[:len(prefix)+index+1], true
}

// GetListingGaps returns the ranges on which a delimited listing of prefix depends, given the
// scanned range and one witness key for each child prefix that the scan returned.
//
// The listing also depends on each witness key. It does not depend on the other keys under a
// returned child prefix: while the witness exists, no write there changes the listing. A write
// under a new child prefix falls into a gap.
func GetListingGaps(prefix string, scanned Range, witnesses []string) RangeSet {
	subtrees := make([]Range, len(witnesses))
	for index, witness := range witnesses {
		childPrefix, _ := GetChildPrefix(prefix, witness)
		subtrees[index] = NewPrefixRange(childPrefix)
	}
	return NewRangeSet(scanned).Subtract(NewRangeSet(subtrees...))
}
