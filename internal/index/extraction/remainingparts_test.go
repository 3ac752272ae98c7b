package extraction

import (
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/palisade-docs/quire/internal/index/extraction/extractiontest"
)

// buildPackage returns a document with the word "readable" and one more part, whose name selects the format.
func buildPackage(name, content string) []byte {
	directory, _, _ := strings.Cut(name, "/")
	parts, isOffice := map[string][]string{
		"word": {"word/document.xml", "<p><t>readable</t></p>"},
		"ppt":  {"ppt/presentation.xml", "", "ppt/slides/slide1.xml", "<p><t>readable</t></p>"},
		"xl":   {"xl/workbook.xml", `<sheet name="readable"/>`},
	}[directory]
	if !isOffice {
		parts = []string{openDocumentManifest, "", "content.xml", "<p>readable</p>"}
	}
	return extractiontest.BuildZip(append(parts, name, content)...)
}

func buildEMF(recordWords ...uint32) string {
	encoded, _ := binary.Append(nil, binary.LittleEndian, slices.Concat([]uint32{1, 8}, recordWords, []uint32{emfEndRecord, 20, 0, 0, 20}))
	return string(encoded)
}

func buildWMF(recordType string) string {
	return "\x01\x00\x09\x00" + strings.Repeat("\x00", 14) + "\x03\x00\x00\x00" + recordType + "\x03\x00\x00\x00\x00\x00"
}

func TestDisplayedTextOfEveryPartIsExtracted(t *testing.T) {
	for _, test := range []struct{ name, content, expected string }{
		{"word/charts/chart1.xml", `<f>Sheet1!A1</f><numCache><formatCode>d/m/y</formatCode><pt><v>45366</v></pt></numCache><strCache><pt><v>2024</v></pt><pt><v>Lisbon</v></pt></strCache>`, "2024 03 15 2024 lisbon | 15 3 24"},
		{"xl/charts/chartEx1.xml", `<strDim><lvl><pt>one</pt><pt>two</pt></lvl></strDim>`, "one two"},
		{"xl/diagrams/data1.xml", `<pt><t><p><t>Pro</t><t>curement</t></p></t></pt>`, "procurement"},
		{"xl/worksheets/sheet1.xml", `<c><f>A1</f></c><oddFooter>&amp;Lone&amp;C&amp;"Arial,Bold"&amp;12&amp;KFF0000t&amp;Bwo&amp;RR&amp;&amp;D&amp;P</oddFooter>`, "one two r d"},
		{"xl/chartsheets/sheet1.xml", `<firstHeader>&amp;Cone</firstHeader>`, "one"},
		{"xl/threadedComments/threadedComment1.xml", `<text>reply</text>`, "reply"},
		{"xl/drawings/vmlDrawing1.vml", `<div><font>one<br>two</font></div><ClientData><AutoFill>False</AutoFill></ClientData>`, "one two"},
		{"word/header1.xml", `<v:textpath string="DRAFT"/>`, "draft"},
		{"word/unconventional.xml", `<p><t>one</t></p>`, "one"},
		{"ppt/slideLayouts/slideLayout1.xml", `<sp><ph/><p><t>Click</t></p></sp><sp><p><t>Confidential</t></p></sp>`, "confidential"},
		{"ppt/media/image1.svg", `<svg><style>a{}</style><text>one</text></svg>`, "one"},
		{"Object 1/content.xml", `<math><mi>speed</mi><mn>2</mn><annotation>speed sup 2</annotation></math>`, "speed 2"},
		{"word/media/image1.png", "\x89PNG\r\n\x1a\n\x00", ""},
		{"word/media/image1.emf", buildEMF(43, 8), ""},
		{"word/media/image1.wmf", buildWMF("\x1b\x04"), ""},
		{"meta.xml", `<generator>Writer</generator>`, ""},
	} {
		t.Run(test.name, func(t *testing.T) {
			expectTerms(t, buildPackage(test.name, test.content), Variant{}, strings.TrimSuffix("readable | "+test.expected, " | "))
		})
	}
}

func TestUnreadTextOfAnyPartMakesTheDocumentPartial(t *testing.T) {
	for name, content := range map[string]string{
		"word/unknown.xml":         `<unknown>lost</unknown>`,
		"word/header1.xml":         `<p><unknown>lost</unknown></p>`,
		"xl/worksheets/sheet1.xml": `<unknown>lost</unknown>`,
		"styles.xml":               `<unknown>lost</unknown>`,
		"ppt/malformed.xml":        `<a <`,
		"ppt/unknown.bin":          "\x00\x01lost",
		"word/media/text.emf":      buildEMF(84, 8),
		"word/media/font.emf":      buildEMF(emfCommentRecord, 28, 16, 0x2b464d45, 0x06004008, 12, 0),
		"Pictures/text.wmf":        buildWMF("\x32\x0a"),
	} {
		if terms, err := extractTerms(t, string(buildPackage(name, content))); !errors.Is(err, Partial) || !slices.Contains(terms, "readable") {
			t.Errorf("%s: terms %q and error %v, expected the term \"readable\" and Partial", name, terms, err)
		}
	}
}
