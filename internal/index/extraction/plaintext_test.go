package extraction

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/palisade-docs/quire/internal/index/analysis"
)

var termsByPlainText = map[string]string{
	`{"a":"K\u00fcndigung\ninvoice\t\u0434\u0430 \ud842\udfb7 \"b\"\nc"}`: "a kundigung invoice да 𠮷 b c",
	encodeUTF16(`["K\u00fcndigung"]`):                                     "kundigung",
	"[\"a\\nb\"]\r\n[\"c\\td\"]":                                          "a b c d",
	`["\ud800a\u0000b\udc00c"]`:                                           "a b c",
	`["[\"a\\nb\"]"]`:                                                     "a nb a b",
	`INFO message="a\nb"`:                                                 "info message a nb info message a b",
	`C:\new`:                                                              "c new c ew",
	`name=M\u00fcller Z\xFCrich`:                                          "name m u00fcller z xfcrich name muller zurich",
	`<x>Z&#252;rich R&amp;D &uuml;b</x>`:                                  "x z 252 rich r amp d uuml b x x zurich r d ub x",
	`a&b;c\d&copy=1;\u00`:                                                 "a b c d copy 1 u00",
	"Z\xfcrich;\x8akoda":                                                  "zurich skoda",
	"\x84sehr gro\xdf\x93 caf\xe9\xa0\xbb":                                "sehr gross cafe",
	strings.Repeat(" ", 5000) + "M\xfcller мир":                           "muller мир",
}

func TestPlainTextIsDecoded(t *testing.T) {
	for body, expected := range termsByPlainText {
		if actual := strings.Join(analysis.ListTerms(GetBufferedText([]byte(body), PlainVariant), ""), " "); actual != expected {
			t.Errorf("body %q: terms %q, expected %q", body, actual, expected)
		}
		expectTerms(t, []byte(buildMailWithAttachment("application/octet-stream", []byte(body))), Variant{}, "from a readable "+expected)
	}
}

func FuzzStreamedPlainTextEqualsBufferedText(f *testing.F) {
	for body := range termsByPlainText {
		f.Add([]byte(body))
		f.Add(bytes.Repeat([]byte(body), 9000/len(body)))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		openBody := func() io.Reader { return iotest.OneByteReader(bytes.NewReader(body)) }
		streamed, err := io.ReadAll(OpenPlainText(openBody(), body, PlainVariant, openBody))
		buffered := GetBufferedText(body, PlainVariant)
		if err != nil || !slices.Equal(analysis.ListTerms(streamed, ""), analysis.ListTerms(buffered, "")) {
			t.Errorf("streamed text %q and error %v, expected the terms of %q", streamed, err, buffered)
		}
	})
}
