package analysis

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// Word break classes of a byte. A word boundary always precedes a separator.
const (
	classSeparator = 0
	classLetter    = 1 << 0
	classDigit     = 1 << 1
	classConnector = 1 << 2
	// classMidLetter joins two letters, and classMidDigit two digits. Each is the class that it
	// joins, shifted by midShift.
	classMidLetter = classLetter << midShift
	classMidDigit  = classDigit << midShift
	// classQuote joins two Hebrew letters.
	classQuote    = 1 << 5
	classNonASCII = 1 << 6

	midShift = 3
)

var byteClasses = func() (classes [256]uint8) {
	for value := range classes {
		switch {
		case value >= 0x80:
			classes[value] = classNonASCII
		case 'a' <= value|0x20 && value|0x20 <= 'z':
			classes[value] = classLetter
		case '0' <= value && value <= '9':
			classes[value] = classDigit
		}
	}
	classes['_'], classes['"'] = classConnector, classQuote
	classes[':'], classes[','], classes[';'] = classMidLetter, classMidDigit, classMidDigit
	classes['.'], classes['\''] = classMidLetter|classMidDigit, classMidLetter|classMidDigit
	return classes
}()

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
// bit per byte to masks, set for letters, digits, underscores and non-ASCII bytes, and reports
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
			marks := letters | markRange(low, '0', '9') | markRange(low, '_', '_') | group&highBits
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
	for edges = edges[:edgeCount]; len(edges) >= 2; {
		start, end := edges[0], edges[1]
		for edges = edges[2:]; byteClasses[padded[end]] != classSeparator && isJoined(padded, end); edges = edges[2:] {
			end = edges[1]
		}
		if !isASCII && hasNonASCII(padded, start, end) {
			for byteClasses[padded[end]] != classSeparator {
				end++
			}
			for len(edges) >= 2 && edges[0] < end {
				edges = edges[2:]
			}
			b.scanUnicode(start, end)
		} else if padded[start] != '_' || hasAlphanumeric(padded[start:end]) {
			if end-start > MaxLiteralTermBytes {
				b.appendLongASCIIToken(start, end)
				continue
			}
			b.Tokens = append(b.Tokens, Token{start, end, start, end})
		}
	}
	b.terms = slices.Grow(b.terms, TermPaddingBytes)
}

// isJoined reports whether the punctuation at index joins its neighbors, or may do so because the
// next character is not ASCII.
func isJoined(padded []byte, index uint32) bool {
	before, after := byteClasses[padded[index-1]], byteClasses[padded[index+1]]
	return before&after&(byteClasses[padded[index]]>>midShift)&(classLetter|classDigit) != 0 || after == classNonASCII
}

func hasNonASCII(padded []byte, start, end uint32) bool {
	var union uint64
	for ; start+8 < end; start += 8 {
		union |= binary.LittleEndian.Uint64(padded[start:])
	}
	union |= binary.LittleEndian.Uint64(padded[start:]) << ((start + 8 - end) * 8)
	return union&highBits != 0
}

func hasAlphanumeric(word []byte) bool {
	return slices.ContainsFunc(word, func(value byte) bool { return value != '_' })
}
