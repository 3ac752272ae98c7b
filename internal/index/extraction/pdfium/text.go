package pdfium

import (
	"encoding/binary"
	"math"
	"slices"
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

var lineBreak = []uint16{'\r', '\n'}

// glyph is a character, or half of a surrogate pair, with its box on the page.
type glyph struct {
	code                     rune
	left, top, right, bottom float32
	// position is the result of getBaselinePosition for a right-to-left letter.
	position float64
}

func (i *instance) readText(textPage uint64) string {
	address := i.callFunction("malloc", max(rectangleBytes, matrixBytes))
	defer i.callFunction("free", address)
	var units []uint16
	var run []glyph
	var previous glyph
	var phrase rightToLeftPhrase
	flushRun := func() {
		if len(run) == 0 {
			return
		}
		start := len(units)
		units = appendWords(units, run)
		phrase.addWord(units, start, run)
		run = run[:0]
	}
	for index := range i.callForCount("FPDFText_CountChars", textPage) {
		code := rune(i.callFunction("FPDFText_GetUnicode", textPage, index))
		if code == hyphenCode {
			code = LineEndHyphen
		}
		if unicode.IsSpace(code) {
			flushRun()
			if units = utf16.AppendRune(units, code); code == '\n' {
				phrase.restoreWordOrder(units)
			}
		} else if code != 0 && i.callFunction("FPDFText_GetLooseCharBox", textPage, index, address) != 0 {
			box, _ := i.module.Memory().Read(uint32(address), rectangleBytes)
			current := glyph{code: code, left: decodeFloat(box), top: decodeFloat(box[4:]), right: decodeFloat(box[8:]), bottom: decodeFloat(box[12:])}
			if isRightToLeftLetter(code) && i.callFunction("FPDFText_GetMatrix", textPage, index, address) != 0 {
				matrix, _ := i.module.Memory().Read(uint32(address), matrixBytes)
				current.position = getBaselinePosition(current, matrix)
			}
			if lineEnd := len(units) - len(lineBreak); len(run) == 0 && lineEnd > 0 && units[lineEnd-1] == uint16(previous.code) &&
				slices.Equal(units[lineEnd:], lineBreak) && i.callFunction("FPDFText_GetMatrix", textPage, index, address) != 0 {
				if matrix, _ := i.module.Memory().Read(uint32(address), matrixBytes); continuesRotatedWord(previous, current, matrix) {
					units = append(units[:lineEnd], LineEndHyphen)
				}
			}
			run, previous = append(run, current), current
		}
	}
	flushRun()
	phrase.restoreWordOrder(units)
	return string(utf16.Decode(units))
}

func decodeFloat(encoded []byte) float32 {
	return math.Float32frombits(binary.LittleEndian.Uint32(encoded))
}

// appendWords appends run, which has no white space, with a space at each word gap. PDFium misses the
// gaps that Ghostscript writes as character spacing.
func appendWords(units []uint16, run []glyph) []uint16 {
	restoreLogicalOrder(run)
	letterSpacing := float32(math.MaxFloat32)
	for index := 1; index < len(run); index++ {
		letterSpacing = min(letterSpacing, max(0, run[index].left-run[index-1].right))
	}
	for index, current := range run {
		if height := current.top - current.bottom; index > 0 && height > 0 && current.left-run[index-1].right-letterSpacing > minWordGap*height &&
			!isRightToLeftMark(current.code) && !isRightToLeftMark(run[index-1].code) {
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
