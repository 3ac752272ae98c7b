package query

import (
	"context"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/index/bindings"
	"github.com/palisade-docs/quire/internal/index/glob"
	"github.com/palisade-docs/quire/internal/index/query/querypb"
)

// needsFullScan reports whether request visits every key in its range. A query in key order does so only for
// the totals of a glob or a filter.
func needsFullScan(request *querypb.PartitionRequest) bool {
	return isRanked(request) || (request.Glob != "" || request.Filter != nil) && request.After == nil
}

// isRanked reports whether the hits of request are in another order than that of their keys.
func isRanked(request *querypb.PartitionRequest) bool {
	return request.Text != "" || request.Order != defaultOrder
}

// pathVisitor visits entries of view from startKey onward, in key order, until visit returns false.
type pathVisitor func(view *bindings.View, startKey string, visit func(bindings.Entry) bool) error

// newPathVisitor returns the visitor of the keys that match globText, or of all keys if it is empty.
func newPathVisitor(ctx context.Context, globText string) (pathVisitor, error) {
	if globText == "" {
		return func(view *bindings.View, startKey string, visit func(bindings.Entry) bool) error {
			view.VisitEntries(startKey, visit)
			return nil
		}, nil
	}
	pattern, err := glob.Compile(globText)
	return func(view *bindings.View, startKey string, visit func(bindings.Entry) bool) error {
		return view.VisitMatches(ctx, startKey, pattern, visit)
	}, err
}

// findSelectivePattern returns the request's glob if the table of e.overlay should answer it, and otherwise nil.
func (e *evaluation) findSelectivePattern() *glob.Pattern {
	if e.overlay != nil {
		if pattern, err := glob.Compile(e.request.Glob); err == nil && e.overlay.IsSelective(pattern) {
			return pattern
		}
	}
	return nil
}

// evaluatePath answers a glob or a prefix query.
func (e *evaluation) evaluatePath(ctx context.Context) error {
	request, response := e.request, e.response
	visitPaths, err := newPathVisitor(ctx, request.Glob)
	if err != nil {
		return err
	}
	if needsFullScan(request) {
		views := e.view.Split(e.workerCount)
		pattern := e.findSelectivePattern()
		if pattern != nil {
			views = []*bindings.View{e.overlay.GetAddedView()}
		}
		return collectHits(request, response, len(views), e.workerCount, func(index int, collector *hitCollector) error {
			addMatch := func(entry bindings.Entry) bool {
				if e.matchEntry(entry) {
					collector.addMatch(entry, 0)
				}
				return true
			}
			if pattern != nil {
				if err := e.overlay.VisitRowMatches(ctx, pattern, addMatch); err != nil {
					return err
				}
				collector.endSequence()
			}
			return visitPaths(views[index], "", addMatch)
		})
	}
	startKey := ""
	if request.After != nil {
		startKey = keyspace.GetSuccessor(request.After.Key)
	} else {
		response.Total, response.TotalBytes = e.view.GetTotals().Count, e.view.GetTotals().Bytes
	}
	return visitPaths(e.view, startKey, func(entry bindings.Entry) bool {
		if len(response.Hits) < int(request.Limit) && e.matchEntry(entry) {
			response.Hits = append(response.Hits, newHit(entry, 0))
		}
		return len(response.Hits) < int(request.Limit)
	})
}
