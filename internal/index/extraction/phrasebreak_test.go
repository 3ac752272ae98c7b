package extraction

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/palisade-docs/quire/internal/index/extraction/extractiontest"
)

func buildSheet(cells string) string {
	return string(extractiontest.BuildZip("xl/workbook.xml", "<workbook/>", "xl/worksheets/a.xml", cells,
		"xl/styles.xml", `<numFmt numFmtId="164" formatCode="0&quot;kg&quot;"/><cellXfs><xf numFmtId="0"/><xf numFmtId="164"/></cellXfs>`))
}

func TestPhraseDoesNotMatchAcrossAppendedText(t *testing.T) {
	for name, body := range map[string]string{
		"RTF readings":      `{\rtf1 first ü last}`,
		"RTF note":          `{\rtf1 one{\footnote first} last}`,
		"RTF notes":         `{\rtf1 one{\footnote last} two{\footnote first}}`,
		"HTML source":       "<!-- first --><p>last",
		"HTML attribute":    "<html><img alt=first>last",
		"escapes":           `first C:\new last`,
		"mail alternatives": multipartHeader + "--b\n\nfirst last\n--b\nContent-Type: text/html\n\n<p>first last\n--b--\n",
		"docx notes": string(extractiontest.BuildZip("word/document.xml", "<p><t>last</t></p>",
			"word/footnotes.xml", "<footnote><p><t>first last</t></p></footnote><footnote><p><t>first</t></p></footnote>")),
		"odt comment": buildOpenDocument("", "<p>one<annotation><p>first</p></annotation> last</p>"),
		"odt frames":  buildOpenDocument("", "<frame><p>last</p></frame><p>one</p><frame><p>first</p></frame>"),
		"odp notes":   buildOpenDocument("", "<frame><p>last</p></frame><notes><frame><p>first</p></frame></notes>"),
	} {
		t.Run(name, func(t *testing.T) { expectNoPhrase(t, body, "last first") })
	}
	expectNoPhrase(t, buildSheet(`<c s="1"><v>1</v></c><c><v>2</v></c><c s="1"><v>3</v></c>`), "3 1kg", "1kg 3kg")
}

func TestPhraseMatchesAcrossAdjacentAsides(t *testing.T) {
	expectPhrases(t, []string{buildSheet(`<c s="1"><v>1</v></c><c s="1"><v>2</v></c><c><v>3</v></c>`)}, "1 2 3", "1kg 2kg")
	expectPhrases(t, []string{buildOpenDocument("", "<frame><p>one</p></frame><frame><p>two</p></frame>")}, "one two")
	expectPhrases(t, []string{buildWordFile("", "<p><rt><t>とう</t></rt><t>東</t><rt><t>きょう</t></rt><t>京</t></p>")}, "東 京", "と う き ょ う")
}

func TestPhraseMatchesWithAnyReadingOfItsBoundaries(t *testing.T) {
	words := strings.Fields("a1 b2 c3 d4 e5")
	for _, filler := range []string{" ", strings.Repeat(" word", 12) + " ", "<p>"} {
		body := "<html>" + strings.ReplaceAll("a<sup>1</sup> b<sup>2</sup> c<sup>3</sup> d<sub>4</sub> e<sup>5</sup>", " ", filler)
		for mask := range 1 << len(words) {
			phrase := slices.Clone(words)
			for index, word := range phrase {
				if mask>>index&1 == 1 {
					phrase[index] = word[:1] + " " + word[1:]
				}
			}
			expectPhrase(t, body, Variant{}, strings.Join(phrase, strings.Replace(filler, "<p>", " ", 1)))
		}
	}
	expectPhrase(t, "<html>10 m<sup>2</sup> or 20 m<sup>3</sup> yearly<sup>1</sup> and daily<sup>2</sup>", Variant{}, "10 m2 or 20 m3 yearly 1 and daily 2")
}

func TestBoundaryBeforeACombiningMarkSplitsNoWord(t *testing.T) {
	expectTerms(t, []byte("<html>क<span class=vowel>िताब</span>"), Variant{}, "किताब")
}

func TestLongestPhraseMatchesWithAJoinedBoundary(t *testing.T) {
	words := strings.Repeat(" word", 63)
	expectPhrases(t, []string{"<html>" + words + " m<sup>2</sup>" + words}, "m2"+words, words[1:]+" m2")
}

func TestVisibleWordsMatchAcrossHiddenText(t *testing.T) {
	expectPhrases(t, []string{
		`{\rtf1 the bud{\v secret}get {\v secret }plan}`,
		buildWordFile("", "<p><r><t>the bud</t></r><r><rPr><vanish/></rPr><t>secret</t></r><r><t>get plan</t></r></p>"),
		buildOpenDocument(`<style name="h"><text-properties display="none"/></style>`, `<p>the bud<span style-name="h">secret</span>get plan</p>`),
		`<html>the bud<span style="display: none"><span>se</span>cret</span>get <b hidden>secret </b>plan`,
	}, "the budget plan", "secret")
}

func TestWordsAfterColorCodesInHTMLAreExtracted(t *testing.T) {
	expectPhrases(t, []string{"<html><pre>disk \x1b[31mfailed\x1b[0m <b>today</b>", "<html>disk &#27;[1;31mfailed&#27;[0m today"}, "disk failed today")
}

