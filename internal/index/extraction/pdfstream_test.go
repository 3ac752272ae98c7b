package extraction

import (
	"bytes"
	"compress/lzw"
	"crypto/md5"
	"crypto/rc4"
	"encoding/hex"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/palisade-docs/quire/internal/index/extraction/extractiontest"
)

const randomBytes = "\x9c\xe1\x07\xb3\xf0\x8a\x11\xc4\xd9\x82\xee"

func applyRC4(key []byte, text string) string {
	cipher, _ := rc4.NewCipher(key) // Keys of 1 to 256 bytes are valid.
	output := []byte(text)
	cipher.XORKeyStream(output, output)
	return string(output)
}

// The encrypted files use revision 2 of the standard security handler with an empty user password.
const passwordPadding = "\x28\xbf\x4e\x5e\x4e\x75\x8a\x41\x64\x00\x4e\x56\xff\xfa\x01\x08\x2e\x2e\x00\xb6\xd0\x68\x3e\x80\x2f\x0c\xa9\xfe\x64\x53\x69\x7a"

var (
	fileKey           = md5.Sum([]byte(passwordPadding + passwordPadding + "\xfc\xff\xff\xff" + "id"))
	encryptionEntries = fmt.Sprintf("/ID[(id)(id)]/Encrypt<</Filter/Standard/V 1/R 2/P -4/O<%x>/U<%x>>>", passwordPadding, applyRC4(fileKey[:5], passwordPadding))
)

func encryptStream(objectNumber byte, entries, data string) string {
	key := md5.Sum(append(fileKey[:5:5], objectNumber, 0, 0, 0, 0))
	return encodePDFStream(entries, applyRC4(key[:10], data))
}

// listEncryptedObjects returns a page with the word "first", and a second stream with entries and data. Its font is the next object.
func listEncryptedObjects(entries, data string) []string {
	return []string{
		"<</Type/Catalog/Pages 2 0 R>>", "<</Type/Pages/Kids[3 0 R]/Count 1>>",
		"<</Type/Page/Parent 2 0 R/MediaBox[0 0 612 792]/Resources<</Font<</F1 6 0 R>>>>/Contents[4 0 R 5 0 R]>>",
		encryptStream(4, "", "BT /F1 12 Tf 72 750 Td (first) Tj ET"), encryptStream(5, entries, data),
	}
}

const fontDictionary = "<</Type/Font/Subtype/Type1/BaseFont/Helvetica>>"

func buildEncryptedPDF(entries, data string) string {
	return string(extractiontest.EncodePDF(encryptionEntries, append(listEncryptedObjects(entries, data), fontDictionary)...))
}

// buildPDFWithEncryptedObjectStream has font as the only object of the stream.
func buildPDFWithEncryptedObjectStream(font string) string {
	file, table := []byte("%PDF-1.5\n"), []byte{0, 0, 0, 0}
	appendObject := func(object string) {
		table = append(table, 1, byte(len(file)>>8), byte(len(file)), 0)
		file = fmt.Appendf(file, "%d 0 obj\n%s\nendobj\n", len(table)/4-1, object)
	}
	for _, object := range listEncryptedObjects("", secondPageOperators) {
		appendObject(object)
	}
	table = append(table, 2, 0, 7, 0)
	appendObject(encryptStream(7, "/Type/ObjStm/N 1/First 4", "6 0 "+font))
	tableOffset := len(file)
	appendObject(encodePDFStream("/Type/XRef/Size 9/Index[0 8]/W[1 2 1]/Root 1 0 R"+encryptionEntries, string(table)))
	return fmt.Sprintf("%sstartxref\n%d\n%%%%EOF\n", file, tableOffset)
}

// encodeLZW is valid in PDF only while the codes have 9 bits.
func encodeLZW(text string) string {
	var output bytes.Buffer
	// Writes to a bytes.Buffer do not fail.
	writer := lzw.NewWriter(&output, lzw.MSB, 8)
	_, _ = writer.Write([]byte(text))
	_ = writer.Close()
	return output.String()
}

