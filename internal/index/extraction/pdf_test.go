package extraction

import (
	"bytes"
	"compress/zlib"
	"encoding/ascii85"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/palisade-docs/quire/internal/index/extraction/extractiontest"
)

func encodePDFStream(entries, data string) string {
	return fmt.Sprintf("<</Length %d%s>>\nstream\n%s\nendstream", len(data), entries, data)
}

// encodeZlib writes stored blocks, in which a test can replace text.
func encodeZlib(text string) string {
	var output bytes.Buffer
	// Writes to a bytes.Buffer do not fail.
	writer, _ := zlib.NewWriterLevel(&output, zlib.NoCompression)
	_, _ = writer.Write([]byte(text))
	_ = writer.Close()
	return output.String()
}

// buildTwoPagePDF returns a file with the word "first" on one page, and secondContents as object 7.
func buildTwoPagePDF(secondContents string) string {
	const page = "<</Type/Page/Parent 2 0 R/MediaBox[0 0 612 792]/Resources<</Font<</F1 5 0 R/F2 8 0 R>>>>/Contents %d 0 R>>"
	return string(extractiontest.EncodePDF("", "<</Type/Catalog/Pages 2 0 R>>", "<</Type/Pages/Kids[3 0 R 4 0 R]/Count 2>>", fmt.Sprintf(page, 6), fmt.Sprintf(page, 7),
		"<</Type/Font/Subtype/Type1/BaseFont/Helvetica>>", encodePDFStream("", "BT /F1 12 Tf 72 700 Td (first) Tj ET"), secondContents,
		"<</Type/Font/Subtype/Type0/BaseFont/A/Encoding/Identity-H/DescendantFonts[<</Type/Font/Subtype/CIDFontType2/BaseFont/A>>]>>"))
}

const secondPageOperators = "BT\n/F1 12 Tf 72 700 Td (second) Tj ET"

func TestPDFWithDataLossIsNotComplete(t *testing.T) {
	compressed := encodeZlib(secondPageOperators)
	stream := encodePDFStream("/Filter/FlateDecode", compressed)
	intact := buildTwoPagePDF(stream)
	for name, body := range map[string]string{
		"changed bytes":     strings.Replace(intact, "second", "sec0nd", 1),
		"CRLF conversion":   strings.ReplaceAll(intact, "\n", "\r\n"),
		"lost object":       strings.Replace(intact, "7 0 obj\n"+stream+"\nendobj", "", 1),
		"lost stream start": strings.Replace(intact, "FlateDecode>>\nstream", randomBytes, 1),
		"random dictionary": strings.Replace(intact, "/Contents 7 0 R", " "+randomBytes, 1),
		"zeroed dictionary": strings.Replace(intact, "/Contents 7 0 R", strings.Repeat("\x00", 512), 1),
		"zeroed operators":  buildTwoPagePDF(encodePDFStream("", "BT /F1 12 Tf "+strings.Repeat("\x00", 512))),
		"BI in a string":    buildTwoPagePDF(encodePDFStream("", "BT /F1 12 Tf (Power BI/Tableau ID 7, BI/W) Tj "+strings.Repeat("\x00", 512))),
		"truncated stream":  buildTwoPagePDF(encodePDFStream("/Filter/FlateDecode", compressed[:20])),
		"no ToUnicode map":  buildTwoPagePDF(encodePDFStream("", "BT /F2 12 Tf 72 700 Td <004400450046> Tj ET")),
	} {
		if terms, err := extractTerms(t, body); !errors.Is(err, Partial) || len(terms) == 0 || terms[0] != "first" {
			t.Errorf("%s: terms %q and error %v, expected the term \"first\" and Partial", name, terms, err)
		}
	}
	if _, err := extractTerms(t, string(extractiontest.BuildPDFFromStream(compressed[:20], "/Filter/FlateDecode", ""))); !errors.Is(err, Damaged) {
		t.Errorf("error %v for a file without readable text, expected Damaged", err)
	}
}

