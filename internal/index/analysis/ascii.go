package analysis

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// isSeparator reports whether value is an ASCII character other than a letter or a digit.
func isSeparator(value byte) bool {
	return value < 0x80 && (value|0x20)-'a' >= 26 && value-'0' >= 10
}

const (
	lowBits  = 0x0101010101010101
	highBits = 0x8080808080808080
)

// markRange sets the high bit of each byte of group that is in [first, last]. The high bits of
// group must be clear.
func markRange(group uint64, first, last byte) uint64 {
	return (group + lowBits*uint64(0x80-first)) &^ (group + lowBits*uint64(0x7f-last)) & highBits
}

// lowerText converts padded, whose length is a multiple of 64, to ASCII lower case. It appends one
// bit per byte to masks, set for letters, digits and non-ASCII bytes, and reports
// whether all bytes are ASCII.
func lowerText(padded []byte, masks []uint64) (_ []uint64, isASCII bool) {
	var union uint64
	for ; len(padded) >= 64; padded = padded[64:] {
		var mask uint64
		for offset := 0; offset < 64; offset += 8 {
			group := binary.LittleEndian.Uint64(padded[offset:])
			union |= group
			low := group &^ highBits
			letters := markRange(low|lowBits*0x20, 'a', 'z') &^ group
			binary.LittleEndian.PutUint64(padded[offset:], group|letters>>2)
			marks := letters | markRange(low, '0', '9') | group&highBits
			mask = mask>>8 | marks*0x0002040810204081&(0xff<<56)
		}
		masks = append(masks, mask)
	}
	return masks, union&highBits == 0
}

// scanText fills the batch from text. Runs of word bytes come from bit masks, which avoids a
// mispredicted branch at both ends of every word.
func (b *Batch) scanText(text []byte) {
	paddedLength := (len(text) + TermPaddingBytes + 63) &^ 63
	b.Text, b.Tokens = text, b.Tokens[:0]
	b.terms = slices.Grow(b.terms[:0], paddedLength)[:paddedLength]
	clear(b.terms[copy(b.terms, text):])
	padded := b.terms
	var isASCII bool
	b.masks, isASCII = lowerText(padded, b.masks[:0])

	edges := slices.Grow(b.edges[:0], paddedLength)[:paddedLength]
	b.edges = edges
	edgeCount, carry := 0, uint64(0)
	for index, mask := range b.masks {
		for changes := mask ^ (mask<<1 | carry); changes != 0; changes &= changes - 1 {
			edges[edgeCount] = uint32(index*64 + bits.TrailingZeros64(changes))
			edgeCount++
		}
		carry = mask >> 63
	}
	for edges = edges[:edgeCount]; len(edges) >= 2; edges = edges[2:] {
		switch start, end := edges[0], edges[1]; {
		case !isASCII && hasNonASCII(padded, start, end):
			b.scanFragments(start, end)
		case end-start > MaxLiteralTermBytes:
			b.appendLongASCIIToken(start, end)
		default:
			b.Tokens = append(b.Tokens, Token{start, end, start, end})
		}
	}
	b.terms = slices.Grow(b.terms, TermPaddingBytes)
}

func hasNonASCII(padded []byte, start, end uint32) bool {
	var union uint64
	for ; start+8 < end; start += 8 {
		union |= binary.LittleEndian.Uint64(padded[start:])
	}
	union |= binary.LittleEndian.Uint64(padded[start:]) << ((start + 8 - end) * 8)
	return union&highBits != 0
}
