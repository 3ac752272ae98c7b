package pdfium

import (
	"cmp"
	"math"
	"slices"
	"unicode"
)

// Distances are in heights of the tallest glyph of a track.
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
)

// letterTrack is a sequence of clusters on one baseline from left to right, or of stacked clusters from top to bottom.
type letterTrack struct {
	clusters  []placedCluster
	isStacked bool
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
		tracks = append(tracks, newLetterTrack(clusters[start:end], isStacked))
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

// newLetterTrack sorts clusters in place.
func newLetterTrack(clusters []placedCluster, isStacked bool) letterTrack {
	track := letterTrack{clusters: clusters, isStacked: isStacked, distances: make([]float64, len(clusters)-1)}
	measureDistance := func(a, b placedCluster) float64 { return float64(b.box.left - a.box.right) }
	comparePositions := func(a, b placedCluster) int { return cmp.Compare(a.box.left, b.box.left) }
	if isStacked {
		measureDistance = func(a, b placedCluster) float64 { return a.baseline - b.baseline }
		comparePositions = func(a, b placedCluster) int { return cmp.Compare(b.baseline, a.baseline) }
	}
	slices.SortStableFunc(clusters, comparePositions)
	height := slices.MaxFunc(clusters, func(a, b placedCluster) int { return cmp.Compare(a.box.getHeight(), b.box.getHeight()) }).box.getHeight()
	for index := range track.distances {
		track.distances[index] = measureDistance(clusters[index], clusters[index+1]) / float64(height)
	}
	if track.spacing = track.estimateSpacing(); !track.hasSpacedWord() {
		track.spacing = 0
	}
	return track
}

// isIsolated reports whether the cluster at index has at least minDistance to both neighbors.
func (t *letterTrack) isIsolated(index int, minDistance float64) bool {
	return (index == 0 || t.distances[index-1] >= minDistance) && (index == len(t.distances) || t.distances[index] >= minDistance)
}

// isSpacedLetter excludes the scripts whose characters are terms by themselves.
func (t *letterTrack) isSpacedLetter(index int) bool {
	code := t.clusters[index].box.code
	return t.isIsolated(index, minLetterSpacing) && unicode.IsLetter(code) && !unicode.In(code, unicode.Han, unicode.Hiragana, unicode.Katakana)
}

// estimateSpacing returns a low quantile of the distances between spaced letters, or 0. Kerning shortens some, and word gaps lengthen others.
func (t *letterTrack) estimateSpacing() float64 {
	maxSpacing := maxLetterSpacing
	if t.isStacked {
		maxSpacing = maxStackSpacing
	}
	var distances []float64
	for index, distance := range t.distances {
		if distance <= maxSpacing && t.isSpacedLetter(index) && t.isSpacedLetter(index+1) {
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
	letterCount := 0
	for index := 0; t.spacing > 0 && index < len(t.clusters) && letterCount < minSpacedLetterCount; index++ {
		switch {
		case !t.isSpacedLetter(index):
			letterCount = 0
		case index > 0 && t.endsWord(index-1):
			letterCount = 1
		default:
			letterCount++
		}
	}
	return letterCount == minSpacedLetterCount
}

// endsWord reports whether a word gap follows the cluster at index, which is not the last.
func (t *letterTrack) endsWord(index int) bool {
	distance := t.distances[index]
	switch {
	// PDFium no longer reports a space as generated once it has reversed the text around it.
	case t.clusters[index].precedesDrawnSpace && !t.clusters[index].isRightToLeft() && !t.clusters[index+1].isRightToLeft():
		return true
	case t.isStacked:
		return distance > stackWordGapFactor*t.spacing
	case t.isIsolated(index, t.spacing/3) && t.isIsolated(index+1, t.spacing/3):
		return distance >= t.spacing+minWordGap
	}
	// The track may also have words without letter spacing.
	return distance >= minWordGap
}
