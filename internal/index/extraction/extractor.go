package extraction

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"strings"

	"github.com/palisade-docs/quire/internal/base/contenttype"
	"github.com/palisade-docs/quire/internal/index/analysis"
	"github.com/palisade-docs/quire/internal/index/extraction/pdfium"
	"github.com/palisade-docs/quire/internal/index/extraction/spillmemory"
)

// MaxDocumentBytes is the size of the largest body whose text is extracted. Plain text has no limit.
const MaxDocumentBytes = 128 << 20

// phraseBreakText separates two words that are not adjacent in the document.
const phraseBreakText = "\n" + string(analysis.PhraseBreak) + "\n"

// budget is the work that remains for one body, with its attachments.
type budget struct {
	textBytes int
	// expandedBytes counts the decompressed XML, and the decoded parts of mail at every level.
	expandedBytes int
	pdf           pdfium.Budget
}

var defaultBudget = budget{textBytes: 64 << 20, expandedBytes: 512 << 20, pdf: pdfium.Budget{StepCount: 10e9, MemoryBytes: 512 << 20}}

// extractor is the state of one WriteText.
type extractor struct {
	ctx    context.Context
	output *bufio.Writer
	budget budget
	// alternativeTextBytes replaces budget.textBytes while isAlternativeReading is set.
	alternativeTextBytes int
	isAlternativeReading bool
	// readingBreakBytes remains for the phrase breaks between alternative readings. Further ones count as their text.
	readingBreakBytes int
	// nestingDepth counts the enclosing parts of mail.
	nestingDepth int
	// isPartial is set once the text of a part of the document has been omitted.
	isPartial bool
	asides    asideStack
	// isPhraseEnded puts a phrase break before the next text of the output, if hasOutput.
	isPhraseEnded, hasOutput bool
	// err ends the extraction, also from within an attachment. It is TooLarge or transient.
	err error
}

func newExtractor(ctx context.Context, output io.Writer, limits budget) *extractor {
	return &extractor{ctx: ctx, output: bufio.NewWriter(output), budget: limits, alternativeTextBytes: limits.textBytes, readingBreakBytes: limits.textBytes / 2}
}

// WriteText writes the text of body to output as UTF-8. The error is a SkipReason if body has no
// text to index, in which case the caller must discard what was written, or Partial if the text is incomplete.
func WriteText(ctx context.Context, output io.Writer, body []byte, variant Variant) error {
	return writeTextWithBudget(ctx, output, body, variant, defaultBudget)
}

func writeTextWithBudget(ctx context.Context, output io.Writer, body []byte, variant Variant, limits budget) (err error) {
	if len(body) > MaxDocumentBytes {
		return TooLarge
	}
	defer func() {
		// A defect of a parser must not stop the builder, which would read the same body after its restart.
		if recover() != nil {
			err = Damaged
		}
	}()
	e := newExtractor(ctx, output, limits)
	reason := e.extractBody(body, variant)
	if errors.Is(e.err, spillmemory.ErrCannotSpill) {
		// The buffered output may end with the separators of an incomplete page, which a retry could not continue.
		return e.err
	}
	if e.isPartial {
		reason = cmp.Or(reason, Partial)
	}
	if err = cmp.Or(e.err, e.output.Flush()); err == nil && reason != "" {
		return reason
	}
	return err
}

// extractBody returns an empty reason on success. The reason means nothing once e.err is set.
func (e *extractor) extractBody(body []byte, variant Variant) SkipReason {
	return e.extractFormat(body, variant, detectFormat(body, variant))
}

// extractFormat is extractBody with a result of detectFormat.
func (e *extractor) extractFormat(body []byte, variant Variant, format string) SkipReason {
	switch format {
	case contenttype.PlainText:
		e.extractPlainText(body, variant)
	case contenttype.HTML:
		e.extractHTML(body, variant)
	case contenttype.Mail:
		return e.extractMailbox(body, variant.Charset)
	case contenttype.RTF:
		return e.extractRTF(body, variant.Charset)
	case mailAfterText:
		e.extractMailAfterText(body, findMailStart(body), variant)
	case contenttype.PDF:
		if start := contenttype.FindPDFStart(body); start > 0 && len(contenttype.TrimLeadingSpace(body[:start])) > 0 {
			return e.extractPDFAfterText(body, start, variant)
		}
		return e.extractPDF(body)
	case contenttype.Zip:
		return e.extractArchive(body)
	case contenttype.CompoundFile:
		// This is the name of a stream, in UTF-16.
		if bytes.Contains(body, []byte("E\x00n\x00c\x00r\x00y\x00p\x00t\x00e\x00d\x00P\x00a\x00c\x00k\x00a\x00g\x00e\x00")) {
			return Encrypted
		}
		return UnsupportedFormat
	default:
		return NotText
	}
	return ""
}

