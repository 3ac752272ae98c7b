package query

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/index/analysis"
	"github.com/palisade-docs/quire/internal/index/bindings"
	"github.com/palisade-docs/quire/internal/index/generation"
	"github.com/palisade-docs/quire/internal/index/glob"
	"github.com/palisade-docs/quire/internal/index/paging/pagingtest"
	"github.com/palisade-docs/quire/internal/index/query/querypb"
	"github.com/palisade-docs/quire/internal/index/segment"
)

// referenceWords have common prefixes around the length that a name index stores.
var referenceWords = []string{"a", "re", "red", "RED", "repor", "report", "reports", "reporter", "Répôrt", "straße", "東京", "αβγδ", "x1"}

// referenceObject has the terms of its name and body in the form of joinTerms.
type referenceObject struct {
	bindings.Binding
	nameTerms, bodyTerms string
}

func joinTerms(text string) string {
	return " " + strings.Join(analysis.ListTerms([]byte(text), ""), " ") + " "
}

func drawWords(random *rand.Rand, count int, separator string) string {
	words := make([]string, count)
	for index := range words {
		words[index] = drawElement(random, referenceWords...)
	}
	return strings.Join(words, separator)
}

// referenceQuery is a text query that is evaluated without any index.
type referenceQuery struct {
	format string
	// The first scoringCount clauses are not negated.
	scoringCount int
	matchClauses func(a, b, c bool) bool
	// substrings has, for each clause, what a result of joinTerms contains at each occurrence.
	substrings [3]string
}

func drawReferenceQuery(random *rand.Rand) (text string, query referenceQuery) {
	query = drawElement(random,
		referenceQuery{format: "%[1]s", scoringCount: 1, matchClauses: func(a, _, _ bool) bool { return a }},
		referenceQuery{format: "%[1]s %[2]s", scoringCount: 2, matchClauses: func(a, b, _ bool) bool { return a && b }},
		referenceQuery{format: "%[1]s AND NOT %[2]s", scoringCount: 1, matchClauses: func(a, b, _ bool) bool { return a && !b }},
		referenceQuery{format: "NOT %[1]s", matchClauses: func(a, _, _ bool) bool { return !a }},
		referenceQuery{format: "%s OR NOT (%s AND %s)", scoringCount: 1, matchClauses: func(a, b, c bool) bool { return a || !b || !c }},
		referenceQuery{format: "(%s OR %s) AND %s", scoringCount: 3, matchClauses: func(a, b, c bool) bool { return (a || b) && c }})
	var clauses []any
	for index := range query.substrings {
		words := drawWords(random, drawElement(random, 1, 1, 1, 2, 2, 5), " ")
		clause, substring := `"`+words+`"`, joinTerms(words)
		if random.IntN(3) == 0 && !strings.HasSuffix(words, "東京") {
			clause, substring = strings.ReplaceAll(words, " ", "-")+"*", strings.TrimSuffix(substring, " ")
		}
		clauses, query.substrings[index] = append(clauses, clause), substring
	}
	return fmt.Sprintf(query.format, clauses...), query
}

func countOverlapping(text, substring string) (count float64) {
	for index := strings.Index(text, substring); index >= 0; index = strings.Index(text, substring) {
		count, text = count+1, text[index+1:]
	}
	return count
}

// scoreObjects returns the score of each matching key. It rounds as the evaluator does, so scores are equal in every bit.
func (q referenceQuery) scoreObjects(objects []referenceObject) map[string]float64 {
	var objectCount, tokenCount float64
	var objectFrequencies [3]float64
	for _, object := range objects {
		if object.Document != 0 {
			objectCount, tokenCount = objectCount+1, tokenCount+float64(strings.Count(object.bodyTerms, " ")-1)
		}
		for index, substring := range q.substrings {
			objectFrequencies[index] += min(1, countOverlapping(object.bodyTerms, substring))
		}
	}
	scores, lengthWeight := map[string]float64{}, 0.9*objectCount/max(1, tokenCount)
	for _, object := range objects {
		var hasClause [3]bool
		var nameScore, bodyScore float64
		for index, substring := range q.substrings {
			frequency, isInName := countOverlapping(object.bodyTerms, substring), strings.Contains(object.nameTerms, substring)
			if hasClause[index] = frequency > 0 || isInName; index >= q.scoringCount {
				continue
			}
			weight := math.Log(1 + (objectCount-objectFrequencies[index]+0.5)/(objectFrequencies[index]+0.5))
			if isInName {
				nameScore += weight
			}
			if frequency > 0 {
				bodyScore += 2.2 * weight * frequency / (frequency + 0.3 + float64(lengthWeight*float64(strings.Count(object.bodyTerms, " ")-1)))
			}
		}
		if q.matchClauses(hasClause[0], hasClause[1], hasClause[2]) {
			scores[object.Key] = nameScore + bodyScore
		}
	}
	return scores
}

