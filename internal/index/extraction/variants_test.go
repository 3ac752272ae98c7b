package extraction

import (
	"bytes"
	"encoding/base64"
	"strings"
	"testing"

	"github.com/palisade-docs/quire/internal/index/analysis"
	"github.com/palisade-docs/quire/internal/index/extraction/extractiontest"
)

// hasPhrase reports whether terms has phrase as analysis.JoinMarker defines it. In phrase, "|" is a phrase break.
func hasPhrase(terms []string, phrase string) bool {
	expected := strings.Fields(strings.ReplaceAll(phrase, "|", string(analysis.PhraseBreak)))
	// isMatched has the pairs of a number of ordinary terms, and a number of expected terms that end there.
	isMatched, ordinaryCount, coveredCount := map[[2]int]bool{}, 0, 0
	for index, term := range terms {
		if term == analysis.JoinMarker {
			coveredCount++
			continue
		}
		if index == 0 || terms[index-1] != analysis.JoinMarker {
			ordinaryCount, coveredCount = ordinaryCount+1, 1
		}
		for matchedCount := range expected {
			if term == expected[matchedCount] && (matchedCount == 0 || isMatched[[2]int{ordinaryCount - coveredCount, matchedCount}]) {
				isMatched[[2]int{ordinaryCount, matchedCount + 1}] = true
			}
		}
		if isMatched[[2]int{ordinaryCount, len(expected)}] {
			return true
		}
	}
	return false
}

func expectPhrase(t *testing.T, body string, variant Variant, phrase string) {
	t.Helper()
	var text bytes.Buffer
	err := WriteText(t.Context(), &text, []byte(body), variant)
	if terms := formatTerms(text.Bytes()); err != nil || !hasPhrase(analysis.ListTerms(text.Bytes(), ""), phrase) {
		t.Errorf("body %q has the terms %q and error %v, expected the phrase %q", body, terms, err, phrase)
	}
}

func TestResavedFilesKeepTheirText(t *testing.T) {
	const message = "From: a\nContent-Type: multipart/mixed;\n boundary=b\n\n--b\nContent-Transfer-Encoding: quoted-printable\n\nK=C3=BCndi=\ngung\n" +
		"From now on\n--b\nContent-Transfer-Encoding: base64\n\ndHdv\n--b--\n"
	const messageTerms = "from a kundigung from now on | two"
	for name, convertText := range map[string]func(string) string{
		"original":            strings.Clone,
		"CR":                  strings.NewReplacer("\n", "\r").Replace,
		"CRLF":                strings.NewReplacer("\n", "\r\n").Replace,
		"CRLF applied twice":  strings.NewReplacer("\n", "\r\r\n").Replace,
		"mixed line ends":     func(text string) string { return strings.Replace(text, "\n", "\r\n", 7) },
		"non-breaking spaces": strings.NewReplacer(" ", "\u00a0").Replace,
		"byte order mark":     func(text string) string { return "\ufeff" + text },
		"leading empty lines": func(text string) string { return "\r\n\n" + text },
		"UTF-16":              encodeUTF16,
	} {
		t.Run(name, func(t *testing.T) {
			expectTerms(t, []byte(convertText(message)), PlainVariant, messageTerms)
			expectTerms(t, []byte(convertText(strings.Repeat("From a Mon\n"+message+"\n", 2))), PlainVariant, messageTerms+" | "+messageTerms)
			expectPhrase(t, convertText("{\\rtf1\\ansi\\ansicpg1252\ndie K\\'fcn\ndigung gilt\\par\nab}"), PlainVariant, "die kundigung gilt ab")
		})
	}
}

func TestUnescapedBytesOfRTF(t *testing.T) {
	expectTerms(t, []byte("\ufeff{\\rtf1\\ansi мир K\\'fcndigung}"), PlainVariant, "мир kundigung")
	expectPhrase(t, "{\\rtf1\\ansi die K\xfcndigung}", PlainVariant, "die kundigung")
	expectPhrase(t, "{\\rtf1\\ansi die Kündigung}", PlainVariant, "die kundigung")
	expectTerms(t, []byte("{\\rtf1\\ansi \xec\xe8\xf0}"), Variant{Charset: "windows-1251"}, "мир")
}

func TestTextAfterTheLastGroupOfRTF(t *testing.T) {
	expectTerms(t, []byte("{\\rtf1 one}{\\rtf1{\\fonttbl A;}two}} three\x00"), PlainVariant, "one two three")
}

func TestTextThatOnlyStartsLikeHTMLLosesNoWord(t *testing.T) {
	for body, phrase := range map[string]string{
		"<!-- badges -->\nAdd a `<script>` tag.\n\nThe budget follows.":                       "tag the budget follows",
		"<h1>Title</h1>\nReturn a Vec<String> to <ann@example.com>.":                          "vec string to ann example com",
		"<p align=center>\n\n`<style>` opens and `</style>` closes":                           "opens and",
		"<div>K&uuml;ndigung <b>gilt</b>":                                                     "kundigung gilt",
		"<script>export let budget</script><p>":                                               "export let budget",
		"<?xml version='1.0'?><feed><![CDATA[annual budget <html>]]></feed>":                  "annual budget",
		"<!DOCTYPE html><title>The <script> element</title><p>The budget follows.</p></html>": "the budget follows",
	} {
		expectPhrase(t, body, Variant{IsText: true, IsHTML: true}, phrase)
	}
	expectTerms(t, []byte("<!--"+strings.Repeat(" licence", 100)+" -->\n<!DOCTYPE html><p class=a>text"), PlainVariant, "text")
	expectTerms(t, []byte("From: a\nContent-Type: text/html\n\n<div dir=ltr>text</div>"), PlainVariant, "from a text")
}

func TestMailboxMessageWithOnlyUnknownFieldsInItsHead(t *testing.T) {
	mailbox := "From a Mon\n" + multipartHeader + "--b\n\none\n--b--\nFrom b Mon Jan  1 10:00:00 2024\nX-Labels: " + strings.Repeat("x", 600) + "\nFrom: b\n\ntwo"
	expectTerms(t, []byte(mailbox), Variant{}, "from a one | from b two")
}

func TestBinaryAttachmentKeepsItsLineEnds(t *testing.T) {
	attachment := extractiontest.BuildZip("\r\n\r", "", "word/document.xml", "<w:t>attached</w:t>")
	expectTerms(t, append([]byte("From: a\r\nContent-Transfer-Encoding: binary\r\nContent-Type: application/zip\r\n\r\n"), attachment...), Variant{}, "from a | attached")
	encoded := base64.StdEncoding.EncodeToString(attachment)
	expectTerms(t, []byte("From: a\rContent-Transfer-Encoding: base64\rContent-Type: application/zip\r\r"+encoded), Variant{}, "from a | attached")
}
