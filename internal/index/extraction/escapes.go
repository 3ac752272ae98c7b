package extraction

import (
	"bytes"
	"encoding/hex"
	"html"
	"strconv"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/transform"
)

// maxEscapeBytes exceeds the length of the longest named character reference.
const maxEscapeBytes = 40

// escapeDecoder is a transform.Transformer from UTF-8 to UTF-8. It replaces character references and backslash escapes
// at any level of quoting, and escaped UTF-8 sequences.
type escapeDecoder struct {
	// isJSON restricts the decoder to one level of backslash escapes, within the double quotes of one line.
	isJSON     bool
	isInString bool
	// hasEscape is set once the words of the output may differ from those of the input.
	hasEscape     bool
	highSurrogate rune
}

func (d *escapeDecoder) Reset() { *d = escapeDecoder{isJSON: d.isJSON} }

func (d *escapeDecoder) Transform(output, input []byte, isAtEOF bool) (outputCount, inputCount int, err error) {
	for inputCount < len(input) {
		if len(output)-outputCount < maxEscapeBytes {
			return outputCount, inputCount, transform.ErrShortDst
		}
		value := input[inputCount]
		if value == '\\' && (d.isInString || !d.isJSON) || (value == '&' || value == '%' || value == '=' || value == '#' || value == '^') && !d.isJSON {
			if !isAtEOF && len(input)-inputCount < maxEscapeBytes {
				return outputCount, inputCount, transform.ErrShortSrc
			}
			if text, byteCount := d.decodeEscape(input[inputCount:]); byteCount > 0 {
				outputCount, inputCount = outputCount+copy(output[outputCount:], text), inputCount+byteCount
				continue
			}
		}
		d.isInString = d.isInString != (value == '"') && value != '\n'
		output[outputCount], d.highSurrogate = value, 0
		outputCount, inputCount = outputCount+1, inputCount+1
	}
	return outputCount, inputCount, nil
}

// decodeEscape returns a byteCount of 0 unless input starts with an escape.
func (d *escapeDecoder) decodeEscape(input []byte) (text string, byteCount int) {
	input = input[:min(len(input), maxEscapeBytes)]
	switch text, byteCount = decodeUTF8Escapes(input); {
	case byteCount > 0, len(input) < 2:
	case input[0] == '&':
		text, byteCount = decodeCharacterReference(input)
	case bytes.HasPrefix(input, []byte("%20")):
		text, byteCount = " ", len("%20")
	case measureQuotedEscapeCharacter(input) > 0:
		text, byteCount = "\x1b", measureQuotedEscapeCharacter(input)
	case input[0] != '\\':
	case input[1] == '\\' && !d.isJSON:
		return "", 1
	default:
		switch input[1] {
		case '\\', '"', '/':
			return string(input[1:2]), 2
		case 'b', 'f', 'n', 'r', 't', 'v':
			text, byteCount = " ", 2
		case 'x':
			text, byteCount = d.decodeCodePoint(input, len(`\xfc`))
		case 'u':
			text, byteCount = d.decodeCodePoint(input, len(`\u00fc`))
		case 'U':
			text, byteCount = d.decodeCodePoint(input, len(`\U000000fc`))
		}
	}
	d.hasEscape = d.hasEscape || byteCount > 0
	return text, byteCount
}

// measureQuotedEscapeCharacter returns 0 unless input starts with a control sequence whose ESC is written as in a shell, by rsyslog or by cat -v.
func measureQuotedEscapeCharacter(input []byte) int {
	for _, start := range [...]string{`\033[`, `\e[`, `#033[`, `^[[`} {
		if len(input) > len(start) && string(input[:len(start)]) == start && (input[len(start)]-'0' < 10 || input[len(start)] == 'm') {
			return len(start) - len("[")
		}
	}
	return 0
}

func (d *escapeDecoder) decodeCodePoint(input []byte, escapeBytes int) (text string, byteCount int) {
	if len(input) < escapeBytes {
		return "", 0
	}
	const codePointBits, firstLowSurrogate = 21, 0xdc00
	code, err := strconv.ParseUint(string(input[2:escapeBytes]), 16, codePointBits)
	if err != nil {
		return "", 0
	}
	character := rune(code)
	if utf16.IsSurrogate(character) {
		if character < firstLowSurrogate {
			d.highSurrogate = character
			return "", escapeBytes
		}
		character, d.highSurrogate = utf16.DecodeRune(d.highSurrogate, character), 0
	}
	if character == 0 || character == utf8.RuneError || !utf8.ValidRune(character) {
		character = ' ' // These would mark the text as undecoded.
	}
	return string(character), escapeBytes
}

// decodeUTF8Escapes returns a byteCount of 0 unless input starts with the escaped bytes of a non-ASCII character.
func decodeUTF8Escapes(input []byte) (text string, byteCount int) {
	sequence := make([]byte, 0, utf8.UTFMax)
	for !utf8.FullRune(sequence) {
		for byteCount > 0 && bytes.HasPrefix(input[byteCount:], []byte(`\\`)) {
			byteCount++
		}
		value, escapeBytes := decodeByteEscape(input[byteCount:])
		if escapeBytes == 0 {
			return "", 0
		}
		sequence, byteCount = append(sequence, value), byteCount+escapeBytes
	}
	if character, _ := utf8.DecodeRune(sequence); character < utf8.RuneSelf || character == utf8.RuneError {
		return "", 0
	}
	return string(sequence), byteCount
}

// decodeByteEscape returns a byteCount of 0 unless input starts like "%C3", "=C3", `\xC3` or `\303`.
func decodeByteEscape(input []byte) (value byte, byteCount int) {
	switch {
	case len(input) >= len("%C3") && (input[0] == '%' || input[0] == '='):
		byteCount = len("%C3")
	case len(input) < len(`\xC3`) || input[0] != '\\':
		return 0, 0
	case input[1] == 'x':
		byteCount = len(`\xC3`)
	case input[1] == '2' || input[1] == '3':
		if code, err := strconv.ParseUint(string(input[1:len(`\303`)]), 8, 8); err == nil {
			return byte(code), len(`\303`)
		}
	}
	var decoded [1]byte
	if byteCount == 0 {
		return 0, 0
	}
	if _, err := hex.Decode(decoded[:], input[byteCount-2:byteCount]); err != nil {
		return 0, 0
	}
	return decoded[0], byteCount
}

func decodeCharacterReference(input []byte) (text string, byteCount int) {
	if rest, isNested := bytes.CutPrefix(input, []byte("&amp;")); isNested {
		if text, byteCount = decodeCharacterReference(append([]byte("&"), rest...)); byteCount > 0 {
			return text, byteCount + len("amp;")
		}
	}
	reference := input[:bytes.IndexByte(input, ';')+1]
	// UnescapeString also decodes a known prefix of an unknown name, and leaves the rest.
	if text = html.UnescapeString(string(reference)); utf8.RuneCountInString(text) != 1 || text == "\ufffd" {
		return "", 0
	}
	return text, len(reference)
}

// containsEscape reports whether an escapeDecoder would set hasEscape for text.
func containsEscape(text []byte) bool {
	var decoder escapeDecoder
	for _, firstByte := range []byte(`\&%=#^`) {
		for rest := text; !decoder.hasEscape; rest = rest[1:] {
			index := bytes.IndexByte(rest, firstByte)
			if index < 0 {
				break
			}
			rest = rest[index:]
			decoder.decodeEscape(rest)
		}
	}
	return decoder.hasEscape
}
