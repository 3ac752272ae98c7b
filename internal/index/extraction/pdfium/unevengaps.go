package pdfium

import "slices"

// drawnSpaceFraction is the part of a page's median drawn space below which a gap may lie within a word.
const drawnSpaceFraction = 0.95

// estimateMaxLetterGap returns the distance, in heights of the taller glyph, up to which a space that PDFium has generated
// may lie within a word. It is 0 for a page that positions its words instead of drawing spaces, as TeX does.
func estimateMaxLetterGap(clusters []placedCluster) float32 {
	// Such a page may still draw a few spaces.
	const maxGeneratedPerDrawn = 4
	var drawnGaps []float32
	generatedCount := 0
	for index := 1; index < len(clusters); index++ {
		previous, current := clusters[index-1], clusters[index]
		switch gap := measureGap(previous, current); {
		case !current.isSeparated || !sharesBaseline(previous, current) || !(gap > 0 && gap < minColumnGap):
		case previous.precedesDrawnSpace:
			drawnGaps = append(drawnGaps, gap)
		default:
			generatedCount++
		}
	}
	if len(drawnGaps) == 0 || generatedCount > maxGeneratedPerDrawn*len(drawnGaps) {
		return 0
	}
	slices.Sort(drawnGaps)
	return drawnSpaceFraction * drawnGaps[len(drawnGaps)/2]
}

// canJoin excludes right-to-left letters, whose order depends on their word gaps.
func canJoin(previous, current glyph) bool {
	return isAlphanumeric(previous.code) && isAlphanumeric(current.code) && !isRightToLeftLetter(previous.code) && !isRightToLeftLetter(current.code)
}

// mayLieWithinWord reports whether the gap between two glyphs of a line is narrower than the page's word gaps.
func (r *textReader) mayLieWithinWord(previous, current glyph) bool {
	if r.maxLetterGap == 0 || !canJoin(previous, current) {
		return false
	}
	previous, current = r.removeRotation(previous), r.removeRotation(current)
	sharesLine := current.bottom < previous.top && previous.bottom < current.top && current.left > previous.left
	return sharesLine && current.left-previous.right < r.maxLetterGap*max(previous.getHeight(), current.getHeight())
}
