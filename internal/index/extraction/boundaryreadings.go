package extraction

import (
	"slices"
	"strings"
)

const (
	// phraseContextCount is the number of words on each side of a boundary that its joined and split readings repeat.
	// A phrase has at most 64 terms.
	phraseContextCount = 63
	// passageContextCount is that number for the readings in which boundaries differ.
	passageContextCount = 8
	// mixedBoundaryCount is the number of consecutive boundaries whose combinations are all written.
	mixedBoundaryCount = 3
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

// writeBoundaryReadings writes the alternative readings of the passages of markedText that have a boundary.
func (e *extractor) writeBoundaryReadings(markedText []byte) {
	if !hasBoundary(markedText) || !e.acceptsReadings() {
		return
	}
	words := strings.Fields(string(markedText))
	for _, passage := range listPassages(words, phraseContextCount) {
		text := strings.Join(passage, " ")
		for _, replacer := range []*strings.Replacer{joinedReadingReplacer, splitReadingReplacer} {
			if reading := replacer.Replace(text); reading != firstReadingReplacer.Replace(text) {
				e.writeSeparateReading(reading)
			}
		}
	}
	for _, passage := range listPassages(words, passageContextCount) {
		e.writeMixedReadings(strings.Join(passage, " "))
		e.writeWordReadings(passage)
	}
}

// listPassages returns the words within contextCount of a boundary. The passages do not overlap.
func listPassages(words []string, contextCount int) (passages [][]string) {
	start, end := 0, 0
	for index, word := range words {
		if !strings.ContainsFunc(word, isBoundary) {
			continue
		}
		if end == 0 || index-contextCount > end {
			start, passages = max(0, index-contextCount), append(passages, nil)
		}
		end = min(len(words), index+1+contextCount)
		passages[len(passages)-1] = words[start:end]
	}
	return passages
}

// writeMixedReadings writes passage inverted, and with every combination of any mixedBoundaryCount consecutive boundaries:
// bit i of a mask joins each boundary whose index is i modulo that count. The combinations of all boundaries are exponential.
func (e *extractor) writeMixedReadings(passage string) {
	readings := []string{firstReadingReplacer.Replace(passage), joinedReadingReplacer.Replace(passage), splitReadingReplacer.Replace(passage)}
	writeReading := func(reading string) {
		if !slices.Contains(readings, reading) {
			e.writeSeparateReading(reading)
			readings = append(readings, reading)
		}
	}
	writeReading(invertedReadingReplacer.Replace(passage))
	for mask := 1; mask < 1<<mixedBoundaryCount-1; mask++ {
		index := -1
		writeReading(strings.Map(func(character rune) rune {
			if !isBoundary(character) {
				return character
			}
			if index++; mask>>(index%mixedBoundaryCount)&1 == 1 {
				return -1
			}
			return ' '
		}, passage))
	}
}

// writeWordReadings inverts the boundaries of each word alone, and joins its fragments.
func (e *extractor) writeWordReadings(words []string) {
	for index, word := range words {
		if !strings.ContainsFunc(word, isBoundary) {
			continue
		}
		before := strings.Join(words[max(0, index-wordContextCount):index], " ")
		after := strings.Join(words[index+1:min(len(words), index+1+wordContextCount)], " ")
		if strings.ContainsFunc(before+after, isBoundary) {
			e.writeSeparateReading(firstReadingReplacer.Replace(before + " " + invertedReadingReplacer.Replace(word) + " " + after))
		}
		e.writeJoinedFragments(strings.FieldsFunc(word, isBoundary))
	}
}

// writeJoinedFragments writes each sequence of adjacent fragments as a word, except for single ones and the whole.
func (e *extractor) writeJoinedFragments(fragments []string) {
	for count := 2; count <= min(maxJoinedFragmentCount, len(fragments)-1); count++ {
		for start := 0; start+count <= len(fragments); start++ {
			e.writeSeparateReading(strings.Join(fragments[start:start+count], ""))
		}
	}
}
