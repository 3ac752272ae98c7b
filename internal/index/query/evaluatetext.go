package query

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/palisade-docs/quire/internal/errcode"
	"github.com/palisade-docs/quire/internal/index/bindings"
	"github.com/palisade-docs/quire/internal/index/query/querypb"
	"github.com/palisade-docs/quire/internal/index/segment"
	"github.com/palisade-docs/quire/internal/index/textquery"
)

func evaluateText(
	ctx context.Context, view *bindings.View, segments []*segment.Segment, request *querypb.PartitionRequest, response *querypb.PartitionResponse,
) error {
	parsed, err := textquery.Parse(request.Text)
	if err != nil {
		return err
	}
	documents := view.GetDocuments()
	matches, err := parsed.Evaluate(ctx, segments, textquery.Scope{Documents: documents.Documents, ExtraCounts: documents.ExtraCounts})
	if err != nil {
		return err
	}
	statistics := matches.Statistics
	response.Statistics = encodeStatistics(statistics)
	if request.Step == querypb.Step_STEP_STATISTICS || matches.Documents.IsEmpty() {
		return nil
	}
	if request.Statistics != nil {
		if len(request.Statistics.ObjectFrequencies) != len(statistics.ObjectFrequencies) {
			return errcode.New(errcode.InvalidArgument, "page_token has statistics for %d clauses; the query has %d",
				len(request.Statistics.ObjectFrequencies), len(statistics.ObjectFrequencies))
		}
		statistics = decodeStatistics(request.Statistics)
	}
	scores := newScoreTable(matches.Documents.ToArray())
	matches.VisitScores(statistics, scores.setScore)
	if err := ctx.Err(); err != nil {
		return err
	}
	rankEntries(view, scores, request, response)
	return nil
}

// rankEntries fills in the totals and the hits of the keys whose documents have scores.
func rankEntries(view *bindings.View, scores scoreTable, request *querypb.PartitionRequest, response *querypb.PartitionResponse) {
	best := topEntries{limit: int(request.Limit), threshold: math.Inf(-1)}
	after := request.After
	view.VisitEntries("", func(entry bindings.Entry) bool {
		found := scores.findScore(entry.GetDocument())
		if found == nil {
			return true
		}
		score := *found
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
	return &querypb.Statistics{ObjectCount: statistics.ObjectCount, TokenCount: statistics.TokenCount, ObjectFrequencies: statistics.ObjectFrequencies}
}

func decodeStatistics(message *querypb.Statistics) textquery.Statistics {
	return textquery.Statistics{ObjectCount: message.GetObjectCount(), TokenCount: message.GetTokenCount(), ObjectFrequencies: message.GetObjectFrequencies()}
}
