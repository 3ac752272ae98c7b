package pdfium

import "unicode"

const (
	// maxAccentDistance exceeds the glyphs of a line, at whose end PDFium may put an accent.
	maxAccentDistance = 256
	// maxDotDistance applies to a period, which is frequent and seldom an accent.
	maxDotDistance = 8
)

var combiningMarksByAccent = map[rune]rune{
	'`': '\u0300', '´': '\u0301', 'ˊ': '\u0301', 'ˋ': '\u0300', 'ˆ': '\u0302', '^': '\u0302', '˜': '\u0303', '~': '\u0303', '¯': '\u0304', 'ˉ': '\u0304', '˘': '\u0306',
	'˙': '\u0307', '¨': '\u0308', '˚': '\u030a', '˝': '\u030b', 'ˇ': '\u030c', '.': '\u0323', ',': '\u0326', '¸': '\u0327', '˛': '\u0328',
}

// getCombiningMark returns 0 unless code may be an accent.
func getCombiningMark(code rune) rune {
	if code >= '\u0300' && code <= '\u036f' {
		return code
	}
	return combiningMarksByAccent[code]
}

// attachAccents replaces each accent that is a separate glyph over a letter by a combining mark after that letter.
func (r *textReader) attachAccents(glyphs []glyph) []glyph {
	marksByLetter, isAttached := map[int][]rune{}, map[int]bool{}
	for index, accent := range glyphs {
		if mark := getCombiningMark(accent.code); mark != 0 {
			if letterIndex := r.findAccentedLetter(glyphs, index); letterIndex >= 0 {
				marksByLetter[letterIndex], isAttached[index] = append(marksByLetter[letterIndex], mark), true
			}
		}
	}
	if len(isAttached) == 0 {
		return glyphs
	}
	attached := make([]glyph, 0, len(glyphs))
	for index, current := range glyphs {
		if isAttached[index] {
			continue
		}
		current.hasAccent = len(marksByLetter[index]) > 0
		attached = append(attached, current)
		for _, current.code = range marksByLetter[index] {
			attached = append(attached, current)
		}
	}
	return attached
}

// findAccentedLetter returns the index of the letter that overlaps most with glyphs[accentIndex], by over half of the smaller box, or -1.
func (r *textReader) findAccentedLetter(glyphs []glyph, accentIndex int) int {
	code, distance := glyphs[accentIndex].code, maxAccentDistance
	isPunctuation := code == '.' || code == ','
	if isPunctuation {
		distance = maxDotDistance
	}
	getArea := func(g glyph) float32 { return (g.right - g.left) * g.getHeight() }
	bestIndex, bestArea := -1, float32(0)
	for index := max(0, accentIndex-distance); index < min(len(glyphs), accentIndex+distance); index++ {
		letter := glyphs[index]
		if getGap(letter, glyphs[accentIndex]) >= 0 || !unicode.IsLetter(letter.code) || getCombiningMark(letter.code) != 0 {
			continue
		}
		letter, accent := r.removeRotation(letter), r.removeRotation(glyphs[accentIndex])
		width, height := min(letter.right, accent.right)-max(letter.left, accent.left), min(letter.top, accent.top)-max(letter.bottom, accent.bottom)
		if width <= 0 || height <= 0 {
			continue
		}
		// Kerning also moves punctuation under a letter, but not below its baseline.
		if isPunctuation && letter.top-accent.top < minBaselineShift*letter.getHeight() || isPunctuation && letter.bottom-accent.bottom < minBaselineShift*letter.getHeight() {
			continue
		}
		if area := width * height; area > bestArea && 2*area > min(getArea(letter), getArea(accent)) {
			bestIndex, bestArea = index, area
		}
	}
	return bestIndex
}
