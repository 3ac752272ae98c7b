package history

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// scoreTolerance is the relative difference that another order of floating-point operations explains.
const scoreTolerance = 1e-9

// A page token may expire within the read window if restoring its version exceeds one of these limits.
const (
	restoreTimeout       = 5 * time.Second
	maxRestoredTextBytes = 64 << 20
)

// SearchKind is the meaning of Search.Pattern.
type SearchKind string

// The kinds of searches.
const (
	SearchPath   SearchKind = "path"
	SearchPrefix SearchKind = "prefix"
	SearchText   SearchKind = "text"
)

// Search is a query and the pages that were received, from the first on.
type Search struct {
	Kind SearchKind `json:"kind"`
	// Pattern is the glob, prefix or text query that was sent.
	Pattern string `json:"pattern"`
	// Expression is the meaning of a text query.
	Expression *Expression  `json:"expression,omitempty"`
	Scope      string       `json:"scope,omitempty"`
	MinVersion uint64       `json:"min_version,omitempty"`
	PageSize   int          `json:"page_size"`
	Pages      []SearchPage `json:"pages,omitempty"`
	// FailedPageStart is the time at which a later page was requested, if that failed.
	FailedPageStart time.Duration `json:"failed_page_start,omitempty"`
}

func (s *Search) String() string {
	return fmt.Sprintf("%s search %q in scope %q", s.Kind, s.Pattern, s.Scope)
}

// SearchPage is one reply to a Search.
type SearchPage struct {
	Version    uint64 `json:"version"`
	Total      int64  `json:"total"`
	TotalBytes int64  `json:"total_bytes"`
	// Unindexed is nil in the histories of release 0.3.0 and earlier.
	Unindexed   *int64 `json:"unindexed,omitempty"`
	Hits        []Hit  `json:"hits,omitempty"`
	HasNextPage bool   `json:"has_next_page,omitempty"`
}

// Hit is one object of a SearchPage.
type Hit struct {
	Key     string  `json:"key"`
	Size    int64   `json:"size,omitempty"`
	Version uint64  `json:"version"`
	Score   float64 `json:"score,omitempty"`
}

// match is a correct Hit. Matches with the same scoreInputs must have exactly the same score.
type match struct {
	Hit
	scoreInputs string
}

func isSameScore(a, b float64) bool { return math.Abs(a-b) <= scoreTolerance*max(a, b) }

func (s *Search) validateFields() error {
	switch {
	case s == nil:
		return fmt.Errorf("%s has no search", KindSearch)
	case s.Kind == SearchPath:
		_, err := compileGlob(s.Pattern)
		return err
	case s.Kind == SearchText:
		return s.Expression.validateFields()
	case s.Kind != SearchPrefix:
		return fmt.Errorf("search kind %q is unknown", s.Kind)
	}
	return nil
}

// checkSearch checks every page that was received, also if a later one failed.
func (c *checker) checkSearch(operation *Operation) {
	search := operation.Search
	if len(search.Pages) == 0 {
		if operation.Error == "" {
			c.addViolation(RuleSearchAnswer, operation, "%v succeeded without a page", search)
		}
		return
	}
	version := search.Pages[0].Version
	if version < max(search.MinVersion, 1) {
		c.addViolation(RuleSearchVersion, operation, "%v with minimum version %d was answered at version %d", search, search.MinVersion, version)
	}
	if index := slices.IndexFunc(search.Pages, func(page SearchPage) bool { return page.Version != version }); index >= 0 {
		c.addViolation(RuleSearchVersion, operation, "%v has version %d on page %d, and %d on the first", search, search.Pages[index].Version, index+1, version)
	}
	if version < c.header.StartVersion {
		return // The model does not know the store at this version.
	}
	objects := c.listScope(search)
	matches := c.findMatches(search, objects)
	if difference := cmp.Or(describeHitDifference(search, matches), describePageDifference(search, matches), describeUnindexedDifference(search, objects)); difference != "" {
		c.addViolation(RuleSearchAnswer, operation, "%v at version %d %s", search, version, difference)
	}
}

// listScope returns the objects in the scope of search at the version of its first page.
func (c *checker) listScope(search *Search) []Object {
	return c.model.answerQuery(Query{Key: search.Scope, IsListing: true, IsRecursive: true}, search.Pages[0].Version).objects
}

