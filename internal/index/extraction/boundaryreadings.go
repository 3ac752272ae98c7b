package extraction

import (
	"slices"
	"strings"
)

const (
	// passageContextCount is the number of words on each side of a boundary that belong to its passage.
	passageContextCount = 8
	// wordContextCount is the number of words on each side of a word whose boundaries alone are inverted.
	wordContextCount = 3
	// maxJoinedFragmentCount bounds the fragments of a word that lies between other boundaries.
	maxJoinedFragmentCount = 5
)

var (
	invertedReadingReplacer = strings.NewReplacer(separatingBoundary, "", joiningBoundary, " ")
	joinedReadingReplacer   = strings.NewReplacer(separatingBoundary, "", joiningBoundary, "")
	splitReadingReplacer    = strings.NewReplacer(separatingBoundary, " ", joiningBoundary, " ")
)

// writeBoundaryReadings writes the alternative readings of each passage of markedText that has a boundary. The passages do not overlap.
func (e *extractor) writeBoundaryReadings(markedText []byte) {
	if !hasBoundary(markedText) {
		return
	}
	e.openAside()
	defer e.closeAside()
	e.writeAlternativeReading(func() {
		e.writePhraseBreak()
		words, start, end := strings.Fields(string(markedText)), 0, 0
		for index, word := range words {
			if !strings.ContainsFunc(word, isBoundary) {
				continue
			}
			if index-passageContextCount > end {
				e.writePassageReadings(words[start:end])
				start = index - passageContextCount
			}
			end = min(len(words), index+1+passageContextCount)
		}
		e.writePassageReadings(words[start:end])
	})
}

// writePassageReadings writes words with all boundaries joined, split and inverted, and then with those of each word inverted
// alone. Its output is linear in the length of words, whereas the combinations of boundaries are exponential.
func (e *extractor) writePassageReadings(words []string) {
	passage := strings.Join(words, " ")
	readings := []string{firstReadingReplacer.Replace(passage)}
	for _, replacer := range []*strings.Replacer{joinedReadingReplacer, splitReadingReplacer, invertedReadingReplacer} {
		if reading := replacer.Replace(passage); !slices.Contains(readings, reading) {
			e.writeSeparateText(reading)
			readings = append(readings, reading)
		}
	}
	for index, word := range words {
		if !strings.ContainsFunc(word, isBoundary) {
			continue
		}
		before := strings.Join(words[max(0, index-wordContextCount):index], " ")
		after := strings.Join(words[index+1:min(len(words), index+1+wordContextCount)], " ")
		if strings.ContainsFunc(before+after, isBoundary) {
			e.writeSeparateText(firstReadingReplacer.Replace(before + " " + invertedReadingReplacer.Replace(word) + " " + after))
		}
		e.writeJoinedFragments(strings.FieldsFunc(word, isBoundary))
	}
}

// writeJoinedFragments writes each sequence of adjacent fragments as a word, except for single ones and the whole.
func (e *extractor) writeJoinedFragments(fragments []string) {
	for count := 2; count <= min(maxJoinedFragmentCount, len(fragments)-1); count++ {
		for start := 0; start+count <= len(fragments); start++ {
			e.writeSeparateText(strings.Join(fragments[start:start+count], ""))
		}
	}
}
