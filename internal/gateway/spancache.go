package gateway

import (
	"container/list"
	"sync"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// cachedResultOverheadBytes covers a cachedResult, its list element and its map entry.
const cachedResultOverheadBytes = 512

// versionSpan is the versions from first through last, at all of which a read has the same result.
type versionSpan struct{ first, last keyspace.Version }

// spanCache is never invalidated: a result is used only if its span overlaps that of the new read.
// It evicts by the SIEVE algorithm, so a scan displaces few of the results that are read repeatedly.
type spanCache[Key comparable, Result any] struct {
	mutex    sync.Mutex
	elements map[Key]*list.Element
	// results holds values of type *cachedResult, oldest first. hand is the next one to consider for eviction, or nil.
	results   list.List
	hand      *list.Element
	byteCount int
}

type cachedResult[Key comparable, Result any] struct {
	key       Key
	span      versionSpan
	result    Result
	byteCount int
	isVisited bool
}

// findResult returns the result of key in span, which must not be modified.
func (c *spanCache[Key, Result]) findResult(key Key, span versionSpan) (result Result, isFound bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	element := c.elements[key]
	if element == nil {
		return result, false
	}
	cached := element.Value.(*cachedResult[Key, Result])
	if span.first > cached.span.last || span.last < cached.span.first {
		return result, false
	}
	cached.span.last, cached.isVisited = max(cached.span.last, span.last), true
	return cached.result, true
}

// offerResult stores the result of key in span unless a newer one is stored, and then evicts down to maxBytes.
func (c *spanCache[Key, Result]) offerResult(key Key, span versionSpan, result Result, byteCount, maxBytes int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.elements == nil {
		c.elements = map[Key]*list.Element{}
	}
	element := c.elements[key]
	if element == nil {
		element = c.results.PushBack(&cachedResult[Key, Result]{key: key})
		c.elements[key] = element
	}
	if cached := element.Value.(*cachedResult[Key, Result]); span.last >= cached.span.last {
		byteCount += cachedResultOverheadBytes
		c.byteCount += byteCount - cached.byteCount
		cached.span, cached.result, cached.byteCount = span, result, byteCount
	}
	for c.byteCount > maxBytes {
		c.advanceHand()
	}
}

// advanceHand evicts the result at the hand unless it was read since the last pass. It requires c.mutex.
func (c *spanCache[Key, Result]) advanceHand() {
	element := c.hand
	if element == nil {
		element = c.results.Front()
	}
	c.hand = element.Next()
	cached := element.Value.(*cachedResult[Key, Result])
	if !cached.isVisited {
		c.results.Remove(element)
		delete(c.elements, cached.key)
		c.byteCount -= cached.byteCount
	}
	cached.isVisited = false
}
