package query

import (
	"slices"
	"strings"
	"sync"

	"github.com/palisade-docs/quire/internal/index/query/querypb"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// hitRanking retains only the best hits of the partitions that have answered.
type hitRanking struct {
	mutex sync.Mutex
	hits  []*querypb.Hit
	// peakBytes is the largest memory of a merge.
	peakBytes int64
}

func measureHits(hits []*querypb.Hit) (byteCount int64) {
	for _, hit := range hits {
		byteCount += int64(hit.SizeVT() + decodedHitBytes)
	}
	return byteCount
}

// mergeHits moves the hits of response into r, and returns the growth of peakBytes.
func (r *hitRanking) mergeHits(response *querypb.PartitionResponse, order quirev1.SearchOrder, limit int) (growthBytes int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// A decoded string would retain the whole encoded response.
	for _, hit := range response.Hits {
		hit.Key = strings.Clone(hit.Key)
	}
	if counts := response.Statistics.GetSkippedCounts(); len(counts) > 0 {
		response.Statistics.SkippedCounts = map[string]uint64{}
		for reason, count := range counts {
			response.Statistics.SkippedCounts[strings.Clone(reason)] = count
		}
	}
	merged := slices.Concat(r.hits, response.Hits)
	response.Hits = nil
	growthBytes = max(measureHits(merged)-r.peakBytes, 0)
	r.peakBytes += growthBytes
	r.hits = slices.Clone(selectBestHits(merged, order, limit))
	return growthBytes
}
