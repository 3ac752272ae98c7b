package query

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/palisade-docs/quire/internal/index/bindings"
	"github.com/palisade-docs/quire/internal/index/query/querypb"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const defaultOrder = quirev1.SearchOrder_SEARCH_ORDER_UNSPECIFIED

// computeRank returns the value by which hits descend. Equal ranks are in key order. A float64 represents every time exactly.
func computeRank(order quirev1.SearchOrder, score float64, writeTimeMs uint64) float64 {
	switch order {
	case quirev1.SearchOrder_SEARCH_ORDER_NEWEST_FIRST:
		return float64(writeTimeMs)
	case quirev1.SearchOrder_SEARCH_ORDER_OLDEST_FIRST:
		return -float64(writeTimeMs)
	default:
		return score
	}
}

// selectBestHits sorts hits, and returns the first limit.
func selectBestHits(hits []*querypb.Hit, order quirev1.SearchOrder, limit int) []*querypb.Hit {
	slices.SortFunc(hits, func(a, b *querypb.Hit) int {
		return cmp.Or(cmp.Compare(computeRank(order, b.Score, b.WriteTimeMs), computeRank(order, a.Score, a.WriteTimeMs)), strings.Compare(a.Key, b.Key))
	})
	return hits[:min(len(hits), limit)]
}

type rankedEntry struct {
	entry       bindings.Entry
	score, rank float64
	keyOrder    uint64
}

// hitCollector counts the matches of a request, and selects those of the page. It receives them in sequences, within each of
// which keyOrder ascends with the key.
type hitCollector struct {
	request           *querypb.PartitionRequest
	total, totalBytes uint64
	// hits are the best of each ended sequence, and entries those of the current one.
	hits    []*querypb.Hit
	entries []rankedEntry
	// threshold and thresholdKeyOrder are those of the last among request.Limit entries. A further entry must precede it.
	threshold         float64
	thresholdKeyOrder uint64
	// afterRank is the rank of the previous page's last hit.
	afterRank float64
}

func newHitCollector(request *querypb.PartitionRequest) *hitCollector {
	collector := &hitCollector{request: request, afterRank: math.Inf(1)}
	if after := request.After; after != nil {
		collector.afterRank = computeRank(request.Order, after.Score, after.WriteTimeMs)
	}
	collector.endSequence()
	return collector
}

// addMatch takes the matches of a sequence in key order.
func (c *hitCollector) addMatch(entry bindings.Entry, score float64) {
	if c.countMatch(entry.GetSize(), score, math.MaxUint64) {
		c.rankMatch(entry, score, c.total)
	}
}

// countMatch reports whether the match may be on the page. The caller then passes it to rankMatch.
func (c *hitCollector) countMatch(size uint64, score float64, keyOrder uint64) bool {
	c.total++
	c.totalBytes += size
	return c.request.Order != defaultOrder || c.precedesThreshold(score, keyOrder)
}

func (c *hitCollector) precedesThreshold(rank float64, keyOrder uint64) bool {
	return rank > c.threshold || rank == c.threshold && keyOrder < c.thresholdKeyOrder
}

func (c *hitCollector) rankMatch(entry bindings.Entry, score float64, keyOrder uint64) {
	rank := score
	if c.request.Order != defaultOrder { // The time is in page data, which the default order does not load.
		rank = computeRank(c.request.Order, score, entry.GetWriteTimeMs())
	}
	if c.precedesThreshold(rank, keyOrder) && (rank < c.afterRank || rank == c.afterRank && entry.CompareKey(c.request.After.GetKey()) > 0) {
		if c.entries = append(c.entries, rankedEntry{entry: entry, score: score, rank: rank, keyOrder: keyOrder}); len(c.entries) >= 2*int(c.request.Limit) {
			c.truncateEntries()
		}
	}
}

func (c *hitCollector) endSequence() {
	c.truncateEntries()
	for _, ranked := range c.entries {
		c.hits = append(c.hits, newHit(ranked.entry, ranked.score))
	}
	if c.entries, c.threshold = c.entries[:0], math.Inf(-1); c.request.Limit == 0 {
		c.threshold = math.Inf(1)
	}
}

func (c *hitCollector) truncateEntries() {
	slices.SortFunc(c.entries, func(a, b rankedEntry) int {
		return cmp.Or(cmp.Compare(b.rank, a.rank), cmp.Compare(a.keyOrder, b.keyOrder))
	})
	if limit := int(c.request.Limit); limit > 0 && len(c.entries) >= limit {
		c.entries, c.threshold, c.thresholdKeyOrder = c.entries[:limit], c.entries[limit-1].rank, c.entries[limit-1].keyOrder
	}
}

// collectHits calls addMatches for each index below partCount, on workerCount goroutines, and fills in the totals and the hits of response.
func collectHits(
	request *querypb.PartitionRequest, response *querypb.PartitionResponse, partCount, workerCount int, addMatches func(index int, collector *hitCollector) error,
) error {
	collectors := make([]*hitCollector, partCount)
	err := runInParallel(partCount, workerCount, func(index int) error {
		collectors[index] = newHitCollector(request)
		defer collectors[index].endSequence()
		return addMatches(index, collectors[index])
	})
	if err != nil {
		return err
	}
	for _, collector := range collectors {
		response.Total += collector.total
		response.TotalBytes += collector.totalBytes
		response.Hits = append(response.Hits, collector.hits...)
	}
	response.Hits = selectBestHits(response.Hits, request.Order, int(request.Limit))
	return nil
}

func newHit(entry bindings.Entry, score float64) *querypb.Hit {
	binding := entry.GetBinding()
	return &querypb.Hit{Key: binding.Key, Size: binding.Size, Version: binding.Version, Score: score, WriteTimeMs: binding.WriteTimeMs}
}
