package pdfium

import "math"

// minStackedWordGap is the distance, in glyph sizes, by which a word gap exceeds the spacing of stacked letters.
const minStackedWordGap = 0.7

// measureStackSpacing reports whether most glyphs of run stand above or below their predecessor, and returns their smallest gap.
// LibreOffice draws no spaces in such text, and PDFium generates none.
func measureStackSpacing(run []glyph) (spacing float32, isStacked bool) {
	spacing, stackedCount := math.MaxFloat32, 0
	for index := 1; index < len(run); index++ {
		previous, current := run[index-1], run[index]
		gap := max(current.bottom-previous.top, previous.bottom-current.top)
		if current.left < previous.right && previous.left < current.right && gap > -maxKerningOverlap*current.getHeight() {
			spacing, stackedCount = min(spacing, max(0, gap)), stackedCount+1
		}
	}
	return spacing, stackedCount > 1 && 2*stackedCount >= len(run)
}

func isStackedWordGap(previous, current glyph, spacing float32) bool {
	size := max(previous.getHeight(), current.getHeight(), previous.right-previous.left, current.right-current.left)
	return previous.code != LineEndHyphen && getGap(previous, current)-spacing > minStackedWordGap*size
}
