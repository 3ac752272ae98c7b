package extraction

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/palisade-docs/quire/internal/base/contenttype"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/index/analysis"
	"github.com/palisade-docs/quire/internal/index/extraction/extractiontest"
)

func buildAnnotatedPDF(catalogEntries string, objects ...string) []byte {
	return extractiontest.EncodePDF("", append([]string{
		"<</Type/Catalog/Pages 2 0 R" + catalogEntries + ">>", "<</Type/Pages/Kids[3 0 R]/Count 1>>", "<</Type/Page/Parent 2 0 R/MediaBox[0 0 612 792]/Annots[4 0 R]>>",
	}, objects...)...)
}

func TestDisplayedPhrasesAreExtracted(t *testing.T) {
	buildZip := extractiontest.BuildZip
	buildODT := func(paragraph string) []byte {
		return buildZip(openDocumentManifest, "", "content.xml", "<p>"+paragraph+"</p><p>next</p>")
	}
	hyphenated := extractiontest.BuildPDFFromStream("BT /F1 12 Tf 14 TL 72 700 Td (a list of well-) ' (known manu-) ' (facturers here) ' ET", "", "")
	const widget = "/Type/Annot/Subtype/Widget/Rect[0 0 99 20]"
	for name, test := range map[string]struct {
		body   []byte
		phrase string
	}{
		"rtf western font":    {[]byte(`{\rtf1\ansicpg1251{\fonttbl{\f0\fcharset204 A;}{\f1\fcharset0 A;}}\f0 \'ec\'e8\'f0 \f1 M\'fcller}`), "мир muller"},
		"rtf revision":        {[]byte(`{\rtf1 in {\deleted thirty}{\revised sixty} \deleted x\deleted0 whole \deleted y\plain days}`), "in sixty whole days"},
		"rtf note":            {[]byte(`{\rtf1 annual{\footnote one} bud{\*\annotation two}get}`), "annual budget | one | two"},
		"rtf ruby":            {[]byte(`{\rtf1 in {\field{\*\fldinst{EQ \\* jc2 \\o\\ad(\\s\\up 9(}{guide}{),\u26481?\u20140?)}}{\fldrslt}} {\field{\*\fldinst PAGE}{\fldrslt 7}}}`), "in 東 京 7"},
		"rtf WordArt":         {[]byte(`{\rtf1 one{\shp{\*\shpinst{\sp{\sn a}{\sv 1}}{\sp{\sn gtextUNICODE}{\sv draft}}}}two}`), "one two | draft"},
		"rtf drawing":         {[]byte(`{\rtf1 one{\shprslt{\*\do\dptxbx{\dptxbxtext copy}}}{\*\do\dptxbx{\dptxbxtext box}}}`), "one | box"},
		"html superscript":    {[]byte(`<html>21<sup>st</sup> 10<sup>3</sup> note<sup>a</sup>`), "21st 10 3 note a"},
		"html footnote":       {[]byte(`<html>48213<sup>a</sup> 7<sup>ab</sup> 1<sup>ER </sup>mai`), "48213 a 7 ab 1er mai"},
		"html open CDATA":     {[]byte(`<html><![CDATA[ x ]> <p><b>wal</b>rus</p>`), "walrus"},
		"html French ordinal": {[]byte(`<html>2<sup>ième</sup> 3<sup>ème</sup>`), "2ieme 3eme"},
		"odt comment":         {buildODT("annual bud<annotation><creator>Ann</creator><p>check</p></annotation>get"), "annual budget next | ann check"},
		"odt final comment":   {buildODT("budget<annotation><p>check</p></annotation>"), "budget next | check"},
		"odt form value":      {buildZip(openDocumentManifest, "", "content.xml", `<form:text form:current-value="Ann"/>`), "ann"},
		"odt note":            {buildODT("annual<note><p>one</p></note> budget"), "annual budget next | one"},
		"docx text box":       {buildZip("word/document.xml", "<p><t>annual</t><txbxContent><p><t>box</t></p></txbxContent><t> budget</t></p>"), "annual budget | box"},
		"xlsx small number":   {buildZip("xl/workbook.xml", "", "xl/worksheets/a.xml", "<c><v>5.0000000000000002E-5</v></c>"), "0 00005"},
		"pdf hyphen":          {hyphenated, "list of well known"},
		"pdf unlike hyphens":  {hyphenated, "well known manufacturers here"},
		"pdf form value":      {buildAnnotatedPDF("/AcroForm<</Fields[5 0 R]>>", "<<"+widget+"/Parent 5 0 R>>", `<</FT/Tx/T(name)/V(Ann M\374ller)/Kids[4 0 R]>>`), "ann muller"},
		"pdf orphan widget":   {buildAnnotatedPDF("", "<<"+widget+"/FT/Tx/T(name)/V(Ann)>>"), "ann"},
		"pdf comment":         {buildAnnotatedPDF("", "<</Type/Annot/Subtype/FreeText/Rect[0 0 9 9]/Contents(please check)>>"), "please check"},
		"xlsx comment": {buildZip(
			"[Content_Types].xml", `<Override PartName="/xl/comments/comment1.xml" ContentType="`+partTypePrefix+`spreadsheetml.comments+xml"/>`,
			"xl/workbook.xml", "", "xl/comments/comment1.xml", "<text><t>check</t></text>"), "check"},
	} {
		t.Run(name, func(t *testing.T) { expectPhrase(t, string(test.body), Variant{}, test.phrase) })
	}
}

