package extraction

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/palisade-docs/quire/internal/index/extraction/extractiontest"
)

// buildStandardPDF returns a page whose font has StandardEncoding, which includes the accents.
func buildStandardPDF(text string) string {
	return strings.Replace(string(extractiontest.BuildPDFFromStream("BT /F1 12 Tf 72 700 Td "+text+" ET", "", "")), "/WinAnsiEncoding", "/StandardEncodin", 1)
}

func buildWordFile(styles, document string) string {
	return string(extractiontest.BuildZip("word/document.xml", document, "word/styles.xml", styles))
}

func buildOpenDocument(styles, content string) string {
	return string(extractiontest.BuildZip(openDocumentManifest, "", "content.xml", content, "styles.xml", styles))
}

func expectPhrases(t *testing.T, bodies []string, phrases ...string) {
	t.Helper()
	for _, body := range bodies {
		for _, phrase := range phrases {
			expectPhrase(t, body, Variant{}, phrase)
		}
	}
}

func listSuperscriptBodies() []string {
	buildRuns := func(properties string) string {
		return "<r><t>the agreement</t></r><r>" + properties + "<t>12</t></r><r><t> ends</t></r>"
	}
	const spans = `<p>the agreement<span style-name="T1">12</span> ends</p>`
	return []string{
		buildWordFile("", "<p>"+buildRuns(`<rPr><vertAlign val="superscript"/><position val="0"/></rPr>`)+"</p>"),
		buildWordFile("", "<p>"+buildRuns(`<rPr><position val="6"/></rPr>`)+"</p>"),
		buildWordFile("", "<p>"+buildRuns(`<rPr><vanish/></rPr>`)+"</p>"),
		buildWordFile(`<style styleId="B"><basedOn val="A"/></style><style styleId="A"><vertAlign val="superscript"/></style>`, "<p>"+buildRuns(`<rStyle val="B"/>`)+"</p>"),
		string(extractiontest.BuildZip("ppt/presentation.xml", "", "ppt/slides/slide1.xml", "<p>"+buildRuns(`<rPr baseline="30000"/>`)+"</p>")),
		string(extractiontest.BuildZip("xl/workbook.xml", "", "xl/sharedStrings.xml", "<si>"+buildRuns(`<vertAlign val="superscript"/>`)+"</si>",
			"xl/worksheets/sheet1.xml", `<c t="s"><v>0</v></c>`)),
		buildOpenDocument("", `<style name="T1"><text-properties text-position="33% 58%"/></style>`+spans),
		buildOpenDocument(`<style name="A"><text-properties text-position="super 58%"/></style>`, `<style name="T1" parent-style-name="A"/>`+spans),
		`{\rtf1 the agreement{\super 12} ends}`, `{\rtf1 the agreement\up6 12\up0  ends}`, `{\rtf1 the agreement\super 12\nosupersub  ends}`,
		"<html>the agreement<sup>12</sup> ends", `<html>the agreement<span class=note>12</span> ends`,
	}
}

func TestWordBeforeSuperscriptMatchesWithAndWithoutIt(t *testing.T) {
	expectPhrases(t, append(listSuperscriptBodies(),
		buildStandardPDF("(the agreement) Tj /F1 8 Tf 4 Ts (12) Tj /F1 12 Tf 0 Ts ( ends) Tj"),
		buildStandardPDF("0 1 -1 0 99 300 Tm (the agreement) Tj /F1 8 Tf 4 Ts (12) Tj /F1 12 Tf 0 Ts ( ends) Tj"),
	), "the agreement 12 ends", "the agreement12 ends")
}

func TestWordWithSubscriptMatchesWithAndWithoutIt(t *testing.T) {
	expectPhrases(t, []string{
		buildWordFile("", `<p><r><t>pure H</t></r><r><vertAlign val="subscript"/><t>2</t></r><r><t>O</t></r></p>`),
		`{\rtf1 pure H{\sub 2}O}`, "<html>pure H<sub>2</sub>O", buildStandardPDF("(pure H) Tj /F1 8 Tf -2 Ts (2) Tj /F1 12 Tf 0 Ts (O) Tj"),
	}, "pure h2o", "pure h 2 o")
}

