package analysis

import (
	"bytes"
	"sync/atomic"
	"unicode"
	"unicode/utf8"

	"github.com/clipperhouse/uax29/v2/words"
	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// runeInfo holds the flags of a character, and its folded form in the low 21 bits.
type runeInfo uint32

const (
	foldedRuneMask runeInfo = 1<<21 - 1
	flagComputed   runeInfo = 1 << (20 + iota)
	flagAlphanumeric
	flagConnector
	flagKatakana
	// flagMark is set for a character that belongs to the preceding one.
	flagMark
	// flagContextFree is set if the character folds to one character whatever its neighbors, or to
	// that character twice if flagDoubled is set too, like ß.
	flagContextFree
	flagDoubled
)

// runeInfoCache is filled on demand. Concurrent writers store equal values.
var runeInfoCache [0x10000]atomic.Uint32

func getRuneInfo(character rune) runeInfo {
	if int(character) >= len(runeInfoCache) {
		return classifyRune(character)
	}
	if info := runeInfoCache[character].Load(); info != 0 {
		return runeInfo(info)
	}
	info := classifyRune(character)
	encoded := utf8.AppendRune(nil, character)
	folded := foldWord(encoded)
	if result, size := utf8.DecodeRune(folded); size > 0 && isNormalizationInert(encoded) &&
		isNormalizationInert(folded) && isNormalizationInert(cases.Fold().Bytes(encoded)) {
		if size == len(folded) {
			info |= flagContextFree | runeInfo(result)
		} else if bytes.Equal(folded[:size], folded[size:]) {
			info |= flagContextFree | flagDoubled | runeInfo(result)
		}
	}
	runeInfoCache[character].Store(uint32(info))
	return info
}

func isNormalizationInert(encoded []byte) bool {
	return norm.NFKC.IsNormal(encoded) && norm.NFKC.Properties(encoded).BoundaryBefore()
}

func classifyRune(character rune) runeInfo {
	switch {
	case unicode.IsMark(character), isIgnorable(character), character == 'ﾞ', character == 'ﾟ':
		return flagComputed | flagMark
	case unicode.Is(unicode.Pc, character):
		return flagComputed | flagConnector
	case !unicode.IsLetter(character) && !unicode.IsNumber(character):
		return flagComputed
	case unicode.Is(unicode.Katakana, character), character == 'ー', character == 'ｰ':
		return flagComputed | flagAlphanumeric | flagKatakana
	}
	return flagComputed | flagAlphanumeric
}

func isIgnorable(character rune) bool {
	return unicode.In(character, unicode.Cf, unicode.Variation_Selector)
}

// foldWord defines the term of a word, before abbreviateTerm.
func foldWord(word []byte) []byte {
	word = bytes.Map(func(character rune) rune {
		if isIgnorable(character) {
			return -1
		}
		if character == '’' {
			return '\''
		}
		return character
	}, word)
	return norm.NFKC.Bytes(cases.Fold().Bytes(norm.NFKD.Bytes(word)))
}

// scanUnicode appends the tokens of Text[start:end], which starts and ends at word boundaries.
func (b *Batch) scanUnicode(start, end uint32) {
	for segments := words.FromBytes(b.Text[start:end]); segments.Next(); {
		segmentEnd := start + uint32(segments.End())
		for offset := start + uint32(segments.Start()); offset < segmentEnd; {
			offset = b.scanWord(offset, segmentEnd)
		}
	}
}

// scanWord appends the first token of Text[start:limit], a part of one UAX #29 segment, and returns
// where it ends. A Katakana character is a word by itself, like a Han or Hiragana character, so
// that the parts of a compound can be found.
func (b *Batch) scanWord(start, limit uint32) (end uint32) {
	termStart := len(b.terms)
	var union runeInfo
	isContextFree := true
	for end = start; end < limit; {
		character, size := utf8.DecodeRune(b.Text[end:limit])
		info := getRuneInfo(character)
		if union == 0 && info&(flagAlphanumeric|flagConnector) == 0 {
			return end + uint32(size)
		}
		if union != 0 && (union|info)&flagKatakana != 0 && info&flagMark == 0 {
			break
		}
		union |= info
		isContextFree = isContextFree && info&flagContextFree != 0
		b.terms = utf8.AppendRune(b.terms, rune(info&foldedRuneMask))
		if info&flagDoubled != 0 {
			b.terms = utf8.AppendRune(b.terms, rune(info&foldedRuneMask))
		}
		end += uint32(size)
	}
	if union&flagAlphanumeric == 0 {
		b.terms = b.terms[:termStart]
		return end
	}
	if !isContextFree {
		b.terms = append(b.terms[:termStart], foldWord(b.Text[start:end])...)
	}
	b.abbreviateTerm(termStart)
	b.Tokens = append(b.Tokens, Token{start, end, uint32(termStart), uint32(len(b.terms))})
	return end
}
