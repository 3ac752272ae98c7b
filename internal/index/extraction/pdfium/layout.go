package pdfium

import (
	"encoding/binary"
	"math"
	"slices"
	"unicode"

	"github.com/palisade-docs/quire/internal/index/analysis"
)

// WideGap stands in the text of a page after a hyphen that more than a word space separates from the rest of its line, such as a margin note.
const WideGap = '\t'

const (
	// minWideGap is the width of a WideGap in line heights.
	minWideGap = 0.65
	// minBaselineShift is the offset of a superscript or a subscript, and maxBaselineShift that of the next line, in line heights.
	minBaselineShift, maxBaselineShift = 0.08, 0.7
	// minDropCapScale is the height of a drop cap in line heights.
	minDropCapScale = 1.6
	// maxDropCapCount bounds the searches in one batch of glyphs.
	maxDropCapCount = 64
	float64Bytes    = 8
)

func isSeparator(code rune) bool {
	return unicode.IsSpace(code) || analysis.IsBoundary(code)
}

func isLineBreak(g glyph) bool { return g.code == '\n' }

func isAlphanumeric(code rune) bool { return unicode.IsLetter(code) || unicode.IsDigit(code) }

func (g glyph) getHeight() float32 { return g.top - g.bottom }

// getGap returns the distance between the boxes of a and b, which is negative if they overlap.
func getGap(a, b glyph) float32 {
	return max(b.left-a.right, a.left-b.right, b.bottom-a.top, a.bottom-b.top)
}

// findVisibleGlyph returns the index of the first glyph after index, in the direction of step, that is no separator, or -1.
func findVisibleGlyph(glyphs []glyph, index, step int) int {
	for index += step; index >= 0 && index < len(glyphs); index += step {
		if !isSeparator(glyphs[index].code) {
			return index
		}
	}
	return -1
}

// readFloats calls a function that stores count doubles through its last arguments.
func (r *textReader) readFloats(functionName string, g glyph, count int) (values [4]float64) {
	arguments := []uint64{r.textPage, uint64(g.index)}
	for index := range count {
		arguments = append(arguments, r.address+uint64(index*float64Bytes))
	}
	if r.callFunction(functionName, arguments...) != 0 {
		encoded, _ := r.module.Memory().Read(uint32(r.address), uint32(count*float64Bytes))
		for index := range count {
			values[index] = math.Float64frombits(binary.LittleEndian.Uint64(encoded[index*float64Bytes:]))
		}
	}
	return values
}

// markBoundaries returns glyphs with a boundary in place of the white space, if any, between letters that touch but may not be one word.
func (r *textReader) markBoundaries(glyphs []glyph) []glyph {
	marked, previousIndex := make([]glyph, 0, len(glyphs)), -1
	for _, current := range glyphs {
		if !isSeparator(current.code) && !unicode.Is(unicode.Mn, current.code) {
			if previousIndex >= 0 {
				end := previousIndex + 1
				for end < len(marked) && !isSeparator(marked[end].code) {
					end++
				}
				if boundary := r.findBoundary(marked[previousIndex], current, marked[end:]); boundary != 0 {
					marked = append(marked[:end], glyph{code: boundary})
				} else if len(marked) == end+1 && marked[end].code == ' ' && r.mayLieWithinWord(marked[previousIndex], current) && !r.isDrawnSpace(marked[end]) {
					marked[end].code = analysis.SeparatingBoundary
				}
			}
			previousIndex = len(marked)
		}
		marked = append(marked, current)
	}
	return marked
}

// findBoundary returns 0 if separators, which lie between previous and current, are correct.
func (r *textReader) findBoundary(previous, current glyph, separators []glyph) rune {
	height, gap := max(previous.getHeight(), current.getHeight()), getGap(previous, current)
	if previous.code == '-' && len(separators) > 0 && gap > minWideGap*previous.getHeight() && !slices.ContainsFunc(separators, isLineBreak) {
		return WideGap
	}
	if previous.isDropCap || current.isDropCap || gap >= minWordGap*height || !isAlphanumeric(previous.code) || !isAlphanumeric(current.code) ||
		isRightToLeftLetter(previous.code) && isRightToLeftLetter(current.code) {
		return 0
	}
	if previous.top != current.top || previous.bottom != current.bottom {
		if boundary := r.findScriptBoundary(previous, current); boundary != 0 && len(separators) > 0 {
			return analysis.SeparatingBoundary
		} else if boundary != 0 {
			return boundary
		}
	}
	// PDFium generates white space around an accent. TeX draws the stroke of "ł" with the code of a space.
	if len(separators) == 0 {
		return 0
	}
	previous, current = r.removeRotation(previous), r.removeRotation(current)
	height, gap = max(previous.getHeight(), current.getHeight()), getGap(previous, current)
	hasStroke := unicode.ToLower(current.code) == 'l' && len(separators) == 1 && gap < minWordGap*height/4
	if gap < minWordGap*height && current.left > previous.left && (previous.hasAccent || current.hasAccent || hasStroke) {
		return analysis.JoiningBoundary
	}
	return 0
}

