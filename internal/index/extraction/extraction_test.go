package extraction

import (
	"bufio"
	"bytes"
	"compress/zlib"
	"context"
	"encoding/base64"
	"errors"
	"io"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/palisade-docs/quire/internal/index/analysis"
	"github.com/palisade-docs/quire/internal/index/extraction/extractiontest"
)

func expectTerms(t *testing.T, body []byte, variant Variant, expected string) {
	t.Helper()
	var text bytes.Buffer
	err := WriteText(t.Context(), &text, body, variant)
	if actual := formatTerms(text.Bytes()); err != nil || actual != expected {
		t.Errorf("terms %q and error %v, expected %q", actual, err, expected)
	}
}

// formatTerms joins the terms of text with spaces, and shows a phrase break as "|". A joined term follows a "+" for each marker.
func formatTerms(text []byte) string {
	return strings.NewReplacer(string(analysis.PhraseBreak), "|", analysis.JoinMarker+" ", "+").Replace(strings.Join(analysis.ListTerms(text, ""), " "))
}

const multipartHeader = "From: a\nContent-Type: multipart/mixed; boundary=b\n\n"

type example struct {
	name     string
	body     []byte
	expected string
}

func listExamples() []example {
	buildZip := extractiontest.BuildZip
	return []example{
		{"docx", buildZip(
			"word/footnotes.xml", `<w:p><w:t>note</w:t></w:p>`,
			"word/document.xml", `<w:p><w:r><w:t>Kün</w:t></w:r> <w:r><w:t>digung</w:t><w:tab/><w:t>R&amp;D</w:t><w:delText>old</w:delText>`+
				`<w:instrText>PAGE</w:instrText></w:r></w:p><mc:Fallback><w:t>copy</w:t></mc:Fallback><w:p><w:t>next</w:t></w:p>`), "kundigung r d next | note"},
		{"pptx", buildZip("ppt/presentation.xml", "", "ppt/slides/slide10.xml", `<a:p><a:t>ten</a:t></a:p>`, "ppt/slides/slide2.xml", `<a:p><a:t>two</a:t></a:p>`,
			"ppt/slideMasters/slideMaster1.xml", `<p:sp><p:ph/><a:t>Click</a:t></p:sp>`, "ppt/notesSlides/notesSlide1.xml", `<a:p><a:t>notes</a:t></a:p>`), "two | ten | notes"},
		{"xlsx", buildZip(
			"xl/workbook.xml", `<sheet name="Plan"/>`,
			"xl/sharedStrings.xml", `<si><t>unused</t></si><si><r><t>bud</t></r><r><t>get</t></r><rPh><t>guide</t></rPh></si>`,
			"xl/styles.xml", `<numFmt numFmtId="164" formatCode="00000&quot;days&quot;"/><cellStyleXfs><xf numFmtId="9"/></cellStyleXfs>`+
				`<cellXfs><xf/><xf numFmtId="14"/><xf numFmtId="10"/><xf numFmtId="164"/></cellXfs>`,
			"xl/worksheets/sheet1.xml", `<c t="s"><v>1</v></c><c><f>SUM(A1)</f><v>4.0999999999999996</v></c><c s="1"><v>45366</v></c>`+
				`<c s="2"><v>0.125</v></c><c s="3"><v>2134</v></c><c t="inlineStr"><is><t>inline</t></is></c><c t="b"><v>1</v></c>`),
			"plan | budget 4 1 2024 03 15 12 50 02134 inline true | 02134days"},
		{"odt", buildZip("META-INF/manifest.xml", "", "content.xml",
			`<text:tracked-changes><text:p>old</text:p></text:tracked-changes><text:h>Title</text:h><text:p>a<text:s/>b<text:span>c</text:span></text:p>`), "title a bc"},
		{"html", []byte(`<html><style>p{}</style><script>if (a<b) hidden()</script><p><b>third</b> qu<i>arter</i><p>K&uuml;ndigung<!-- no --><td>é`), "third quarter kundigung e"},
		{"html with a charset", []byte("<meta http-equiv=Content-Type content='text/html; charset=windows-1252'>K\xfcndigung"), "kundigung"},
		{"html without a charset", []byte("<html>" + strings.Repeat(" ", 2000) + "Привет"), "привет"},
		{"xhtml", []byte("\ufeff<?xml version='1.0'?><html><script src='a'/><p>text</p></html>"), "text"},
		{"rtf", []byte(`{\rtf1\ansi\ansicpg1252{\fonttbl{\f0 Arial;}{\f1\fcharset204 X;}{\f2\fcharset128 Y;}}{\*\generator no}K\'fcn{\b dig}ung\par` +
			`{\f1 \'ec\'e8\'f0} {\f2 \'93\'fa} \u26412? \uc0\u-10174\u-8265  {\pict\bin2 }}}end}`), "kundigung мир 日 本 𠮷 end"},
		{"mail", []byte("From: ann\r\nX-Mailer: no\r\nSubject: =?iso-8859-1?q?Gr=FC=DFe?=\r\nContent-Type: multipart/mixed; boundary=b\r\n\r\n" +
			"--b\r\nContent-Type: text/html; charset=iso-8859-1\r\nContent-Transfer-Encoding: quoted-printable\r\n\r\n<meta charset=3Dlatin1>K=FCndi=\r\ngung\r\n" +
			"--b\r\nContent-Type: image/png\r\n\r\n\x00binary\r\n" +
			"--b\r\nContent-Type: application/octet-stream; name=plan.docx\r\nContent-Transfer-Encoding: base64\r\n\r\n" +
			base64.StdEncoding.EncodeToString(extractiontest.BuildDocx("attached")) + "\r\n--b--\r\n"), "from ann subject grusse kundigung | plan docx | attached"},
		{"mbox", []byte("From a Mon\nFrom: a\nTo: b\n\none\n\nFrom c Tue\nFrom: c\nContent-Transfer-Encoding: base64\n\ndHdv\n"), "from a to b one | from c two"},
		{"mail with a byte order mark", []byte("\ufeffFrom: a\nContent-Transfer-Encoding: base64\n\ndHdv"), "from a two"},
		{"mail with a long recipient list first", []byte("To: " + strings.Repeat(",\n ", 200) + "b\nFrom: a\nContent-Transfer-Encoding: base64\n\ndHdv"), "to b from a two"},
		{"attached mail without a sender", []byte("From: a\nContent-Type: message/rfc822\n\nContent-Transfer-Encoding: base64\n\ndHdv"), "from a two"},
		{"mail without a final boundary", []byte(multipartHeader + "--b\n\none\n"), "from a one"},
		{"xhtml with an encoding", []byte("<?xml version='1.0' encoding='ISO-8859-1'?><html>K\xfcndigung"), "kundigung"},
		{"text that starts like mail", []byte("from: a\nto: b"), "from a to b"},
	}
}

