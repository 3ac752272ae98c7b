package quire

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/client/routing"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// MaxPageSize is the largest argument of WithPageSize.
const MaxPageSize = 10_000

const (
	// defaultSearchWait is the wait of a search without WithMinVersion for any covered version.
	defaultSearchWait = 5 * time.Second
	// searchPollWait is the longest wait of one request. The next request may use another gateway.
	searchPollWait = time.Second
	// searchHedgeDelay is longer than that of a read, because a search may be costly to repeat.
	searchHedgeDelay = time.Second
	searchRetryDelay = 60 * time.Millisecond
	// minSearchOverloadBackoff is the first wait after an index partition has refused a search. Each retry runs in all partitions.
	minSearchOverloadBackoff = 500 * time.Millisecond
)

// Query selects objects for Search. MatchPath, MatchPrefix and MatchText return one.
type Query struct {
	path, prefix, text *string
}

// MatchPath selects the keys that match glob, in key order. "*" and "?" match within one path
// segment, and "**" matches any number of segments.
func MatchPath(glob string) Query { return Query{path: &glob} }

// MatchPrefix selects the keys that start with prefix, in key order.
func MatchPrefix(prefix string) Query { return Query{prefix: &prefix} }

// MatchText selects the objects whose text and file name match query, in descending order of relevance.
// A query consists of words, "phrases", prefixes*, -exclusions, AND, OR, NOT and parentheses.
func MatchText(query string) Query { return Query{text: &query} }

// SearchOption modifies Search and SearchPages.
type SearchOption func(*searchOptions)

type searchOptions struct {
	scope        string
	isScopeExact bool
	minVersion   Version
	maxWait      time.Duration
	pageSize     int
	pageToken    []byte
	withSnippets bool
	filter       SearchFilter
	order        quirev1.SearchOrder
}

// InScope restricts a path or text query to the keys that start with prefix.
func InScope(prefix string) SearchOption {
	return func(options *searchOptions) { options.scope = prefix }
}

// WithMinVersion waits until the indexes cover version, so that the answer includes that commit.
// Only ctx and WithMaxWait end the wait; Config.Timeout does not.
func WithMinVersion(version Version) SearchOption {
	return func(options *searchOptions) { options.minVersion = version }
}

// WithMaxWait fails the search with ErrIndexUnavailable if the indexes cannot answer within
// maxWait. 0 means the default, which is 5 s, and unlimited with WithMinVersion.
func WithMaxWait(maxWait time.Duration) SearchOption {
	return func(options *searchOptions) { options.maxWait = maxWait }
}

// WithPageSize limits each page to hitCount hits, at most MaxPageSize. 0 means 100.
func WithPageSize(hitCount int) SearchOption {
	return func(options *searchOptions) { options.pageSize = hitCount }
}

// WithPageToken continues the same query, scope, filter and order at a SearchResult.NextPageToken.
func WithPageToken(token []byte) SearchOption {
	return func(options *searchOptions) { options.pageToken = token }
}

// WithSnippets adds a snippet to the first 100 hits of each page of a text query.
func WithSnippets() SearchOption { return func(options *searchOptions) { options.withSnippets = true } }

// SearchResult is one page of an answer, which equals a scan of the store at Version.
type SearchResult struct {
	Version Version
	// Total and TotalBytes are the number and the summed size of the hits on all pages.
	Total, TotalBytes int64
	Hits              []SearchHit
	// Unindexed counts the objects in the scope of a text query whose text is not indexed, so that only
	// their names were searched. It is the sum of UnindexedByReason.
	Unindexed         int64
	UnindexedByReason map[TextStatus]int64
	// NextPageToken is empty on the last page.
	NextPageToken []byte
}

// SearchHit is one matching object.
type SearchHit struct {
	Key  string `json:"key"`
	Size int64  `json:"size"`
	// Version is the commit that last wrote Key.
	Version Version `json:"version"`
	// WriteTime is that of ObjectInfo.
	WriteTime time.Time `json:"write_time,omitzero"`
	// Score is the BM25 score of a text hit.
	Score float64 `json:"score,omitempty"`
	// Snippet is plain text around a match, and Highlights holds its matching parts.
	Snippet    string      `json:"snippet,omitempty"`
	Highlights []Highlight `json:"highlights,omitempty"`
}

// Highlight is the half-open byte range [Start, End) of a snippet.
type Highlight struct {
	Start int `json:"start"`
	End   int `json:"end"`
}

// Search returns one page of the objects that match query. The indexes lag the store, so the answer
// may lack recent commits unless WithMinVersion is given.
func (c *Client) Search(ctx context.Context, query Query, options ...SearchOption) (*SearchResult, error) {
	return c.searchPage(ctx, query, applyOptions(options))
}

