package extraction

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"regexp"
	"slices"
)

// PDFium takes glyph boxes and default encodings from font programs, and drops text whose box is empty.
// The checks of this file are for the programs that no Flate checksum covers.

// maxFontBytes bounds the decoded copy of a font program. A plain stream needs no copy.
const maxFontBytes = 32 << 20

var (
	fontStreamEntry = regexp.MustCompile(`/FontFile[23]?\s+\d+\s+\d+\s+R`)
	// fontStreamKey matches the dictionaries of most font streams, and of some others.
	fontStreamKey = regexp.MustCompile(`/Length1\b|/Subtype\s*/(?:Type1C|CIDFontType0C|OpenType)\b`)
)

// fontBuffer collects a decoded font program.
type fontBuffer struct {
	data        []byte
	isTruncated bool
}

func (b *fontBuffer) Write(data []byte) (int, error) {
	if b.isTruncated = b.isTruncated || len(b.data)+len(data) > maxFontBytes; !b.isTruncated {
		b.data = append(b.data, data...)
	}
	return len(data), nil
}

// recordFontDamage adds the current object to v.malformedFonts unless font is intact or empty.
func (v *pdfVerifier) recordFontDamage(dictionary []byte, font fontBuffer) {
	hasSignature, isIntact := checkFontProgram(font.data)
	if hasSignature && fontStreamKey.Match(dictionary) {
		v.fontStreams.Add(v.objectNumber) // The reference may be in an object stream.
	}
	if !isIntact || font.isTruncated {
		v.malformedFonts.Add(v.objectNumber)
	}
}

// checkFontProgram checks program, which may have trailing bytes, by the redundancy that its format has.
func checkFontProgram(program []byte) (hasSignature, isIntact bool) {
	const minProgramBytes = 12
	if len(program) < minProgramBytes {
		return false, true
	}
	switch signature := string(program[:4]); {
	case slices.Contains([]string{"\x00\x01\x00\x00", "\x00\x02\x00\x00", "true", "OTTO"}, signature):
		return true, areFontTablesIntact(program, program)
	case signature == "ttcf":
		return true, areFontTablesIntact(program, sliceRange(program, readBigEndian(program, 12, 4), len(program)))
	case signature[:2] == "%!" || signature[:2] == "\x80\x01": // A character map starts with "%!" too.
		return bytes.Contains(program, []byte("/FontType")), isType1FontIntact(program)
	}
	return bytes.HasPrefix(program, []byte{1, 0, 4}), program[0] == 1 && isCompactFontIntact(program)
}

// sliceRange returns the part of data that lies in the byteCount bytes from offset.
func sliceRange(data []byte, offset, byteCount int) []byte {
	data = data[min(max(offset, 0), len(data)):]
	return data[:min(max(byteCount, 0), len(data))]
}

// readBigEndian treats the bytes after the end of data as zeros. byteCount is at most 4.
func readBigEndian(data []byte, offset, byteCount int) int {
	var word [4]byte
	copy(word[len(word)-byteCount:], sliceRange(data, offset, byteCount))
	return int(binary.BigEndian.Uint32(word[:]))
}

// isType1FontIntact uses the eexec cipher as a checksum: a changed byte garbles all later ones, with the final operators.
func isType1FontIntact(program []byte) bool {
	const segmentMarker, segmentHeaderBytes = 0x80, 6
	if program[0] == segmentMarker {
		var joined []byte
		for len(program) >= segmentHeaderBytes && program[0] == segmentMarker {
			segment := sliceRange(program, segmentHeaderBytes, int(binary.LittleEndian.Uint32(program[2:])))
			joined, program = append(joined, segment...), program[segmentHeaderBytes+len(segment):]
		}
		program = joined
	}
	header, ciphertext, hasCiphertext := bytes.Cut(program, []byte("eexec"))
	if !hasCiphertext {
		return bytes.Contains(program, []byte("/CharStrings"))
	}
	var verifier operatorVerifier
	_, _ = verifier.Write(header) // It does not fail.
	text := bytes.Clone(bytes.TrimLeft(ciphertext, " \t\r\n"))
	if _, err := hex.DecodeString(string(sliceRange(text, 0, 4))); err == nil {
		text, _ = hex.AppendDecode(nil, slices.DeleteFunc(text, isPDFWhitespace)) // The operators after the ciphertext end it with an error.
	}
	const initialKey, multiplier, increment = 55665, 52845, 22719
	key := uint16(initialKey)
	for index, value := range text {
		text[index], key = value^byte(key>>8), (uint16(value)+key)*multiplier+increment
	}
	return !verifier.hasBinaryData && (bytes.Contains(text, []byte("definefont")) || bytes.Contains(text, []byte("closefile")))
}
