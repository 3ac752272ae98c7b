package indextest

import (
	"sync"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/testing/history"
)

// Three searches over all partitions wait after their first page, while every note is replaced and a
// fault occurs. The history check requires that each later page has the first one's version.
func TestPagedSearchAcrossFault(t *testing.T) {
	t.Parallel()
	prefixes := []string{"a-notes/", "m-notes/", "z-notes/"}
	for _, test := range []struct {
		name        string
		mayRefuse   bool
		injectFault func(f *fixture)
	}{
		{"newer generations", false, func(*fixture) { time.Sleep(25 * time.Second) }},
		{"rebuild", true, func(f *fixture) { f.requireNoError(f.admin.RebuildIndexes(f.Context())) }},
		{"drop", true, func(f *fixture) { f.requireNoError(f.admin.DropIndexes(f.Context())) }},
		{"builder restarts", true, func(f *fixture) {
			builder := f.findBuilder(prefixes[2])
			f.killNode(builder)
			f.restartNode(builder)
		}},
		{"builder is down", true, func(f *fixture) { f.killNode(f.findBuilder(prefixes[2])) }},
	} {
		t.Run(test.name, func(t *testing.T) {
			runScenario(t, scenarioOptions{thinkTime: 100 * time.Millisecond}, func(f *fixture) {
				var version uint64
				for _, prefix := range prefixes {
					version = f.putNotes(prefix, "old", 40)
				}
				lastBuilder := f.findBuilder(prefixes[2])
				var firstPages, searches sync.WaitGroup
				faultDone := make(chan struct{})
				for _, search := range []history.Search{newPathSearch("?-notes/*"), newWordSearch("old"), {Kind: history.SearchPrefix}} {
					search.MinVersion, search.PageSize = version, 25
					firstPages.Add(1)
					searches.Go(func() {
						reportFirstPage := sync.OnceFunc(firstPages.Done)
						defer reportFirstPage()
						reply := f.client.Search(f.Context(), search, 2*time.Second, func() bool {
							reportFirstPage()
							<-faultDone
							return true
						})
						f.Logf("%v: %d pages, error %q", &search, len(reply.Search.Pages), reply.Error)
						if len(reply.Search.Pages) == 0 || reply.Error != "" && !test.mayRefuse {
							f.Errorf("%v failed with %s: %s", &search, reply.Error, reply.Message)
						}
					})
				}
				firstPages.Wait()
				func() {
					defer close(faultDone)
					for _, prefix := range prefixes {
						f.putNotes(prefix, "new", 60)
					}
					test.injectFault(f)
					time.Sleep(2 * time.Second)
				}()
				searches.Wait()
				f.restartNode(lastBuilder)
			})
		})
	}
}
