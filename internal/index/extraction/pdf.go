package extraction

import (
	"errors"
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

const lineEndHyphen = string(pdfium.LineEndHyphen)

// writePage makes a hyphen at the end of a line a boundary, since the file does not say whether it belongs to the word, as in "well-known".
func (e *extractor) writePage(page pdfium.Page, interrupted *interruptedWords) {
	e.writeMarkedText([]byte(strings.ReplaceAll(page.Text, lineEndHyphen, joiningBoundary)))
	e.writeBreak()
	for annotation := range strings.SplitSeq(page.Annotations, pdfium.CommentEnd) {
		e.writeAside(asideSeparate, []byte(annotation))
	}
	for _, line := range page.DisplacedLines {
		e.writeSeparateReading(strings.ReplaceAll(line, lineEndHyphen, joiningBoundary))
	}
	for word := range strings.FieldsSeq(interrupted.joinWords(firstReadingReplacer.Replace(page.Text))) {
		e.writeSeparateReading(word)
	}
}