func TestTextOfExamples(t *testing.T) {
	for _, test := range append(listExamples(),
		example{"pdf", extractiontest.BuildPDF(`K\374ndigung 2024`), "kundigung 2024"},
		example{"pdf after a byte order mark and a line break", append([]byte("\ufeff\r\n"), extractiontest.BuildPDF("text")...), "text"},
		example{"pdf with character spacing", extractiontest.BuildPDFFromStream(
			"BT /F1 10 Tf 72 700 Td (An) Tj 2.5 Tc (yw) Tj 0 Tc [250 (ord)] TJ 0 -14 Td 2 Tc (TITLE) Tj ET", "", ""), "any word +anyword title"},
		example{"pdf with a hyphen", extractiontest.BuildPDFFromStream("BT /F1 12 Tf 72 700 Td (the fore-) Tj 0 -14 Td (cast is) Tj ET", "", ""), "the fore cast +forecast is"},
	) {
		t.Run(test.name, func(t *testing.T) {
			expectTerms(t, test.body, Variant{}, test.expected)
			expectTerms(t, test.body, PlainVariant, test.expected)
		})
	}
	expectTerms(t, []byte("Die K\xfcndigung <b>gilt</b>"), Variant{IsHTML: true, Charset: "windows-1252"}, "die kundigung gilt")
}

