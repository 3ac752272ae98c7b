package query

import (
	"cmp"
	"context"
	"math"
	"math/bits"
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
	scores := newScoreTable(matches.Documents.GetCardinality())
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
		score, isMatch := scores.findScore(entry.GetDocument())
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

// scoreTable maps documents to scores by open addressing. It is probed once for every key in
// scope, where a Go map would cost several times as much as the rest of the scan.
type scoreTable struct {
	// documents holds 0 in an unused slot.
	documents []uint32
	scores    []float64
	shift     uint
}

func newScoreTable(documentCount uint64) scoreTable {
	// A small table is kept very sparse, so that the branch on a probe is predictable.
	const sparseSlotsPerDocument, maxSparseSlotCount = 64, 1<<13 - 1
	slotBits := bits.Len64(max(documentCount+documentCount/2, min(sparseSlotsPerDocument*documentCount, maxSparseSlotCount)))
	return scoreTable{documents: make([]uint32, 1<<slotBits), scores: make([]float64, 1<<slotBits), shift: uint(64 - slotBits)}
}

func (t *scoreTable) findSlot(document uint32) int {
	slot := int(uint64(document) * 0x9e3779b97f4a7c15 >> t.shift)
	for t.documents[slot] != 0 && t.documents[slot] != document {
		slot = (slot + 1) & (len(t.documents) - 1)
	}
	return slot
}

func (t *scoreTable) setScore(document uint32, score float64) {
	slot := t.findSlot(document)
	t.documents[slot], t.scores[slot] = document, score
}

func (t *scoreTable) findScore(document uint32) (score float64, exists bool) {
	if slot := t.findSlot(document); t.documents[slot] != 0 {
		return t.scores[slot], true
	}
	return 0, false
}

func encodeStatistics(statistics textquery.Statistics) *querypb.Statistics {
	return &querypb.Statistics{ObjectCount: statistics.ObjectCount, TokenCount: statistics.TokenCount, ObjectFrequencies: statistics.ObjectFrequencies}
}

func decodeStatistics(message *querypb.Statistics) textquery.Statistics {
	return textquery.Statistics{ObjectCount: message.GetObjectCount(), TokenCount: message.GetTokenCount(), ObjectFrequencies: message.GetObjectFrequencies()}
}
