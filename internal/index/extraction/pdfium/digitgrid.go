package pdfium

import (
	"math"
	"slices"
	"unicode"
)

const (
	// maxRowDistance is the number of tracks from a row of cells to the next, with the labels between them.
	maxRowDistance = 4
	// alignmentTolerance is in glyph heights.
	alignmentTolerance = 0.03
)

// markGridRows clears the spacing of the rows of a table whose narrow cells hold one character each, mostly digits.
// Unlike two lines of spaced text, such rows have all their characters exactly above each other.
func markGridRows(tracks []letterTrack) {
	cells := make([][]glyph, len(tracks))
	for index := range tracks {
		cells[index] = tracks[index].listCells()
		for previous := max(0, index-maxRowDistance); previous < index && len(cells[index]) > 1; previous++ {
			if slices.EqualFunc(cells[previous], cells[index], isAligned) && (isNumericRow(cells[previous]) || isNumericRow(cells[index])) {
				tracks[previous].spacing, tracks[previous].isGridRow = 0, true
				tracks[index].spacing, tracks[index].isGridRow = 0, true
			}
		}
	}
}

// listCells returns the boxes of the spaced characters of a line.
func (t *letterTrack) listCells() (cells []glyph) {
	for index, cluster := range t.clusters {
		if !t.isStacked && t.isSpacedCharacter(index) {
			cells = append(cells, cluster.box)
		}
	}
	return cells
}

// isAligned reports whether a and b share their left edge, their center or their right edge.
func isAligned(a, b glyph) bool {
	left, right := float64(a.left-b.left), float64(a.right-b.right)
	return min(math.Abs(left), math.Abs(right), math.Abs(left+right)/2) < alignmentTolerance*float64(a.getHeight())
}

// isNumericRow reports whether cells has a digit, and too few letters for a word.
func isNumericRow(cells []glyph) bool {
	letterCount := 0
	for _, cell := range cells {
		if unicode.IsLetter(cell.code) {
			letterCount++
		}
	}
	return letterCount < min(len(cells), minSpacedLetterCount)
}