// chargeBytes lowers remainingBytes, a field of the budget, and reports whether the extraction may continue.
func (e *extractor) chargeBytes(remainingBytes *int, byteCount int) bool {
	if *remainingBytes -= byteCount; e.err == nil {
		if e.err = e.ctx.Err(); *remainingBytes < 0 {
			e.err = TooLarge
		}
	}
	return e.err == nil
}

func (e *extractor) writeBytes(text []byte) {
	if e.chargeBytes(&e.budget.textBytes, len(text)) {
		_, e.err = e.prepareWriter(bytes.ContainsFunc(text, mayStartTerm)).Write(text)
	}
}

func (e *extractor) writeString(text string) {
	if e.chargeBytes(&e.budget.textBytes, len(text)) {
		_, e.err = io.WriteString(e.prepareWriter(strings.ContainsFunc(text, mayStartTerm)), text)
	}
}

// writeDecodedText is writeBytes of decodeText, without a copy of the text. That may have three times the bytes of body.
func (e *extractor) writeDecodedText(body []byte, charset string) {
	e.copyText(analysis.NewDecodingReader(bytes.NewReader(body), charset))
}

// copyText is writeBytes for a reader whose only error is io.EOF.
func (e *extractor) copyText(text io.Reader) {
	buffer := make([]byte, 4<<10)
	for e.err == nil {
		byteCount, err := text.Read(buffer)
		if e.writeBytes(buffer[:byteCount]); err != nil {
			return
		}
	}
}

// writeAlternativeReading calls writeReading, which repeats text in another interpretation. Such readings share a
// budget of their own. Exceeding it makes the document Partial, since its first reading is still valid.
// Within an aside, the reading must be all of its text.
func (e *extractor) writeAlternativeReading(writeReading func()) {
	if len(e.asides.open) == 0 {
		e.writeBreak()
	}
	if e.err != nil {
		return
	}
	e.endPhrase()
	defer e.endPhrase()
	if e.isAlternativeReading {
		writeReading()
		return
	}
	textBytes := e.budget.textBytes
	e.budget.textBytes, e.isAlternativeReading = e.alternativeTextBytes, true
	writeReading()
	if e.budget.textBytes < 0 && errors.Is(e.err, TooLarge) {
		e.err, e.isPartial = nil, true
	}
	e.budget.textBytes, e.alternativeTextBytes, e.isAlternativeReading = textBytes, e.budget.textBytes, false
}

// writeBreak separates two words.
func (e *extractor) writeBreak() { e.writeString("\n") }

// decodeText converts body to UTF-8. An empty or unknown charset means UTF-8.
func decodeText(body []byte, charset string) []byte {
	return decodeTextInto(make([]byte, countDecodedBytes(body, charset)), body, charset)
}

// decodeTextInto is decodeText with a buffer whose length is countDecodedBytes.
func decodeTextInto(buffer, body []byte, charset string) []byte {
	_, _ = io.ReadFull(analysis.NewDecodingReader(bytes.NewReader(body), charset), buffer)
	return buffer
}

func countDecodedBytes(body []byte, charset string) int {
	// A bytes.Reader does not fail, and the decoders substitute U+FFFD for invalid input.
	byteCount, _ := io.Copy(io.Discard, analysis.NewDecodingReader(bytes.NewReader(body), charset))
	return int(byteCount)
}

// applyByteOrderMark returns body in an encoding that extends ASCII, without a byte order mark and leading
// white space, and its charset. A mark overrides declaredCharset.
func applyByteOrderMark(body []byte, declaredCharset string) (content []byte, charset string) {
	switch charset = declaredCharset; {
	case contenttype.HasUTF16Mark(body):
		body, charset = decodeText(body, ""), analysis.DefaultCharset
	case bytes.HasPrefix(body, []byte("\ufeff")):
		charset = analysis.DefaultCharset
	}
	return contenttype.TrimLeadingSpace(body), charset
}
