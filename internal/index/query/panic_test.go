package query

import (
	"testing"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/index/query/querypb"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

func TestPanicFailsOnlyItsSearch(t *testing.T) {
	expectInternal := func(description string, err error) {
		if !errcode.Has(err, errcode.Internal) {
			t.Errorf("%s returned %v, expected internal", description, err)
		}
	}
	expectInternal("a worker", runInParallel(2, 2, func(index int) error { return []error{nil}[index] }))

	withoutCatalog := newServer(nil, nil)
	_, err := withoutCatalog.handleRequest(t.Context(), &querypb.PartitionRequest{Version: 1})
	if expectInternal("a partition", err); withoutCatalog.pending.GetUsage().HeldCost != 0 {
		t.Error("the failed search still holds its slot")
	}
	expectInternal("the call of a partition", new(search).callPart(t.Context(), nil, querypb.Step_STEP_COVERAGE))

	runWithTwoPartitions(t, func(t *testing.T, f *fixture) {
		f.coordinators[0].searches = nil
		_, err := f.coordinators[0].Search(t.Context(), &quirev1.SearchRequest{Query: &quirev1.SearchRequest_Text{Text: "red"}})
		expectInternal("the coordinator", err)
	})
}
