package query

import (
	"context"

	"github.com/palisade-docs/quire/internal/index/bindings"
	"github.com/palisade-docs/quire/internal/index/glob"
	"github.com/palisade-docs/quire/internal/index/query/querypb"
	"github.com/palisade-docs/quire/internal/keyspace"
)

// evaluatePath answers a glob or a prefix query. Only the first page of a glob query, which needs
// the totals, reads beyond its last hit.
func evaluatePath(ctx context.Context, view *bindings.View, request *querypb.PartitionRequest, response *querypb.PartitionResponse) error {
	startKey := ""
	if request.After != nil {
		startKey = keyspace.GetSuccessor(request.After.Key)
	}
	appendHit := func(entry bindings.Entry) bool {
		if len(response.Hits) < int(request.Limit) {
			response.Hits = append(response.Hits, newHit(entry, 0))
		}
		return len(response.Hits) < int(request.Limit)
	}
	if request.Glob == "" {
		response.Total, response.TotalBytes = view.GetTotals().Count, view.GetTotals().Bytes
		view.VisitEntries(startKey, appendHit)
		return nil
	}
	pattern, err := glob.Compile(request.Glob)
	if err != nil {
		return err
	}
	if request.After != nil {
		return view.VisitMatches(ctx, startKey, pattern, appendHit)
	}
	return view.VisitMatches(ctx, startKey, pattern, func(entry bindings.Entry) bool {
		response.Total++
		response.TotalBytes += entry.GetSize()
		appendHit(entry)
		return true
	})
}

func newHit(entry bindings.Entry, score float64) *querypb.Hit {
	binding := entry.GetBinding()
	return &querypb.Hit{Key: binding.Key, Size: binding.Size, Version: binding.Version, Score: score}
}