// checkTokenExpiry checks a search whose later page failed with snapshot_too_old.
func (c *checker) checkTokenExpiry(operation *Operation) {
	search, version := operation.Search, operation.Search.Pages[0].Version
	if version < c.header.StartVersion || operation.End-max(operation.Start, search.FailedPageStart) >= restoreTimeout ||
		c.mayHaveExpired(&Operation{Snapshot: version}, operation.End, c.header.SnapshotWindow) {
		return
	}
	var textBytes int64
	for _, object := range c.listScope(search) {
		if object.IsText && search.Kind == SearchText {
			textBytes += object.Size
		}
	}
	if textBytes <= maxRestoredTextBytes {
		c.addViolation(RuleExpiry, operation, "the page token of %v at version %d expired within the window of %v", search, version, c.header.SnapshotWindow)
	}
}

// describeUnindexedDifference returns "" if every page of a text search counts the objects that are not text.
func describeUnindexedDifference(search *Search, objects []Object) string {
	var expectedCount int64
	for _, object := range objects {
		if !object.IsText && search.Kind == SearchText {
			expectedCount++
		}
	}
	for index, page := range search.Pages {
		if page.Unindexed != nil && *page.Unindexed != expectedCount {
			return fmt.Sprintf("has %d unindexed objects on page %d, expected %d", *page.Unindexed, index+1, expectedCount)
		}
	}
	return ""
}

// findMatches returns the matches among objects in key order.
func (c *checker) findMatches(search *Search, objects []Object) []match {
	if search.Kind == SearchText {
		return search.Expression.scoreObjects(objects, c.termsByHash)
	}
	isMatch := func(key string) bool { return strings.HasPrefix(key, search.Pattern) }
	if search.Kind == SearchPath {
		glob, _ := compileGlob(search.Pattern) // The decoder has validated it.
		isMatch = glob.MatchString
	}
	var matches []match
	for _, object := range objects {
		if isMatch(object.Key) {
			matches = append(matches, match{Hit: Hit{Key: object.Key, Size: object.Size, Version: object.Version}})
		}
	}
	return matches
}

// describeHitDifference returns "" if the hits of all pages are the first of matches in ranked order.
func describeHitDifference(search *Search, matches []match) string {
	remaining := make(map[string]match, len(matches))
	for _, expected := range matches {
		remaining[expected.Key] = expected
	}
	var previous *match
	for _, page := range search.Pages {
		for _, hit := range page.Hits {
			expected, isMatch := remaining[hit.Key]
			switch {
			case !isMatch:
				return fmt.Sprintf("returned key %q, which does not match or is repeated", hit.Key)
			case hit.Size != expected.Size || hit.Version != expected.Version || !isSameScore(hit.Score, expected.Score):
				return fmt.Sprintf("returned %+v, expected %+v", hit, expected.Hit)
			case previous != nil && (expected.isRankedBefore(previous) || cmp.Or(cmp.Compare(hit.Score, previous.Score), cmp.Compare(previous.Key, hit.Key)) > 0):
				return fmt.Sprintf("returned %+v after %+v", hit, previous.Hit)
			}
			delete(remaining, hit.Key)
			previous = &match{Hit: hit, scoreInputs: expected.scoreInputs}
		}
	}
	for _, expected := range matches {
		if _, isOmitted := remaining[expected.Key]; isOmitted && previous != nil && expected.isRankedBefore(previous) {
			return fmt.Sprintf("lacks %+v, which ranks before %+v", expected.Hit, previous.Hit)
		}
	}
	return ""
}

// isRankedBefore reports whether m must precede other, whatever the rounding of their scores.
func (m *match) isRankedBefore(other *match) bool {
	if m.scoreInputs == other.scoreInputs {
		return m.Key < other.Key
	}
	return m.Score > other.Score && !isSameScore(m.Score, other.Score)
}

// describePageDifference returns "" if every page has the right totals, hit count and continuation.
func describePageDifference(search *Search, matches []match) string {
	var totalBytes int64
	for _, expected := range matches {
		totalBytes += expected.Size
	}
	remainingCount := len(matches)
	for index, page := range search.Pages {
		hitCount := min(remainingCount, search.PageSize)
		remainingCount -= hitCount
		switch {
		case page.Total != int64(len(matches)) || page.TotalBytes != totalBytes:
			return fmt.Sprintf("has a total of %d objects and %d bytes on page %d, expected %d and %d", page.Total, page.TotalBytes, index+1, len(matches), totalBytes)
		case len(page.Hits) != hitCount:
			return fmt.Sprintf("has %d hits on page %d, expected %d", len(page.Hits), index+1, hitCount)
		case page.HasNextPage != (remainingCount > 0):
			return fmt.Sprintf("has a next page: %t, with %d hits left after page %d", page.HasNextPage, remainingCount, index+1)
		}
	}
	return ""
}
