package chaos

import (
	"context"
	"regexp"
	"strings"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/testing/history"
)

const (
	// workersPerObserver workers come with one observer, which searches and watches.
	workersPerObserver = 4
	maxSearchWait      = 500 * time.Millisecond
	maxWatchDuration   = 4 * time.Second
	maxWatchEventCount = 200
)

// globSuffixes follow the load's prefix. FOLDER stands for the name of a folder.
var globSuffixes = [...]string{
	"**", "*", "**/n1", "*/n[0-3]", "*/s?/**", "**.manifest", "[!a-k]?/**/s0/*", "*/{n0,s1/n?}", "**/absent",
	"FOLDER", "FOLDER/n2", "FOLDER*", "FOLDER/*", "FOLDER/**/n0", "FOLDER**1",
}

// runSearches performs searches under ctx until stopCtx ends. Searches have their own goroutines, so
// that a wait for the indexes does not reduce the rate of transactions.
func (w *worker) runSearches(ctx, stopCtx context.Context) {
	for lifetime.Sleep(stopCtx, w.drawDuration(4*w.load.options.ThinkTime)) {
		search := w.chooseSearch()
		if w.drawPercent(40) {
			search.MinVersion, _ = w.load.recorder.getProgress()
		} else if w.drawPercent(15) {
			search.MinVersion = w.chooseOldVersion()
		}
		pageCount := 0
		w.client.Search(ctx, search, 1+w.drawDuration(maxSearchWait), func() bool {
			pageCount++
			return pageCount < maxPageCount && lifetime.Sleep(stopCtx, w.drawDuration(w.load.options.ThinkTime<<w.IntN(3)))
		})
	}
}

func (g *generator) chooseSearch() history.Search {
	search := history.Search{Scope: g.prefix, PageSize: 1 + g.IntN(1<<g.IntN(10))}
	if g.drawPercent(40) {
		search.Scope = g.chooseListingPrefix()
	}
	switch draw := g.IntN(100); {
	case draw < 20:
		search.Kind, search.Pattern, search.Scope = history.SearchPrefix, search.Scope, ""
	case draw < 50:
		// A backslash escapes in a glob too, and QuoteMeta covers all of a glob's metacharacters.
		suffix := strings.Replace(globSuffixes[g.IntN(len(globSuffixes))], "FOLDER", g.chooseFolderName()[len(g.prefix):], 1)
		search.Kind, search.Pattern = history.SearchPath, regexp.QuoteMeta(g.prefix)+suffix
	default:
		search.Kind = history.SearchText
		search.Pattern, search.Expression = g.chooseTextQuery(g.IntN(4))
	}
	return search
}

// runWatches performs watches until stopCtx ends. Most resume the previous one.
func (w *worker) runWatches(stopCtx context.Context) {
	prefix, position := w.prefix, uint64(0)
	for lifetime.Sleep(stopCtx, w.drawDuration(2*w.load.options.ThinkTime)) {
		switch draw := w.IntN(100); {
		case draw < 10:
			prefix, position = w.prefix, 0
		case draw < 20:
			prefix, position = w.chooseListingPrefix(), 0
		case draw < 35:
			prefix, position = w.chooseListingPrefix(), w.chooseOldVersion()
		}
		ctx, cancel := context.WithTimeout(stopCtx, w.drawDuration(maxWatchDuration))
		operation := w.client.Watch(ctx, prefix, position, 1+w.IntN(maxWatchEventCount))
		cancel()
		if events := operation.Watch.Events; operation.Error == history.ErrorJournalTruncated {
			position = 0
		} else if len(events) > 0 {
			position = events[len(events)-1].Version
		}
	}
}
