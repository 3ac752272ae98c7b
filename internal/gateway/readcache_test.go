package gateway

import (
	"bytes"
	"context"
	"errors"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"
	"unsafe"
	"weak"

	"pgregory.net/rapid"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard"
)

func TestReadCacheReturnsOnlyTheResultAtTheSnapshot(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		// Every folder is written at each multiple of writeInterval.
		const writeInterval = 10
		cache := &new(readCache).pages
		for range 200 {
			options := shard.ListOptions{Prefix: rapid.SampledFrom([]string{"a/", "b/"}).Draw(t, "prefix")}
			snapshot := rapid.Uint64Range(writeInterval, 4*writeInterval).Draw(t, "snapshot")
			expected := object.Entry{Key: options.Prefix, Version: snapshot - snapshot%writeInterval}
			span := versionSpan{rapid.Uint64Range(expected.Version, snapshot).Draw(t, "first"), snapshot}
			if page, isFound := cache.findResult(options, span); !isFound {
				cache.offerResult(options, span, shard.Page{Entries: []object.Entry{expected}}, 1, maxReadCacheBytes)
			} else if entry := page.Entries[0]; entry.Key != expected.Key || entry.Version != expected.Version {
				t.Fatalf("span %v returned %v, expected %v", span, entry, expected)
			}
		}
	})
}

func TestReadCacheKeepsRepeatedReadsDuringAScan(t *testing.T) {
	const popularKey, maxBytes = -1, 10 * cachedResultOverheadBytes
	var cache spanCache[int, int]
	cache.offerResult(popularKey, versionSpan{0, 0}, 7, 0, maxBytes)
	for version := range uint64(100) {
		// Each hit extends the span to the next version.
		if result, _ := cache.findResult(popularKey, versionSpan{version, version + 1}); result != 7 {
			t.Fatalf("at version %d the result is %d, expected 7", version, result)
		}
		cache.offerResult(int(version), versionSpan{}, 0, int(version), maxBytes)
		if cache.byteCount > maxBytes || len(cache.elements) > 10 || len(cache.elements) != cache.results.Len() {
			t.Fatalf("the cache has %d bytes, %d keys and %d results; maxBytes is %d", cache.byteCount, len(cache.elements), cache.results.Len(), maxBytes)
		}
	}
}

func TestReadCacheRetainsNoRequestFrame(t *testing.T) {
	cache, frame := new(readCache), bytes.Repeat([]byte("k"), 200<<10)
	frameReference := weak.Make(&frame[0])
	for range 2 {
		key := unsafe.String(&frame[0], 3)
		cache.offerPage(shard.ListOptions{Range: keyspace.Range{Start: key}}, versionSpan{1, 5}, shard.Page{Entries: []object.Entry{{Key: key}}}, false)
	}
	runtime.GC()
	page, isFound := cache.pages.findResult(shard.ListOptions{Range: keyspace.Range{Start: "kkk"}}, versionSpan{5, 5})
	if !isFound || page.Entries[0].Key != "kkk" || frameReference.Value() != nil {
		t.Errorf("isFound is %t and the frame is retained: %t", isFound, frameReference.Value() != nil)
	}
}

func TestConcurrentMissesShareOnlyValidResults(t *testing.T) {
	const sharedResult, ownResult = 1, 2
	unavailable := errcode.New(errcode.Unavailable, "no replica answered")
	for name, testCase := range map[string]struct {
		secondSpan            versionSpan
		firstErr, expectedErr error
		isFirstCanceled       bool
		expected              int
	}{
		"overlapping span":  {secondSpan: versionSpan{5, 9}, expected: sharedResult},
		"later span":        {secondSpan: versionSpan{6, 9}, expected: ownResult},
		"earlier span":      {secondSpan: versionSpan{1, 2}, expected: ownResult},
		"unavailable":       {secondSpan: versionSpan{3, 5}, firstErr: unavailable, expectedErr: unavailable},
		"canceled caller":   {secondSpan: versionSpan{3, 5}, firstErr: unavailable, isFirstCanceled: true, expected: ownResult},
		"overloaded caller": {secondSpan: versionSpan{3, 5}, firstErr: errcode.New(errcode.Overloaded, "no memory"), expected: ownResult},
	} {
		synctest.Test(t, func(t *testing.T) {
			var cache spanCache[string, int]
			firstContext, cancel := context.WithCancel(t.Context())
			defer cancel()
			var first sync.WaitGroup
			defer first.Wait()
			first.Go(func() {
				_, _ = cache.findOrLoadResult(firstContext, "key", versionSpan{3, 5}, func() (int, error) {
					if time.Sleep(time.Second); testCase.isFirstCanceled {
						cancel()
					}
					return sharedResult, testCase.firstErr
				}, func(int, bool) {})
			})
			synctest.Wait()
			actual, err := cache.findOrLoadResult(t.Context(), "key", testCase.secondSpan, func() (int, error) { return ownResult, nil }, func(int, bool) {})
			if first.Wait(); !errors.Is(err, testCase.expectedErr) || err == nil && actual != testCase.expected || len(cache.loads) != 0 {
				t.Errorf("%s: the second miss returned %d and error %v, expected %d and %v; %d loads remain", name, actual, err, testCase.expected, testCase.expectedErr, len(cache.loads))
			}
		})
	}
}
