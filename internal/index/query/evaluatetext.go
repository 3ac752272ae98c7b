package query

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"
	"weak"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/index/bindings"
	"github.com/palisade-docs/quire/internal/index/extraction"
	"github.com/palisade-docs/quire/internal/index/generation"
	"github.com/palisade-docs/quire/internal/index/query/querypb"
	"github.com/palisade-docs/quire/internal/index/segment"
	"github.com/palisade-docs/quire/internal/index/textquery"
)

// textMatches is the result of a text query in one partition, before ranking. It is immutable.
type textMatches struct {
	// views divide the scope, and matches and names have an element for each.
	views      []*bindings.View
	matches    []*textquery.Matches
	names      []nameMatches
	statistics textquery.Statistics
}

func (s *server) evaluateText(
	ctx context.Context, view *bindings.View, workerCount int, g *generation.Generation, request *querypb.PartitionRequest, response *querypb.PartitionResponse,
) error {
	parsed, err := textquery.Parse(request.Text)
	if err != nil {
		return err
	}
	ticket, err := s.matchBytes.WaitForAdmission(ctx, getRequestFlow(request), parsed.EstimateMemoryBytes(view.GetTotals().Count+1))
	if err != nil {
		return err
	}
	defer s.matchBytes.Release(ticket)
	key := matchKey{set: weak.Make(g.Bindings), keyRange: topology.DecodeRange(request.Range), version: response.Version, text: request.Text}
	// The first step of every search reads the segments, so that a repeated search detects their damage.
	var found *textMatches
	if request.Step != querypb.Step_STEP_STATISTICS {
		found = s.matches.getMatches(key)
	}
	if found == nil {
		if found, err = findMatches(ctx, view, workerCount, g.Segments, parsed); err != nil {
			return err
		}
	}
	if response.Statistics = encodeStatistics(found.statistics); request.Step == querypb.Step_STEP_STATISTICS {
		s.matches.putMatches(key, found)
		return nil
	}
	return found.rankMatches(ctx, workerCount, request, response)
}

func findMatches(ctx context.Context, view *bindings.View, workerCount int, segments []*segment.Segment, parsed *textquery.Query) (*textMatches, error) {
	found := &textMatches{views: view.Split(workerCount), matches: make([]*textquery.Matches, workerCount), names: make([]nameMatches, workerCount)}
	err := runInParallel(len(found.views), workerCount, func(index int) (err error) {
		documents := found.views[index].GetDocuments()
		found.matches[index], err = parsed.Evaluate(ctx, segments, textquery.Scope{Documents: documents.Documents, ExtraCounts: documents.ExtraCounts})
		if err == nil {
			found.names[index], err = findNameMatches(ctx, found.views[index], segments, parsed)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	for _, matches := range found.matches {
		found.statistics.Add(matches.Statistics)
	}
	found.statistics.AddSkipped(string(extraction.NotText), view.GetTotals().Count-found.statistics.CountAllObjects())
	return found, nil
}

// rankMatches fills in the totals and the hits.
func (m *textMatches) rankMatches(ctx context.Context, workerCount int, request *querypb.PartitionRequest, response *querypb.PartitionResponse) error {
	statistics := m.statistics
	if request.Statistics != nil {
		if len(request.Statistics.ObjectFrequencies) != len(statistics.ObjectFrequencies) {
			return errcode.New(errcode.InvalidArgument, "page_token has statistics for %d clauses; the query has %d",
				len(request.Statistics.ObjectFrequencies), len(statistics.ObjectFrequencies))
		}
		statistics = decodeStatistics(request.Statistics)
	}
	partials := make([]*querypb.PartitionResponse, len(m.views))
	err := runInParallel(len(m.views), workerCount, func(index int) error {
		partials[index] = &querypb.PartitionResponse{}
		matches := m.matches[index]
		if matches.Documents.IsEmpty() && len(m.names[index].entries) == 0 {
			return nil
		}
		scorer := newEntryScorer(statistics, matches, m.names[index])
		if err := ctx.Err(); err != nil {
			return err
		}
		rankEntries(m.views[index], scorer, request, partials[index])
		return nil
	})
	if err != nil {
		return err
	}
	addPartialResponses(response, partials)
	response.Hits = selectBestHits(response.Hits, int(request.Limit))
	return nil
}

// selectBestHits sorts hits by descending score and then by key, and returns the first limit.
func selectBestHits(hits []*querypb.Hit, limit int) []*querypb.Hit {
	slices.SortFunc(hits, func(a, b *querypb.Hit) int {
		return cmp.Or(cmp.Compare(b.Score, a.Score), strings.Compare(a.Key, b.Key))
	})
	return hits[:min(len(hits), limit)]
}

// rankEntries fills in the totals and the hits of the keys that match.
func rankEntries(view *bindings.View, scorer *entryScorer, request *querypb.PartitionRequest, response *querypb.PartitionResponse) {
	best := topEntries{limit: int(request.Limit), threshold: math.Inf(-1)}
	after := request.After
	view.VisitEntries("", func(entry bindings.Entry) bool {
		score, isMatch := scorer.scoreEntry(entry)
		if !isMatch {
			return true
		}
		response.Total++
		response.TotalBytes += entry.GetSize()
		if after == nil || score < after.Score || score == after.Score && entry.CompareKey(after.Key) > 0 {
			best.addEntry(rankedEntry{entry: entry, score: score, keyOrder: response.Total})
		}
		return true
	})
	best.truncateEntries()
	for _, ranked := range best.entries {
		response.Hits = append(response.Hits, newHit(ranked.entry, ranked.score))
	}
}

type rankedEntry struct {
	entry    bindings.Entry
	score    float64
	keyOrder uint64
}

// topEntries selects the best entries of a stream in key order.
type topEntries struct {
	limit   int
	entries []rankedEntry
	// threshold is a score that limit earlier entries reach. A later key must exceed it.
	threshold float64
}

func (t *topEntries) addEntry(candidate rankedEntry) {
	if candidate.score > t.threshold {
		if t.entries = append(t.entries, candidate); len(t.entries) >= 2*t.limit {
			t.truncateEntries()
		}
	}
}

func (t *topEntries) truncateEntries() {
	slices.SortFunc(t.entries, func(a, b rankedEntry) int {
		return cmp.Or(cmp.Compare(b.score, a.score), cmp.Compare(a.keyOrder, b.keyOrder))
	})
	if t.entries = t.entries[:min(len(t.entries), t.limit)]; t.limit > 0 && len(t.entries) == t.limit {
		t.threshold = t.entries[t.limit-1].score
	}
}

func encodeStatistics(statistics textquery.Statistics) *querypb.Statistics {
	return &querypb.Statistics{
		ObjectCount: statistics.ObjectCount, TokenCount: statistics.TokenCount, ObjectFrequencies: statistics.ObjectFrequencies, SkippedCounts: statistics.SkippedCounts,
	}
}

func decodeStatistics(message *querypb.Statistics) textquery.Statistics {
	return textquery.Statistics{
		ObjectCount: message.GetObjectCount(), TokenCount: message.GetTokenCount(), ObjectFrequencies: message.GetObjectFrequencies(), SkippedCounts: message.GetSkippedCounts(),
	}
}
