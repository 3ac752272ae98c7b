package workload

import (
	"context"
	"strings"

	"github.com/palisade-docs/quire/internal/tools/workload/distribution"
)

// searchHitLimit is the size of the one page that a search fetches.
const searchHitLimit = 20

// getSearchOperations returns the searches of the peak mix. Each is scoped to the tenant of its folder.
func getSearchOperations() []*operation {
	return []*operation{
		{name: "search_path", weight: 5.0 / 3, target: targetReadFolder, execute: runPathSearch},
		{name: "search_prefix", weight: 5.0 / 3, target: targetReadFolder, execute: runPrefixSearch},
		{name: "search_text", weight: 5.0 / 3, target: targetReadFolder, execute: runTextSearch},
	}
}

func (w *worker) getTenantPrefix(folder int) string {
	prefix := w.layout.folders[folder].prefix
	return prefix[:strings.IndexByte(prefix, '/')+1]
}

// runPathSearch looks for one file name, or for the names that start with a word, at any depth.
func runPathSearch(ctx context.Context, w *worker, folder int) result {
	tenantPrefix, sequence := w.getTenantPrefix(folder), distribution.Sequence(w.random.Uint64())
	glob := append([]byte(tenantPrefix), "**/"...)
	if first, end := w.layout.generated.GetLoadedFiles(folder); w.random.IntN(2) == 0 {
		glob = w.layout.generated.AppendFileName(glob, first+w.random.IntN(end-first))
	} else {
		glob = append(w.layout.vocabulary.AppendWord(glob, &sequence), "*.md"...)
	}
	return w.runSearch(ctx, tenantPrefix, Search{Kind: SearchPath, Pattern: string(glob)})
}

func runPrefixSearch(ctx context.Context, w *worker, folder int) result {
	tenantPrefix := w.getTenantPrefix(folder)
	return w.runSearch(ctx, tenantPrefix, Search{Kind: SearchPrefix, Pattern: tenantPrefix})
}

// runTextSearch looks for a word, two words, a phrase or a word prefix, in the ratio 4:4:1:1.
func runTextSearch(ctx context.Context, w *worker, folder int) result {
	sequence := distribution.Sequence(w.random.Uint64())
	drawWord := func() string { return string(w.layout.vocabulary.AppendWord(nil, &sequence)) }
	search := Search{Kind: SearchText, Pattern: drawWord(), Scope: w.getTenantPrefix(folder), WithSnippets: true}
	switch draw := w.random.IntN(10); {
	case draw < 4:
		search.Pattern += " " + drawWord()
	case draw == 4:
		search.Pattern = `"` + search.Pattern + " " + drawWord() + `"`
	case draw == 5:
		search.Pattern = string(w.layout.vocabulary.AppendRareWord(nil, &sequence)) + "*"
	}
	return w.runSearch(ctx, search.Scope, search)
}

// runSearch checks what can be checked without a model: a full page, within the tenant.
func (w *worker) runSearch(ctx context.Context, tenantPrefix string, search Search) result {
	search.Limit = searchHitLimit
	answer, err := w.backend.(Searcher).Search(ctx, search)
	if err != nil {
		return result{err: err}
	}
	if int64(len(answer.Keys)) != min(answer.Total, searchHitLimit) {
		w.problems.addProblem("search %q returned %d hits of a total of %d", search.Pattern, len(answer.Keys), answer.Total)
	}
	for _, key := range answer.Keys {
		if !strings.HasPrefix(key, tenantPrefix) {
			w.problems.addProblem("search %q in %q returned key %q", search.Pattern, tenantPrefix, key)
		}
	}
	return result{}
}

// getSearchRefusedFraction returns the share of searches without an answer, or nil without searches.
func getSearchRefusedFraction(operations map[string]OperationReport) *float64 {
	var failedCount, totalCount int64
	for _, search := range getSearchOperations() {
		report := operations[search.name]
		failedCount, totalCount = failedCount+report.FailedCount, totalCount+report.FailedCount+report.SucceededCount
	}
	if totalCount == 0 {
		return nil
	}
	return new(float64(failedCount) / float64(totalCount))
}