func TestWordWithRaisedAndLoweredLettersMatchesWhole(t *testing.T) {
	expectPhrase(t, "<html>L<sup>A</sup>T<sub>E</sub>X", Variant{}, "latex")
}

func TestDropCapMatchesAsPartOfItsWord(t *testing.T) {
	const lines = "14 TL (uarterly results) Tj T* (in every region) Tj T* (and so on) Tj"
	expectPhrases(t, []string{
		buildWordFile("", `<p><pPr><framePr dropCap="drop"/></pPr><r><position val="-9"/><t>Q</t></r></p><p><pPr><tab/></pPr><r><t>uarterly results</t></r></p>`),
		`{\rtf1\pard\dropcapli3\dropcapt1{Q\par}\pard uarterly results\par}`,
		`<html><div class=initial>Q</div><p>uarterly results`, "<html><x-initial>Q</x-initial>uarterly results",
		buildStandardPDF("/F1 44 Tf (Q) Tj /F1 12 Tf 33 28 Td " + lines),
		buildStandardPDF("35 28 Td " + lines + " /F1 44 Tf -35 0 Td (Q) Tj"),
	}, "quarterly results", "q uarterly results")
}

func TestSeparateAccentsDoNotSplitPDFWords(t *testing.T) {
	for text, phrase := range map[string]string{
		`[(Die K)-83(\310)416(undigung der Soci)-55(\302)388(et)-55(\302)388(e)] TJ`: "die kundigung der societe",
		`[(Franc)416(\313)-83(ois)] TJ`:                                              "francois",
		// PDFium moves a raised accent to the end of the line.
		`(die GR) Tj 39.3 3 Td (\310) Tj -2.6 -3 Td (OSSE ist) Tj`: "die grosse ist",
		`[(Wa )278(lesa)] TJ`: "walesa",
	} {
		expectPhrase(t, buildStandardPDF(text), Variant{}, phrase)
	}
	expectTerms(t, []byte(buildStandardPDF("(a^b c~d e.f) Tj [(Y)120(.g)] TJ")), Variant{}, "a b c d e fy g")
}

func TestHyphenatedWordMatchesAcrossOtherText(t *testing.T) {
	expectPhrase(t, buildStandardPDF("(the pream-) Tj 300 0 Td (Note) Tj -300 -14 Td (ble says) Tj"), Variant{}, "preamble")
	buildPage := func(contentNumber string) string {
		return "<</Type/Page/Parent 2 0 R/MediaBox[0 0 612 792]/Contents " + contentNumber + " 0 R/Resources<</Font<</F1 " + fontDictionary + ">>>>>>"
	}
	for _, footer := range []string{"", "T* (1) Tj", "T* (1 A long) Tj T* (footnote) Tj"} {
		body := extractiontest.EncodePDF("", "<</Type/Catalog/Pages 2 0 R>>", "<</Type/Pages/Kids[3 0 R 4 0 R]/Count 2>>", buildPage("5"), buildPage("6"),
			encodePDFStream("", "BT /F1 12 Tf 14 TL 72 99 Td (the pream-) Tj "+footer+" ET"), encodePDFStream("", "BT /F1 12 Tf 14 TL 72 750 Td (Header) Tj T* (ble says) Tj ET"))
		expectPhrase(t, string(body), Variant{}, "preamble")
	}
}

func FuzzInterruptedWords(f *testing.F) {
	f.Add("ab- cd-\nef", "gh"+lineEndHyphen+"1\nij")
	f.Fuzz(func(t *testing.T, first, second string) {
		var words interruptedWords
		for _, page := range []string{first, second, first} {
			if words.joinWords(page); len(words.stems) > maxStemCount {
				t.Fatalf("%d stems are pending, expected at most %d", len(words.stems), maxStemCount)
			}
		}
	})
}

