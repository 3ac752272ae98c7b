package query

import (
	"context"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/index/bindings"
	"github.com/palisade-docs/quire/internal/index/extraction"
	"github.com/palisade-docs/quire/internal/index/generation"
	"github.com/palisade-docs/quire/internal/index/query/querypb"
	"github.com/palisade-docs/quire/internal/index/segment"
	"github.com/palisade-docs/quire/internal/index/textquery"
)

// textMatches is the result of a text query in one partition, before ranking. It is immutable.
type textMatches struct {
	view *bindings.View
	// parts divide view in key order.
	parts      []viewMatches
	statistics textquery.Statistics
}

func (s *server) evaluateText(ctx context.Context, g *generation.Generation, e *evaluation) error {
	view, request, response := e.view, e.request, e.response
	parsed, err := textquery.Parse(request.Text)
	if err != nil {
		return err
	}
	ticket, err := s.matchBytes.WaitForAdmission(ctx, getRequestFlow(request), parsed.EstimateMemoryBytes(view.GetTotals().Count+1))
	if err != nil {
		return err
	}
	defer s.matchBytes.Release(ticket)
	found := e.matches
	if found == nil {
		if found, err = e.findMatches(ctx, g.Segments, parsed); err != nil {
			return err
		}
	}
	if response.Statistics = encodeStatistics(found.statistics); request.Step == querypb.Step_STEP_STATISTICS {
		s.matches.putMatches(newMatchKey(g, e), found)
		return nil
	}
	return found.rankMatches(ctx, e)
}

func (e *evaluation) findMatches(ctx context.Context, segments []*segment.Segment, parsed *textquery.Query) (*textMatches, error) {
	view, overlay, workerCount := e.view, e.overlay, e.workerCount
	if parsed.MatchesWithoutClauses() {
		overlay = nil // It finds rows by document or by name, and an object without text may have neither.
	}
	if overlay != nil {
		workerCount = 1
	}
	views := view.Split(workerCount)
	found := &textMatches{view: view, parts: make([]viewMatches, len(views))}
	err := runInParallel(len(views), workerCount, func(index int) (err error) {
		found.parts[index], err = findViewMatches(ctx, views[index], overlay, segments, parsed)
		return err
	})
	if err != nil {
		return nil, err
	}
	for _, part := range found.parts {
		found.statistics.Add(part.bodies.Statistics)
	}
	found.statistics.AddSkipped(string(extraction.NotText), view.GetTotals().Count-found.statistics.CountAllObjects())
	return found, nil
}

// rankMatches fills in the totals and the hits.
func (m *textMatches) rankMatches(ctx context.Context, e *evaluation) error {
	request, statistics := e.request, m.statistics
	if request.Statistics != nil {
		if len(request.Statistics.ObjectFrequencies) != len(statistics.ObjectFrequencies) {
			return errcode.New(errcode.InvalidArgument, "page_token has statistics for %d clauses; the query has %d",
				len(request.Statistics.ObjectFrequencies), len(statistics.ObjectFrequencies))
		}
		statistics = decodeStatistics(request.Statistics)
	}
	return collectHits(request, e.response, len(m.parts), e.workerCount, func(index int, collector *hitCollector) error {
		if err := ctx.Err(); err != nil {
			return err
		}
		m.parts[index].collectMatches(statistics, &e.entryFilter, collector)
		return nil
	})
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
