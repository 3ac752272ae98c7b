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
	`["[\"a\\nb\"]"]`:                                                     "a nb | a b",
	`INFO message="a\nb"`:                                                 "info message a nb | info message a b",
	`C:\new`:                                                              "c new | c ew",
	`name=M\u00fcller Z\xFCrich`:                                          "name m u00fcller z xfcrich | name muller zurich",
	`<x>Z&#252;rich R&amp;D &uuml;b</x>`:                                  "x z 252 rich r amp d uuml b x | x zurich r d ub x",
	`a&b;c\d&copy=1;\u00`:                                                 "a b c d copy 1 u00",
	"Z\xfcrich;\x8akoda":                                                  "zurich skoda",
	"\x84sehr gro\xdf\x93 caf\xe9\xa0\xbb":                                "sehr gross cafe",
	strings.Repeat(" ", 5000) + "M\xfcller мир":                           "muller мир",

	`K&amp;uuml;r &amp;amp;#252;b`: "k amp uuml r amp amp 252 b | kur ub",
	`K\xC3\xBCr K\\xc3\\xbcr`:      "k xc3 xbcr k xc3 xbcr | kur kur",
	`K\303\274r \399`:              "k 303 274r 399 | kur 399",
	`K%C3%BCr%20a K=C3=BCr`:        "k c3 bcr 20a k c3 bcr | kur a kur",
	`a=FC b=41 5%C3`:               "a fc b 41 5 c3",

	"BEGIN:VCALENDAR\r\nA:fore\r\n cast K\xc3\n\t\xbcr=41\r\nB:c": "begin vcalendar a forecast kur 41 b c",
	encodeUTF16("BEGIN:VCARD\r\nA:fore\r\n cast"):                 "begin vcard a forecast",
	"BEGIN:VCARD\nVERSION:2.1\nA:b\n c":                           "begin vcard version 2 1 a b c",
	"begin:vcard\nA;quoted-printable:=4B=C3=\r\n=BCr\nB:=41":      "begin vcard a quoted printable kur b 41",
}

func TestPlainTextIsDecoded(t *testing.T) {
	for body, expected := range termsByPlainText {
		if actual := formatTerms(GetBufferedText([]byte(body), PlainVariant)); actual != expected {
			t.Errorf("body %q: terms %q, expected %q", body, actual, expected)
		}
		expectTerms(t, []byte(buildMailWithAttachment("application/octet-stream", []byte(body))), Variant{}, "from a readable | "+expected)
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