func TestBoundariesOfLongParagraphsHaveBothReadings(t *testing.T) {
	for padding := maxTrackedBytes - retainedBytes - 30; padding < maxTrackedBytes+30; padding += 7 {
		filler := strings.Repeat("x ", padding/2)
		expectPhrases(t, []string{"<html>" + filler + "agreement<sup>12</sup> " + filler}, "agreement 12", "agreement12")
	}
}

func TestUniformRunsHaveOneReading(t *testing.T) {
	body := buildWordFile(`<style styleId="A"><basedOn val="A"/></style>`, `<p><pPr><vanish/></pPr><r><t>wal</t></r><r><rStyle val="A"/><vanish val="0"/><t>rus</t></r></p>`)
	expectTerms(t, []byte(body), Variant{}, "walrus")
}

func TestPhraseMatchesWithMixedBoundaryReadings(t *testing.T) {
	expectPhrases(t, []string{"<html>the old building in town emits 12 kg CO<sub>2</sub> per m<sup>2</sup> each year<sup>1</sup> now"},
		"the old building in town emits 12 kg co2 per m2", "co 2 per m 2", "co2 per m2 each year 1")
	expectPhrase(t, "<html>a new L<sup>A</sup>T<sub>E</sub>X release", Variant{}, "new latex release")
	expectPhrases(t, []string{
		`<html><a class=item>Home</a><a class=item><u>P</u>roducts</a><a class=item>Contact</a>`,
		`<html><nav class=menu><a>Home</a><a>P<u class=key>r</u>oducts</a><a>Contact</a><sup>1</sup>`,
	}, "home", "products", "contact")
}

func TestRotatedPDFTextKeepsItsPunctuationAndAccents(t *testing.T) {
	for degrees := 0; degrees < 360; degrees += 15 {
		sine, cosine := math.Sincos(float64(degrees) * math.Pi / 180)
		matrix := fmt.Sprintf("%f %f %f %f 300 400 Tm ", cosine, sine, -sine, cosine)
		expectTerms(t, []byte(buildStandardPDF(matrix+"(maria.keller,a^b c~d the lake) Tj")), Variant{}, "maria keller a b c d the lake")
		expectPhrase(t, buildStandardPDF(matrix+`[(Die K)-83(\310)416(undigung)] TJ`), Variant{}, "die kundigung")
	}
}

func TestHyphenWithinAPDFLineJoinsNoWords(t *testing.T) {
	expectTerms(t, []byte(buildStandardPDF("14 TL (All in- and outbound are) Tj T* (valid) Tj")), Variant{}, "all in and outbound are valid")
}

func TestPDFLettersDrawnAfterTheirLineStayInTheirWords(t *testing.T) {
	for _, text := range []string{
		"[(with Nguy)-556(n and Vi)-556(t today)] TJ 52.68 0 Td [(e)-3669(e)] TJ -52.68 -14 Td (again) Tj",
		"8.664 0 Td (ith Nguyen and Viet today) Tj -8.664 0 Td (w) Tj 0 -14 Td (again) Tj",
		"[(w)-222(th Nguyen and Viet toda)] TJ 8.664 0 Td [(i)-10618(y)] TJ -8.664 -14 Td (again) Tj",
	} {
		expectTerms(t, []byte(buildStandardPDF(text)), Variant{}, "with nguyen and viet today again")
	}
}

