package pdfium

import "math"

// continuesRotatedWord reports whether current touches previous on one baseline that is not horizontal.
// PDFium generates a line break between the text objects of such a word. matrix is the FS_MATRIX of current.
func continuesRotatedWord(previous, current glyph, matrix []byte) bool {
	const minSine = 0.1
	sine, cosine := math.Sincos(math.Atan2(float64(decodeFloat(matrix[4:])), float64(decodeFloat(matrix))))
	shiftX, shiftY := float64(current.left+current.right-previous.left-previous.right)/2, float64(current.top+current.bottom-previous.top-previous.bottom)/2
	gap := getGap(previous, current)
	tolerance := minWordGap * max(current.right-current.left, current.top-current.bottom)
	return math.Abs(sine) > minSine && gap < tolerance && math.Abs(shiftY*cosine-shiftX*sine) < float64(tolerance)
}
