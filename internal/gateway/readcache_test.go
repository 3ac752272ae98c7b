package gateway

import (
	"bytes"
	"runtime"
	"testing"
	"unsafe"
	"weak"

	"pgregory.net/rapid"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard"
)

func TestReadCacheReturnsOnlyTheResultAtTheSnapshot(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		// Every folder is written at each multiple of writeInterval.
		const writeInterval = 10
		cache := &newReadCache().pages
		for range 200 {
			options := shard.ListOptions{Prefix: rapid.SampledFrom([]string{"a/", "b/"}).Draw(t, "prefix")}
			snapshot := rapid.Uint64Range(writeInterval, 4*writeInterval).Draw(t, "snapshot")
			expected := object.Entry{Key: options.Prefix, Version: snapshot - snapshot%writeInterval}
			span := versionSpan{rapid.Uint64Range(expected.Version, snapshot).Draw(t, "first"), snapshot}
			if page, isFound := cache.findResult(options, span); !isFound {
				cache.offerResult(options, span, shard.Page{Entries: []object.Entry{expected}}, 1)
			} else if entry := page.Entries[0]; entry.Key != expected.Key || entry.Version != expected.Version {
				t.Fatalf("span %v returned %v, expected %v", span, entry, expected)
			}
		}
	})
}

func TestReadCacheStoresRepeatedReadsWithinItsLimit(t *testing.T) {
	cache, options := &newReadCache().pages, shard.ListOptions{Prefix: "a/"}
	for offerCount := 1; offerCount <= 2; offerCount++ {
		cache.offerResult(options, versionSpan{1, 5}, shard.Page{}, 1)
		if _, isFound := cache.findResult(options, versionSpan{5, 9}); isFound != (offerCount == 2) {
			t.Errorf("after %d offers isFound is %v", offerCount, isFound)
		}
	}
	if _, isFound := cache.findResult(options, versionSpan{9, 12}); !isFound {
		t.Error("a hit did not extend the span")
	}
	cache.offerResult(options, versionSpan{20, 20}, shard.Page{}, maxReadCacheBytes+1)
	if _, isFound := cache.findResult(options, versionSpan{20, 20}); isFound || cache.byteCount != 0 {
		t.Errorf("after a page above the limit isFound is %v and the cache has %d bytes", isFound, cache.byteCount)
	}
}

func TestReadCacheRetainsNoRequestFrame(t *testing.T) {
	cache, frame := newReadCache(), bytes.Repeat([]byte("k"), 200<<10)
	frameReference := weak.Make(&frame[0])
	for range 2 {
		key := unsafe.String(&frame[0], 3)
		cache.offerPage(shard.ListOptions{Range: keyspace.Range{Start: key}}, versionSpan{1, 5}, shard.Page{Entries: []object.Entry{{Key: key}}})
	}
	runtime.GC()
	page, isFound := cache.pages.findResult(shard.ListOptions{Range: keyspace.Range{Start: "kkk"}}, versionSpan{5, 5})
	if !isFound || page.Entries[0].Key != "kkk" || frameReference.Value() != nil {
		t.Errorf("isFound is %t and the frame is retained: %t", isFound, frameReference.Value() != nil)
	}
}