// SearchPages yields every page of one answer, and at least one. All pages have the same Version. If
// the indexes lose that version meanwhile, the iteration ends with ErrSnapshotTooOld.
func (c *Client) SearchPages(ctx context.Context, query Query, options ...SearchOption) iter.Seq2[*SearchResult, error] {
	return func(yield func(*SearchResult, error) bool) {
		for settings := applyOptions(options); ; {
			page, err := c.searchPage(ctx, query, settings)
			if err != nil {
				yield(nil, err)
				return
			}
			settings.pageToken, settings.minVersion = page.NextPageToken, 0
			if !yield(page, nil) || len(settings.pageToken) == 0 {
				return
			}
		}
	}
}

func (c *Client) searchPage(ctx context.Context, query Query, settings searchOptions) (*SearchResult, error) {
	if query == (Query{}) {
		return nil, newError(CodeInvalidArgument, "the Query is empty; use MatchPath, MatchPrefix or MatchText")
	}
	if settings.pageSize < 0 || settings.pageSize > MaxPageSize {
		return nil, newError(CodeInvalidArgument, "page size %d is outside 0 to %d", settings.pageSize, MaxPageSize)
	}
	if err := settings.filter.validateSizes(); err != nil {
		return nil, err
	}
	if settings.maxWait == 0 && settings.minVersion == 0 {
		settings.maxWait = defaultSearchWait
	}
	overloadBackoff := minSearchOverloadBackoff
	for deadline := time.Now().Add(settings.maxWait); ; {
		wait := searchPollWait
		if settings.maxWait != 0 {
			wait = max(min(wait, time.Until(deadline)), time.Millisecond)
		}
		options := &routing.Options{HedgeDelay: searchHedgeDelay, ServerWait: wait}
		response, err := sendRequest(ctx, c, options, api.Search.Call, buildSearchRequest(query, settings, wait))
		if err == nil {
			return convertSearchResponse(response), nil
		}
		// The backoffs sum to less than Config.Timeout.
		if options.IsOverloadLasting && 2*overloadBackoff <= c.timeout {
			if !lifetime.Sleep(ctx, lifetime.AddJitter(overloadBackoff)) {
				return nil, convertCallError(ctx, errors.Join(err, ctx.Err()))
			}
			overloadBackoff *= 2
			continue
		}
		if !errors.Is(err, ErrIndexUnavailable) || settings.maxWait != 0 && time.Until(deadline) < time.Millisecond {
			return nil, err
		}
		// The gateway may have refused without waiting.
		lifetime.Sleep(ctx, lifetime.AddJitter(min(wait, searchRetryDelay)))
	}
}

func buildSearchRequest(query Query, settings searchOptions, wait time.Duration) *quirev1.SearchRequest {
	request := &quirev1.SearchRequest{
		Scope: settings.scope, MinVersion: settings.minVersion, MaxWaitMs: uint64(wait.Milliseconds()),
		Limit: uint32(settings.pageSize), PageToken: settings.pageToken, WithSnippets: settings.withSnippets, ExactScope: settings.isScopeExact,
		Filter: settings.filter.buildMessage(), Order: settings.order,
	}
	switch {
	case query.path != nil:
		request.Query = &quirev1.SearchRequest_Path{Path: *query.path}
	case query.prefix != nil:
		request.Query = &quirev1.SearchRequest_Prefix{Prefix: *query.prefix}
	default:
		request.Query = &quirev1.SearchRequest_Text{Text: *query.text}
	}
	return request
}

func convertSearchResponse(response *quirev1.SearchResponse) *SearchResult {
	result := &SearchResult{
		Version: response.Version, Total: int64(response.Total), TotalBytes: int64(response.TotalBytes),
		Hits: make([]SearchHit, len(response.Hits)), NextPageToken: response.NextPageToken, Unindexed: int64(response.Unindexed),
	}
	if result.Unindexed > 0 {
		result.UnindexedByReason = map[TextStatus]int64{}
		for reason, count := range response.UnindexedByReason {
			result.UnindexedByReason[TextStatus(reason)] = int64(count)
		}
	}
	for index, hit := range response.Hits {
		converted := SearchHit{Key: hit.Key, Size: int64(hit.Size), Version: hit.Version, Score: hit.Score, Snippet: hit.Snippet}
		if hit.WriteTimeMs != 0 {
			converted.WriteTime = time.UnixMilli(int64(hit.WriteTimeMs)).UTC()
		}
		for _, highlight := range hit.Highlights {
			converted.Highlights = append(converted.Highlights, Highlight{Start: int(highlight.Start), End: int(highlight.End)})
		}
		result.Hits[index] = converted
	}
	return result
}
