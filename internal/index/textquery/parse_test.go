package textquery

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/palisade-docs/quire/internal/base/errcode"
)

const exampleBody = "The quick brown fox and an e-mail: Straße, Müller, Привет. 東京都のファイルシステム"

func TestMatchBody(t *testing.T) {
	for text, isExpected := range map[string]bool{
		"QUICK": true, "quic": false, "quic*": true, "quick fox": true, "quick & fox": true, "quick dog": false,
		"dog OR fox": true, "dog or fox": false, "fox OR dog cat": true, "(fox OR dog) cat": false,
		"NOT dog": true, "fox NOT quick": false, "NOT NOT fox": true, "NOT fox OR quick": true, `"AND"`: true,
		`"quick brown"`: true, `"brown quick"`: false, `"quick bro"*`: true, "e-mail": true, "mail-e": false, "e-ma*": true,
		"STRASSE": true, "mu\u0308ller": true, "muller": true, "mueller": false, "привет": true,
		"東京": true, "京東": false, "ファイル": true, "東京\u3000システム": true,
	} {
		if parseQuery(t, text).MatchBody([]byte(exampleBody), "") != isExpected {
			t.Errorf("query %q: expected %v", text, isExpected)
		}
	}
}

func TestParseReportsPosition(t *testing.T) {
	for text, position := range map[string]string{
		"": "0", "--": "2", "a AND": "5", "OR a": "0", "a OR OR b": "5", "a (b": "2", "a) b": "1", "()": "1",
		`a "b`: "2", `""`: "0", "*": "0", "ab*c": "2", "a**": "2", "NOT": "3", "a \xff": "2",
	} {
		_, err := Parse(text)
		if !errcode.Has(err, errcode.InvalidArgument) || !strings.Contains(err.Error(), "position "+position+":") {
			t.Errorf("Parse(%q): error %v, expected invalid_argument at position %s", text, err, position)
		}
	}
}

func TestParseLimits(t *testing.T) {
	for name, generate := range map[string]func(excess int) string{
		"length":  func(excess int) string { return strings.Repeat("a", MaxQueryBytes+excess) },
		"clauses": func(excess int) string { return strings.Repeat("a ", MaxClauses+excess) },
		"terms":   func(excess int) string { return strings.Repeat("東", MaxClauseTerms+excess) },
		"NOT":     func(excess int) string { return strings.Repeat("NOT ", MaxDepth+excess) + "a" },
		"parentheses": func(excess int) string {
			return strings.Repeat("(", MaxDepth+excess) + "a" + strings.Repeat(")", MaxDepth+excess)
		},
	} {
		parseQuery(t, generate(0))
		if _, err := Parse(generate(1)); !errcode.Has(err, errcode.TooLarge) {
			t.Errorf("%s: error %v, expected too_large", name, err)
		}
	}
}

func FuzzParse(f *testing.F) {
	var c corpus
	for _, body := range []string{exampleBody, "", "a b a b", "ab b c"} {
		c.addBody([]byte(body))
	}
	segments := c.buildSegments(f, rand.New(rand.NewPCG(1, 2)), nil)
	f.Add(`(a OR "quick brown") AND NOT 東京 e-ma*`)
	f.Add(`"a b"* NOT (c`)
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := Parse(text); err == nil {
			c.checkQuery(t, text, bitmapScope{Documents: roaring.BitmapOf(1, 2, 3, 4)}, segments, segments)
		} else if !errcode.Has(err, errcode.InvalidArgument) && !errcode.Has(err, errcode.TooLarge) {
			t.Fatalf("Parse(%q): unexpected error %v", text, err)
		}
	})
}

func TestQueriesMatchAsTyped(t *testing.T) {
	for _, test := range []struct{ query, matchingBody, otherBody string }{
		{`“third quarter”`, "the third quarter", "quarter third"},
		{`„third quarter“`, "the third quarter", "quarter third"},
		{`budget -draft`, "budget", "budget draft"},
		{`budget -"first draft"`, "budget draft", "budget first draft"},
		{`budget - draft --force`, "budget draft force", "budget"},
		{`5" disk`, `a 5" disk`, "a 3 disk"},
		{`5"x7" or 8" print`, `print 8" or 5"x7"`, "print"},
		{`Muller`, "Müller", "Miller"},
		{`10042`, "10042,77001,950", "100420"},
		{`3.14`, "is 3.14", "14.3"},
	} {
		parsed, err := Parse(test.query)
		if err != nil || !parsed.MatchBody([]byte(test.matchingBody), "") || parsed.MatchBody([]byte(test.otherBody), "") {
			t.Errorf("query %s: expected a match of %q and none of %q; error %v", test.query, test.matchingBody, test.otherBody, err)
		}
	}
}

func TestFiltersAreRefusedWithAnEquivalentPhrase(t *testing.T) {
	for text, phrase := range map[string]string{
		"budget owner:ann": `"owner:ann"`, "budget -type:text/plain": `"type:text/plain"`, "(size:>5)": `"size:>5"`, "path:/a": `"path:/a"`,
		`owner:"Ann Lee"`: `"owner:"`, "name:*.go": `"name:"`, "meta.owner:(a OR b)": `"meta.owner:"`,
	} {
		if _, err := Parse(text); !errcode.Has(err, errcode.InvalidArgument) || !strings.HasSuffix(err.Error(), phrase) {
			t.Errorf("Parse(%q): error %v, expected invalid_argument that ends with %s", text, err, phrase)
		}
		if !parseQuery(t, phrase).MatchBody([]byte(text), "") {
			t.Errorf("query %s does not match %q", phrase, text)
		}
	}
	for _, text := range []string{"12:30", "Re: budget", "https://example.com/a:b", "std::sort", `C:\Users`, "(note:)", "2024-03-15T10:00"} {
		if !parseQuery(t, text).MatchBody([]byte(text), "") {
			t.Errorf("query %q does not match itself", text)
		}
	}
}
