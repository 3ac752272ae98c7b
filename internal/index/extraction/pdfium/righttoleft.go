package pdfium

import (
	"cmp"
	"slices"
	"sync"
	"unicode"

	"golang.org/x/text/unicode/bidi"
	"golang.org/x/text/unicode/norm"
)

// matrixBytes is the size of an FS_MATRIX.
const matrixBytes = 24

func isRightToLeftLetter(code rune) bool {
	if code <= unicode.MaxLatin1 {
		return false
	}
	properties, _ := bidi.LookupRune(code)
	return (properties.Class() == bidi.R || properties.Class() == bidi.AL) && unicode.IsLetter(code)
}

// getBaselinePosition projects the center of g on the baseline of matrix. The result grows to the reader's right,
// also in rotated text and in the mirrored text that OCR programs write.
func getBaselinePosition(g glyph, matrix []byte) float64 {
	a, b, c, d := float64(decodeFloat(matrix)), float64(decodeFloat(matrix[4:])), float64(decodeFloat(matrix[8:])), float64(decodeFloat(matrix[12:]))
	// Products of two float32 values are exact, so a fused multiply-add gives the same result.
	position := a*float64(g.left+g.right) + b*float64(g.top+g.bottom)
	if a*d < b*c {
		return -position
	}
	return position
}

// restoreLogicalOrder sorts each sequence of right-to-left letters in run by position. PDFium leaves one in
// visual order if it starts with an ActualText, and otherwise also reverses the letters within a ligature.
func restoreLogicalOrder(run []glyph) {
	for start := 0; start < len(run); start++ {
		if !isRightToLeftLetter(run[start].code) {
			continue
		}
		// A cluster holds the letters of one glyph, and the combining marks after them.
		var clusters [][]glyph
		end := start
		for end < len(run) && isRightToLeftLetter(run[end].code) {
			first := end
			for end++; end < len(run) && (unicode.Is(unicode.Mn, run[end].code) || isRightToLeftLetter(run[end].code) && hasSameBox(run[first], run[end])); {
				end++
			}
			restoreLigatureOrder(run[first:end])
			clusters = append(clusters, run[first:end])
		}
		slices.SortStableFunc(clusters, func(a, b []glyph) int { return cmp.Compare(b[0].position, a[0].position) })
		copy(run[start:], slices.Concat(clusters...))
		start = end
	}
}

func hasSameBox(a, b glyph) bool {
	return a.left < a.right && a.left == b.left && a.right == b.right && a.top == b.top && a.bottom == b.bottom
}

// restoreLigatureOrder reverses the letters of cluster, unless only their present order is that of a presentation
// form. PDFium decomposes those after its own reversal.
func restoreLigatureOrder(cluster []glyph) {
	var letters []rune
	end := 0
	for index, g := range cluster {
		if isRightToLeftLetter(g.code) {
			letters, end = append(letters, g.code), index+1
		}
	}
	isDecomposition := loadLigatureDecompositions()[string(letters)]
	if slices.Reverse(letters); !isDecomposition || loadLigatureDecompositions()[string(letters)] {
		slices.Reverse(cluster[:end])
	}
}

var loadLigatureDecompositions = sync.OnceValue(func() map[string]bool {
	const firstLigature, lastLigature = '\ufb4f', '\ufefc'
	decompositions := map[string]bool{}
	for code := firstLigature; code <= lastLigature; code++ {
		decompositions[norm.NFKC.String(string(code))] = true
	}
	return decompositions
})

// rightToLeftPhrase collects adjacent right-to-left words of one line. PDFium leaves them in visual order if
// most of the line is left-to-right.
type rightToLeftPhrase struct{ words []positionedWord }

// positionedWord is a range of the UTF-16 text of a page, with the position of one of its letters.
type positionedWord struct {
	start, end int
	position   float64
}

// addWord takes run, whose text is units[start:]. Any other than a right-to-left word ends the phrase.
func (p *rightToLeftPhrase) addWord(units []uint16, start int, run []glyph) {
	if index := slices.IndexFunc(run, func(g glyph) bool { return isRightToLeftLetter(g.code) }); index >= 0 {
		p.words = append(p.words, positionedWord{start: start, end: len(units), position: run[index].position})
	} else {
		p.restoreWordOrder(units)
	}
}

// restoreWordOrder ends the phrase, and reverses its words in units if they run from left to right.
func (p *rightToLeftPhrase) restoreWordOrder(units []uint16) {
	words := p.words
	p.words = words[:0]
	if len(words) < 2 || !slices.IsSortedFunc(words, func(a, b positionedWord) int { return cmp.Compare(a.position, b.position) }) {
		return
	}
	for _, word := range words {
		slices.Reverse(units[word.start:word.end])
	}
	slices.Reverse(units[words[0].start:words[len(words)-1].end])
}

// isRightToLeftMark accepts the combining marks of the blocks from Hebrew through Arabic Extended-A.
// PDFium splits, joins and reorders the words around them.
func isRightToLeftMark(code rune) bool {
	return code >= '\u0590' && code <= '\u08ff' && unicode.Is(unicode.Mn, code)
}
