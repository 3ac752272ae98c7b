package gateway

import (
	"container/list"
	"context"
	"sync"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// cachedResultOverheadBytes covers a cachedResult, its list element and its map entry.
const cachedResultOverheadBytes = 512

// versionSpan is the versions from first through last, at all of which a read has the same result.
type versionSpan struct{ first, last keyspace.Version }

func (s versionSpan) overlapsSpan(other versionSpan) bool {
	return s.first <= other.last && other.first <= s.last
}

// spanCache is never invalidated: a result is used only if its span overlaps that of the new read.
// It evicts by the SIEVE algorithm, so a scan displaces few of the results that are read repeatedly.
type spanCache[Key comparable, Result any] struct {
	mutex    sync.Mutex
	elements map[Key]*list.Element
	// results holds values of type *cachedResult, oldest first. hand is the next one to consider for eviction, or nil.
	results   list.List
	hand      *list.Element
	byteCount int
	// loads has the latest running load of each key.
	loads map[Key]*sharedLoad[Result]
}

// sharedLoad is a cache miss, for whose result later misses wait.
type sharedLoad[Result any] struct {
	span versionSpan
	// done is nil until a second caller waits. Closing it publishes the other fields.
	done   chan struct{}
	result Result
	err    error
	// isCallerError is set if err may stem from the context or the memory budget of the first caller.
	isCallerError bool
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
	return c.findResultLocked(key, span)
}

func (c *spanCache[Key, Result]) findResultLocked(key Key, span versionSpan) (result Result, isFound bool) {
	element := c.elements[key]
	if element == nil {
		return result, false
	}
	cached := element.Value.(*cachedResult[Key, Result])
	if !span.overlapsSpan(cached.span) {
		return result, false
	}
	cached.span.last, cached.isVisited = max(cached.span.last, span.last), true
	return cached.result, true
}

// findOrLoadResult returns the cached result of key in span, that of a running load whose span overlaps, or else that of load.
// It passes the last to store, with isShared set if another caller waits for it.
func (c *spanCache[Key, Result]) findOrLoadResult(
	ctx context.Context, key Key, span versionSpan, load func() (Result, error), store func(result Result, isShared bool),
) (Result, error) {
	c.mutex.Lock()
	if result, isFound := c.findResultLocked(key, span); isFound {
		c.mutex.Unlock()
		return result, nil
	}
	if running := c.loads[key]; running != nil && span.overlapsSpan(running.span) {
		if running.done == nil {
			running.done = make(chan struct{})
		}
		c.mutex.Unlock()
		select {
		case <-running.done:
			if !running.isCallerError {
				return running.result, running.err
			}
		case <-ctx.Done():
		}
		return load()
	}
	if c.loads == nil {
		c.loads = map[Key]*sharedLoad[Result]{}
	}
	own := &sharedLoad[Result]{span: span}
	c.loads[key] = own
	c.mutex.Unlock()

	if own.result, own.err = load(); own.err == nil {
		store(own.result, c.hasWaiters(own))
	} else {
		own.isCallerError = ctx.Err() != nil || !errcode.Has(own.err, errcode.Unavailable)
	}
	c.finishLoad(key, own)
	return own.result, own.err
}

func (c *spanCache[Key, Result]) hasWaiters(load *sharedLoad[Result]) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return load.done != nil
}

func (c *spanCache[Key, Result]) finishLoad(key Key, load *sharedLoad[Result]) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.loads[key] == load {
		delete(c.loads, key)
	}
	if load.done != nil {
		close(load.done)
	}
}

// offerResult stores the result of key in span unless it exceeds maxBytes or a newer one is stored, and then evicts down to maxBytes.
func (c *spanCache[Key, Result]) offerResult(key Key, span versionSpan, result Result, byteCount, maxBytes int) {
	if byteCount += cachedResultOverheadBytes; byteCount > maxBytes {
		return
	}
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