func TestDocumentWithOmittedTextIsPartial(t *testing.T) {
	const comment = "<</Type/Annot/Subtype/FreeText/Rect[0 0 9 9]/Contents(readable)>>"
	for name, body := range map[string][]byte{
		"docx with imported HTML": extractiontest.BuildZip("word/document.xml", "<t>readable</t><altChunk/>"),
		"xlsx with an OLE object": extractiontest.BuildZip("xl/workbook.xml", `<sheet name="readable"/>`, "xl/worksheets/a.xml", "<oleObjects><oleObject/></oleObjects>"),
		"pdf with an attachment":  buildAnnotatedPDF("/Names<</EmbeddedFiles<</Names[(a)<</Type/Filespec/F(a)>>]>>>>", comment),
		"pdf with a scanned page": extractiontest.EncodePDF("", "<</Type/Catalog/Pages 2 0 R>>", "<</Type/Pages/Kids[3 0 R]/Count 1>>",
			"<</Type/Page/Parent 2 0 R/MediaBox[0 0 612 792]/Annots[4 0 R]/Contents 5 0 R>>", comment, "<</Length 34>>\nstream\nBI /W 1 /H 1 /BPC 8 /CS /G ID a EI\nendstream"),
	} {
		if terms, err := extractTerms(t, string(body)); !errors.Is(err, Partial) || !slices.Contains(terms, "readable") {
			t.Errorf("%s: terms %q and error %v, expected the term \"readable\" and Partial", name, terms, err)
		}
	}
}

func TestFractionsAndExponentsAreNotFullyRendered(t *testing.T) {
	for code, expected := range map[string]bool{
		"# ?/8": true, "0.0e-0": true, getBuiltInFormatCode(11): true, getBuiltInFormatCode(12): true,
		"dd/mm/yyyy": false, `0 "km/h"`: false, `0\/0`: false,
	} {
		if actual := parseNumberFormat(code).display.isIncomplete; actual != expected {
			t.Errorf("format %q: isIncomplete is %t, expected %t", code, actual, expected)
		}
	}
}

func TestUTF8LabelOverridesOnlyAnOutdatedDeclaration(t *testing.T) {
	for _, test := range []struct{ charset, word, expected string }{
		{"windows-1252", "Kündigung", "kundigung"},
		{"ISO-8859-1", "Kündigung", "kundigung"},
		{"windows-1252", "K\xfcndigung", "kundigung"},
		{"ISO-8859-1", "K\xfcndigung", "kundigung"},
		{"GBK", "学校", "校"},
		{"GBK", "\xd1\xa7\xd0\xa3", "校"}, // These bytes are valid UTF-8 too.
		{"GBK", "\xd6\xdc\xd0\xa1\xc6\xbd", "周"},
	} {
		expectPhrase(t, "<html><meta charset="+test.charset+">"+test.word, GetVariant(&object.Descriptor{ContentType: contenttype.HTML}), test.expected)
		body := []byte(`<?xml version="1.0" encoding="` + test.charset + `"?>` + test.word)
		for _, contentType := range []string{contenttype.XML, "application/xml;Charset=UTF-8"} {
			if terms := analysis.ListTerms(GetBufferedText(body, GetVariant(&object.Descriptor{ContentType: contentType})), ""); !slices.Contains(terms, test.expected) {
				t.Errorf("body %q of type %q has the terms %q, expected %q", body, contentType, terms, test.expected)
			}
		}
	}
	expectTerms(t, []byte("<html><meta charset=UTF8>мир"), Variant{HasUTF8Label: true}, "мир")
}

// With quadratic work, either workbook exceeds the timeout of the test binary.
func TestWorkbookExtractionIsLinear(t *testing.T) {
	repeatCount := 1_000_000
	if testing.Short() {
		repeatCount /= 10
	}
	for name, content := range map[string]string{
		"xl/styles.xml":       `<numFmt numFmtId="164" formatCode="` + strings.Repeat("[_x", repeatCount) + `"/>`,
		"xl/worksheets/a.xml": "<c" + strings.Repeat(` a=""`, repeatCount) + ">" + strings.Repeat("<v>-</v></c>", repeatCount/2),
	} {
		expectTerms(t, extractiontest.BuildZip("xl/workbook.xml", `<sheet name="plan"/>`, name, content), Variant{}, "plan")
	}
}