// findScriptBoundary returns 0 unless current continues the line of previous on another baseline.
func (r *textReader) findScriptBoundary(previous, current glyph) rune {
	cosine, sine := r.readDirection(current)
	getSize := func(g glyph) float64 {
		return float64(math.Abs(cosine)*float64(g.getHeight())) + float64(math.Abs(sine)*float64(g.right-g.left))
	}
	from, to := r.readFloats("FPDFText_GetCharOrigin", previous, 2), r.readFloats("FPDFText_GetCharOrigin", current, 2)
	deltaX, deltaY := to[0]-from[0], to[1]-from[1]
	advance, shift := float64(deltaX*cosine)+float64(deltaY*sine), float64(deltaY*cosine)-float64(deltaX*sine)
	size := max(getSize(previous), getSize(current))
	if !(math.Abs(shift) > minBaselineShift*size && math.Abs(shift) < maxBaselineShift*size && math.Abs(advance) > minBaselineShift*size) {
		return 0
	}
	if isSubscript := getSize(current) < getSize(previous) && shift < 0 || getSize(previous) < getSize(current) && shift > 0; isSubscript {
		return analysis.JoiningBoundary
	}
	return analysis.SeparatingBoundary
}

// attachDropCaps moves each drop cap before the first line beside it. A file may draw it anywhere, and PDFium sorts it into the line of its baseline.
func (r *textReader) attachDropCaps(glyphs []glyph) []glyph {
	for index, searchCount := 0, 0; index < len(glyphs) && searchCount < maxDropCapCount; index++ {
		initial := glyphs[index]
		if initial.isDropCap || !isLargeInitial(glyphs, index) || !r.isUpright(initial) {
			continue
		}
		searchCount++
		const topIndex = 3
		target := findFirstLineStart(glyphs, index, float32(r.readFloats("FPDFText_GetCharBox", initial, 4)[topIndex]))
		if target < 0 || !r.isUpright(glyphs[target]) {
			continue
		}
		initial.isDropCap, glyphs[index] = true, glyph{code: ' '}
		glyphs = slices.Insert(glyphs, target, glyph{code: ' '}, initial, glyph{code: analysis.JoiningBoundary})
	}
	return glyphs
}

// isUpright reports whether the baseline of g runs from left to right, apart from the skew of a scan. Only then is its box as high as its line.
func (r *textReader) isUpright(g glyph) bool {
	const minCosine = 0.98
	cosine, _ := r.readDirection(g)
	return cosine >= minCosine
}

// isLargeInitial reports whether glyphs[index] is a capital that is much larger than one neighbor, and forms no word with a letter of its size.
func isLargeInitial(glyphs []glyph, index int) (hasSmallNeighbor bool) {
	initial := glyphs[index]
	if !unicode.IsUpper(initial.code) {
		return false
	}
	for _, step := range []int{-1, 1} {
		neighborIndex := findVisibleGlyph(glyphs, index, step)
		if neighborIndex < 0 {
			continue
		}
		neighbor := glyphs[neighborIndex]
		isSmall := minDropCapScale*neighbor.getHeight() < initial.getHeight()
		if !isSmall && neighborIndex == index+step && isAlphanumeric(neighbor.code) {
			return false
		}
		hasSmallNeighbor = hasSmallNeighbor || isSmall
	}
	return hasSmallNeighbor
}

// findFirstLineStart returns the index of the highest letter that starts a line to the right of glyphs[initialIndex] and below top, or -1.
func findFirstLineStart(glyphs []glyph, initialIndex int, top float32) int {
	initial, bestIndex := glyphs[initialIndex], -1
	for index, letter := range glyphs {
		height, center := letter.getHeight(), (letter.top+letter.bottom)/2
		if minDropCapScale*height >= initial.getHeight() || center-height/4 > top || center < initial.bottom || letter.left > initial.right+height+height/2 ||
			letter.left < initial.right-height/2 || !unicode.IsLetter(letter.code) || bestIndex >= 0 && center <= glyphs[bestIndex].top {
			continue
		}
		if previous := findVisibleGlyph(glyphs, index, -1); previous < 0 || previous == initialIndex || getGap(glyphs[previous], letter) > height ||
			glyphs[previous].bottom > center {
			bestIndex = index
		}
	}
	return bestIndex
}
