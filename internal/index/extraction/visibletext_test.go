package extraction

import (
	"encoding/hex"
	"errors"
	"html"
	"slices"
	"testing"

	"github.com/palisade-docs/quire/internal/index/extraction/extractiontest"
)

func buildWorkbookWithCell(formatCode, cellType, value string) string {
	return string(extractiontest.BuildZip("xl/workbook.xml", `<sheet name="readable"/>`,
		"xl/styles.xml", `<numFmt numFmtId="164" formatCode="`+html.EscapeString(formatCode)+`"/><cellXfs><xf numFmtId="164"/></cellXfs>`,
		"xl/worksheets/sheet1.xml", `<c t="`+cellType+`"><v>`+value+`</v></c>`))
}

// buildPDFPage returns a page with the word "readable" and content. The font F2 has no Unicode values, and object 5 is an appearance with text.
func buildPDFPage(annotations, content string) string {
	const resources = "/Resources<</Font<</F1 " + fontDictionary + "/F2<</Type/Font/Subtype/Type0/Encoding/Identity-H/DescendantFonts[<</Subtype/CIDFontType2/BaseFont/A>>]>>>>>>"
	return string(extractiontest.EncodePDF("", "<</Type/Catalog/Pages 2 0 R>>", "<</Type/Pages/Kids[3 0 R]/Count 1>>",
		"<</Type/Page/Parent 2 0 R/MediaBox[0 0 612 792]/Contents 4 0 R/Annots["+annotations+"]"+resources+">>",
		encodePDFStream("", "BT /F1 12 Tf 72 750 Td (readable) Tj ET "+content),
		encodePDFStream("/Subtype/Form/BBox[0 0 99 20]"+resources, "BT /F1 12 Tf (approved) Tj ET")))
}

func TestCellsAreAlsoExtractedAsDisplayed(t *testing.T) {
	for _, test := range []struct{ formatCode, stored, phrase string }{
		{`0 "pallets"`, "3", "3 pallets"},
		{`"INV"0000`, "5", "inv0005"},
		{`0\k\g`, "7", "7kg"},
		{`[$CHF-807] #,##0.00_)`, "1234567.5", "chf 1 234 567 50"},
		{`000-000-0000`, "5551234567", "555 123 4567"},
		{`0;[Red]-0;"none"`, "0", "none"},
		{`dddd d mmmm yyyy`, "45366", "friday 15 march 2024"},
		{`mmm`, "45366", "mar"},
		{`DD.MM.YY h:mm AM/PM`, "45366.5625", "15 03 24 1 30 pm"},
	} {
		expectPhrase(t, buildWorkbookWithCell(test.formatCode, "n", test.stored), Variant{}, test.phrase)
	}
	expectPhrase(t, buildWorkbookWithCell(`"Room "@`, "str", "B"), Variant{}, "room b")
}

func FuzzCellFormat(f *testing.F) {
	f.Add(`[$CHF-807] #,##0.00_);"a"\b*c;[$-407]mmm AM/PM;@`, "45366.5")
	f.Fuzz(func(t *testing.T, code, stored string) {
		canonical, section := parseNumberFormat(code).formatNumber(stored, false)
		if text := section.display.renderValue(canonical); len(text) > (len(code)+1)*(2*len(canonical)+1) {
			t.Errorf("format %q renders %q as %d bytes", code, stored, len(text))
		}
	})
}

func TestTextOutsideParagraphsIsExtracted(t *testing.T) {
	for body, phrase := range map[string]string{
		string(buildPackage("word/numbering.xml", `<lvlText val="Article %1"/>`)):                                                         "article",
		string(buildPackage("word/header1.xml", `<instrText>MACROBUTTON No</instrText><instrText>Macro Your name</instrText><fldChar/>`)): "readable | your name",
		string(buildPackage("word/header1.xml", `<t>a</t><rt><t>guide</t></rt><t>b</t>`)):                                                 "ab | guide",
		string(buildPackage("ppt/charts/chart1.xml", `<numFmt formatCode='0 "tons"' sourceLinked="0"/>`)):                                 "tons",
		string(buildPackage("Object 1/content.xml", `<text> tons</text><chart-properties regression-name="Trend"/>`)):                     "tons | trend",
		string(buildPackage("Object 1/content.xml", `<spreadsheet><table name="Plan"/></spreadsheet>`)):                                   "plan",
		`{\rtf1 {\upr{a ???}{\*\ud{a \u1084?\u1080?\u1088?}}}}`:                                                                           "a мир",
		`{\rtf1 a{\mmath{\*\moMath{\mf{\mnum{\mr one}}{\mden{\mr two}}}}}}`:                                                               "a one two",
		`{\rtf1 a{\*\fldinst FORMDROPDOWN {\*\formfield{\*\ffname no}{\*\ffl one}{\*\ffl two}}}}`:                                         "a | one | two",
		`{\rtf1 a{\pict{\*\picprop b}\emfblip{\*\blipuid 00}` + hex.EncodeToString([]byte(buildEMF())) + `}b}`:                            "ab",
		`<html><input value=one><input value=no type=hidden><input placeholder=two><img alt=three>`:                                       "one | two | three",
		`<html><textarea>a <one></textarea>`:                                                                                              "a one",
		`<html><a href=a>Home</a><a href=b>About</a>`:                                                                                     "homeabout",
		buildPDFPage("", "BT /F1 10 Tf 0 1 -1 0 99 300 Tm (Axis) Tj 18.9 0 Td (w) Tj 7.2 0 Td (ord) Tj ET"):                               "axisword",
		buildPDFPage("", "9 0 0 9 0 0 cm BI /W 1/H 1/BPC 8/CS/G ID a EI"):                                                                 "readable",
	} {
		expectPhrase(t, body, Variant{}, phrase)
	}
	expectPhrase(t, `<html><a href=a>Home</a><a href=b>About</a>`, Variant{}, "home about")
}

func TestDisplayedTextThatIsNotExtractedMakesTheDocumentPartial(t *testing.T) {
	for name, body := range map[string]string{
		"German month":      buildWorkbookWithCell("[$-407]mmmm", "n", "45366"),
		"RTF object":        `{\rtf1 readable{\object{\*\objdata 00}}}`,
		"RTF metafile":      `{\rtf1 readable{\pict\wmetafile8 ` + hex.EncodeToString([]byte(buildWMF("\x21\x05"))) + `}}`,
		"inline frame":      `<html>readable<iframe srcdoc="lost"></iframe>`,
		"UTF-7 mail":        buildMailWithAttachment("text/plain; charset=utf-7", []byte("Z+APw-rich")),
		"PDF stamp":         buildPDFPage("<</Subtype/Stamp/Rect[0 0 99 20]/AP<</N 5 0 R>>>>", ""),
		"stamped scan":      buildPDFPage("", "612 0 0 700 0 0 cm BI /W 1/H 1/BPC 8/CS/G ID a EI"),
		"unmapped PDF word": buildPDFPage("", "BT /F2 12 Tf 72 700 Td <0041004200430044> Tj ET"),
	} {
		if terms, err := extractTerms(t, body); !errors.Is(err, Partial) || !slices.Contains(terms, "readable") {
			t.Errorf("%s: terms %q and error %v, expected the term \"readable\" and Partial", name, terms, err)
		}
	}
}
