package analysis

import (
	"bytes"
	"slices"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/transform"
)

// closingPunctuation holds the Windows-1252 quotation marks, the ellipsis and the non-breaking space.
var closingPunctuation = []byte("\x85\x91\x92\x93\x94\xa0\xab\xbb")

// legacyByteDecoder copies valid UTF-8 and decodes every other byte as Windows-1252. After such a byte it appends
// U+FFFD to the text, because the author may have used another code page; see Batch.HasUndecodedText.
type legacyByteDecoder struct {
	hasLegacyByte, hasMultibyteRune bool
}

func (d *legacyByteDecoder) Reset() { *d = legacyByteDecoder{} }

func (d *legacyByteDecoder) Transform(output, input []byte, isAtEOF bool) (outputCount, inputCount int, err error) {
	for inputCount < len(input) {
		if len(output)-outputCount < utf8.UTFMax {
			return outputCount, inputCount, transform.ErrShortDst
		}
		if value := input[inputCount]; value < utf8.RuneSelf {
			output[outputCount] = value
			outputCount, inputCount = outputCount+1, inputCount+1
			continue
		}
		if !isAtEOF && !utf8.FullRune(input[inputCount:]) {
			return outputCount, inputCount, transform.ErrShortSrc
		}
		character, byteCount := d.decodeRune(input[inputCount:])
		outputCount, inputCount = outputCount+utf8.EncodeRune(output[outputCount:], character), inputCount+byteCount
	}
	if isAtEOF && d.hasLegacyByte {
		if len(output)-outputCount < utf8.UTFMax {
			return outputCount, inputCount, transform.ErrShortDst
		}
		d.Reset()
		outputCount += utf8.EncodeRune(output[outputCount:], utf8.RuneError)
	}
	return outputCount, inputCount, nil
}

func (d *legacyByteDecoder) decodeRune(input []byte) (character rune, byteCount int) {
	character, byteCount = utf8.DecodeRune(input)
	if byteCount > 1 && (d.hasMultibyteRune || !d.hasLegacyByte || !isLegacyWordEnd(input[:byteCount])) {
		d.hasMultibyteRune = true
		return character, byteCount
	}
	d.hasLegacyByte = true
	return charmap.Windows1252.DecodeByte(input[0]), 1
}

// isLegacyWordEnd reports whether a valid UTF-8 sequence is also a Windows-1252 letter before punctuation, as in "ß“".
func isLegacyWordEnd(sequence []byte) bool {
	const lastLatinLeadByte = 0xc5
	return sequence[0] > lastLatinLeadByte && !slices.ContainsFunc(sequence[1:], func(value byte) bool { return bytes.IndexByte(closingPunctuation, value) < 0 })
}
