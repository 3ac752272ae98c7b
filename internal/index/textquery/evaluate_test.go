package textquery

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/index/analysis"
	"github.com/palisade-docs/quire/internal/index/segment"
)

type failer interface{ Fatalf(string, ...any) }

func requireNoError(t failer, err error) {
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

func parseQuery(t failer, text string) *Query {
	query, err := Parse(text)
	if err != nil {
		t.Fatalf("Parse(%q): %v", text, err)
	}
	return query
}

// corpus holds document i+1 at index i.
type corpus struct {
	bodies [][]byte
	terms  [][]string
}

func (c *corpus) addBody(body []byte) {
	c.bodies, c.terms = append(c.bodies, body), append(c.terms, analysis.ListTerms(body, ""))
}

// buildSegments divides the corpus at random, and merges random segments into memory or files. The
// merges drop the documents outside keep.
func (c *corpus) buildSegments(t failer, random *rand.Rand, keep *roaring.Bitmap) (segments []*segment.Segment) {
	writer, fs, meanCount := segment.NewWriter(), vfs.NewMem(), 1+len(c.bodies)>>random.IntN(5)
	writer.SetSpill(fs, "")
	for index, body := range c.bodies {
		writer.AddBytes(uint32(index)+1, body, "")
		if random.IntN(meanCount) > 0 && index < len(c.bodies)-1 {
			continue
		}
		s, err := writer.Finish()
		requireNoError(t, err)
		segments = append(segments, s)
		if random.IntN(3) == 0 {
			random.Shuffle(len(segments), reflect.Swapper(segments))
			start := max(0, len(segments)-1-random.IntN(3))
			output := segment.MergeOutput{FS: fs, Path: []string{"", fmt.Sprint(index)}[random.IntN(2)]}
			s, err = segment.Merge(context.Background(), segments[start:], keep, output)
			requireNoError(t, err)
			segments = append(segments[:start], s)
		}
	}
	return segments
}

// computeScores applies the textbook BM25 formula to the objects in scope.
func (c *corpus) computeScores(query *Query, scope bitmapScope) map[uint32]float64 {
	var objectCount, tokenCount float64
	objectFrequencies, frequencies := make([]float64, len(query.scoringClauses)), map[uint32][]float64{}
	for _, id := range scope.Documents.ToArray() {
		terms, keyCount, counts := c.terms[id-1], float64(1+scope.ExtraCounts[id]), make([]float64, len(objectFrequencies))
		objectCount += keyCount
		tokenCount += keyCount * float64(len(terms))
		for clauseIndex, clause := range query.scoringClauses {
			counts[clauseIndex] = float64(clause.countOccurrences(terms))
			objectFrequencies[clauseIndex] += keyCount * min(1, counts[clauseIndex])
		}
		if query.MatchTerms(terms) {
			frequencies[id] = counts
		}
	}
	scores := map[uint32]float64{}
	for id, counts := range frequencies {
		scores[id] = 0
		for clauseIndex, count := range counts {
			if count > 0 {
				idf := math.Log(1 + (objectCount-objectFrequencies[clauseIndex]+0.5)/(objectFrequencies[clauseIndex]+0.5))
				scores[id] += idf * count * 2.2 / (count + 1.2*(0.25+0.75*float64(len(c.terms[id-1]))/(tokenCount/objectCount)))
			}
		}
	}
	return scores
}

// searchPartitions evaluates the query once per scope and scores with the summed statistics.
func searchPartitions(t failer, query *Query, segments []*segment.Segment, scopes ...bitmapScope) map[uint32]float64 {
	var total Statistics
	var results []*Matches
	for _, scope := range scopes {
		matches, err := query.evaluateBitmap(context.Background(), segments, scope)
		requireNoError(t, err)
		total.Add(matches.Statistics)
		results = append(results, matches)
	}
	scores := map[uint32]float64{}
	for _, matches := range results {
		var visited []uint32
		matches.VisitScores(total, func(id uint32, score float64) { scores[id], visited = score, append(visited, id) })
		if slices.Sort(visited); uint64(len(visited)) != matches.Count || len(slices.Compact(visited)) != len(visited) {
			t.Fatalf("VisitScores visited %v, expected %d distinct documents", visited, matches.Count)
		}
	}
	return scores
}

// checkQuery compares one layout with brute force, and the other, in two partitions, bit for bit.
func (c *corpus) checkQuery(t failer, text string, scope bitmapScope, segments, otherSegments []*segment.Segment) int {
	query := parseQuery(t, text)
	actual, expected := searchPartitions(t, query, segments, scope), c.computeScores(query, scope)
	if !maps.EqualFunc(actual, expected, func(a, b float64) bool { return math.Abs(a-b) <= 1e-9*b }) {
		t.Fatalf("query %q: %d scores differ from the %d of brute force", text, len(actual), len(expected))
	}
	lower := scope.Documents.Clone()
	lower.RemoveRange(uint64(len(c.bodies)/3), math.MaxUint32)
	partitions := []bitmapScope{{lower, scope.ExtraCounts}, {roaring.AndNot(scope.Documents, lower), scope.ExtraCounts}}
	if !maps.Equal(searchPartitions(t, query, otherSegments, partitions...), actual) {
		t.Fatalf("query %q: the scores depend on segments or partitions", text)
	}
	return len(actual)
}

// generateQuery takes its words and phrases from the corpus.
func (c *corpus) generateQuery(random *rand.Rand, depth int) string {
	if kind := random.IntN(5); depth > 0 && kind > 0 {
		left, right := c.generateQuery(random, depth-1), c.generateQuery(random, depth-1)
		return []string{left + " " + right, "(" + left + " OR " + right + ")", "(" + left + " AND " + right + ")", "NOT " + left}[kind-1]
	}
	terms := c.terms[random.IntN(len(c.terms))]
	if len(terms) == 0 {
		return "absent"
	}
	terms = terms[random.IntN(len(terms)):]
	phrase := []rune(strings.ReplaceAll(strings.Join(terms[:min(len(terms), max(1, random.IntN(6)-1))], " "), `"`, ""))
	suffix := ""
	if random.IntN(4) == 0 {
		phrase, suffix = phrase[:max(1, len(phrase)-random.IntN(3))], "*"
	}
	if len(analysis.ListTerms([]byte(string(phrase)), "")) == 0 {
		return "absent"
	}
	return `"` + string(phrase) + `"` + suffix
}

func (c *corpus) generateScope(random *rand.Rand) bitmapScope {
	scope := bitmapScope{Documents: roaring.New(), ExtraCounts: map[uint32]uint32{}}
	percent, hasCopies := []int{1, 30, 90, 100, 100}[random.IntN(5)], random.IntN(3) == 0
	for id := uint32(1); int(id) <= len(c.bodies); id++ {
		if random.IntN(100) < percent {
			scope.Documents.Add(id)
			if hasCopies && random.IntN(20) == 0 {
				scope.ExtraCounts[id] = 1 + random.Uint32N(3)
			}
		}
	}
	return scope
}

func TestEvaluateEqualsBruteForce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		var c corpus
		for range 1 + random.IntN(2<<random.IntN(11)) {
			var body []byte
			for range random.IntN(1 << random.IntN(8)) {
				number := random.IntN(1 << random.IntN(9))
				body = fmt.Appendf(body, "%s%o ", []string{"w", "Wö", "東"}[number%3], number)
			}
			c.addBody(body)
		}
		scope := c.generateScope(random)
		segments, otherSegments := c.buildSegments(t, random, nil), c.buildSegments(t, random, scope.Documents)
		for range 20 {
			c.checkQuery(t, c.generateQuery(random, random.IntN(4)), scope, segments, otherSegments)
		}
	})
}

