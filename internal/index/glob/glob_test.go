package glob

import (
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"pgregory.net/rapid"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

type reporter interface {
	Fatalf(format string, arguments ...any)
}

// checkKey compares the Matcher, the range and the requirements with Pattern.Match.
func checkKey(t reporter, text string, pattern *Pattern, matcher *Matcher, key string) bool {
	expected := pattern.Match(key)
	nameStart := strings.LastIndexByte(key, '/') + 1
	if actual := matcher.SetDirectory([]byte(key[:nameStart])) && matcher.MatchName([]byte(key[nameStart:])); actual != expected {
		t.Fatalf("pattern %q, key %q: Matcher returned %v; expected %v", text, key, actual, expected)
	}
	if !expected {
		return false
	}
	if !pattern.GetRange().Contains(key) {
		t.Fatalf("pattern %q matches %q outside its range %s", text, key, pattern.GetRange())
	}
	for _, requirement := range pattern.GetRequirements() {
		if !slices.ContainsFunc(requirement, func(literal []byte) bool { return strings.Contains(key, string(literal)) }) {
			t.Fatalf("pattern %q matches %q, which has none of %q", text, key, requirement)
		}
	}
	return true
}

func TestSyntax(t *testing.T) {
	for _, test := range []struct{ pattern, matching, other string }{
		{"a/b.txt", "a/b.txt", "a/b.txt2 a/bxtxt a/b A/b.txt"},
		{"a/*", "a/ a/b a/.x a/\n", "a a/b/c"},
		{"a/**", "a/ a/b a/b/c a/\n/", "a ab"},
		{"a/**/b*.x", "a/b.x a/c/d/b1.x a//b.x", "a/cb.x a/b/c.x ab.x"},
		{"**/*.pdf", "x.pdf a/b/.pdf", "x.pdf/y x.pdfs"},
		{"a**/b", "a/b ax/y/b", "ab"},
		{"**/**/a", "a x/a", "xa"},
		{"?", "a é 日", "/ ab"},
		{"[a-cя]", "b я", "d ю"},
		{"[Aa]x[Kk]", "Axk axK", "bxk aXk ax\u212a"},
		{"[!a]", "b 日", "a /"},
		{"[^a]", "b", "a /"},
		{"[+-9]", ". 0", "/"},
		{`[\]a-]`, "] a -", "b"},
		{"*.{jpg,{p,}ng}", "a.jpg a.png a.ng", "a.gif a."},
		{"a{,/b}", "a a/b", "a/"},
		{"{**/x,y}", "x a/x y", "a/y ax"},
		{"{docs/,src/}**/*.md", "docs/a.md docs/x/a.md src/a.md", "a.md docsa.md"},
		{"{docs/**,src}/*.md", "docs/a.md docs/x/a.md src/a.md", "src/x/a.md"},
		{"a/**{/b,c}", "a/b a/x/b a/xc", "a/xb"},
		{"{a/,b}{,c}{**/,x}d,}", "a/d,} b/d,} a/cy/d,}", "bd,} a/cd,}"},
		{"{*,a/**}{*,/b}", "x a/b", "x/y"},
		{`\*\{a,b}]`, "*{a,b}]", "x{a,b}]"},
	} {
		pattern, err := Compile(test.pattern)
		if err != nil {
			t.Fatal(err)
		}
		matcher := pattern.NewMatcher()
		for keys, expected := range map[string]bool{test.matching: true, test.other: false} {
			for key := range strings.SplitSeq(keys, " ") {
				if actual := checkKey(t, test.pattern, pattern, matcher, key); actual != expected {
					t.Errorf("pattern %q, key %q: match is %v; expected %v", test.pattern, key, actual, expected)
				}
			}
		}
	}
}

func TestInvalidPatterns(t *testing.T) {
	for code, patterns := range map[errcode.Code][]string{
		errcode.InvalidArgument: {"", `a\`, "[a", "[]", "[!]", "[/]", "[b-a]", `[a-\`, "{a,b", "{a,{b}", "\xff"},
		errcode.TooLarge:        {strings.Repeat("a", MaxPatternBytes+1), strings.Repeat("{", MaxBraceDepth+1), strings.Repeat("{a,b/}", 40) + "**/c"},
	} {
		for _, text := range patterns {
			if _, err := Compile(text); !errcode.Has(err, code) {
				t.Errorf("Compile(%.40q) returned %v; expected %s", text, err, code)
			}
		}
	}
}

func TestLargestPatternsCompile(t *testing.T) {
	for _, element := range []string{"?", "*a", "**/", "{,}", "{a,aa}", "[!a]", "é"} {
		text := strings.Repeat(element, MaxPatternBytes/len(element))
		pattern, err := Compile(text)
		if err != nil {
			t.Fatalf("pattern of repeated %q: %v", element, err)
		}
		checkKey(t, element, pattern, pattern.NewMatcher(), strings.Repeat("a", keyspace.MaxKeyBytes))
	}
}

func TestMatcherFallsBackPastStateLimit(t *testing.T) {
	text := "*a" + strings.Repeat("?", 30)
	pattern, _ := Compile(text)
	matcher := pattern.NewMatcher()
	keys := rapid.StringMatching("[ab]{60}")
	for seed := range 2000 {
		checkKey(t, text, pattern, matcher, keys.Example(seed))
	}
	if matcher.stateBytes < maxStateBytes || matcher.stateBytes > 2*maxStateBytes {
		t.Fatalf("the DFA has %d bytes; expected it to stop at %d", matcher.stateBytes, maxStateBytes)
	}
}

func TestMatcherEqualsReference(t *testing.T) {
	elements := rapid.SampledFrom([]string{"a", "b", "é", "/", "*", "**", "**/", "?", "[!a]", "[a-é]", "[Aa]", "{a,b/}", "{,é*}", "{a,A}"})
	rapid.Check(t, func(t *rapid.T) {
		text := strings.Join(rapid.SliceOfN(elements, 1, 6).Draw(t, "elements"), "")
		pattern, err := Compile(text)
		if err != nil {
			t.Fatal(err)
		}
		matcher := pattern.NewMatcher()
		for _, key := range rapid.SliceOfN(rapid.StringMatching("[aAbé/\n]{1,6}"), 50, 50).Draw(t, "keys") {
			checkKey(t, text, pattern, matcher, key)
		}
	})
}

func TestBracesEqualTheUnionOfTheirAlternatives(t *testing.T) {
	alternative := rapid.SampledFrom([]string{"", "a", "/", "a/", "/a", "**", "**/", "/**", "a/**", "**/a"})
	rapid.Check(t, func(t *rapid.T) {
		text, expansions := "", []string{""}
		for _, group := range rapid.SliceOfN(rapid.SliceOfN(alternative, 1, 2), 1, 4).Draw(t, "groups") {
			if len(group) == 1 && !strings.HasSuffix(text, "*") {
				text += group[0]
			} else {
				text += "{" + strings.Join(group, ",") + "}"
			}
			var extended []string
			for _, prefix := range expansions {
				for _, suffix := range group {
					extended = append(extended, prefix+suffix)
				}
			}
			expansions = extended
		}
		if slices.ContainsFunc(expansions, func(expansion string) bool { return strings.Contains(expansion, "***") }) {
			return
		}
		pattern, err := Compile(text + "b")
		if err != nil {
			t.Fatal(err)
		}
		for _, key := range rapid.SliceOfN(rapid.StringMatching("[a/]{0,4}b"), 20, 20).Draw(t, "keys") {
			expected := slices.ContainsFunc(expansions, func(expansion string) bool {
				expanded, _ := Compile(expansion + "b")
				return expanded.Match(key)
			})
			if actual := checkKey(t, text, pattern, pattern.NewMatcher(), key); actual != expected {
				t.Fatalf("pattern %q, key %q: match is %v; expected %v", text+"b", key, actual, expected)
			}
		}
	})
}

func FuzzCompile(f *testing.F) {
	f.Add("a/**/b*.{x,[!y]?}", "a/c/b.x")
	f.Add("{a/,[,}]}**{/b,\\}}", "a/b")
	f.Add(`\[[α-ω]`, "[β")
	f.Fuzz(func(t *testing.T, text, key string) {
		if keyspace.ValidateKey(key) != nil {
			return
		}
		if exact, err := Compile(escapeLiteral(key)); err != nil || !exact.Match(key) || exact.Match(text) != (text == key) && utf8.ValidString(text) {
			t.Fatalf("escaped key %q does not match exactly itself: %v", key, err)
		}
		pattern, err := Compile(text)
		if err == nil {
			checkKey(t, text, pattern, pattern.NewMatcher(), key)
		} else if !errcode.Has(err, errcode.InvalidArgument) && !errcode.Has(err, errcode.TooLarge) {
			t.Fatalf("Compile(%q) returned %v", text, err)
		}
	})
}

// escapeLiteral returns the pattern that matches only literal, also inside braces.
func escapeLiteral(literal string) string {
	var escaped strings.Builder
	for index := range len(literal) {
		if strings.IndexByte(`*?[]{},\`, literal[index]) >= 0 {
			escaped.WriteByte('\\')
		}
		escaped.WriteByte(literal[index])
	}
	return escaped.String()
}
