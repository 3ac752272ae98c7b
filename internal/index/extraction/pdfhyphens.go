package extraction

import (
	"regexp"
	"strings"

	"github.com/palisade-docs/quire/internal/index/extraction/pdfium"
)

const (
	// maxInterruptionLineCount bounds the lines of a margin note, of footnotes and a footer, or of a header between the parts of a word.
	maxInterruptionLineCount = 24
	// maxStemCount bounds the stems that wait for their continuation.
	maxStemCount = 4
)

var (
	// interruptedStem matches the letters before a hyphen that ends a line or precedes a pdfium.WideGap.
	interruptedStem  = regexp.MustCompile(`([\pL\pM]{2,40})(?:-(?:` + string(pdfium.WideGap) + `|\s*$)|` + lineEndHyphen + `(?:\P{Ll}|$))`)
	wordContinuation = regexp.MustCompile(`^\s*(\p{Ll}[\pL\pM]{1,40})`)
)

type pendingStem struct {
	text string
	// remainingLineCount is the number of further lines of the current page that may continue the word.
	remainingLineCount int
	isJoined           bool
}

// interruptedWords finds the hyphenated words whose parts are not adjacent in the text: around a margin note, or on two pages.
type interruptedWords struct{ stems []pendingStem }

// joinWords takes the text of the next page. It joins each stem with the first line that starts in lower case, and one
// near the end of a page also with the first such line of the next page.
func (w *interruptedWords) joinWords(pageText string) string {
	var joined strings.Builder
	carriedCount := len(w.stems)
	for index := range w.stems {
		w.stems[index].remainingLineCount, w.stems[index].isJoined = maxInterruptionLineCount, false
	}
	for line := range strings.Lines(pageText) {
		for index := range w.stems {
			stem := &w.stems[index]
			if stem.remainingLineCount--; stem.remainingLineCount >= 0 && !stem.isJoined {
				if match := wordContinuation.FindStringSubmatch(line); match != nil {
					joined.WriteString(stem.text + match[1] + "\n")
					stem.isJoined = true
				}
			}
		}
		if !strings.Contains(line, "-") && !strings.Contains(line, lineEndHyphen) {
			continue
		}
		for _, match := range interruptedStem.FindAllStringSubmatch(line, maxStemCount) {
			if w.stems = append(w.stems, pendingStem{text: match[1], remainingLineCount: maxInterruptionLineCount}); len(w.stems) > maxStemCount {
				w.stems, carriedCount = w.stems[1:], max(0, carriedCount-1)
			}
		}
	}
	for w.stems = w.stems[carriedCount:]; len(w.stems) > 0 && w.stems[0].remainingLineCount < 0; {
		w.stems = w.stems[1:]
	}
	return joined.String()
}
