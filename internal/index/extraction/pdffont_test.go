package extraction

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"golang.org/x/image/font/gofont/goregular"

	"github.com/palisade-docs/quire/internal/index/extraction/extractiontest"
)

// buildFontPrograms returns intact programs by name. Only the TrueType one has real glyphs.
func buildFontPrograms() map[string]string {
	const header, trailer = "%!PS-AdobeFont\n0 1 255 {pop} for 11 dict begin /FontType 1 def currentfile eexec\n", "\n0000\ncleartomark"
	ciphertext, key := []byte("abcd/CharStrings "+strings.Repeat("/a 1 RD x ND\n", 40)+"definefont pop mark currentfile closefile\n"), uint16(55665)
	for index := range ciphertext {
		ciphertext[index] ^= byte(key >> 8)
		key = (uint16(ciphertext[index])+key)*52845 + 22719
	}
	encodeSegment := func(kind byte, data string) string {
		return string(binary.LittleEndian.AppendUint32([]byte{0x80, kind}, uint32(len(data)))) + data
	}
	// The Top DICT has a real ItalicAngle and the CharStrings offset 28. The indexes of strings and subroutines are empty.
	const glyphCount, glyph = 20, "\x8b\x8b\x15\x8c\x06\x0e"
	compact := []byte("\x01\x00\x04\x01" + "\x00\x01\x01\x01\x02A" + "\x00\x01\x01\x01\x0a\x1e\x11\x1f\x0c\x02\x1c\x00\x1c\x11" + "\x00\x00\x00\x00")
	compact = append(compact, 0, glyphCount, 1)
	for index := range glyphCount + 1 {
		compact = append(compact, byte(1+index*len(glyph)))
	}
	return map[string]string{
		"TrueType":           string(goregular.TTF),
		"Type 1":             header + string(ciphertext) + trailer,
		"hexadecimal Type 1": header + hex.EncodeToString(ciphertext) + trailer,
		"segmented Type 1":   encodeSegment(1, header) + encodeSegment(2, string(ciphertext)) + encodeSegment(1, trailer) + "\x80\x03",
		"CFF":                string(compact) + strings.Repeat(glyph, glyphCount),
	}
}

// buildPDFWithFont returns a page with the word "first", and a font whose program is the stream with entries and data.
func buildPDFWithFont(isEncrypted bool, entries, data string) string {
	if entries != "" || isEncrypted { // Ghostscript omits this key from some plain fonts.
		entries += fmt.Sprint("/Length1 ", len(data))
	}
	trailer, encodeStream := "", func(_ byte, entries, data string) string { return encodePDFStream(entries, data) }
	if isEncrypted {
		trailer, encodeStream = encryptionEntries, encryptStream
	}
	return string(extractiontest.EncodePDF(trailer, "<</Type/Catalog/Pages 2 0 R>>", "<</Type/Pages/Kids[3 0 R]/Count 1>>",
		"<</Type/Page/Parent 2 0 R/MediaBox[0 0 612 792]/Resources<</Font<</F1 "+fontDictionary+"/F2 5 0 R>>>>/Contents 4 0 R>>",
		encodeStream(4, "", "BT /F1 12 Tf 72 750 Td (first) Tj ET"), "<</Type/Font/Subtype/Type1/BaseFont/A/FontDescriptor<</FontFile 6 0 R>>>>",
		encodeStream(6, entries, data)))
}

func TestDamagedUncompressedPDFFontIsPartial(t *testing.T) {
	for encoding, buildFile := range map[string]func(program string) string{
		"plain":     func(program string) string { return buildPDFWithFont(false, "", program) },
		"encrypted": func(program string) string { return buildPDFWithFont(true, "", program) },
		"hexadecimal": func(program string) string {
			return buildPDFWithFont(false, "/Filter/ASCIIHexDecode", hex.EncodeToString([]byte(program))+">")
		},
	} {
		for name, program := range buildFontPrograms() {
			t.Run(encoding+"/"+name, func(t *testing.T) {
				if testing.Short() && encoding != "plain" {
					t.Skip("under the race detector PDFium is interpreted, and needs over a minute")
				}
				expectTerms(t, []byte(buildFile(program)), Variant{}, "first")
				for _, offset := range []int{0, 24, len(program) * 2 / 3} {
					damaged := program[:offset] + randomBytes + program[offset+len(randomBytes):]
					if terms, err := extractTerms(t, buildFile(damaged)); !errors.Is(err, Partial) {
						t.Errorf("terms %q and error %v after damage at offset %d, expected Partial", terms, err, offset)
					}
				}
			})
		}
	}
}

func TestTrueTypeFontWithoutValidChecksumsIsCheckedByItsOutlines(t *testing.T) {
	program := string(goregular.TTF)
	for _, tag := range []string{"cmap", "glyf", "loca"} {
		offset := strings.Index(program, tag) + len(tag)
		program = program[:offset] + "1234" + program[offset+4:]
		body := buildPDFWithFont(false, "", program)
		if tag == "glyf" { // It disagrees with loca, but the checksum of a Flate stream takes precedence.
			body = buildPDFWithFont(true, "/Filter/FlateDecode", encodeZlib(program))
		}
		expectTerms(t, []byte(body), Variant{}, "first")
	}
	for _, damage := range []string{strings.Repeat("\x00", 512), strings.Repeat(randomBytes, 50)} {
		damaged := program[:len(program)/2] + damage + program[len(program)/2+len(damage):]
		if terms, err := extractTerms(t, buildPDFWithFont(false, "", damaged)); !errors.Is(err, Partial) {
			t.Errorf("terms %q and error %v after overwriting outlines with %.8q, expected Partial", terms, err, damage)
		}
	}
}

func TestMalformedFontProgramCausesNoPanic(t *testing.T) {
	for name, program := range buildFontPrograms() {
		t.Run(name, func(t *testing.T) {
			random := rand.New(rand.NewPCG(1, 2))
			var malformed []byte
			defer func() {
				if cause := recover(); cause != nil {
					t.Errorf("checkFontProgram(%q) panicked: %v", malformed, cause)
				}
			}()
			for range 5000 {
				malformed = []byte(program[:1+random.IntN(min(len(program), 500))])
				malformed[random.IntN(min(len(malformed), 64))] = byte(random.Int())
				checkFontProgram(malformed)
			}
		})
	}
}

func TestPrivateDictionaryOfACompactFontIsChecked(t *testing.T) {
	// The Top DICT places one glyph at offset 24, and a Private DICT of 2 bytes at offset 30.
	const program = "\x01\x00\x04\x01" + "\x00\x01\x01\x01\x02A" + "\x00\x01\x01\x01\x06\xa3\x11\x8d\xa9\x12" + "\x00\x00\x00\x00" + "\x00\x01\x01\x01\x02\x0e"
	for dictionary, expected := range map[string]bool{"\x8b\x14": true, "\x8b\x8b": false, "\x19\x14": false, "\x0c\x80": false} {
		if _, isIntact := checkFontProgram([]byte(program + dictionary)); isIntact != expected {
			t.Errorf("Private DICT %q: isIntact is %v, expected %v", dictionary, isIntact, expected)
		}
	}
}
