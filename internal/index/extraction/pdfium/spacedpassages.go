package pdfium

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf16"
)

// maxPassageSearchCount bounds the passages that are searched in the text of one page. Further ones count as missing.
const maxPassageSearchCount = 64

// collectSpacedPassages finds the words whose letters are stacked or set with letter spacing. PDFium generates white space
// between such letters. A passage includes the track before and after them, into which a phrase may continue.
func (r *textReader) collectSpacedPassages(clusters []placedCluster) {
	tracks := listTracks(clusters)
	markGridRows(tracks)
	for index := 1; index < len(tracks); index++ {
		tracks[index].inheritSpacing(&tracks[index-1])
	}
	for index := len(tracks) - 2; index >= 0; index-- {
		tracks[index].inheritSpacing(&tracks[index+1])
	}
	isSpaced := func(track letterTrack) bool { return track.spacing > 0 }
	var passage []uint16
	for index, track := range tracks {
		if track.hasJoinedDigits() {
			r.spacedPassages = append(r.spacedPassages, formatEntries(track.clusters))
		}
		isIncluded := isSpaced(track) || slices.ContainsFunc(tracks[max(0, index-1):min(len(tracks), index+2)], isSpaced) && !track.hasRightToLeftLetter()
		if isIncluded {
			passage = track.appendWords(passage)
		}
		if len(passage) > 0 && (!isIncluded || index == len(tracks)-1) {
			r.spacedPassages, passage = append(r.spacedPassages, string(utf16.Decode(passage))), passage[:0]
		}
	}
}

// inheritSpacing gives the spacing of neighbor to a track that has only short words or numbers.
func (t *letterTrack) inheritSpacing(neighbor *letterTrack) {
	if t.spacing > 0 || t.isGridRow || neighbor.spacing == 0 {
		return
	}
	if len(t.distances) == 0 {
		t.isStacked = neighbor.isStacked
	}
	if t.isStacked == neighbor.isStacked && !slices.ContainsFunc(t.distances, func(distance float64) bool { return distance < neighbor.spacing/3 }) {
		t.spacing = neighbor.spacing
	}
}

// hasJoinedDigits reports whether t is a stack with a digit that the text of the page joins to the cluster above it.
// That may be a stacked number, or the entries of a vector.
func (t *letterTrack) hasJoinedDigits() bool {
	return t.isStacked && slices.ContainsFunc(t.clusters[1:], func(c placedCluster) bool { return !c.isSeparated && unicode.IsDigit(c.box.code) })
}

// formatEntries returns each cluster as a word.
func formatEntries(clusters []placedCluster) string {
	var units []uint16
	for index := range clusters {
		units = append(appendClusters(units, clusters[index:index+1]), ' ')
	}
	return string(utf16.Decode(units))
}

func (t *letterTrack) hasRightToLeftLetter() bool {
	return slices.ContainsFunc(t.clusters, placedCluster.isRightToLeft)
}

// appendWords appends the words of t in reading order, each with a space. A final hyphen becomes LineEndHyphen instead.
func (t *letterTrack) appendWords(units []uint16) []uint16 {
	var words [][]placedCluster
	for start, index := 0, 0; index < len(t.clusters); index++ {
		if index == len(t.distances) || t.endsWord(index) {
			words, start = append(words, t.clusters[start:index+1]), index+1
		}
	}
	if !t.isStacked && t.hasRightToLeftLetter() {
		slices.Reverse(words)
	}
	for _, word := range words {
		if !t.isStacked && slices.ContainsFunc(word, placedCluster.isRightToLeft) {
			word = slices.Clone(word)
			slices.Reverse(word)
		}
		units = append(appendClusters(units, word), ' ')
	}
	if end := len(units) - 2; units[end] == LineEndHyphen || units[end] == '-' && len(words[len(words)-1]) > 1 {
		return append(units[:end], LineEndHyphen)
	}
	return units
}

// addSpacedPassages adds the passages that page.Text lacks to page.DisplacedLines. The order of right-to-left letters is
// uncertain: LibreOffice stacks them downward, and Chromium upward.
func (r *textReader) addSpacedPassages(page *Page) {
	if len(r.spacedPassages) == 0 {
		return
	}
	text := normalizeSeparators(page.Text)
	for index, passage := range r.spacedPassages {
		if index >= maxPassageSearchCount || !strings.Contains(text, normalizeSeparators(passage)) {
			page.DisplacedLines = append(page.DisplacedLines, passage)
			page.HasOmission = page.HasOmission || strings.ContainsFunc(passage, isRightToLeftLetter)
		}
	}
}

// normalizeSeparators returns the sequences of letters and digits of text, with one space before and after each.
func normalizeSeparators(text string) string {
	normalized := []byte{' '}
	for word := range strings.FieldsFuncSeq(text, func(code rune) bool { return !isAlphanumeric(code) }) {
		normalized = append(append(normalized, word...), ' ')
	}
	return string(normalized)
}