func TestPDFWithoutDataLossIsComplete(t *testing.T) {
	compressed := encodeZlib(secondPageOperators)
	printable := make([]byte, ascii85.MaxEncodedLen(len(compressed)))
	printable = printable[:ascii85.Encode(printable, []byte(compressed))]
	intact := buildTwoPagePDF(encodePDFStream("/Filter/FlateDecode", compressed))
	for name, body := range map[string]string{
		"padding":                   intact + strings.Repeat("\x00", 512),
		"wrong offsets and lengths": strings.ReplaceAll(intact, "/Length ", "/Length 1"),
		"table numbered from 1":     strings.Replace(intact, "xref\n0 ", "xref\n1 ", 1),
		"no checksum":               buildTwoPagePDF(encodePDFStream("/Filter/FlateDecode", compressed[:len(compressed)-4])),
		"ASCII85":                   buildTwoPagePDF(encodePDFStream("/Filter [ /ASCII85Decode /FlateDecode ]", string(printable)+"~>")),
		"black inline image":        buildTwoPagePDF(encodePDFStream("", secondPageOperators+" BI /W 32/H 32/BPC 8/CS/G ID "+strings.Repeat("\x00", 1024)+"\nEI")),
		"keyword in a stream":       buildTwoPagePDF(encodePDFStream("/Filter/FlateDecode", encodeZlib("% endstream\n"+secondPageOperators))),
		"CRLF without compression":  strings.ReplaceAll(buildTwoPagePDF(encodePDFStream("", secondPageOperators)), "\n", "\r\n"),
	} {
		t.Run(name, func(t *testing.T) { expectTerms(t, []byte(body), Variant{}, "first second") })
	}
}

// buildArabicPDF maps the codes a to g to meem, lam-alef, seen, lam, alef, the presentation form of lam-alef, and fatha.
func buildArabicPDF(operators string) string {
	const unicodeMap = "begincmap 7 beginbfchar <61> <0645> <62> <06440627> <63> <0633> <64> <0644> <65> <0627> <66> <FEFC> <67> <064E> endbfchar endcmap"
	return string(extractiontest.EncodePDF("", "<</Type/Catalog/Pages 2 0 R>>", "<</Type/Pages/Kids[3 0 R]/Count 1>>",
		"<</Type/Page/Parent 2 0 R/MediaBox[0 0 612 792]/Contents 4 0 R/Resources<</Font<</F1 5 0 R>>>>>>",
		encodePDFStream("", "BT /F1 12 Tf 72 700 Td "+operators+" ET"),
		"<</Type/Font/Subtype/Type1/BaseFont/Helvetica/ToUnicode 6 0 R>>", encodePDFStream("", unicodeMap)))
}

func TestRightToLeftPDFTextIsInLogicalOrder(t *testing.T) {
	for name, operators := range map[string]string{
		"ligature":               "(abcde) Tj",
		"presentation form":      "(afcde) Tj",
		"ActualText":             "/Span<</ActualText<FEFF0645>>>BDC (a) Tj EMC /Span<</ActualText<FEFF06440627>>>BDC (f) Tj EMC (cde) Tj",
		"rotated by 90 degrees":  "0 1 -1 0 300 300 Tm (abcde) Tj",
		"rotated by 180 degrees": "-1 0 0 -1 300 300 Tm (abcde) Tj",
	} {
		t.Run(name, func(t *testing.T) { expectTerms(t, []byte(buildArabicPDF(operators)), Variant{}, "السلام") })
	}
	expectTerms(t, []byte(buildArabicPDF("(ONE TWO abcde ace THREE FOUR) Tj")), Variant{}, "one two اسم السلام three four")
	expectTerms(t, []byte(buildArabicPDF("(abcde ace) Tj 100 -14 Td (ace) Tj")), Variant{}, "اسم السلام اسم")
}

func TestPDFWithRightToLeftVowelMarkIsPartial(t *testing.T) {
	if terms, err := extractTerms(t, buildArabicPDF("(ab) Tj 20 2 Td (g) Tj -6.7 -2 Td (cde) Tj")); !errors.Is(err, Partial) {
		t.Errorf("terms %q and error %v, expected Partial", terms, err)
	}
}

func FuzzPDFVerifier(f *testing.F) {
	f.Add([]byte(buildTwoPagePDF(encodePDFStream("/Filter/FlateDecode", encodeZlib(secondPageOperators)))), uint8(decrypted))
	f.Add([]byte(buildTwoPagePDF(encodePDFStream("", secondPageOperators+" BI/W 1 ID a EI % (\\"))), uint8(unencrypted))
	f.Fuzz(func(t *testing.T, body []byte, encryption uint8) {
		e := extractor{ctx: t.Context(), budget: defaultBudget}
		if e.findPDFDataLoss(body, pdfEncryption(encryption%4), roaring.New()); e.err != nil {
			t.Errorf("error %v, expected none", e.err)
		}
	})
}
