package query

import (
	"context"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/index/bindings"
	"github.com/palisade-docs/quire/internal/index/glob"
	"github.com/palisade-docs/quire/internal/index/query/querypb"
)

// needsFullScan reports whether request visits every key in its range. A path query does so only for
// the totals of a glob.
func needsFullScan(request *querypb.PartitionRequest) bool {
	return request.Text != "" || request.Glob != "" && request.After == nil
}

// evaluatePath answers a glob or a prefix query.
func evaluatePath(ctx context.Context, view *bindings.View, workerCount int, request *querypb.PartitionRequest, response *querypb.PartitionResponse) error {
	startKey := ""
	if request.After != nil {
		startKey = keyspace.GetSuccessor(request.After.Key)
	}
	visit := func(entry bindings.Entry) bool { return appendHit(response, entry, int(request.Limit)) }
	if request.Glob == "" {
		response.Total, response.TotalBytes = view.GetTotals().Count, view.GetTotals().Bytes
		view.VisitEntries(startKey, visit)
		return nil
	}
	pattern, err := glob.Compile(request.Glob)
	if err != nil {
		return err
	}
	if !needsFullScan(request) {
		return view.VisitMatches(ctx, startKey, pattern, visit)
	}
	views, partials := view.Split(workerCount), make([]*querypb.PartitionResponse, workerCount)
	err = runInParallel(len(views), workerCount, func(index int) error {
		partial := &querypb.PartitionResponse{}
		partials[index] = partial
		return views[index].VisitMatches(ctx, "", pattern, func(entry bindings.Entry) bool {
			partial.Total++
			partial.TotalBytes += entry.GetSize()
			appendHit(partial, entry, int(request.Limit))
			return true
		})
	})
	if err != nil {
		return err
	}
	addPartialResponses(response, partials)
	response.Hits = response.Hits[:min(len(response.Hits), int(request.Limit))]
	return nil
}

// appendHit appends entry unless response has limit hits, and reports whether it has room for more.
func appendHit(response *querypb.PartitionResponse, entry bindings.Entry, limit int) bool {
	if len(response.Hits) < limit {
		response.Hits = append(response.Hits, newHit(entry, 0))
	}
	return len(response.Hits) < limit
}

// addPartialResponses adds the totals and appends the hits of partials.
func addPartialResponses(response *querypb.PartitionResponse, partials []*querypb.PartitionResponse) {
	for _, partial := range partials {
		response.Total += partial.Total
		response.TotalBytes += partial.TotalBytes
		response.Hits = append(response.Hits, partial.Hits...)
	}
}

func newHit(entry bindings.Entry, score float64) *querypb.Hit {
	binding := entry.GetBinding()
	return &querypb.Hit{Key: binding.Key, Size: binding.Size, Version: binding.Version, Score: score}
}
