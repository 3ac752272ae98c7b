package query

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/palisade-docs/quire/internal/rpc/admission"
)

func TestRankedSearchIsChargedForTwoPages(t *testing.T) {
	const partitionCount, limit, keyBytes = 8, 100, 1000
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, "1", "2", "3", "4", "5", "6", "7")
		writes := map[string]string{}
		var expectedKeys, actualKeys []string
		for index := range partitionCount * limit {
			key := fmt.Sprintf("%d%0*d", index%partitionCount, keyBytes, index)
			if writes[key] = "red" + strings.Repeat(" blue", index/limit); index < limit {
				expectedKeys = append(expectedKeys, key)
			}
		}
		f.commitWrites(writes)
		f.advanceAllPartitions()
		reservation, request := &admission.Reservation{Context: t.Context(), Queue: &admission.Queue{Capacity: 64 << 20}}, newTextRequest("red")
		request.Limit = limit
		response, err := f.coordinators[0].Search(reservation, request)
		if pageCount := reservation.GetBytes() / (limit * keyBytes); err != nil || pageCount < 2 || pageCount > 4 {
			t.Errorf("the search reserved %d pages and returned error %v, expected 2 to 4 with its response", pageCount, err)
		}
		for _, hit := range response.GetHits() {
			actualKeys = append(actualKeys, hit.Key)
		}
		if slices.Sort(expectedKeys); !slices.Equal(actualKeys, expectedKeys) {
			t.Errorf("the %d hits differ from the %d shortest documents in key order", len(actualKeys), limit)
		}
	})
}
