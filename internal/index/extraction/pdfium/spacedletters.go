package pdfium

import (
	"cmp"
	"math"
	"slices"
	"unicode"
)

// Distances are in the median height of the glyphs of a track. Small capitals have the spacing of the large ones.
const (
	// minLetterSpacing and maxLetterSpacing bound the gap between the spaced letters of a word on one baseline.
	minLetterSpacing, maxLetterSpacing = 0.04, 0.8
	// minStackStep and maxStackStep bound the distance between consecutive baselines of a stack, also across a word gap.
	minStackStep, maxStackStep = 0.6, 5
	// maxStackSpacing bounds that distance within a word.
	maxStackSpacing = 2.2
	// stackWordGapFactor is a multiple of a stack's spacing. A blank line doubles the step, and a descender in TeX adds less.
	stackWordGapFactor = 1.75
	// minSpacedLetterCount excludes fractions, and pairs of variables or of one-letter words.
	minSpacedLetterCount = 3
	// minSpacedCodeLength applies to a word of letters and digits on one baseline. Digits alone are mostly cells, page links or an axis.
	minSpacedCodeLength = 5
	// spacingTolerance is the variation of equal gaps.
	spacingTolerance = 0.06
)

// letterTrack is a sequence of clusters on one baseline from left to right, or of stacked clusters from top to bottom.
type letterTrack struct {
	clusters  []placedCluster
	isStacked bool
	// isGridRow is the result of markGridRows.
	isGridRow bool
	// distances[i] is the gap between clusters i and i+1, or the step between their baselines if isStacked.
	distances []float64
	// spacing is the distance within a word. It is 0 unless the track has spaced words.
	spacing float64
}

// listTracks splits clusters, which are in the order of PDFium. The cells of a table that is drawn row by row so form no stack.
func listTracks(clusters []placedCluster) (tracks []letterTrack) {
	followsWithin := func(index int, maxGap float32) bool {
		return index > 0 && index < len(clusters) && sharesBaseline(clusters[index-1], clusters[index]) &&
			getGap(clusters[index-1].box, clusters[index].box) < maxGap*clusters[index].box.getHeight()
	}
	// A cluster that does not touch its neighbor on the baseline may end a stack, unless the next one is spaced too.
	isInLine := func(index, step int) bool {
		return followsWithin(index, minWordGap) ||
			followsWithin(index, maxLetterSpacing) && followsWithin(index+step, maxLetterSpacing) && !followsWithin(index+step, minLetterSpacing)
	}
	continuesStack := func(index int) bool {
		return index > 0 && index < len(clusters) && isStackedPair(clusters[index-1], clusters[index]) && !isInLine(index-1, -1) && !isInLine(index+1, 1)
	}
	for start, end := 0, 0; start < len(clusters); start = end {
		isStacked := continuesStack(start + 1)
		for end++; end < len(clusters); end++ {
			if isStacked && !continuesStack(end) || !isStacked && (!sharesBaseline(clusters[end-1], clusters[end]) || continuesStack(end+1)) {
				break
			}
		}
		if isStacked {
			tracks = append(tracks, newStackTrack(clusters[start:end]))
		} else {
			tracks = append(tracks, listLineTracks(clusters[start:end])...)
		}
	}
	return tracks
}

// measureStep returns the distance from the baseline of upper down to that of lower, in heights of the taller cluster.
func measureStep(upper, lower placedCluster) float64 {
	return (upper.baseline - lower.baseline) / float64(max(upper.box.getHeight(), lower.box.getHeight()))
}

func sharesBaseline(a, b placedCluster) bool {
	return a.angle == b.angle && math.Abs(measureStep(a, b)) < minBaselineShift
}

// isStackedPair also accepts an upward step beside a right-to-left letter, since PDFium reverses those.
func isStackedPair(previous, current placedCluster) bool {
	step := measureStep(previous, current)
	if previous.isRightToLeft() || current.isRightToLeft() {
		step = math.Abs(step)
	}
	return previous.angle == current.angle && step > minStackStep && step < maxStackStep &&
		previous.box.left < current.box.right && current.box.left < previous.box.right
}

// newStackTrack sorts clusters in place.
func newStackTrack(clusters []placedCluster) letterTrack {
	slices.SortStableFunc(clusters, func(a, b placedCluster) int { return cmp.Compare(b.baseline, a.baseline) })
	return newLetterTrack(clusters, true, func(a, b placedCluster) float64 { return a.baseline - b.baseline })
}