func TestCharsetOfMailAppliesOnlyWhereNoneIsDeclared(t *testing.T) {
	body := "Subject: Gr\xfc\xdfe\n" + multipartHeader + "--b\nContent-Type: text/plain; charset=iso-8859-1\n\nK\xfcndigung\n" +
		"--b\nContent-Type: text/plain; charset=utf-8\n\nмир\n--b\n\nM\xfcller\n--b\nContent-Transfer-Encoding: Base64\n\n0LTQsA==\n--b--\n"
	expectTerms(t, []byte(body), Variant{Charset: "windows-1252"}, "subject grusse from a kundigung | мир | muller | да")
}

func TestSkipReasons(t *testing.T) {
	docx, hash := extractiontest.BuildDocx("text"), "<"+strings.Repeat("ab", 32)+">"
	for name, test := range map[string]struct {
		body     []byte
		expected SkipReason
	}{
		"image":          {[]byte("\x89PNG\r\n\x1a\n\x00"), NotText},
		"archive":        {extractiontest.BuildZip("a.txt", "text"), NotText},
		"doc":            {[]byte("\xd0\xcf\x11\xe0\xa1\xb1\x1a\xe1"), UnsupportedFormat},
		"encrypted docx": {[]byte("\xd0\xcf\x11\xe0\xa1\xb1\x1a\xe1" + strings.ReplaceAll("EncryptedPackage", "", "\x00")), Encrypted},
		"encrypted odt":  {extractiontest.BuildZip("content.xml", "\x01", "META-INF/manifest.xml", "<manifest:encryption-data/>"), Encrypted},
		"encrypted pdf":  {extractiontest.BuildPDFFromStream("", "", "/ID[<00><00>]/Encrypt<</Filter/Standard/V 1/R 2/P -4/O"+hash+"/U"+hash+">>"), Encrypted},
		"scanned pdf":    {extractiontest.BuildPDFFromStream("0 0 9 9 re f", "", ""), NoTextLayer},
		"truncated pdf":  {extractiontest.BuildPDF("text")[:40], Damaged},
		"truncated docx": {docx[:len(docx)/2], Damaged},
		"truncated rtf":  {[]byte(`{\rtf1 text`), Damaged},
		"malformed XML":  {extractiontest.BuildDocx("<"), Damaged},
		"missing string": {extractiontest.BuildZip("xl/workbook.xml", "", "xl/worksheets/a.xml", `<c t="s"><v>0</v></c>`), Damaged},
		"no mail part":   {[]byte(multipartHeader + "text\n"), Damaged},
		"no part header": {[]byte(multipartHeader + "--b\n\none\n--b\ntwo\n--b\n\nthree\n--b--\n"), Damaged},
		"undecodable":    {[]byte("From: a\nContent-Transfer-Encoding: quoted-printable\n\none \f two\n"), Damaged},
		"long XML token": {extractiontest.BuildDocx(strings.Repeat("x", maxXMLTokenBytes+1<<16)), TooLarge},
		"deep rtf":       {[]byte(`{\rtf1` + strings.Repeat("{", maxNestingDepth)), TooLarge},
		"deep mail":      {[]byte(strings.Repeat("From: a\nContent-Type: message/rfc822\n\n", maxMailDepth+1)), TooLarge},
	} {
		if err := WriteText(t.Context(), io.Discard, test.body, Variant{}); !errors.Is(err, test.expected) {
			t.Errorf("%s: error %v, expected %q", name, err, string(test.expected))
		}
	}
}

func TestBudgetsEndExtraction(t *testing.T) {
	var compressed bytes.Buffer
	compressor, _ := zlib.NewWriterLevel(&compressed, zlib.BestSpeed)
	// Each pair of bytes is a run of 128 spaces.
	if _, err := compressor.Write(bytes.Repeat([]byte("\x81 "), 19<<20/128)); err != nil || compressor.Close() != nil {
		t.Fatal("cannot compress the content stream")
	}
	words := strings.Repeat("word ", 1000)
	for name, test := range map[string]struct {
		body        []byte
		lowerBudget func(*budget)
	}{
		"text bytes":     {extractiontest.BuildDocx(words), func(b *budget) { b.textBytes = 1000 }},
		"expanded bytes": {extractiontest.BuildDocx(strings.Repeat("<a/>", 1000)), func(b *budget) { b.expandedBytes = 1000 }},
		"PDF steps":      {extractiontest.BuildPDF(words), func(b *budget) { b.pdf.StepCount = 20_000 }},
		"PDF memory": {
			extractiontest.BuildPDFFromStream(compressed.String(), "/Filter[/FlateDecode/RunLengthDecode]", ""), func(b *budget) { b.pdf.MemoryBytes = 19 << 20 },
		},
	} {
		limits := defaultBudget
		test.lowerBudget(&limits)
		if err := writeTextWithBudget(t.Context(), io.Discard, test.body, Variant{}, limits); !errors.Is(err, TooLarge) {
			t.Errorf("%s: error %v, expected TooLarge", name, err)
		}
	}
}

