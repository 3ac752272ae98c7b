package extraction

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/transform"

	"github.com/palisade-docs/quire/internal/base/contenttype"
	"github.com/palisade-docs/quire/internal/index/analysis"
)

// OpenPlainText returns all readings of a body for which IsPlainText holds, as UTF-8.
// head is the start of body, and reopenBody returns another reader of the whole body.
func OpenPlainText(body io.Reader, head []byte, variant Variant, reopenBody func() io.Reader) io.Reader {
	first, alternatives := openPlainReadings(body, head, variant, reopenBody)
	return io.MultiReader(first, alternatives)
}

// GetBufferedText is OpenPlainText for a body in memory. The result may be body itself.
func GetBufferedText(body []byte, variant Variant) []byte {
	if isLiteralText(body, variant) {
		return body
	}
	text, _ := io.ReadAll(io.MultiReader(openBufferedReadings(body, variant))) // A bytes.Reader does not fail.
	return text
}

// extractPlainText is GetBufferedText for a part of a document.
func (e *extractor) extractPlainText(body []byte, variant Variant) {
	if isLiteralText(body, variant) {
		e.writeBytes(body)
		return
	}
	first, alternatives := openBufferedReadings(body, variant)
	e.copyText(first)
	e.writeAlternativeReading(func() {
		// writeAlternativeReading has ended the phrase.
		_, _ = io.CopyN(io.Discard, alternatives, int64(len(phraseBreakText)))
		e.copyText(alternatives)
	})
}

// isLiteralText reports whether body has the same words as its only reading.
func isLiteralText(body []byte, variant Variant) bool {
	return cmp.Or(variant.Charset, findXMLEncoding(body), analysis.DefaultCharset) == analysis.DefaultCharset && utf8.Valid(body) &&
		!containsEscape(body) && findTerminalControl(body) == len(body) && !startsWithContentLines(body)
}

func openBufferedReadings(body []byte, variant Variant) (first, alternatives io.Reader) {
	openBody := func() io.Reader { return bytes.NewReader(body) }
	return openPlainReadings(openBody(), body, variant, openBody)
}

// openPlainReadings returns the text of body, and its other interpretations, which must be read after the end of first.
// Only in a JSON string is a backslash certain to start an escape. Elsewhere "C:\new" has two readings.
func openPlainReadings(body io.Reader, head []byte, variant Variant, reopenBody func() io.Reader) (first, alternatives io.Reader) {
	charset := cmp.Or(variant.Charset, findXMLEncoding(head))
	declaredCharset, samplingError := charset, error(nil)
	if variant.HasUTF8Label && charset != "" {
		var isAmbiguous bool
		if isAmbiguous, samplingError = needsUTF8Reading(reopenBody(), charset); isAmbiguous {
			charset = analysis.DefaultCharset
		}
	}
	asDeclared := &lazyReading{openReading: func() (io.Reader, error) {
		if charset == declaredCharset {
			return nil, cmp.Or(samplingError, io.EOF)
		}
		return analysis.NewDecodingReader(reopenBody(), declaredCharset), nil
	}}
	decodeBody := chooseDecoder(head, charset)
	var detector escapeDecoder
	detectorInput := transform.NewWriter(io.Discard, &detector)
	unescaped := &lazyReading{openReading: func() (io.Reader, error) {
		if err := detectorInput.Close(); err != nil || !detector.hasEscape {
			return nil, cmp.Or(err, io.EOF)
		}
		return transform.NewReader(transform.NewReader(decodeBody(reopenBody()), &escapeDecoder{}), terminalDecoder{}), nil
	}}
	return transform.NewReader(io.TeeReader(decodeBody(body), detectorInput), terminalDecoder{}), io.MultiReader(unescaped, asDeclared)
}

// chooseDecoder returns a function that converts a body which starts with head to its first reading.
func chooseDecoder(head []byte, charset string) func(io.Reader) io.Reader {
	decodedHead := decodeText(head[:min(len(head), contenttype.HeadBytes)], charset)
	isJSON, hasContentLines, isASCIICompatible := startsWithJSON(decodedHead), startsWithContentLines(decodedHead), startsWithContentLines(head)
	return func(body io.Reader) io.Reader {
		switch {
		case isJSON:
			return transform.NewReader(analysis.NewDecodingReader(body, charset), &escapeDecoder{isJSON: true})
		case hasContentLines && isASCIICompatible:
			return analysis.NewDecodingReader(transform.NewReader(body, &contentLineDecoder{}), charset)
		case hasContentLines:
			return transform.NewReader(analysis.NewDecodingReader(body, charset), &contentLineDecoder{})
		}
		return analysis.NewDecodingReader(body, charset)
	}
}

// lazyReading reads a phrase break and the result of openReading, which returns io.EOF if the reading does not apply.
type lazyReading struct {
	openReading func() (io.Reader, error)
	text        io.Reader
}

func (r *lazyReading) Read(buffer []byte) (int, error) {
	if r.text == nil {
		text, err := r.openReading()
		if err != nil {
			return 0, err
		}
		r.text = io.MultiReader(strings.NewReader(phraseBreakText), text)
	}
	return r.text.Read(buffer)
}

// startsWithJSON reports whether head is a prefix of a sequence of JSON values, of which the first is an object or an array.
func startsWithJSON(head []byte) bool {
	if head = bytes.TrimSpace(head); len(head) == 0 || head[0] != '{' && head[0] != '[' {
		return false
	}
	for decoder := json.NewDecoder(bytes.NewReader(head)); ; {
		if err := decoder.Decode(new(json.RawMessage)); err != nil {
			return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
		}
	}
}