// drawReferenceBodies returns objects without keys, of which the first has no text, and segments with interleaved ids.
func drawReferenceBodies(t *testing.T, random *rand.Rand) (bodies []referenceObject, segments []*segment.Segment) {
	writers, maxIDGap := []*segment.Writer{segment.NewWriter(), segment.NewWriter()}, drawElement[uint32](random, 1, 3, 1<<20)
	bodies, writerCount := make([]referenceObject, 1), 1+random.IntN(len(writers))
	for range 1000 {
		body, id := drawWords(random, 1+random.IntN(8), " "), bodies[len(bodies)-1].Document+1+random.Uint32N(maxIDGap)
		writers[random.IntN(writerCount)].AddBytes(id, []byte(body), textContentType)
		bodies = append(bodies, referenceObject{Binding: bindings.Binding{Document: id}, bodyTerms: joinTerms(body)})
	}
	for _, writer := range writers {
		finished, err := writer.Finish()
		if err != nil {
			t.Fatal(err)
		}
		segments = append(segments, finished)
	}
	return bodies, segments
}

// drawReferenceCommit applies changeCount changes to state.
func drawReferenceCommit(random *rand.Rand, state map[string]referenceObject, bodies []referenceObject, version uint64, changeCount int) (changes []bindings.Change) {
	keys := append(slices.Sorted(maps.Keys(state)), "absent")
	for range changeCount {
		key := drawElement(random, keys...)
		if random.IntN(4) == 0 {
			delete(state, key)
			changes = append(changes, bindings.Change{Binding: bindings.Binding{Key: key, Version: version}, IsDelete: true})
			continue
		}
		if random.IntN(4) > 0 {
			key = drawElement(random, "", "a/", "a/red/", "b/", "report/") + drawWords(random, drawElement(random, 1, 2, 3, 3, 4, 4, 5, 6, 35), "-") + drawElement(random, "", ".md")
		}
		object := bodies[random.IntN(len(bodies))*min(1, random.IntN(8))]
		object.Key, object.Version, object.Size = key, version, random.Uint64N(1<<drawElement(random, 10, 10, 10, 34))
		object.nameTerms, object.WriteTimeMs = joinTerms(key[strings.LastIndexByte(key, '/')+1:]), random.Uint64N(50)
		state[key], changes = object, append(changes, bindings.Change{Binding: object.Binding})
	}
	return changes
}