// TestRealTextEqualsBruteForce runs if QUIRE_TEXT_CORPUS names a directory of text files.
func TestRealTextEqualsBruteForce(t *testing.T) {
	directory := os.Getenv("QUIRE_TEXT_CORPUS")
	if directory == "" {
		t.Skip("QUIRE_TEXT_CORPUS is not set")
	}
	var c corpus
	requireNoError(t, filepath.WalkDir(directory, func(path string, entry os.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		body, err := os.ReadFile(path)
		c.addBody(body)
		return err
	}))
	random, matchCount := rand.New(rand.NewPCG(1, 2)), 0
	segments, otherSegments := c.buildSegments(t, random, nil), c.buildSegments(t, random, nil)
	const queryCount = 200
	for range queryCount {
		matchCount += c.checkQuery(t, c.generateQuery(random, random.IntN(3)), c.generateScope(random), segments, otherSegments)
	}
	t.Logf("%d documents, %d queries, %d matches", len(c.bodies), queryCount, matchCount)
}

func buildNumberedSegment(t failer) ([]*segment.Segment, bitmapScope) {
	writer := segment.NewWriter()
	for id := uint32(1); id <= 1000; id++ {
		writer.AddBytes(id, fmt.Appendf(nil, "a a a n%d", id), "")
	}
	s, err := writer.Finish()
	requireNoError(t, err)
	return []*segment.Segment{s}, bitmapScope{Documents: s.GetDocuments()}
}

