package gateway

import "testing"

func TestOversizedResultIsNotCachedAndEvictsNothing(t *testing.T) {
	const maxBytes = 10 * cachedResultOverheadBytes
	for _, key := range []string{"stored", "new"} {
		var cache spanCache[string, int]
		cache.offerResult("other", versionSpan{1, 5}, 1, 0, maxBytes)
		cache.offerResult("stored", versionSpan{1, 5}, 2, 0, maxBytes)
		cache.offerResult(key, versionSpan{20, 20}, 3, maxBytes, maxBytes)
		if _, isFound := cache.findResult(key, versionSpan{20, 20}); isFound || cache.byteCount > 2*cachedResultOverheadBytes {
			t.Errorf("after an oversized result for key %q isFound is %t and the cache has %d bytes", key, isFound, cache.byteCount)
		}
		if _, isFound := cache.findResult("other", versionSpan{5, 5}); !isFound {
			t.Errorf("an oversized result for key %q evicted another key", key)
		}
	}
}
