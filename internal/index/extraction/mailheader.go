package extraction

import (
	"cmp"
	"mime"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/emersion/go-message"
)

var (
	// encodedWord matches RFC 2047 syntax. Its submatches are the charset without a language, the encoding and the text.
	encodedWord = regexp.MustCompile(`=\?([^?*\s]+)(?:\*[\w-]*)?\?([BbQq])\?([^?]*)\?=`)
	// extendedFileName matches the start of an RFC 2231 file name. Its submatches are the text before the charset, and the charset.
	extendedFileName = regexp.MustCompile(`(?i)(\b(?:file)?name\*(?:0\*)?\s*=\s*"?)([\w.:-]*)'`)
)

// normalizeEncodedWord removes the language of an encoded word and corrects its base64 padding. mime.WordDecoder requires both.
func normalizeEncodedWord(word string) string {
	match := encodedWord.FindStringSubmatch(word)
	text := match[3]
	if strings.EqualFold(match[2], "b") {
		text = strings.TrimRight(strings.Join(strings.Fields(text), ""), "=")
		text += strings.Repeat("=", -len(text)&3)
	}
	return "=?" + match[1] + "?" + match[2] + "?" + text + "?="
}

// decodeHeaderValue decodes the encoded words of value, and sets isPartial if one is unreadable.
func (e *extractor) decodeHeaderValue(value string) string {
	for _, match := range encodedWord.FindAllStringSubmatch(value, -1) {
		e.isPartial = e.isPartial || undecodableCharset.MatchString(strings.ToLower(match[1]))
	}
	wordDecoder := mime.WordDecoder{CharsetReader: message.CharsetReader}
	decoded, _ := wordDecoder.DecodeHeader(encodedWord.ReplaceAllStringFunc(value, normalizeEncodedWord)) // On an error, decoded is empty.
	decoded = cmp.Or(decoded, value)
	e.isPartial = e.isPartial || encodedWord.MatchString(decoded)
	return decoded
}

// decodeFileName returns the parameter parameterName of the field fieldName. charset applies unless the parameter declares one.
func (e *extractor) decodeFileName(header message.Header, fieldName, parameterName, charset string) string {
	field := header.Get(fieldName)
	if match := extendedFileName.FindStringSubmatch(field); match != nil {
		// mime.ParseMediaType drops a value in another charset, and returns the bytes of this one unchanged.
		field, charset = extendedFileName.ReplaceAllString(field, "${1}utf-8'"), match[2]
		e.isPartial = e.isPartial || undecodableCharset.MatchString(strings.ToLower(charset))
	}
	_, parameters := parseFieldValue(field)
	name := parameters[parameterName]
	e.isPartial = e.isPartial || name == "" && extendedFileName.MatchString(field)
	return e.decodeHeaderValue(decodeRawHeaderText(name, charset))
}

// decodeRawHeaderText converts text from charset, if that is not empty. Mail programs write UTF-8 under any
// label, so text that is valid UTF-8 and not ASCII follows unchanged.
func decodeRawHeaderText(text, charset string) string {
	if charset == "" {
		return text
	}
	decoded := string(decodeText([]byte(text), charset))
	if decoded != text && utf8.ValidString(text) && utf8.RuneCountInString(text) < len(text) {
		return decoded + phraseBreakText + text
	}
	return decoded
}
