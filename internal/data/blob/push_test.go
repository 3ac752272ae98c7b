package blob

import (
	"testing"
	"testing/synctest"
)

func TestPushesReachEveryRecipient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 9, newGroup(1, 2, 1, 2, 3))
		recipients := [][]uint64{{2, 4, 5}, {5, 6, 7}, {1, 8, 9}}
		for range 20 {
			batch := f.putBatch(1, Batch{Bundles: [][]byte{[]byte("first"), []byte("second"), []byte("third")}, Recipients: recipients})
			synctest.Wait()
			for index, ids := range recipients {
				for _, id := range ids {
					f.requireBatches(id, storedBatch{batch.refs[index:][:1], batch.bundles[index:][:1]})
				}
			}
		}
		for id, client := range f.clients {
			if count := getCount(client.metrics.fetchedBundles); count != 0 {
				t.Errorf("node %d fetched %d bundles, expected 0", id, count)
			}
		}
	})
}
