package extraction

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/text/transform"

	"github.com/palisade-docs/quire/internal/base/contenttype"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/index/extraction/extractiontest"
)

var terminalExamples = []string{
	"build \x1b[1;31mERROR\x1b[0m now", "build ER\x1b[m\x1b[KROR now", "build\x1b[5Cerror\x1b[2;1Hnow", "build \x1b(B\x1b[merror now",
	"build \x1b]8;;https://example.com\x1b\\error\x1b]8;;\a now", "b\bbu\bui\bil\bld\bd _\be_\br_\br_\bo_\br now",
	`{"log":"build \u001b[31merror\u001b[0m now"}`, `build \x1b[31merror\x1b[0m now`, `build \033[31merror\e[0m now`, "build #033[31merror^[[0m now",
}

func TestControlSequencesDoNotChangeWords(t *testing.T) {
	expectPhrases(t, terminalExamples, "build error now")
	expectTerms(t, []byte(terminalExamples[0]), PlainVariant, "build error now")
}

func FuzzTerminalDecoderIsIndependentOfReadSizes(f *testing.F) {
	for _, text := range terminalExamples {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		expected, _, _ := transform.String(terminalDecoder{}, text)
		actual, err := io.ReadAll(transform.NewReader(iotest.OneByteReader(strings.NewReader(text)), terminalDecoder{}))
		if err != nil || string(actual) != expected || len(actual) > len(text) {
			t.Errorf("single bytes of %q gave %q and error %v, expected %q", text, actual, err, expected)
		}
	})
}

var phrasesByHeaderField = map[string]string{
	"Subject: =?utf-8?B?S8O8bmRpZ3VuZyE?=":                                                      "kundigung",
	"Subject: =?utf-8?B?S8O8bmRpZ3VuZyE===?=":                                                   "kundigung",
	"Subject: =?iso-8859-1*de?Q?K=FCndigung?=":                                                  "kundigung",
	"Content-Disposition: attachment; filename*=iso-8859-1'de'K%FCndigung.txt":                  "kundigung txt",
	"Content-Disposition: attachment; filename*=''K%C3%BCndigung.txt":                           "kundigung txt",
	"Content-Disposition: attachment; filename*0*=euc-kr''%B0%DF%C0;\n filename*1*=%FB%BC%AD":   "견적서",
	`Content-Type: text/plain; name="=?koi8-r?B?zcnSLg?="`:                                      "мир",
	"Content-Type: text/plain; name=walrus\nContent-Disposition: attachment; filename=ATT1.txt": "walrus",
}

func TestEncodedHeaderFieldsAreDecoded(t *testing.T) {
	for field, phrase := range phrasesByHeaderField {
		expectPhrase(t, "From: a\n"+field+"\n\ntext", Variant{}, phrase)
	}
}

func TestUndecodableMailTextIsPartial(t *testing.T) {
	for _, rest := range []string{
		"Subject: =?utf-8?B?*lost*?=\n\n", "Subject: =?utf-7?Q?Z+APw-rich?=\n\n", "Content-Disposition: attachment; filename*=utf-8''%ZZ\n\n",
		"To: b\n\nbegin 644 notes.txt\nM5&AI<R!T97AT(&ES(&QO<W0@:6X@=&AE(&5N8V]D:6YG\n`\nend\n",
	} {
		if terms, err := extractTerms(t, "From: readable\n"+rest); !errors.Is(err, Partial) || !slices.Contains(terms, "readable") {
			t.Errorf("%q: terms %q and error %v, expected the term \"readable\" and Partial", rest, terms, err)
		}
	}
}

const encodedMessage = "From: a\nTo: b\nContent-Transfer-Encoding: base64\n\nd2FscnVz\n"

func TestLeadingTextDoesNotHideTheFormat(t *testing.T) {
	pdf := string(extractiontest.BuildPDF(`wal\162us`)) + "\x00"
	expectTerms(t, fmt.Appendf(nil, "%-10d\n%s<?xml version='1.0'?><plist/>", len(encodedMessage), encodedMessage), Variant{}, "from a to b walrus")
	expectPhrases(t, []string{"Docket 7\n\n" + encodedMessage, "Docket 7\n" + pdf, "<b>Docket 7</b>" + pdf, "Docket 7" + strings.Repeat(" ", 900) + pdf}, "walrus", "docket 7")
	expectPhrase(t, strings.ReplaceAll("Docket 7\n"+encodedMessage, "\n", "\r"), Variant{}, "walrus")
	expectPhrases(t, []string{"\x00\x01" + pdf, "Docket 7\n" + strings.Replace(pdf, "\n", "\n%\x01\n", 1)}, "walrus")
	if !IsCandidate(&object.Descriptor{ContentType: contenttype.PDF, IsBinary: true}) {
		t.Error("a declared PDF file with IsBinary is not read")
	}
}

func TestTextThatQuotesAFormatKeepsItsWords(t *testing.T) {
	expectPhrases(t, []string{
		"A file starts with %PDF-1.4 and otter", "Example:\n%PDF-1.4\n1 0 obj\nand otter", "Example:\n" + string(extractiontest.BuildPDF("a")) + "and otter",
		"An example\n\nFrom: a\nTo: b\nMIME-Version: 1.0\nX-Note: and otter\n\ntext",
	}, "and otter")
}

func TestTextThatQuotesAPDFFileKeepsItsFormatAndLaterWords(t *testing.T) {
	pdf := string(extractiontest.BuildPDF("a"))
	expectPhrases(t, []string{
		"Example:\n" + pdf + "an otter ends with %%EOF",
		"Example:\n" + strings.Replace(pdf, "%%EOF", "an otter", 1),
		"Example:\n" + strings.Replace(pdf, "startxref", "%\x00\nstartxref", 1) + "an otter ends with %%EOF",
		"Example:\n" + pdf + "an otter\x00",
		"<html>an ot<b>ter</b><pre>%PDF-1.4\n1 0 obj\n</pre>",
		"<html><pre>" + pdf + "</pre>an ot<b>ter</b>",
	}, "an otter")
	binaryPDF := strings.Replace(pdf, "startxref", "%\x00\nstartxref", 1)
	if _, err := extractTerms(t, "Spool\n"+binaryPDF+"an otter\n"+binaryPDF); !errors.Is(err, Partial) {
		t.Errorf("two binary PDF files in one body gave the error %v, expected Partial", err)
	}
}

func TestUTF8HeaderTextMatchesUnderAnotherCharsetLabel(t *testing.T) {
	for _, field := range []string{
		"Content-Disposition: attachment; filename*=us-ascii''K%C3%BCndigung.txt", `Content-Disposition: attachment; filename="Kündigung.txt"`,
		`Content-Type: text/plain; charset=us-ascii; name="Kündigung.txt"`, "Subject: Kündigung.txt",
	} {
		for _, charset := range []string{"", "windows-1252"} {
			expectPhrase(t, "From: a\nTo: b\n"+field+"\nContent-Type: text/plain; charset=us-ascii\n\ntext", Variant{Charset: charset}, "kundigung txt")
		}
	}
}
