package pdfium

import (
	"cmp"
	"math"
	"slices"
	"unicode"
)

// maxKerningOverlap is the overlap of adjacent glyphs, in line heights, above which one is printed over the other.
const maxKerningOverlap = 0.2

// glyphCluster is the range of a visible glyph, its combining marks, and the other glyphs with its box.
// The separators after it end at separatorEnd.
type glyphCluster struct{ start, end, separatorEnd int }

// sortLines applies sortLine to each line. LibreOffice draws the letters that a font lacks after the rest of their line.
func (r *textReader) sortLines(glyphs []glyph) []glyph {
	sorted := make([]glyph, 0, len(glyphs))
	for len(glyphs) > 0 {
		end := 1 + slices.IndexFunc(glyphs, func(g glyph) bool { return isLineBreak(g) || g.code == LineEndHyphen })
		if end == 0 {
			end = len(glyphs)
		}
		sorted, glyphs = append(sorted, r.sortLine(glyphs[:end])...), glyphs[end:]
	}
	return sorted
}

func listClusters(line []glyph) (clusters []glyphCluster) {
	for index, current := range line {
		last := len(clusters) - 1
		switch {
		case isSeparator(current.code):
			if last >= 0 {
				clusters[last].separatorEnd = index + 1
			}
		case last >= 0 && clusters[last].end == index && (hasSameBox(line[index-1], current) || unicode.Is(unicode.Mn, current.code)):
			clusters[last].end, clusters[last].separatorEnd = index+1, index+1
		default:
			clusters = append(clusters, glyphCluster{start: index, end: index + 1, separatorEnd: index + 1})
		}
	}
	return clusters
}

// sortLine returns the glyphs of a horizontal line from left to right, if that completes a word and the glyphs that become
// adjacent do not overlap and differ in baseline by no more than a superscript does. Otherwise it returns line.
func (r *textReader) sortLine(line []glyph) []glyph {
	clusters := listClusters(line)
	comparePositions := func(a, b glyphCluster) int { return cmp.Compare(line[a.start].left, line[b.start].left) }
	if slices.IsSortedFunc(clusters, comparePositions) || slices.ContainsFunc(line, func(g glyph) bool { return isRightToLeftLetter(g.code) }) {
		return line
	}
	sorted, lineEnd, completesWord := slices.Clone(line[:clusters[0].start]), line[clusters[len(clusters)-1].end:], false
	slices.SortStableFunc(clusters, comparePositions)
	for index, cluster := range clusters {
		if index > 0 && clusters[index-1].separatorEnd == cluster.start {
			sorted = append(sorted, line[clusters[index-1].end:cluster.start]...)
		} else if index > 0 {
			previous, current := line[clusters[index-1].start], line[cluster.start]
			height, gap := max(previous.getHeight(), current.getHeight()), current.left-previous.right
			if gap < -maxKerningOverlap*height || !r.sharesHorizontalBaseline(previous, current, maxBaselineShift) {
				return line
			}
			if gap >= minWordGap*height {
				sorted = append(sorted, glyph{code: ' '})
			} else if unicode.IsLetter(previous.code) && unicode.IsLetter(current.code) && r.sharesHorizontalBaseline(previous, current, minBaselineShift) {
				completesWord = true
			}
		}
		sorted = append(sorted, line[cluster.start:cluster.end]...)
	}
	if !completesWord {
		return line
	}
	return append(sorted, lineEnd...)
}

// sharesHorizontalBaseline accepts an offset below maxShift, in heights of the taller glyph.
func (r *textReader) sharesHorizontalBaseline(previous, current glyph, maxShift float64) bool {
	cosine, _ := r.readDirection(current)
	from, to := r.readFloats("FPDFText_GetCharOrigin", previous, 2), r.readFloats("FPDFText_GetCharOrigin", current, 2)
	return cosine == 1 && math.Abs(to[1]-from[1]) < maxShift*float64(max(previous.getHeight(), current.getHeight()))
}
