package pdfium

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"unicode"
	"unicode/utf16"
)

// minColumnGap is the distance between two columns, in line heights.
const minColumnGap = 1.5

// placedCluster is a glyphCluster with its box on a page that is rotated until its baseline is horizontal.
type placedCluster struct {
	glyphs   []glyph
	box      glyph
	baseline float64
	// angle is that of the baseline on the page, in whole degrees.
	angle int
	// index counts the clusters before this one in the order of PDFium, and runIndex the separated runs.
	index, runIndex int
	// isSeparated is set if the text of the page separates this cluster from the one before it.
	isSeparated bool
	// precedesDrawnSpace is set if the file draws a space after this cluster.
	precedesDrawnSpace bool
}

func (c placedCluster) isRightToLeft() bool { return isRightToLeftLetter(c.box.code) }

// collectDisplacedLines finds each rotated or right-to-left line in which letters touch that are not
// adjacent in clusters, as those of a fallback font are. sortLine cannot order such a line, since PDFium splits and reverses it.
func (r *textReader) collectDisplacedLines(clusters []placedCluster) {
	clustersByAngle := groupClustersByAngle(clusters)
	for _, angle := range slices.Sorted(maps.Keys(clustersByAngle)) {
		lines := splitLines(clustersByAngle[angle])
		if angle != 0 {
			r.collectDisplacedParagraphs(lines)
		}
		for _, line := range lines {
			if slices.ContainsFunc(line, placedCluster.isRightToLeft) {
				// LibreOffice also maps such letters to the codes of others, so their positions do not restore the words.
				r.hasUncertainOrder = r.hasUncertainOrder || hasDisplacedLetter(line)
			} else if angle != 0 && hasDisplacedLetter(line) {
				// A phrase into the next line has no reading.
				r.displacedLines, r.hasUncertainOrder = append(r.displacedLines, formatLine(line)), r.hasUncertainOrder || len(lines) > 1
			}
		}
	}
}

// groupClustersByAngle omits horizontal text unless clusters has a right-to-left letter.
func groupClustersByAngle(clusters []placedCluster) map[int][]placedCluster {
	hasRightToLeftLetter := slices.ContainsFunc(clusters, placedCluster.isRightToLeft)
	clustersByAngle := map[int][]placedCluster{}
	for _, cluster := range clusters {
		if cluster.angle != 0 || hasRightToLeftLetter {
			clustersByAngle[cluster.angle] = append(clustersByAngle[cluster.angle], cluster)
		}
	}
	return clustersByAngle
}

// placeClusters returns the clusters of glyphs in their order.
func (r *textReader) placeClusters(glyphs []glyph) []placedCluster {
	clusters := listClusters(glyphs)
	placed, runIndex, angle := make([]placedCluster, len(clusters)), 0, 0
	var previous glyph
	var separators []glyph
	var cosine, sine, baseline float64
	for index, cluster := range clusters {
		first := glyphs[cluster.start]
		box := first
		if cosine != 1 || first.top != previous.top || first.bottom != previous.bottom {
			cosine, sine = r.readDirection(first)
			origin := r.readFloats("FPDFText_GetCharOrigin", first, 2)
			box, baseline = r.removeRotation(first), float64(origin[1]*cosine)-float64(origin[0]*sine)
			angle = int(math.Round(math.Atan2(sine, cosine)*180/math.Pi)+360) % 360
		}
		placed[index] = placedCluster{glyphs: glyphs[cluster.start:cluster.end], box: box, baseline: baseline, angle: angle, index: index, runIndex: runIndex,
			isSeparated: r.isSeparatedInText(previous, first, separators)}
		if previous, separators = first, glyphs[cluster.end:cluster.separatorEnd]; len(separators) > 0 {
			runIndex++
			placed[index].precedesDrawnSpace = slices.ContainsFunc(separators, r.isDrawnSpace)
		}
	}
	return placed
}

// isDrawnSpace rejects a separator that sortLine has inserted without an index, or that PDFium has generated without a width.
// FPDFText_IsGenerated misses those in right-to-left text.
func (r *textReader) isDrawnSpace(separator glyph) bool {
	if separator.index == 0 || r.callFunction("FPDFText_GetLooseCharBox", r.textPage, uint64(separator.index), r.address) == 0 {
		return false
	}
	box, _ := r.module.Memory().Read(uint32(r.address), rectangleBytes)
	return decodeFloat(box) != decodeFloat(box[8:])
}

// isSeparatedInText reports whether appendGlyphs keeps separators, which lie between previous and current.
func (r *textReader) isSeparatedInText(previous, current glyph, separators []glyph) bool {
	if len(separators) != len(lineBreak) || !isLineBreak(separators[1]) {
		return len(separators) > 0
	}
	matrix := r.readMatrix(current)
	return matrix == nil || !continuesRotatedWord(previous, current, matrix)
}

// splitLines sorts clusters of one angle into lines of one column, each from left to right.
func splitLines(clusters []placedCluster) (lines [][]placedCluster) {
	slices.SortStableFunc(clusters, func(a, b placedCluster) int { return cmp.Compare(b.baseline, a.baseline) })
	for _, row := range splitClusters(clusters, func(a, b placedCluster) bool {
		return a.baseline-b.baseline > minBaselineShift*float64(a.box.getHeight())
	}) {
		slices.SortStableFunc(row, func(a, b placedCluster) int { return cmp.Compare(a.box.left, b.box.left) })
		lines = append(lines, splitClusters(row, func(a, b placedCluster) bool { return measureGap(a, b) > minColumnGap })...)
	}
	return lines
}

func splitClusters(clusters []placedCluster, startsGroup func(a, b placedCluster) bool) (groups [][]placedCluster) {
	start := 0
	for end := 1; end <= len(clusters); end++ {
		if end == len(clusters) || startsGroup(clusters[end-1], clusters[end]) {
			groups, start = append(groups, clusters[start:end]), end
		}
	}
	return groups
}

// measureGap returns the distance from left to right in heights of the taller cluster.
func measureGap(left, right placedCluster) float32 {
	return (right.box.left - left.box.right) / max(left.box.getHeight(), right.box.getHeight())
}

func hasDisplacedLetter(line []placedCluster) bool {
	for index := 1; index < len(line); index++ {
		left, right := line[index-1], line[index]
		if gap := measureGap(left, right); !(gap > -maxKerningOverlap && gap < minWordGap) || !unicode.IsLetter(left.box.code) || !unicode.IsLetter(right.box.code) {
			continue
		}
		// restoreLogicalOrder sorts the right-to-left letters of one run.
		if isRightToLeftLetter(left.box.code) && isRightToLeftLetter(right.box.code) {
			if left.runIndex != right.runIndex {
				return true
			}
		} else if (right.index != left.index+1 || right.isSeparated && !left.box.hasAccent && !right.box.hasAccent) && !isRightToLeftLetter(left.box.code) && !isRightToLeftLetter(right.box.code) {
			return true
		}
	}
	return false
}

// formatLine returns the words of a left-to-right line.
func formatLine(line []placedCluster) string {
	var units []uint16
	for _, word := range splitClusters(line, func(a, b placedCluster) bool { return measureGap(a, b) >= minWordGap }) {
		units = append(appendClusters(units, word), ' ')
	}
	return string(utf16.Decode(units))
}

func appendClusters(units []uint16, clusters []placedCluster) []uint16 {
	for _, cluster := range clusters {
		for _, current := range cluster.glyphs {
			units = appendCode(units, current.code)
		}
	}
	return units
}