func TestPDFStepCountIsDeterministic(t *testing.T) {
	countSteps := func() int64 {
		e := extractor{ctx: t.Context(), output: bufio.NewWriter(io.Discard), budget: defaultBudget}
		if reason := e.extractPDF(extractiontest.BuildPDF(strings.Repeat("word ", 100))); reason != "" {
			t.Fatal(reason)
		}
		return defaultBudget.pdf.StepCount - e.budget.pdf.StepCount
	}
	if first, second := countSteps(), countSteps(); first == 0 || first != second {
		t.Errorf("two extractions took %d and %d steps, expected one positive count", first, second)
	}
}

func TestCancellationIsNoSkipReason(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for _, test := range append(listExamples(), example{name: "pdf", body: extractiontest.BuildPDF("text")}) {
		if err := WriteText(ctx, io.Discard, test.body, Variant{}); !errors.Is(err, context.Canceled) {
			t.Errorf("%s: error %v, expected context.Canceled", test.name, err)
		}
	}
}

func TestVersionNamesTheLinkedParsers(t *testing.T) {
	modules, err := os.ReadFile("../../../go.mod")
	for module := range strings.SplitSeq(parserModules, ", ") {
		if !strings.Contains(string(modules), module+"\n") {
			t.Errorf("go.mod does not require %q (read error %v); update parserModules", module, err)
		}
	}
}

func TestLicensesNameTheLinkedPDFium(t *testing.T) {
	module := regexp.MustCompile(`go-pdfium [^,]+,`).FindString(parserModules)
	if list, err := os.ReadFile("../../../licenses/pdfium/README.md"); module == "" || !strings.Contains(string(list), module) {
		t.Errorf("licenses/pdfium/README.md does not name %q (read error %v); review the licence texts", module, err)
	}
}

// FuzzExtractBody calls extractBody, since WriteText would hide a panic.
func FuzzExtractBody(f *testing.F) {
	for _, test := range listExamples() {
		f.Add(test.body)
	}
	for _, body := range append(listSuperscriptBodies(), "58\n"+encodedMessage+"<?xml", "A stamp\n"+encodedMessage) {
		f.Add([]byte(body))
	}
	for field := range phrasesByHeaderField {
		f.Add([]byte("From: a\n" + field + "\n\n"))
	}
	f.Add([]byte(`<style name="a" styleId="a"><basedOn val="a"/><vanish/></style><p><framePr dropCap="drop"/><r><rStyle val="a"/><t>a</t></r><span style-name="a"><t>b</t></span></p>`))
	f.Add([]byte(`<numFmt numFmtId="1" formatCode="0.0%"/><cellXfs><xf numFmtId="1"/></cellXfs><si><t>a</t></si><c t="s"><v>0</v></c><c s="0"><v>1</v></c>`))
	f.Fuzz(func(t *testing.T, input []byte) {
		part := string(input)
		for _, body := range [][]byte{
			input, extractiontest.BuildZip("xl/workbook.xml", part, "xl/styles.xml", part, "xl/sharedStrings.xml", part, "xl/worksheets/a.xml", part),
			[]byte(buildWordFile(part, part)), []byte(buildOpenDocument(part, part)),
		} {
			var texts [2]bytes.Buffer
			for index := range texts {
				e := extractor{ctx: t.Context(), output: bufio.NewWriter(&texts[index]), budget: defaultBudget, alternativeTextBytes: defaultBudget.textBytes}
				e.writeString(string(e.extractBody(body, Variant{})))
				_ = e.output.Flush()
			}
			if texts[0].String() != texts[1].String() {
				t.Errorf("two extractions gave %q and %q", &texts[0], &texts[1])
			}
		}
	})
}
