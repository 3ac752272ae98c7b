package blob

import (
	"bytes"
	"testing"
	"testing/synctest"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

// The batches compress well, so the limit must apply to their decompressed size.
func TestBundleReadsStopAtTheirLimit(t *testing.T) {
	const bundleBytes, maxBytes = 3 << 20, 4 << 20
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 5, newFiveNodeGroups()...)
		var refs []object.BundleRef
		for index := range 12 {
			refs = append(refs, f.putBatch(1+uint64(index%5), Batch{Bundles: [][]byte{bytes.Repeat([]byte{byte(index)}, bundleBytes)}}).refs...)
		}
		for id, client := range f.clients {
			for _, limit := range []int{0, maxBytes} {
				bundles, err := client.GetBundles(t.Context(), refs, allRanges, limit)
				requireNoError(t, err)
				if actual := len(bytes.Join(bundles, nil)); bundles[0] == nil || actual > limit+2*bundleBytes {
					t.Errorf("node %d omitted the first bundle, or read %d bytes with a limit of %d", id, actual, limit)
				}
			}
			if actual := len(bytes.Join(f.holders[id].FindCachedBundles(refs), nil)); actual > maxRelayedBatchBytes+bundleBytes {
				t.Errorf("node %d decompressed %d bytes for the feed, expected about %d", id, actual, maxRelayedBatchBytes)
			}
		}
	})
}

func TestLargeBatchIsReadOnlyForTheFirstBundle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 5, newFiveNodeGroups()...)
		expected := [][]byte{[]byte("small"), make([]byte, maxUnreservedBatchBytes), make([]byte, maxUnreservedBatchBytes+1)}
		var refs []object.BundleRef
		for _, bundle := range expected {
			refs = append(refs, f.putBatch(1, Batch{Bundles: [][]byte{bundle}}).refs...)
		}
		for id, client := range f.clients {
			for start := range refs {
				bundles, err := client.GetBundles(t.Context(), refs[start:], allRanges, 1<<30)
				requireNoError(t, err)
				if actual := bytes.Join(bundles, nil); !bytes.Equal(actual, expected[start]) {
					t.Errorf("node %d read %d bytes from bundle %d on, expected %d", id, len(actual), start, len(expected[start]))
				}
			}
		}
	})
}

func TestHoldersSendOnlyTheRequestedSlicesOfALargeBundle(t *testing.T) {
	const sliceBytes = maxBundleLaneBytes / 2
	countSentBytes := func() (byteCount uint64) {
		for _, traffic := range transport.GetTraffic().Messages {
			if traffic.Method == getBulkBundlesMethod.GetName() {
				byteCount += traffic.ByteCount
			}
		}
		return byteCount
	}
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 4, newGroup(1, 2, 1, 2, 3))
		var bundleSlices []object.Slice
		for _, key := range []string{"a", "b", "c", "d"} {
			bundleSlices = append(bundleSlices, object.Slice{Limits: keyspace.NewPrefixRange(key), Mutations: []object.Mutation{{Key: key, Descriptor: make([]byte, sliceBytes)}}})
		}
		refs := f.putBatch(1, Batch{Bundles: [][]byte{[]byte("small"), object.AppendSlicedBundle(nil, bundleSlices, nil)}}).refs
		ranges, initialBytes := keyspace.RangeSet{bundleSlices[1].Limits}, countSentBytes()
		if bundles := f.clients[4].TryGetBundles(t.Context(), refs, ranges, 1<<30); len(bundles) != 2 || string(bundles[0]) != "small" || bundles[1] != nil {
			t.Errorf("TryGetBundles returned %.20q, expected only the small bundle", bundles)
		}
		bundles, err := f.clients[4].GetBundles(t.Context(), refs[1:], ranges, 1<<30)
		requireNoError(t, err)
		if sentBytes := countSentBytes() - initialBytes; sentBytes > sliceBytes+1024 || !bytes.Equal(bundles[0], object.AppendBundle(nil, bundleSlices[1].Mutations, nil)) {
			t.Errorf("a transfer of %d bytes returned %.20q, expected only the slice of key b", sentBytes, bundles[0])
		}
	})
}
