package chaos

import (
	"context"
	"errors"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/history"
)

// Search records the pages of search, for which the indexes get maxWait. After each page but the
// last it calls shouldContinue, unless that is nil.
func (c *Client) Search(ctx context.Context, search history.Search, maxWait time.Duration, shouldContinue func() bool) *history.Operation {
	operation := c.beginOperation(history.KindSearch)
	operation.Search = &search
	query := quire.MatchText(search.Pattern)
	switch search.Kind {
	case history.SearchPath:
		query = quire.MatchPath(search.Pattern)
	case history.SearchPrefix:
		query = quire.MatchPrefix(search.Pattern)
	}
	pages := c.store.SearchPages(ctx, query,
		quire.InScope(search.Scope), quire.WithMinVersion(search.MinVersion), quire.WithMaxWait(maxWait), quire.WithPageSize(search.PageSize))
	var pageStart time.Duration
	for page, err := range pages {
		if err != nil {
			search.FailedPageStart = pageStart
			return c.recorder.recordOperation(operation, err)
		}
		recorded := history.SearchPage{
			Version: page.Version, Total: page.Total, TotalBytes: page.TotalBytes, Unindexed: new(page.Unindexed), HasNextPage: len(page.NextPageToken) > 0,
		}
		for _, hit := range page.Hits {
			recorded.Hits = append(recorded.Hits, history.Hit{Key: hit.Key, Size: hit.Size, Version: hit.Version, Score: hit.Score})
		}
		if search.Pages = append(search.Pages, recorded); recorded.HasNextPage && shouldContinue != nil && !shouldContinue() {
			break
		}
		pageStart = c.recorder.GetTime()
	}
	return c.recorder.recordOperation(operation, nil)
}

// Watch records the events under prefix after a version, or after a fresh one for 0, until ctx ends
// or there are maxEventCount.
func (c *Client) Watch(ctx context.Context, prefix string, after uint64, maxEventCount int) *history.Operation {
	operation := c.beginOperation(history.KindWatch)
	operation.Snapshot, operation.IsFresh, operation.Watch = after, after == 0, &history.Watch{Prefix: prefix}
	for event, err := range c.store.Watch(ctx, prefix, quire.AfterVersion(after), quire.WithProgressEvents()) {
		if err != nil && !errors.Is(err, ctx.Err()) {
			return c.recorder.recordOperation(operation, err)
		} else if err != nil {
			break
		}
		if operation.Snapshot == 0 {
			operation.Snapshot = event.Version
		}
		recorded := history.WatchEvent{Version: event.Version}
		for _, change := range event.Changes {
			object := history.Object{Key: change.Key}
			if change.Object != nil {
				object = convertObject(*change.Object)
			}
			recorded.Changes = append(recorded.Changes, object)
		}
		if operation.Watch.Events = append(operation.Watch.Events, recorded); len(operation.Watch.Events) == maxEventCount {
			break
		}
	}
	return c.recorder.recordOperation(operation, nil)
}

// SearchAllObjects records a prefix, a path and a text search that each return every indexed object,
// at a version that includes every acknowledged commit. It retries each one for up to timeout.
func (l *Load) SearchAllObjects(ctx context.Context, timeout time.Duration) error {
	newestVersion, _ := l.recorder.getProgress()
	word := &history.Expression{Operator: history.OperatorPhrase, Terms: []string{"budget"}}
	negation := &history.Expression{Operator: history.OperatorNot, Operands: []*history.Expression{word}}
	for _, search := range []history.Search{
		{Kind: history.SearchPrefix, Pattern: l.options.Prefix},
		{Kind: history.SearchPath, Pattern: "**"},
		{Kind: history.SearchText, Pattern: "budget OR NOT budget", Expression: &history.Expression{
			Operator: history.OperatorOr, Operands: []*history.Expression{word, negation},
		}},
	} {
		search.Scope, search.MinVersion, search.PageSize = l.options.Prefix, newestVersion, 200
		err := retryUntilDone(ctx, timeout, "search of all objects", func() *history.Operation {
			if operation := l.clients[0].Search(ctx, search, time.Second, nil); operation.Error != "" {
				return operation
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