// expiringContext reports an exceeded deadline from the second call of Err.
type expiringContext struct {
	context.Context
	checkCount int
}

func (c *expiringContext) Err() error {
	if c.checkCount++; c.checkCount > 1 {
		return context.DeadlineExceeded
	}
	return nil
}

func TestEvaluateStopsAtTheDeadline(t *testing.T) {
	segments, scope := buildNumberedSegment(t)
	for _, text := range []string{"n* ", `"a n"* `, `"a a" `, "a "} {
		query, ctx := parseQuery(t, strings.Repeat(text, MaxClauses)), &expiringContext{Context: t.Context()}
		if _, err := query.evaluateBitmap(ctx, segments, scope); !errors.Is(err, context.DeadlineExceeded) || ctx.checkCount != 2 {
			t.Errorf("query %q: error %v after %d checks, expected context.DeadlineExceeded after 2", text, err, ctx.checkCount)
		}
		if matchCount := len(searchPartitions(t, query, segments, scope)); matchCount != 1000 {
			t.Errorf("query %q has %d matches after a refusal, expected 1000", text, matchCount)
		}
	}
}

func TestEvaluateRefusesPartialAnswers(t *testing.T) {
	segments, scope := buildNumberedSegment(t)
	query := parseQuery(t, "NOT a")
	if _, err := query.evaluateBitmap(t.Context(), segments, bitmapScope{Documents: roaring.BitmapOf(1, 1001)}); !errcode.Has(err, errcode.IndexUnavailable) {
		t.Errorf("document in no segment: error %v, expected index_unavailable", err)
	}
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := query.evaluateBitmap(canceled, segments, scope); !errors.Is(err, context.Canceled) {
		t.Errorf("error %v, expected context.Canceled", err)
	}
	fs := vfs.NewMem()
	requireNoError(t, segments[0].WriteFile(fs, "segment"))
	file, err := fs.OpenReadWrite("segment", vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	_, err = file.WriteAt([]byte("damage"), 3100)
	requireNoError(t, errors.Join(err, file.Close()))
	damaged, err := segment.Open(fs, "segment")
	requireNoError(t, err)
	defer damaged.Release()
	if _, err := query.evaluateBitmap(t.Context(), []*segment.Segment{damaged}, scope); !errors.Is(err, segment.ErrCorrupt) {
		t.Errorf("error %v, expected ErrCorrupt", err)
	}
}
