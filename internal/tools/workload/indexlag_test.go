package workload_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/tools/workload"
	"github.com/palisade-docs/quire/internal/tools/workload/memorybackend"
)

// laggingBackend covers each minimum version getLag after it is requested, and refuses prefix searches.
type laggingBackend struct {
	*memorybackend.Backend
	start  time.Time
	getLag func(elapsed time.Duration) time.Duration
}

func (b laggingBackend) Search(ctx context.Context, search workload.Search) (workload.SearchAnswer, error) {
	if search.Kind == workload.SearchPrefix {
		return workload.SearchAnswer{}, errors.New("refused")
	}
	if search.MinVersion != 0 && search.Kind == workload.SearchText {
		select {
		case <-time.After(b.getLag(time.Since(b.start))):
		case <-ctx.Done():
		}
	}
	return workload.SearchAnswer{Version: search.MinVersion}, ctx.Err()
}

func (laggingBackend) WaitForIndexes(context.Context) error { return nil }

func TestIndexLagDecidesSustainedRate(t *testing.T) {
	for _, test := range []struct {
		name        string
		getLag      func(time.Duration) time.Duration
		expectedP99 workload.Milliseconds
		isSustained bool
	}{
		{"constant", func(time.Duration) time.Duration { return 80 * time.Millisecond }, 80, true},
		{"growing", func(elapsed time.Duration) time.Duration { return elapsed / 5 }, 2000, false},
		{"stalled", func(time.Duration) time.Duration { return time.Hour }, workload.InfiniteLatency, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			testLoadedStore(t, func(t *testing.T, backend *memorybackend.Backend) {
				report, err := workload.Run(t.Context(), laggingBackend{backend, time.Now(), test.getLag}, getRunOptions(200, 10*time.Second))
				if err != nil || report.IsSustained != test.isSustained || report.SearchRefusedFraction != nil {
					t.Fatalf("got report %+v and error %v, expected sustained %t", report, err, test.isSustained)
				}
				checkNear(t, "index_lag_p99_ms", *report.IndexLagP99, float64(test.expectedP99), 0.1)
			})
		})
	}
}

func TestPeakMixReportsRefusedSearches(t *testing.T) {
	testLoadedStore(t, func(t *testing.T, backend *memorybackend.Backend) {
		options := getRunOptions(400, 15*time.Second)
		options.Mix = workload.MixPeak
		report, err := workload.Run(t.Context(), laggingBackend{backend, time.Now(), func(time.Duration) time.Duration { return 0 }}, options)
		if err != nil {
			t.Fatal(err)
		}
		searchCount := report.Operations["search_path"].SucceededCount + report.Operations["search_text"].SucceededCount + report.Operations["search_prefix"].FailedCount
		checkNear(t, "search count", searchCount, 300, 0.2)
		checkNear(t, "search_refused_fraction", *report.SearchRefusedFraction, 1.0/3, 0.25)
	})
}
