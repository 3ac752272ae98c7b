package pdfium

import (
	"encoding/binary"
	"math"
	"slices"
	"unicode/utf16"

	"github.com/palisade-docs/quire/internal/index/analysis"
)

const (
	// minWordGap is the distance, in line heights, by which a word gap exceeds the letter spacing.
	minWordGap = 0.14
	// hyphenCode is what FPDFText_GetUnicode returns for LineEndHyphen.
	hyphenCode = 2
	// rectangleBytes is the size of an FS_RECTF.
	rectangleBytes = 16
	// A batch of glyphs ends at the first line break after minBatchCount, or at maxBatchCount.
	minBatchCount, maxBatchCount = 1 << 14, 1 << 16
)

var lineBreak = []uint16{'\r', '\n'}

// glyph is a character, or half of a surrogate pair, with its box on the page.
type glyph struct {
	code                     rune
	left, top, right, bottom float32
	// index is the index in the text page.
	index                uint32
	hasAccent, isDropCap bool
	// position is the result of getBaselinePosition for a right-to-left letter.
	position float64
}

// textReader converts the glyphs of a text page to text.
type textReader struct {
	*instance
	// address is a buffer in the module for the results of calls.
	textPage, address uint64
	units             []uint16
	// run holds the glyphs since the last separator, and previous the last glyph that is none.
	run      []glyph
	previous glyph
	phrase   rightToLeftPhrase
	// displacedLines and hasUncertainOrder are the results of collectDisplacedLines.
	displacedLines    []string
	hasUncertainOrder bool
	// spacedPassages is the result of collectSpacedPassages.
	spacedPassages []string
	// maxLetterGap is the result of estimateMaxLetterGap for the current batch.
	maxLetterGap float32
}

func (i *instance) readText(textPage uint64) Page {
	r := textReader{instance: i, textPage: textPage, address: i.callFunction("malloc", max(rectangleBytes, matrixBytes, 4*float64Bytes))}
	defer i.callFunction("free", r.address)
	var batch []glyph
	for index := range i.callForCount("FPDFText_CountChars", textPage) {
		if current, isFound := r.readGlyph(index); isFound {
			if batch = append(batch, current); len(batch) >= maxBatchCount || len(batch) >= minBatchCount && current.code == '\n' {
				r.appendGlyphs(batch)
				batch = batch[:0]
			}
		}
	}
	r.appendGlyphs(batch)
	r.flushRun()
	r.phrase.restoreWordOrder(r.units)
	page := Page{Text: string(utf16.Decode(r.units)), DisplacedLines: r.displacedLines, HasOmission: r.hasUncertainOrder}
	r.addSpacedPassages(&page)
	return page
}

// readGlyph reads no box for a separator.
func (r *textReader) readGlyph(index uint64) (current glyph, isFound bool) {
	current = glyph{code: rune(r.callFunction("FPDFText_GetUnicode", r.textPage, index)), index: uint32(index)}
	if current.code == hyphenCode {
		current.code = LineEndHyphen
	}
	if isSeparator(current.code) {
		return current, true
	}
	if current.code == 0 || r.callFunction("FPDFText_GetLooseCharBox", r.textPage, index, r.address) == 0 {
		return current, false
	}
	box, _ := r.module.Memory().Read(uint32(r.address), rectangleBytes)
	current.left, current.top, current.right, current.bottom = decodeFloat(box), decodeFloat(box[4:]), decodeFloat(box[8:]), decodeFloat(box[12:])
	if isRightToLeftLetter(current.code) {
		if matrix := r.readMatrix(current); matrix != nil {
			current.position = getBaselinePosition(current, matrix)
		}
	}
	return current, true
}

// readMatrix returns the FS_MATRIX of g, which is valid until the next call, or nil.
func (r *textReader) readMatrix(g glyph) []byte {
	if r.callFunction("FPDFText_GetMatrix", r.textPage, uint64(g.index), r.address) == 0 {
		return nil
	}
	matrix, _ := r.module.Memory().Read(uint32(r.address), matrixBytes)
	return matrix
}

func (r *textReader) appendGlyphs(glyphs []glyph) {
	glyphs = r.sortLines(r.attachAccents(glyphs))
	clusters := r.placeClusters(glyphs)
	r.maxLetterGap = estimateMaxLetterGap(clusters)
	r.collectDisplacedLines(clusters)
	r.collectSpacedPassages(clusters)
	for _, current := range r.markBoundaries(r.attachDropCaps(glyphs)) {
		if isSeparator(current.code) {
			r.flushRun()
			if r.units = utf16.AppendRune(r.units, current.code); current.code == '\n' {
				r.phrase.restoreWordOrder(r.units)
			}
			continue
		}
		if lineEnd := len(r.units) - len(lineBreak); len(r.run) == 0 && lineEnd > 0 && r.units[lineEnd-1] == uint16(r.previous.code) &&
			slices.Equal(r.units[lineEnd:], lineBreak) {
			if matrix := r.readMatrix(current); matrix != nil && continuesRotatedWord(r.previous, current, matrix) {
				r.units = append(r.units[:lineEnd], LineEndHyphen)
			}
		}
		r.run, r.previous = append(r.run, current), current
	}
}

func (r *textReader) flushRun() {
	if len(r.run) == 0 {
		return
	}
	start := len(r.units)
	r.units = appendWords(r.units, r.run)
	r.phrase.addWord(r.units, start, r.run)
	r.run = r.run[:0]
}

func decodeFloat(encoded []byte) float32 {
	return math.Float32frombits(binary.LittleEndian.Uint32(encoded))
}

// appendWords appends run, which has no white space, with a space at each word gap. PDFium misses the
// gaps that Ghostscript writes as character spacing. Between letters such a gap is ambiguous: the box of a glyph with
// ActualText, as in the small capitals of Chromium, lacks its side bearings.
func appendWords(units []uint16, run []glyph) []uint16 {
	restoreLogicalOrder(run)
	letterSpacing := float32(math.MaxFloat32)
	for index := 1; index < len(run); index++ {
		if !hasSameBox(run[index-1], run[index]) || !run[index].hasAccent {
			letterSpacing = min(letterSpacing, max(0, run[index].left-run[index-1].right))
		}
	}
	stackSpacing, isStacked := measureStackSpacing(run)
	for index, current := range run {
		if isStacked && index > 0 && isStackedWordGap(run[index-1], current, stackSpacing) {
			units = append(units, ' ')
		} else if height := current.top - current.bottom; index > 0 && height > 0 && current.left-run[index-1].right-letterSpacing > minWordGap*height &&
			!isRightToLeftMark(current.code) && !isRightToLeftMark(run[index-1].code) {
			separator := uint16(' ')
			if canJoin(run[index-1], current) {
				separator = analysis.SeparatingBoundary
			}
			units = append(units, separator)
		}
		units = appendCode(units, current.code)
	}
	return units
}

func appendCode(units []uint16, code rune) []uint16 {
	if utf16.IsSurrogate(code) {
		return append(units, uint16(code))
	}
	return utf16.AppendRune(units, code)
}
