package extraction

import (
	"bytes"
	"strconv"
	"unicode/utf16"
	"unicode/utf8"
)

const cellEscapeBytes = len("_x000D_")

// decodeCellEscapes replaces each _xHHHH_, the escape of a UTF-16 code unit in the type ST_Xstring of SpreadsheetML.
func decodeCellEscapes(text []byte) []byte {
	if !bytes.Contains(text, []byte("_x")) {
		return text
	}
	decoded := make([]byte, 0, len(text))
	for len(text) > 0 {
		code, isEscape := parseCellEscape(text)
		if !isEscape {
			decoded, text = append(decoded, text[0]), text[1:]
			continue
		}
		text = text[cellEscapeBytes:]
		if next, _ := parseCellEscape(text); utf16.DecodeRune(code, next) != utf8.RuneError {
			code, text = utf16.DecodeRune(code, next), text[cellEscapeBytes:]
		}
		decoded = utf8.AppendRune(decoded, code)
	}
	return decoded
}

func parseCellEscape(text []byte) (code rune, isEscape bool) {
	if len(text) < cellEscapeBytes || !bytes.HasPrefix(text, []byte("_x")) || text[cellEscapeBytes-1] != '_' {
		return 0, false
	}
	unit, err := strconv.ParseUint(string(text[len("_x"):cellEscapeBytes-1]), 16, 16)
	return rune(unit), err == nil
}