func TestMailAfterACommentOrALongLineIsDecoded(t *testing.T) {
	const message = "From: a\nTo: b\nMIME-Version: 1.0\nContent-Transfer-Encoding: base64\n\nZGVjb2RlZA==\n"
	expectPhrases(t, []string{
		"<!-- leading -->\n" + message, "<!--\n\n\n\n\nleading\n-->" + message, "leading " + strings.Repeat("word ", 120) + "\n" + message,
	}, "decoded", "leading")
	expectPhrases(t, []string{"<html><b>lead</b>ing<pre>\n" + message}, "decoded", "leading")
}

func TestMarkupAfterAQuotedMessageIsNotExtracted(t *testing.T) {
	const message = "From: a\nTo: b\nMIME-Version: 1.0\n\nquoted&amp;words\n"
	const markup = `<script>markup</script><!-- markup --><div class="markup">visible</div>`
	for _, page := range []string{
		"<html><pre>\n" + message + "</pre>" + markup, "<!DOCTYPE html>\n" + message + markup, "<html><script>\n" + message + "</script>" + markup,
	} {
		if terms, err := extractTerms(t, page); err != nil || !slices.Contains(terms, "visible") || slices.Contains(terms, "markup") || slices.Contains(terms, "amp") {
			t.Errorf("page %q has the terms %q and error %v, expected only its visible text", page, terms, err)
		}
	}
	expectPhrase(t, "<html><pre>\nFrom: a\nTo: b\nContent-Transfer-Encoding: base64\n\nZGVjb2RlZA==\n</pre>visible", Variant{}, "decoded")
}

func TestPhraseSkipsHiddenTextAcrossBreaks(t *testing.T) {
	const start = "<body><p><r><t>the bud</t></r><r><rPr><vanish/></rPr><t>secret</t></r><r><t>get</t></r>"
	const style, span = `<style name="h"><text-properties display="none"/></style>`, `<body><p>the bud<span style-name="h">secret</span>get`
	bodies := []string{
		buildWordFile("", start+"<r><tab/><t>plan</t></r></p></body>"),
		buildWordFile("", start+"<r><footnoteReference/><t> plan</t></r></p></body>"),
		buildWordFile("", start+"</p><p><r><t>plan</t></r></p></body>"),
		buildOpenDocument(style, span+"<note><p>aside</p></note><tab/>plan</p></body>"),
		buildOpenDocument(style, span+"</p><p>plan</p></body>"),
		"<html><p>the budget<b hidden>secret</b><p>plan",
	}
	// One of these lengths puts the phrase across the end of a tracked part.
	for byteCount := maxTrackedBytes - retainedBytes - 20; byteCount < maxTrackedBytes-retainedBytes+20; byteCount += 2 {
		bodies = append(bodies, "<html>"+strings.Repeat("a ", byteCount/2)+"the bud<b hidden>secret</b>get<br>plan"+strings.Repeat("<br>b", retainedBytes))
	}
	expectPhrases(t, bodies, "the budget plan")
}

func TestStackedLettersKeepTheirWordGaps(t *testing.T) {
	content := "-1 0 0 -1 300 100 Tm 14 TL "
	for _, letter := range "the supplier in town" {
		content += strings.Replace("("+string(letter)+") Tj T* ", "( ) Tj", "", 1)
	}
	expectPhrase(t, buildStandardPDF(content), Variant{}, "the supplier in town")
}

func TestPhraseContinuesIntoTheNextRotatedLine(t *testing.T) {
	for _, matrix := range []string{"0 1 -1 0", "0 -1 1 0", "-1 0 0 -1"} {
		text := matrix + " 300 300 Tm 14 TL (the first line has a) Tj T* (break in the fore-) Tj T* (cast of today) Tj"
		expectPhrases(t, []string{buildStandardPDF(text)}, "has a break in the forecast of today", "the fore cast")
	}
}

func TestLetterDrawnAfterARotatedLineStaysInItsWord(t *testing.T) {
	for _, matrix := range []string{"0 1 -1 0", "0 -1 1 0", "-1 0 0 -1", ".8 .6 -.6 .8"} {
		line := matrix + " 300 300 Tm [(with Nguy)-556(n today)] TJ 52.68 0 Td (e) Tj"
		expectPhrase(t, buildStandardPDF(line), Variant{}, "with nguyen today")
		// A phrase from that line into the next has no reading.
		if terms, err := extractTerms(t, buildStandardPDF(line+" -52.68 -14 Td (and later) Tj")); !errors.Is(err, Partial) || !slices.Contains(terms, "nguyen") {
			t.Errorf("matrix %s: terms %q and error %v, expected \"nguyen\" and %v", matrix, terms, err, Partial)
		}
	}
}

func TestLetterDrawnAfterARightToLeftLineMakesTheFilePartial(t *testing.T) {
	if terms, err := extractTerms(t, buildArabicPDF("[(ac)-1000(a cd)] TJ 12.7 0 Td [(d)-4000(a)] TJ")); !errors.Is(err, Partial) {
		t.Errorf("terms %q and error %v, expected %v", terms, err, Partial)
	}
}
