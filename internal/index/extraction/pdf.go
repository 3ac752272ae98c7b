package extraction

import (
	"errors"
	"strings"

	"github.com/palisade-docs/quire/internal/index/extraction/pdfium"
)

func (e *extractor) extractPDF(body []byte) SkipReason {
	hasText := false
	err := pdfium.VisitPages(e.ctx, body, &e.budget.pdf, func(text string) bool {
		hasText = hasText || strings.TrimSpace(text) != ""
		e.writePage(text)
		return e.err == nil
	})
	switch {
	case errors.Is(err, pdfium.ErrEncrypted):
		return Encrypted
	case errors.Is(err, pdfium.ErrDamaged):
		return Damaged
	case errors.Is(err, pdfium.ErrLimitExceeded):
		return TooLarge
	case err != nil:
		e.err = err
	case !hasText:
		return NoTextLayer
	}
	return ""
}

// writePage joins the words that are hyphenated at the end of a line. The file does not say whether such
// a hyphen belongs to the word, as in "well-known", so the form with the hyphen follows the page.
func (e *extractor) writePage(text string) {
	const marker = string(pdfium.LineEndHyphen)
	e.writeString(strings.ReplaceAll(text, marker, ""))
	e.writeBreak()
	for word := range strings.FieldsSeq(text) {
		if strings.Contains(word, marker) {
			e.writeString(strings.ReplaceAll(word, marker, "-"))
			e.writeBreak()
		}
	}
}
