package extraction

import (
	"bufio"
	"bytes"
	"regexp"
	"slices"
	"strings"

	"github.com/palisade-docs/quire/internal/base/contenttype"
)

// encodingField matches lower-case text, since a case-insensitive pattern has no literal prefix to search for.
var encodingField = regexp.MustCompile(`content-transfer-encoding:\s*(base64|quoted-printable)`)

// inlineEncoding matches the start of a file that uuencode or BinHex has put into the text of a message.
var inlineEncoding = regexp.MustCompile(`begin(-base64)? [0-7]{3,4} [^\r\n]+\r?\n[!-z]{20}|binhex 4\.0\)\s+:`)

// partSyntax matches the hyphens of a boundary, or the empty line after the header of a part.
var partSyntax = regexp.MustCompile(`--|\n\r?\n`)

// undecodableCharset matches the encodings without a decoder whose text would pass for ASCII.
var undecodableCharset = regexp.MustCompile(`utf-7|iso-2022-(kr|cn)|hz-gb`)

// supportedEncodings are the values of Content-Transfer-Encoding that go-message decodes.
var supportedEncodings = []string{"", "7bit", "8bit", "binary", "base64", "quoted-printable"}

// hasEncodedPart reports whether text contains the header of an encoded part. That happens after a damaged
// boundary or mbox separator. It also accepts an inlineEncoding.
func hasEncodedPart(text []byte) bool {
	text = bytes.ToLower(text)
	return encodingField.Match(text) || (bytes.Contains(text, []byte("begin")) || bytes.Contains(text, []byte("binhex"))) && inlineEncoding.Match(text)
}

// writeUnparsedMail writes source as plain text, and sets isPartial if that leaves a part undecoded.
func (e *extractor) writeUnparsedMail(source []byte, charset string) {
	e.writeDecodedText(source, charset)
	e.writeBreak()
	e.isPartial = e.isPartial || hasEncodedPart(source)
}

// isMediaOrSignature reports whether a part that is NotText has no text to lose, unlike an archive or an encrypted message.
func isMediaOrSignature(declaredType string, content []byte) bool {
	if strings.HasSuffix(declaredType, "emf") || strings.HasSuffix(declaredType, "wmf") {
		return isMetafileWithoutText(bufio.NewReader(bytes.NewReader(content)))
	}
	return slices.ContainsFunc([]string{declaredType, contenttype.DetectType(content)}, func(mediaType string) bool {
		category, subtype, _ := strings.Cut(mediaType, "/")
		return category == "image" || category == "audio" || category == "video" || strings.HasSuffix(subtype, "-signature")
	})
}
