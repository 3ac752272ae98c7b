package analysis

import (
	"bytes"
	"cmp"
	"io"
	"mime"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// DefaultCharset decodes a body whose content type declares no other.
const DefaultCharset = "utf-8"

// GetCharset returns the canonical name of the encoding that decodes a body without a byte order
// mark. It is "utf-8" unless contentType declares another charset of the WHATWG Encoding Standard.
// It is the only part of contentType that affects the terms.
func GetCharset(contentType string) string { return cmp.Or(FindCharset(contentType), DefaultCharset) }

// FindCharset returns the canonical name of the charset of contentType, or "" if it has none with a decoder.
func FindCharset(contentType string) string {
	_, suffix, hasParameters := strings.Cut(contentType, ";")
	if !hasParameters {
		return ""
	}
	if suffix == " charset=utf-8" {
		return DefaultCharset
	}
	_, parameters, err := mime.ParseMediaType(contentType)
	if err != nil {
		return ""
	}
	declared, err := htmlindex.Get(parameters["charset"])
	if err != nil {
		return ""
	}
	name, err := htmlindex.Name(declared)
	if err != nil || name == "replacement" { // That decoder discards the whole body.
		return ""
	}
	return name
}

// isDecoded reports whether NewDecodingReader would return body unchanged.
func isDecoded(body []byte, charset string) bool {
	return charset == DefaultCharset && !bytes.HasPrefix(body, []byte("\ufeff")) && utf8.Valid(body)
}

// NewDecodingReader returns the text of body as valid UTF-8. A byte order mark overrides charset.
// In UTF-8, which an empty or unknown charset stands for, invalid bytes are decoded as Windows-1252.
func NewDecodingReader(body io.Reader, charset string) io.Reader {
	var fallback transform.Transformer = transform.Nop
	if declared, err := htmlindex.Get(charset); err == nil && charset != DefaultCharset {
		fallback = declared.NewDecoder()
	}
	// BOMOverride does not validate the bytes after a UTF-8 byte order mark.
	return transform.NewReader(transform.NewReader(body, unicode.BOMOverride(fallback)), new(legacyByteDecoder))
}

// HasUndecodedText reports whether Text has U+FFFD, which every decoder substitutes for input that it cannot read,
// the escape sequence that starts a multibyte character set of ISO 2022, or a single byte between NULs, as UTF-16 without a byte order mark has.
func (b *Batch) HasUndecodedText() bool {
	for rest, hasNUL := b.Text, true; hasNUL; {
		if _, rest, hasNUL = bytes.Cut(rest, []byte{0}); len(rest) > 1 && rest[0] != 0 && rest[1] == 0 {
			return true
		}
	}
	return bytes.Contains(b.Text, []byte("\ufffd")) || bytes.Contains(b.Text, []byte("\x1b$"))
}
