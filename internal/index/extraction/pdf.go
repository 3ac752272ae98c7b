package extraction

import (
	"errors"
	"slices"
	"strings"

	"github.com/palisade-docs/quire/internal/index/extraction/pdfium"
)

func (e *extractor) extractPDF(body []byte) SkipReason {
	hasText, hasOmission := false, false
	var interrupted interruptedWords
	decryptedBody, release, err := pdfium.VisitPages(e.ctx, body, &e.budget.pdf, func(page pdfium.Page) bool {
		hasText, hasOmission = hasText || strings.TrimSpace(page.Text+page.Annotations) != "", hasOmission || page.HasOmission
		e.writePage(page, &interrupted)
		return e.err == nil
	})
	defer release()
	isUnverified := decryptedBody != nil && len(decryptedBody) == 0
	e.flushAsides()
	switch {
	case errors.Is(err, pdfium.ErrEncrypted):
		return Encrypted
	case errors.Is(err, pdfium.ErrDamaged):
		return Damaged
	case errors.Is(err, pdfium.ErrLimitExceeded):
		return TooLarge
	case err != nil:
		e.err = err
	case e.hasPDFDataLoss(body, decryptedBody):
		if !hasText {
			return Damaged
		}
		e.isPartial = true
	case !hasText:
		return NoTextLayer
	case hasOmission || isUnverified:
		e.isPartial = true
	}
	return ""
}

const (
	lineEndHyphen = string(pdfium.LineEndHyphen)
	// hyphenContextCount is the number of words on each side of a hyphen that writeHyphenatedReadings repeats.
	hyphenContextCount = 12
)

// writePage joins the words that are hyphenated at the end of a line.
func (e *extractor) writePage(page pdfium.Page, interrupted *interruptedWords) {
	e.writeMarkedText([]byte(strings.ReplaceAll(page.Text, lineEndHyphen, "")))
	e.writeBreak()
	for annotation := range strings.SplitSeq(page.Annotations, pdfium.CommentEnd) {
		e.writeAside(asideSeparate, []byte(annotation))
	}
	for _, line := range page.DisplacedLines {
		e.writeSeparateReading(strings.ReplaceAll(line, lineEndHyphen, "-"))
		if strings.Contains(line, lineEndHyphen) {
			e.writeSeparateReading(strings.ReplaceAll(line, lineEndHyphen, ""))
		}
	}
	text := firstReadingReplacer.Replace(page.Text)
	if strings.Contains(text, lineEndHyphen) {
		e.writeHyphenatedReadings(text)
	}
	for word := range strings.FieldsSeq(interrupted.joinWords(text)) {
		e.writeSeparateReading(word)
	}
}

// writeHyphenatedReadings repeats text with its hyphens, since the file does not say whether one belongs to
// the word, as in "well-known". Where two are close, it also writes the passage of each with only that hyphen.
func (e *extractor) writeHyphenatedReadings(text string) {
	e.writeSeparateReading(strings.ReplaceAll(text, lineEndHyphen, "-"))
	hasHyphen := func(word string) bool { return strings.Contains(word, lineEndHyphen) }
	words := strings.Fields(text)
	for index, word := range words {
		before, after := words[max(0, index-hyphenContextCount):index], words[index+1:min(len(words), index+1+hyphenContextCount)]
		if e.acceptsReadings() && hasHyphen(word) && (slices.ContainsFunc(before, hasHyphen) || slices.ContainsFunc(after, hasHyphen)) {
			passage := slices.Concat(before, []string{strings.ReplaceAll(word, lineEndHyphen, "-")}, after)
			e.writeSeparateReading(strings.ReplaceAll(strings.Join(passage, " "), lineEndHyphen, ""))
		}
	}
}
