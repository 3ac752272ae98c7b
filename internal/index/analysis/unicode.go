package analysis

import (
	"bytes"
	"strings"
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
	// flagExpanded is set for a symbol that stands for the words of its compatibility form, like ㎏ or ½.
	flagExpanded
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
	case isExpandedSymbol(character):
		return flagComputed | flagExpanded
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

// isExpandedSymbol excludes the trademark signs, whose letters would interrupt a phrase.
func isExpandedSymbol(character rune) bool {
	if !unicode.In(character, unicode.So, unicode.No) || character == '™' || character == '℠' {
		return false
	}
	return !norm.NFKC.IsNormalString(string(character))
}

// diacritics holds the accents of Latin, Greek and Cyrillic, and the vowel marks of Hebrew and Arabic.
var diacritics = &unicode.RangeTable{R16: []unicode.Range16{
	{Lo: 0x300, Hi: 0x36f, Stride: 1}, {Lo: 0x591, Hi: 0x5c7, Stride: 1}, {Lo: 0x64b, Hi: 0x652, Stride: 1},
}}

// letterReplacer maps the letters that have no decomposition. It composes й, which is no accented и.
var letterReplacer = strings.NewReplacer("ø", "o", "ł", "l", "đ", "d", "ħ", "h", "ı", "i", "æ", "ae", "œ", "oe", "и\u0306", "й")

// foldWord defines the term of a word, before abbreviateTerm.
func foldWord(word []byte) []byte {
	folded := letterReplacer.Replace(string(cases.Fold().Bytes(norm.NFKD.Bytes(word))))
	return norm.NFKC.AppendString(nil, strings.Map(func(character rune) rune {
		if isIgnorable(character) || unicode.Is(diacritics, character) {
			return -1
		}
		return character
	}, folded))
}

// AppendFoldedText folds text a character at a time, which is much cheaper than tokenizing it. If
// isComplete, every word of text occurs in the result as foldWord returns it.
func AppendFoldedText(buffer, text []byte) (folded []byte, isComplete bool) {
	for len(text) > 0 {
		if text[0] < utf8.RuneSelf {
			buffer, text = append(buffer, text[0]|0x20), text[1:] // Digits have this bit already.
			continue
		}
		character, size := utf8.DecodeRune(text)
		info := getRuneInfo(character)
		if text = text[size:]; info&flagContextFree == 0 {
			return buffer, false
		}
		if buffer = utf8.AppendRune(buffer, rune(info&foldedRuneMask)); info&flagDoubled != 0 {
			buffer = utf8.AppendRune(buffer, rune(info&foldedRuneMask))
		}
	}
	return buffer, true
}

// appendExpansion appends a token for each word in the compatibility form of the symbol Text[start:end].
func (b *Batch) appendExpansion(start, end uint32) {
	text, firstIndex := b.Text, len(b.Tokens)
	b.Text = norm.NFKC.Bytes(text[start:end])
	b.scanUnicode(0, uint32(len(b.Text)))
	b.Text = text
	for index := firstIndex; index < len(b.Tokens); index++ {
		b.Tokens[index].Start, b.Tokens[index].End = start, end
	}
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
		if union == 0 && info&flagAlphanumeric == 0 {
			if info&flagExpanded != 0 {
				b.appendExpansion(start, end+uint32(size))
			}
			return end + uint32(size)
		}
		if union != 0 && info&flagMark == 0 && (info&flagAlphanumeric == 0 || (union|info)&flagKatakana != 0) {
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
	if !isContextFree {
		b.terms = append(b.terms[:termStart], foldWord(b.Text[start:end])...)
	}
	b.abbreviateTerm(termStart)
	b.Tokens = append(b.Tokens, Token{start, end, uint32(termStart), uint32(len(b.terms))})
	return end
}