func TestCommentKeepsTheBoundariesAroundItsAnchor(t *testing.T) {
	const (
		style, raised = `<style name="T1"><text-properties text-position="super 58%"/></style>`, `<span style-name="T1">12</span>`
		comment       = `<annotation><p>check this</p></annotation>`
		rtfComment    = `{\*\annotation check this}`
	)
	expectPhrases(t, []string{
		buildOpenDocument("", style+"<p>the agreement"+comment+raised+" ends</p>"),
		buildOpenDocument("", style+"<p>the "+comment+"agreement"+raised+" ends</p>"),
		buildOpenDocument("", style+"<p>the agree"+comment+"ment"+raised+comment+" ends</p>"),
		`{\rtf1 the agreement` + rtfComment + `{\super 12} ends}`, `{\rtf1 the ` + rtfComment + `agreement{\super 12} ends}`,
		`{\rtf1 the agree` + rtfComment + `ment{\super 12}` + rtfComment + ` ends}`,
	}, "the agreement 12 ends", "the agreement12 ends", "check this")
}

func TestPDFLettersDrawnAfterALineWithASuperscriptOrSubscriptStayInTheirWords(t *testing.T) {
	expectPhrase(t, buildStandardPDF("[(with Nguy)-556(n m)] TJ /F1 5 Tf 5 Ts (2) Tj /F1 12 Tf 0 Ts 52.68 0 Td (e) Tj"), Variant{}, "with nguyen m2")
	for _, rise := range []string{"4", "-2"} {
		script := "/F1 8 Tf " + rise + " Ts (2) Tj /F1 12 Tf 0 Ts "
		expectPhrases(t, []string{
			buildStandardPDF("[(with Nguy)-556(n m)] TJ " + script + "52.68 0 Td (e) Tj"),
		}, "with nguyen m2", "with nguyen m 2")
		expectPhrases(t, []string{
			buildStandardPDF("(m) Tj " + script + "14.444 0 Td [( )-556(ach Nguy)-556(n)] TJ 3.336 0 Td [(e)-4224(e)] TJ"),
		}, "m2 each nguyen")
	}
}

// expectNoPhrase fails if the text of body has any of phrases.
func expectNoPhrase(t *testing.T, body string, phrases ...string) {
	t.Helper()
	terms, err := extractTerms(t, body)
	if err != nil {
		t.Fatal(err)
	}
	for _, phrase := range phrases {
		if hasPhrase(terms, phrase) {
			t.Errorf("the terms %q include the phrase %q, which the text does not show", terms, phrase)
		}
	}
}

func TestPhraseDoesNotMatchAcrossBoundaryReadings(t *testing.T) {
	expectNoPhrase(t, "<html>first m<sup>2</sup> last", "last first")
	expectNoPhrase(t, "<html>first CO<sub>2</sub> per m<sup>2</sup> last", "last first")
	expectNoPhrase(t, "<html>first L<sup>A</sup>T<sub>E</sub>X last", "last first", "last la", "la at", "ex lat")
	expectNoPhrase(t, "<html><p>first m<sup>2</sup> last<p>second m<sup>3</sup> end", "end first", "m2 2", "2 m2", "m m2", "last m3")
	expectNoPhrase(t, `{\rtf1 first m{\super 2} last\par end{\footnote note}}`, "note first")
}

func TestPhraseDoesNotMatchAcrossHyphenReadings(t *testing.T) {
	expectNoPhrase(t, buildStandardPDF("14 TL (first well-) Tj T* (known long-) Tj T* (term last) Tj"), "last first")
	expectNoPhrase(t, buildStandardPDF("(the pream-) Tj 300 0 Td (Note) Tj -300 -14 Td (ble says) Tj"), "says preamble")
}

// The box of a rotated letter is as high as the letter is wide.
func TestWideCapitalOfARotatedLineIsNoDropCap(t *testing.T) {
	for _, matrix := range []string{"0 1 -1 0", "0 -1 1 0", "-1 0 0 -1"} {
		text := matrix + " 300 300 Tm 14 TL (young Walter is with Willi) Tj T* (it will last till Wednesday) Tj T* (in Tirol till Tuesday) Tj"
		for _, line := range []string{"young walter is with willi", "it will last till wednesday", "in tirol till tuesday"} {
			expectPhrase(t, buildStandardPDF(text), Variant{}, line)
		}
	}
}
