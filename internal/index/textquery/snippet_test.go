package textquery

import (
	"bytes"
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"
)

// markSnippet checks the snippet's invariants and returns its text with brackets around highlights.
func markSnippet(t *testing.T, snippet Snippet) string {
	marked, offset := "", 0
	for _, highlight := range snippet.Highlights {
		if highlight[0] < offset || highlight[0] >= highlight[1] || highlight[1] > len(snippet.Text) {
			t.Fatalf("invalid highlights %v in %q", snippet.Highlights, snippet.Text)
		}
		marked += snippet.Text[offset:highlight[0]] + "[" + snippet.Text[highlight[0]:highlight[1]] + "]"
		offset = highlight[1]
	}
	marked += snippet.Text[offset:]
	if !utf8.ValidString(marked) || strings.ContainsFunc(marked, unicode.IsControl) || len(snippet.Text) > snippetBytes {
		t.Fatalf("invalid snippet %q", marked)
	}
	return marked
}

func TestBuildSnippet(t *testing.T) {
	filler := strings.Repeat("0123456789abcdef0123456789abcdef0123456789 ", 10)
	for _, test := range []struct{ query, body, expected string }{
		{"strasse NOT die", "\n Die\x00\r\nStraße\ufffd.", "Die [Straße]\ufffd."},
		{"zurich", "in Z\xfcrich\r\n", "in [Zürich]"},
		{`"a b" "b c" d*`, "a\n b c, delta a", "[a b c], [delta] a"},
		{"東 京", "この東京都", "この[東京]都"},
		{"b", "\xff\xfea\x00 \x00B\x00", "a [B]"},
		{"NOT x", "one two", "one two"},
		{"m2", "m 2\n\u115f\nm2\n\u115f\n", "m 2 [m2]"},
		{"pure", "pure H\ufdd12\ufdd1O per m\ufdd02", "[pure] H2O per m 2"},
		{`"h 2o per m2"`, "pure H\ufdd12\ufdd1O per m\ufdd02", "pure [H 2O per m2]"},
		{"x", "", ""},
		{"x y", "x " + filler + "y x", filler[:43] + "[y] [x]"},
		{"x", strings.Repeat(filler, 400) + "x", filler[:43] + "[x]"},
		{"x", strings.Repeat(filler, 3000) + "x", filler[:5*43-1]},
	} {
		body := strings.NewReader(test.body)
		snippet, err := parseQuery(t, test.query).BuildSnippet(body, "text/plain")
		requireNoError(t, err)
		if actual := markSnippet(t, snippet); actual != test.expected {
			t.Errorf("query %q: snippet %q, expected %q", test.query, actual, test.expected)
		}
		if readBytes := len(test.body) - body.Len(); readBytes > MaxSnippetScanBytes {
			t.Errorf("query %q: read %d bytes", test.query, readBytes)
		}
	}
}

func FuzzBuildSnippet(f *testing.F) {
	f.Add("a* 東京", []byte(exampleBody))
	f.Add("z", []byte(strings.Repeat("я", 200)+" z "+strings.Repeat("я", 200)))
	f.Fuzz(func(t *testing.T, text string, body []byte) {
		if query, err := Parse(text); err == nil {
			snippet, err := query.BuildSnippet(bytes.NewReader(body), "")
			requireNoError(t, err)
			markSnippet(t, snippet)
		}
	})
}