func TestDamagedPDFStreamWithoutChecksumIsPartial(t *testing.T) {
	for encoding, buildFile := range map[string]func(operators string) string{
		"plain":     func(operators string) string { return buildTwoPagePDF(encodePDFStream("", operators)) },
		"encrypted": func(operators string) string { return buildEncryptedPDF("", operators) },
		"LZW": func(operators string) string {
			return buildTwoPagePDF(encodePDFStream("/Filter/LZWDecode", encodeLZW(operators)))
		},
		"hexadecimal": func(operators string) string {
			return buildTwoPagePDF(encodePDFStream("/Filter/ASCIIHexDecode/Type/A", hex.EncodeToString([]byte(operators))+"\n>"))
		},
	} {
		t.Run(encoding, func(t *testing.T) {
			const unusualSyntax = "% \xe9)\n/Caf\xe9<</A(\xe9\\)(a))/B[<00><FF>]/C true>>BDC EMC BX 1e-5 NaN zz EX BI/W 2/H 1/BPC 8/CS/G ID (\xe9 EI "
			expectTerms(t, []byte(buildFile(unusualSyntax+secondPageOperators)), Variant{}, "first second")
			for _, damage := range [][2]string{{"(second) Tj", randomBytes}, {"BT\n/F1 12 Tf", randomBytes}, {"Tj", "Tk"}, {")", "a"}, {"(", "a"}} {
				body := buildFile(strings.Replace(secondPageOperators, damage[0], damage[1], 1))
				if terms, err := extractTerms(t, body); !errors.Is(err, Partial) {
					t.Errorf("terms %q and error %v after the replacement %q, expected Partial", terms, err, damage)
				}
			}
		})
	}
}

func TestChecksumOfAnEncryptedPDFStreamIsVerified(t *testing.T) {
	compressed := encodeZlib(secondPageOperators)
	expectTerms(t, []byte(buildEncryptedPDF("/Filter/FlateDecode", compressed)), Variant{}, "first second")
	if terms, err := extractTerms(t, buildEncryptedPDF("/Filter/FlateDecode", strings.Replace(compressed, "second", "sec0nd", 1))); !errors.Is(err, Partial) {
		t.Errorf("terms %q and error %v, expected Partial", terms, err)
	}
}

func TestLostObjectOfAnEncryptedObjectStreamIsPartial(t *testing.T) {
	expectTerms(t, []byte(buildPDFWithEncryptedObjectStream(fontDictionary)), Variant{}, "first second")
	if terms, err := extractTerms(t, buildPDFWithEncryptedObjectStream(randomBytes)); !errors.Is(err, Partial) {
		t.Errorf("terms %q and error %v, expected Partial", terms, err)
	}
}

func TestSyntaxInAPDFStringIsNoDamage(t *testing.T) {
	for _, title := range []string{"Tyre 205 55 R 16", `Home \(a\) >> streaming`, `1\) Upstream >> streaming`} {
		font := strings.Replace(fontDictionary, "<<", "<</Title("+title+")", 1)
		expectTerms(t, []byte(buildPDFWithEncryptedObjectStream(font)), Variant{}, "first second")
	}
}

// extractLargeEncryptedPDF extracts a file whose decrypted copy needs over 48 MiB. Its second page has the given stream.
func extractLargeEncryptedPDF(t *testing.T, memoryBytes int, streamEntries, streamData string) (string, error) {
	if testing.Short() {
		t.Skip("under the race detector PDFium is interpreted, and decrypts the image for minutes")
	}
	font := strings.Replace(fontDictionary, "<<", "<</Preview 7 0 R", 1)
	image := encryptStream(7, "/Subtype/Image/Filter/DCTDecode", strings.Repeat("a", 16<<20))
	body := extractiontest.EncodePDF(encryptionEntries, append(listEncryptedObjects(streamEntries, streamData), font, image)...)
	limits := defaultBudget
	limits.pdf.MemoryBytes = memoryBytes
	var text strings.Builder
	err := writeTextWithBudget(t.Context(), &text, body, Variant{}, limits)
	return text.String(), err
}

func TestEncryptedPDFWhoseCopyExceedsTheMemoryIsIndexed(t *testing.T) {
	if text, err := extractLargeEncryptedPDF(t, 48<<20, "", secondPageOperators); err != nil || !strings.Contains(text, "second") {
		t.Errorf("text %q and error %v, expected the word \"second\"", text, err)
	}
}

func TestDamageInALargeEncryptedPDFIsReported(t *testing.T) {
	damaged := strings.Replace(encodeZlib(secondPageOperators), "second", "sec0nd", 1)
	if text, err := extractLargeEncryptedPDF(t, 48<<20, "/Filter/FlateDecode", damaged); !errors.Is(err, Partial) {
		t.Errorf("text %q and error %v, expected Partial", text, err)
	}
}

func TestEncryptedPDFWithoutADecryptedCopyIsPartial(t *testing.T) {
	if text, err := extractLargeEncryptedPDF(t, 26<<20, "", secondPageOperators); !errors.Is(err, Partial) || !strings.Contains(text, "second") {
		t.Errorf("text %q and error %v, expected the word \"second\" and Partial", text, err)
	}
}
