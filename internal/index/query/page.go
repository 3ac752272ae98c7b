package query

import (
	"context"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/index/extraction"
	"github.com/palisade-docs/quire/internal/index/query/querypb"
	"github.com/palisade-docs/quire/internal/index/textquery"
)

// maxSpeculativeHits bounds the hits that a first page requests from the partitions after the
// first, before it knows whether it needs them.
const maxSpeculativeHits = 2000

// collectOrderedPage returns a page in key order. Every remaining partition is called for every
// page, which renews its lease, but only those that the page reaches return many hits.
func (s *search) collectOrderedPage(ctx context.Context) ([]*querypb.Hit, error) {
	isFirstPage := s.plan.token == nil
	limit := s.plan.limit
	if isFirstPage {
		for _, later := range s.parts[1:] {
			later.limit = min(limit, maxSpeculativeHits/(len(s.parts)-1))
		}
	} else {
		limit = int(min(uint64(limit), s.state.Total-s.state.ReturnedCount))
	}
	s.parts[0].limit = limit
	if err := s.runStep(ctx, querypb.Step_STEP_HITS); err != nil {
		return nil, err
	}
	if isFirstPage {
		s.sumTotals()
	}
	var hits []*querypb.Hit
	for _, current := range s.parts {
		missingCount, receivedCount := limit-len(hits), len(current.response.Hits)
		isExhausted := receivedCount < current.limit || isFirstPage && uint64(receivedCount) == current.response.Total
		if receivedCount < missingCount && !isExhausted {
			current.limit = missingCount
			if err := s.callPart(ctx, current, querypb.Step_STEP_HITS); err != nil {
				return nil, err
			}
		}
		hits = append(hits, current.response.Hits[:min(missingCount, len(current.response.Hits))]...)
	}
	return hits, nil
}

// collectRankedPage returns a page in descending order of rank. Scores depend on the statistics of
// the whole scope, so a first page over several partitions sums those first.
func (s *search) collectRankedPage(ctx context.Context) ([]*querypb.Hit, error) {
	s.ranking.hits = nil
	if s.plan.textQuery != nil && s.state.Statistics == nil && len(s.parts) > 1 {
		if err := s.runStep(ctx, querypb.Step_STEP_STATISTICS); err != nil {
			return nil, err
		}
		s.sumStatistics()
	}
	for _, current := range s.parts {
		current.limit = s.plan.limit
	}
	if err := s.runStep(ctx, querypb.Step_STEP_HITS); err != nil {
		return nil, err
	}
	if s.plan.token == nil {
		s.sumTotals()
		s.sumStatistics()
	}
	hits := s.ranking.hits
	var total, damagedCount uint64
	for _, current := range s.parts {
		hits, total = append(hits, current.response.Hits...), total+current.response.Total
		damagedCount += countDamagedObjects(current.response.Statistics)
	}
	// A forced removal may have lost a body since the first page.
	if total != s.state.Total {
		return nil, errcode.New(errcode.SnapshotTooOld, "version %d of page_token has %d matches, and had %d; start the search again", s.state.Version, total, s.state.Total)
	}
	// The name of a lost body may still match, with another score.
	if previousCount := countDamagedObjects(s.state.Statistics); s.plan.token != nil && damagedCount != previousCount {
		return nil, errcode.New(errcode.SnapshotTooOld, "version %d of page_token has %d damaged objects, and had %d; start the search again", s.state.Version, damagedCount, previousCount)
	}
	return selectBestHits(hits, s.plan.order, s.plan.limit), nil
}

func countDamagedObjects(statistics *querypb.Statistics) uint64 {
	return decodeStatistics(statistics).SkippedCounts[string(extraction.Damaged)]
}

func (s *search) sumTotals() {
	for _, current := range s.parts {
		s.state.Total += current.response.Total
		s.state.TotalBytes += current.response.TotalBytes
	}
}

func (s *search) sumStatistics() {
	if s.plan.textQuery == nil {
		return
	}
	var sum textquery.Statistics
	for _, current := range s.parts {
		sum.Add(decodeStatistics(current.response.Statistics))
	}
	s.state.Statistics = encodeStatistics(sum)
}
