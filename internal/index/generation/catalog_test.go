package generation

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/index/bindings"
	"github.com/palisade-docs/quire/internal/index/segment"
)

var testSelector = Selector{PartitionID: 1, Kind: KindText, Range: keyspace.FullRange}

func runWithCatalog(t *testing.T, test func(*testing.T, *Catalog)) {
	synctest.Test(t, func(t *testing.T) {
		catalog := NewCatalog()
		defer catalog.Close()
		test(t, catalog)
	})
}

// publishVersion publishes a generation that shares no memory with any other.
func publishVersion(catalog *Catalog, version uint64, segments ...*segment.Segment) *Generation {
	loader := bindings.NewLoader(nil, version)
	for index := range 1000 {
		loader.Add(bindings.Binding{Key: fmt.Sprintf("%04d", index), Version: 1})
	}
	g := &Generation{Range: keyspace.FullRange, From: version, Through: version, Bindings: loader.Finish(), Segments: segments}
	catalog.Publish(testSelector.PartitionID, testSelector.Kind, g)
	return g
}

func checkCoverage(t *testing.T, catalog *Catalog, expected ...Interval) {
	t.Helper()
	synctest.Wait()
	if actual := catalog.WaitForCoverage(t.Context(), testSelector, 0); !slices.Equal(actual, expected) {
		t.Fatalf("coverage is %v; expected %v", actual, expected)
	}
}

func TestSupersededGenerationsExpireUnlessLeased(t *testing.T) {
	runWithCatalog(t, func(t *testing.T, catalog *Catalog) {
		catalog.Lease(testSelector, publishVersion(catalog, 1), PriorityFirstPage)
		publishVersion(catalog, 2)
		publishVersion(catalog, 3)
		checkCoverage(t, catalog, Interval{1, 3})
		time.Sleep(historyDuration)
		checkCoverage(t, catalog, Interval{1, 1}, Interval{3, 3})
		time.Sleep(LeaseDuration)
		checkCoverage(t, catalog, Interval{3, 3})
	})
}

func TestMemoryBoundEvictsByPriority(t *testing.T) {
	runWithCatalog(t, func(t *testing.T, catalog *Catalog) {
		first := publishVersion(catalog, 1)
		catalog.retainedByteLimit = 2*first.Bindings.GetMemoryBytes() + 3*entryBytes
		catalog.Lease(testSelector, first, PriorityLaterPage)
		catalog.Lease(testSelector, publishVersion(catalog, 2), PriorityFirstPage)
		publishVersion(catalog, 3)
		publishVersion(catalog, 4)
		time.Sleep(recentDuration)
		checkCoverage(t, catalog, Interval{1, 4})
		publishVersion(catalog, 5)
		checkCoverage(t, catalog, Interval{1, 2}, Interval{4, 5})
		publishVersion(catalog, 6)
		checkCoverage(t, catalog, Interval{1, 1}, Interval{4, 6})
		publishVersion(catalog, 7)
		checkCoverage(t, catalog, Interval{4, 7})
	})
}

func TestSegmentsStayOpenUntilTheLastRelease(t *testing.T) {
	runWithCatalog(t, func(t *testing.T, catalog *Catalog) {
		writer := segment.NewWriter()
		writer.AddBytes(1, []byte("word"), "text/plain")
		textSegment, err := writer.Finish()
		if err != nil {
			t.Fatal(err)
		}
		isReleased := false
		textSegment.SetOnRelease(func() { isReleased = true })
		publishVersion(catalog, 1, textSegment)
		textSegment.Release()
		acquired := catalog.Acquire(testSelector, 0)
		catalog.Withdraw(testSelector.PartitionID)
		checkCoverage(t, catalog)
		if isReleased {
			t.Fatal("the segment was released while a query held it")
		}
		if acquired.Release(); !isReleased {
			t.Fatal("the segment was not released")
		}
	})
}

func TestWaitEndsAtPublicationOrClose(t *testing.T) {
	runWithCatalog(t, func(t *testing.T, catalog *Catalog) {
		results := make(chan uint64, 2)
		for _, minVersion := range []uint64{2, 9} {
			go func() { results <- catalog.WaitForCoverage(context.Background(), testSelector, minVersion).GetNewest() }()
		}
		publishVersion(catalog, 1)
		synctest.Wait()
		publishVersion(catalog, 2)
		if newest := <-results; newest != 2 {
			t.Fatalf("the wait ended at version %d; expected 2", newest)
		}
		catalog.Close()
		if newest := <-results; newest != 0 {
			t.Fatalf("a closed catalog covers version %d", newest)
		}
	})
}

func TestCoverageIntersection(t *testing.T) {
	actual := NewCoverage([]Interval{{8, 9}, {1, 2}, {3, 5}, {4, 4}, {7, 6}}).Intersect(Coverage{{2, 3}, {5, 8}, {11, 12}})
	if expected := (Coverage{{2, 3}, {5, 5}, {8, 8}}); !slices.Equal(actual, expected) {
		t.Fatalf("intersection is %v; expected %v", actual, expected)
	}
}
