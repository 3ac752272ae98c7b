package blob

import (
	"testing"
	"testing/synctest"
)

func TestBatchWithoutAWriteQuorumIsStoredOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bundleBytes = 10000
		f := newFixture(t, 2, newGroup(1, 2, 1, 2))
		f.stopNode(2)
		_, err := f.clients[1].PutBatch(t.Context(), Batch{NewestSnapshot: 5, Bundles: [][]byte{f.generateBundle(bundleBytes)}})
		if byteCount := f.holders[1].batches.log.ListSegments()[0].Bytes; err == nil || byteCount < bundleBytes || byteCount > 2*bundleBytes {
			t.Errorf("the write returned %v, and the log has %d bytes; expected an error and one copy of %d bytes", err, byteCount, bundleBytes)
		}
	})
}
