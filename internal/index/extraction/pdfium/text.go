package pdfium

import (
	"encoding/binary"
	"math"
	"unicode"
	"unicode/utf16"
)

const (
	// minWordGap is the distance, in line heights, by which a word gap exceeds the letter spacing.
	minWordGap = 0.14
	// hyphenCode is what FPDFText_GetUnicode returns for LineEndHyphen.
	hyphenCode = 2
	// rectangleBytes is the size of an FS_RECTF.
	rectangleBytes = 16
)

// glyph is a character, or half of a surrogate pair, with its box on the page.
type glyph struct {
	code                     rune
	left, top, right, bottom float32
}

func (i *instance) readText(textPage uint64) string {
	address := i.callFunction("malloc", rectangleBytes)
	defer i.callFunction("free", address)
	var units []uint16
	var run []glyph
	for index := range uint64(max(0, int32(i.callFunction("FPDFText_CountChars", textPage)))) {
		code := rune(i.callFunction("FPDFText_GetUnicode", textPage, index))
		if code == hyphenCode {
			code = LineEndHyphen
		}
		if unicode.IsSpace(code) {
			units, run = utf16.AppendRune(appendWords(units, run), code), run[:0]
		} else if code != 0 && i.callFunction("FPDFText_GetLooseCharBox", textPage, index, address) != 0 {
			box, _ := i.module.Memory().Read(uint32(address), rectangleBytes)
			run = append(run, glyph{code, decodeFloat(box), decodeFloat(box[4:]), decodeFloat(box[8:]), decodeFloat(box[12:])})
		}
	}
	return string(utf16.Decode(appendWords(units, run)))
}

func decodeFloat(encoded []byte) float32 {
	return math.Float32frombits(binary.LittleEndian.Uint32(encoded))
}

// appendWords appends run, which has no white space, with a space at each word gap. PDFium misses the
// gaps that Ghostscript writes as character spacing.
func appendWords(units []uint16, run []glyph) []uint16 {
	letterSpacing := float32(math.MaxFloat32)
	for index := 1; index < len(run); index++ {
		letterSpacing = min(letterSpacing, max(0, run[index].left-run[index-1].right))
	}
	for index, current := range run {
		if height := current.top - current.bottom; index > 0 && height > 0 && current.left-run[index-1].right-letterSpacing > minWordGap*height {
			units = append(units, ' ')
		}
		if utf16.IsSurrogate(current.code) {
			units = append(units, uint16(current.code))
		} else {
			units = utf16.AppendRune(units, current.code)
		}
	}
	return units
}