// listLineTracks sorts line in place, and returns a track for each of its columns, which may differ in spacing.
func listLineTracks(line []placedCluster) (tracks []letterTrack) {
	slices.SortStableFunc(line, func(a, b placedCluster) int { return cmp.Compare(a.box.left, b.box.left) })
	startsColumn := func(a, b placedCluster) bool {
		return b.box.left-a.box.right > minColumnGap*min(a.box.getHeight(), b.box.getHeight())
	}
	for _, column := range splitClusters(line, startsColumn) {
		tracks = append(tracks, newLetterTrack(column, false, func(a, b placedCluster) float64 { return float64(b.box.left - a.box.right) }))
	}
	if slices.ContainsFunc(line, placedCluster.isRightToLeft) {
		slices.Reverse(tracks)
	}
	return tracks
}

func newLetterTrack(clusters []placedCluster, isStacked bool, measureDistance func(a, b placedCluster) float64) letterTrack {
	track := letterTrack{clusters: clusters, isStacked: isStacked, distances: make([]float64, len(clusters)-1)}
	heights := make([]float32, len(clusters))
	for index, cluster := range clusters {
		heights[index] = cluster.box.getHeight()
	}
	slices.Sort(heights)
	for index := range track.distances {
		track.distances[index] = measureDistance(clusters[index], clusters[index+1]) / float64(heights[len(heights)/2])
	}
	if track.spacing = track.estimateSpacing(); track.spacing > 0 && !track.hasSpacedWord() {
		track.spacing = 0
	}
	return track
}

// isIsolated reports whether the cluster at index has at least minDistance to both neighbors.
func (t *letterTrack) isIsolated(index int, minDistance float64) bool {
	return (index == 0 || t.distances[index-1] >= minDistance) && (index == len(t.distances) || t.distances[index] >= minDistance)
}

// isSpacedCharacter excludes the scripts whose characters are terms by themselves.
func (t *letterTrack) isSpacedCharacter(index int) bool {
	code := t.clusters[index].box.code
	return t.isIsolated(index, minLetterSpacing) && isAlphanumeric(code) && !unicode.In(code, unicode.Han, unicode.Hiragana, unicode.Katakana)
}

// estimateSpacing returns a low quantile of the distances between spaced characters, or 0. Kerning shortens some, and word gaps lengthen others.
func (t *letterTrack) estimateSpacing() float64 {
	maxSpacing := maxLetterSpacing
	if t.isStacked {
		maxSpacing = maxStackSpacing
	}
	var distances []float64
	for index, distance := range t.distances {
		if distance <= maxSpacing && t.isSpacedCharacter(index) && t.isSpacedCharacter(index+1) {
			distances = append(distances, distance)
		}
	}
	if len(distances) == 0 {
		return 0
	}
	slices.Sort(distances)
	return distances[len(distances)/3]
}

func (t *letterTrack) hasSpacedWord() bool {
	for start, end := 0, 0; start < len(t.clusters); start = max(end, start+1) {
		letterCount := 0
		for end = start; end < len(t.clusters) && t.isSpacedCharacter(end) && (end == start || !t.endsWord(end-1)); end++ {
			if unicode.IsLetter(t.clusters[end].box.code) {
				letterCount++
			}
		}
		if (letterCount >= minSpacedLetterCount || letterCount > 0 && !t.isStacked && end-start >= minSpacedCodeLength) && !t.hasOrdinaryWordGaps(start, end) {
			return true
		}
	}
	return false
}

// hasOrdinaryWordGaps reports whether clusters[start:end] are one-letter words, as in "the options A B C are".
// Those have their own spacing to a word of touching letters, and no wider gap on the other side.
func (t *letterTrack) hasOrdinaryWordGaps(start, end int) (hasEqualGap bool) {
	for _, side := range [][2]int{{start - 1, start - 1}, {end - 1, end}} {
		distanceIndex, neighborIndex := side[0], side[1]
		if distanceIndex < 0 || distanceIndex == len(t.distances) {
			continue
		}
		difference := t.distances[distanceIndex] - t.spacing
		if difference > spacingTolerance || t.hasDrawnSpace(distanceIndex) {
			return false
		}
		hasEqualGap = hasEqualGap || difference > -spacingTolerance && !t.isIsolated(neighborIndex, minLetterSpacing)
	}
	return hasEqualGap
}

// hasDrawnSpace reports whether the file draws a space between the clusters at index and index+1, in either order.
func (t *letterTrack) hasDrawnSpace(index int) bool {
	first, second := t.clusters[index], t.clusters[index+1]
	return first.precedesDrawnSpace && second.index == first.index+1 || second.precedesDrawnSpace && first.index == second.index+1
}

// endsWord reports whether a word gap follows the cluster at index, which is not the last.
func (t *letterTrack) endsWord(index int) bool {
	distance := t.distances[index]
	switch {
	case t.hasDrawnSpace(index):
		return true
	case t.isStacked:
		return distance > stackWordGapFactor*t.spacing
	case t.isIsolated(index, t.spacing/3) && t.isIsolated(index+1, t.spacing/3):
		return distance >= t.spacing+minWordGap
	}
	// The track may also have words without letter spacing.
	return distance >= minWordGap
}
