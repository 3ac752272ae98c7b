package textquery

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"pgregory.net/rapid"

	"github.com/palisade-docs/quire/internal/index/analysis"
)

const separatingBoundary, joiningBoundary = string(analysis.SeparatingBoundary), string(analysis.JoiningBoundary)

// listReadings returns text under every combination of its boundaries.
func listReadings(text string) []string {
	before, after, isFound := strings.Cut(strings.ReplaceAll(text, joiningBoundary, separatingBoundary), separatingBoundary)
	if !isFound {
		return []string{text}
	}
	var readings []string
	for _, rest := range listReadings(after) {
		readings = append(readings, before+rest, before+" "+rest)
	}
	return readings
}

// generateFragments returns words of up to maxFragmentCount fragments. Their few letters make near misses likely.
func generateFragments(random *rand.Rand, wordCount, maxFragmentCount int) string {
	var text strings.Builder
	for range wordCount {
		for index := range 1 + random.IntN(maxFragmentCount) {
			if index > 0 {
				text.WriteString([]string{separatingBoundary, joiningBoundary}[random.IntN(2)])
			}
			text.WriteString([]string{"a", "a", "b", "aa", "é"}[random.IntN(5)])
		}
		text.WriteByte(' ')
	}
	return text.String()
}

func TestPhraseMatchesExactlyTheReadingsOfItsBoundaries(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		var c corpus
		var readings []string
		scope := bitmapScope{Documents: roaring.New()}
		for index := range uint32(6) {
			text := generateFragments(random, 2, 5)
			c.addBody([]byte(text))
			scope.Documents.Add(index + 1)
			readings = append(readings, " "+strings.Join(listReadings(text), "| "))
		}
		segments := c.buildSegments(t, random, nil)
		for range 20 {
			words := strings.Split(readings[random.IntN(len(readings))], "|")
			words = strings.Fields(words[random.IntN(len(words))])
			words = words[random.IntN(len(words)):]
			phrase := strings.Join(words[:1+random.IntN(len(words))], " ")
			scores := searchPartitions(t, parseQuery(t, `"`+phrase+`"`), segments, scope)
			for index, text := range readings {
				if _, isMatch := scores[uint32(index)+1]; isMatch != strings.Contains(text, " "+phrase+" ") {
					t.Fatalf("the match of %q in %q is %t", phrase, c.bodies[index], isMatch)
				}
			}
		}
	})
}

func TestJoinedTermsScoreLikeBruteForce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		var c, queries corpus
		for range 1 + random.IntN(20) {
			text := generateFragments(random, random.IntN(12), 1+random.IntN(9))
			c.addBody([]byte(text))
			queries.addBody([]byte(strings.NewReplacer(separatingBoundary, " ", joiningBoundary, "").Replace(text)))
		}
		scope := c.generateScope(random)
		segments, otherSegments := c.buildSegments(t, random, nil), c.buildSegments(t, random, scope.Documents)
		for range 10 {
			c.checkQuery(t, queries.generateQuery(random, random.IntN(2)), scope, segments, otherSegments)
		}
	})
}

func TestPhraseMatchesAfterManyPartialMatches(t *testing.T) {
	var c corpus
	c.addBody([]byte(strings.Repeat("a ", 2*maxCoveredCount) + "a b" + strings.Repeat(joiningBoundary+"a", 100)))
	scope := bitmapScope{Documents: roaring.BitmapOf(1)}
	segments := c.buildSegments(t, rand.New(rand.NewPCG(1, 1)), nil)
	if hitCount := c.checkQuery(t, `"a b`+strings.Repeat("a", 100)+`"`, scope, segments, segments); hitCount != 1 {
		t.Errorf("the phrase has %d hits, expected 1", hitCount)
	}
}

func TestBoundaryOnlySeparatesTheWordsOfNamesAndQueries(t *testing.T) {
	name := "a" + joiningBoundary + "b"
	if found := parseQuery(t, `ab OR "a b"`).NewNameMatcher().FindClauses([]byte(name)); found != 0b10 {
		t.Errorf("the name has the clauses %b, expected only the second", found)
	}
	if !parseQuery(t, name).MatchBody([]byte("a b"), "") {
		t.Errorf("query %q does not match its fragments", name)
	}
}
