package extraction

import (
	"bytes"
	"regexp"
	"unicode"

	"golang.org/x/text/transform"

	"github.com/palisade-docs/quire/internal/base/contenttype"
)

// maxPropertyBytes bounds the start of a content line that is searched for parameters.
const maxPropertyBytes = 1024

var (
	contentLinesStart = regexp.MustCompile(`^(?i)BEGIN:V[A-Z]+[\r\n]`)
	// legacyVersion matches vCalendar 1.0 and vCard 2.1, in which the white space of a fold belongs to the value.
	legacyVersion = regexp.MustCompile(`^VERSION:(1\.0|2\.1)`)
	// defaultCharsetParameter matches the encodings that need no declaration.
	defaultCharsetParameter = regexp.MustCompile(`CHARSET=(UTF-8|US-ASCII|ISO-8859-1|WINDOWS-1252)[;:]`)
)

// startsWithContentLines reports whether head is the start of an iCalendar or vCard file.
func startsWithContentLines(head []byte) bool {
	return contentLinesStart.Match(contenttype.TrimLeadingSpace(head[:min(len(head), contenttype.HeadBytes)]))
}

// contentLineDecoder is a transform.Transformer that joins the folded lines of such a file, and decodes its quoted-printable values.
// It precedes the charset decoder, since a fold may split a character. It marks a value in another charset with U+FFFD.
type contentLineDecoder struct {
	// property is the start of the current line, in upper case.
	property                                      []byte
	isInValue, isQuotedPrintable, isLegacyVersion bool
}

func (d *contentLineDecoder) Reset() { *d = contentLineDecoder{} }

func (d *contentLineDecoder) Transform(output, input []byte, isAtEOF bool) (outputCount, inputCount int, err error) {
	for inputCount < len(input) {
		if len(output)-outputCount < len(":\ufffd") {
			return outputCount, inputCount, transform.ErrShortDst
		}
		if !isAtEOF && len(input)-inputCount < len("=\r\n") {
			return outputCount, inputCount, transform.ErrShortSrc
		}
		text, byteCount := d.appendDecoded(output[:outputCount], input[inputCount:])
		outputCount, inputCount = len(text), inputCount+byteCount
	}
	return outputCount, inputCount, nil
}

// appendDecoded consumes the fold, the escape or the byte that starts input.
func (d *contentLineDecoder) appendDecoded(text, input []byte) (_ []byte, byteCount int) {
	if length := getLineBreakLength(input); length > 0 && length < len(input) && (input[length] == ' ' || input[length] == '\t') {
		if d.isLegacyVersion {
			return text, length
		}
		return text, length + 1
	}
	if d.isQuotedPrintable && input[0] == '=' {
		if length := getLineBreakLength(input[1:]); length > 0 {
			return text, length + 1
		}
		if value, byteCount := decodeByteEscape(input); byteCount > 0 {
			return append(text, value), byteCount
		}
	}
	if text = append(text, input[0]); len(d.property) < maxPropertyBytes {
		d.property = append(d.property, byte(unicode.ToUpper(rune(input[0]))))
	}
	switch {
	case input[0] == '\n':
		*d = contentLineDecoder{property: d.property[:0], isLegacyVersion: legacyVersion.Match(d.property) || d.isLegacyVersion && !bytes.HasPrefix(d.property, []byte("VERSION:"))}
	case input[0] == ':' && !d.isInValue:
		d.isInValue, d.isQuotedPrintable = true, bytes.Contains(d.property, []byte("QUOTED-PRINTABLE"))
		if bytes.Contains(d.property, []byte("CHARSET=")) && !defaultCharsetParameter.Match(d.property) {
			text = append(text, "\ufffd"...)
		}
	}
	return text, 1
}

func getLineBreakLength(input []byte) int {
	for _, lineBreak := range []string{"\r\n", "\n"} {
		if bytes.HasPrefix(input, []byte(lineBreak)) {
			return len(lineBreak)
		}
	}
	return 0
}
