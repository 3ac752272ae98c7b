package pdfium

import "math"

// readDirection returns the unit vector along the baseline of g.
func (r *textReader) readDirection(g glyph) (cosine, sine float64) {
	matrix := r.readMatrix(g)
	if matrix == nil {
		return 1, 0
	}
	a, b := float64(decodeFloat(matrix)), float64(decodeFloat(matrix[4:]))
	// The conversions here and in the callers forbid a fused multiply-add, whose rounding differs by architecture.
	scale := math.Sqrt(float64(a*a) + float64(b*b))
	if scale == 0 {
		return 1, 0
	}
	return a / scale, b / scale
}

// removeRotation returns g with its box on a page that is rotated until the baseline of g is horizontal. The box that
// PDFium reports encloses the rotated one, so it overlaps those of the neighbors in diagonal text.
func (r *textReader) removeRotation(g glyph) glyph {
	cosine, sine := r.readDirection(g)
	if cosine == 1 {
		return g
	}
	rotatePoint := func(x, y float64) (float64, float64) {
		return float64(x*cosine) + float64(y*sine), float64(y*cosine) - float64(x*sine)
	}
	origin := r.readFloats("FPDFText_GetCharOrigin", g, 2)
	left, _ := rotatePoint(origin[0], origin[1])
	centerX, centerY := rotatePoint(float64(g.left+g.right)/2, float64(g.top+g.bottom)/2)
	halfWidth := math.Abs(centerX - left)
	// The width plus the height of the enclosing box is that sum of the rotated box, times the sum of cosine and sine.
	halfHeight := float64(g.right-g.left+g.getHeight())/(math.Abs(cosine)+math.Abs(sine))/2 - halfWidth
	g.left, g.right, g.bottom, g.top = float32(centerX-halfWidth), float32(centerX+halfWidth), float32(centerY-halfHeight), float32(centerY+halfHeight)
	return g
}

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
