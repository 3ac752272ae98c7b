package query

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/palisade-docs/quire/internal/rpc/admission"
)

func TestHitsOfEveryPartitionAreChargedToTheRequest(t *testing.T) {
	const keyCount, keyBytes = 300, 1000
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, "1", "2")
		writes := map[string]string{}
		for index := range keyCount {
			writes[fmt.Sprintf("%d%0*d", index%3, keyBytes, index)] = "red"
		}
		f.commitWrites(writes)
		f.advanceAllPartitions()
		reservation, request := &admission.Reservation{Context: t.Context(), Queue: &admission.Queue{Capacity: 64 << 20}}, newTextRequest("red")
		request.Limit = keyCount / 3
		if _, err := f.coordinators[0].Search(reservation, request); err != nil || reservation.GetBytes() < keyCount*keyBytes {
			t.Errorf("the search reserved %d bytes and returned error %v, expected at least %d bytes", reservation.GetBytes(), err, keyCount*keyBytes)
		}
	})
}