// drawReferenceSearch returns a request and its answer.
func drawReferenceSearch(random *rand.Rand, state map[string]referenceObject) (*querypb.PartitionRequest, *querypb.PartitionResponse) {
	keyRange := keyspace.NewPrefixRange(drawElement(random, "", "", "", "a/", "b/re"))
	request := &querypb.PartitionRequest{PartitionId: 1, Range: topology.EncodeRange(keyRange), Step: querypb.Step_STEP_HITS, Limit: drawElement[uint32](random, 1, 20, 5000)}
	objects := slices.DeleteFunc(slices.Collect(maps.Values(state)), func(object referenceObject) bool { return !keyRange.Contains(object.Key) })
	scores := map[string]float64{}
	if text, query := drawReferenceQuery(random); random.IntN(4) > 0 {
		request.Text, scores = text, query.scoreObjects(objects)
	} else {
		request.Glob = drawElement(random, "**/", "**/", "", "*/", "**", "**/?", "{a/,b/r}") + drawWords(random, 1+random.IntN(2), "-") +
			drawElement(random, "", "*", "*", "*.md", "**", "*/*", "?*", "{/*,-*}", "/**/r*")
		pattern, _ := glob.Compile(request.Glob)
		for _, object := range objects {
			if pattern.Match(object.Key) {
				scores[object.Key] = 0
			}
		}
	}
	expected := &querypb.PartitionResponse{Total: uint64(len(scores))}
	for key, score := range scores {
		expected.TotalBytes += state[key].Size
		expected.Hits = append(expected.Hits, &querypb.Hit{Key: key, Size: state[key].Size, Version: state[key].Version, WriteTimeMs: state[key].WriteTimeMs, Score: score})
	}
	if expected.Hits = selectBestHits(expected.Hits, defaultOrder, len(scores)); request.Text != "" && len(scores) > 0 && random.IntN(4) == 0 {
		index := random.IntN(len(scores))
		request.After, expected.Hits = expected.Hits[index], expected.Hits[index+1:]
	}
	expected.Hits = expected.Hits[:min(len(expected.Hits), int(request.Limit))]
	return request, expected
}

func TestPartitionAnswersEqualUnindexedEvaluation(t *testing.T) {
	const roundCount, commitsPerRound, searchesPerRound = 8, 3, 25
	for seed := range uint64(6) {
		random, s, overlays := rand.New(rand.NewPCG(seed, 2)), newServer(nil, nil), overlayHistory{}
		bodies, segments := drawReferenceBodies(t, random)
		states, sets := []map[string]referenceObject{nil, {}}, []*bindings.Set{bindings.NewLoader(pagingtest.NewCache(128<<10), 1).Finish()}
		for round := range roundCount {
			var changes []bindings.Change
			for range commitsPerRound {
				state, changeCount := maps.Clone(states[len(states)-1]), drawElement(random, 1, 5, 60)
				if round == 0 {
					changeCount = 400
				}
				changes, states = append(changes, drawReferenceCommit(random, state, bodies, uint64(len(states)), changeCount)...), append(states, state)
			}
			sets = append(sets, sets[len(sets)-1].Apply(changes, uint64(len(states)-1)))
			for range searchesPerRound {
				g := &generation.Generation{Bindings: sets[max(0, len(sets)-drawElement(random, 1, 1, 1, 2, 4))], Segments: segments}
				from, through := g.Bindings.GetInterval()
				version := from + random.Uint64N(through-from+1)
				request, expected := drawReferenceSearch(random, states[version])
				view := g.Bindings.GetView(version, topology.DecodeRange(request.Range))
				for _, overlay := range []*bindings.Overlay{nil, overlays.drawOverlay(random, topology.DecodeRange(request.Range), view)} {
					e := &evaluation{request: request, response: &querypb.PartitionResponse{}, workerCount: 1, view: view, overlay: overlay}
					var err error
					if request.Text == "" {
						err = e.evaluatePath(t.Context())
					} else {
						err = s.evaluateText(t.Context(), g, e)
					}
					if e.response.Statistics = nil; err != nil || !proto.Equal(e.response, expected) {
						t.Fatalf("seed %d, overlay %t: {%v} at version %d returned %d matches {%.600v} and error %v; expected %d {%.600v}",
							seed, overlay != nil, request, version, e.response.Total, e.response, err, expected.Total, expected)
					}
				}
			}
		}
	}
}

// overlayHistory has the earlier overlays of each key range.
type overlayHistory map[keyspace.Range][]*bindings.Overlay

// drawOverlay derives an overlay of view from a recent one, and sometimes rebuilds its table.
func (h overlayHistory) drawOverlay(random *rand.Rand, keyRange keyspace.Range, view *bindings.View) (overlay *bindings.Overlay) {
	if earlier := h[keyRange]; len(earlier) > 0 {
		overlay = earlier[max(0, len(earlier)-drawElement(random, 1, 1, 1, 3))].DeriveOverlay(view)
	}
	if overlay == nil {
		overlay = view.BuildTable(func() {})
	} else if random.IntN(12) == 0 {
		overlay = overlay.RebuildTable(func() {})
	}
	h[keyRange] = append(h[keyRange], overlay)
	return overlay
}
