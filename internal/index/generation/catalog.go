package generation

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/heapsize"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// Catalog holds the generations of one node. It is safe for concurrent use.
type Catalog struct {
	mutex sync.Mutex
	// histories hold entries in order of publication, after the restored ones, and are never empty. A
	// generation precedes the partial ones of later versions.
	histories map[historyKey][]*entry
	// published is closed and replaced by each Publish and by Close.
	published    chan struct{}
	onCorruption func(partitionID uint64, err error)
	restore      RestoreFunc
	// restoreSlots has an element for each running call of restore.
	restoreSlots chan struct{}
	// retainedByteLimit is the part of the memory bound that is independent of the indexes' size.
	retainedByteLimit int64
	// expiryTimer is set while there are superseded generations.
	expiryTimer *time.Timer
	expiryCalls sync.WaitGroup
	isClosed    bool
}

type historyKey struct {
	partitionID uint64
	kind        Kind
}

// Selector names the generations that can answer a query.
type Selector struct {
	PartitionID uint64
	Kind        Kind
	// Range must lie wholly in the generation's range.
	Range keyspace.Range
}

func (s Selector) getHistoryKey() historyKey { return historyKey{s.PartitionID, s.Kind} }

// NewCatalog returns an empty Catalog.
func NewCatalog() *Catalog {
	return &Catalog{
		histories: map[historyKey][]*entry{}, published: make(chan struct{}),
		retainedByteLimit: min(heapsize.GetMemoryLimit()/retainedMemoryDivisor, defaultRetainedByteLimit),
		restoreSlots:      make(chan struct{}, maxConcurrentRestores),
	}
}

// Close releases every generation and ends all waits. Later publications are ignored.
func (c *Catalog) Close() {
	c.updateEntries(func() (removed []*entry) {
		for _, history := range c.histories {
			removed = append(removed, history...)
		}
		clear(c.histories)
		c.isClosed = true
		if c.expiryTimer != nil && c.expiryTimer.Stop() {
			c.expiryCalls.Done()
		}
		c.wakeWaiters()
		return removed
	})
	c.expiryCalls.Wait()
}

// updateEntries runs update under the mutex, and then releases the entries that it removed.
func (c *Catalog) updateEntries(update func() (removed []*entry)) {
	c.mutex.Lock()
	removed := update()
	c.mutex.Unlock()
	for _, removedEntry := range removed {
		removedEntry.generation.Release()
	}
}

func (c *Catalog) wakeWaiters() {
	close(c.published)
	c.published = make(chan struct{})
}

// Publish retains g and makes it the current generation of the partition. g must not be modified afterwards.
// A complete generation and a newer partial one are current together.
func (c *Catalog) Publish(partitionID uint64, kind Kind, g *Generation) {
	c.updateEntries(func() []*entry {
		if c.isClosed {
			return nil
		}
		g.Retain()
		key := historyKey{partitionID, kind}
		history := c.histories[key]
		index := len(history)
		for index > 0 && history[index-1].generation.isPartial() && history[index-1].generation.Through > g.Through {
			index--
		}
		for _, earlier := range history[:index] {
			if earlier.isCurrent() && (earlier.generation.isPartial() || !g.isPartial()) {
				earlier.supersededAt = time.Now()
			}
		}
		c.histories[key] = slices.Insert(history, index, &entry{generation: g})
		c.wakeWaiters()
		return c.enforceRetention()
	})
}

// Withdraw releases every generation of the partition, leased ones too.
func (c *Catalog) Withdraw(partitionID uint64) {
	c.updateEntries(func() (removed []*entry) {
		for kind := range kindCount {
			removed = append(removed, c.histories[historyKey{partitionID, kind}]...)
			delete(c.histories, historyKey{partitionID, kind})
		}
		return removed
	})
}

// SetOnCorruption sets the function that ReportCorruption calls.
func (c *Catalog) SetOnCorruption(onCorruption func(partitionID uint64, err error)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.onCorruption = onCorruption
}

// ReportCorruption tells the partition's builder that a query read a damaged segment.
func (c *Catalog) ReportCorruption(partitionID uint64, err error) {
	c.mutex.Lock()
	onCorruption := c.onCorruption
	c.mutex.Unlock()
	if onCorruption != nil {
		onCorruption(partitionID, err)
	}
}

// Acquire returns a retained generation that covers version, or for version 0 the one that covers
// the highest version. The caller releases it. It returns nil if there is none.
func (c *Catalog) Acquire(selector Selector, version uint64) *Generation {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var best *Generation
	for _, candidate := range slices.Backward(c.histories[selector.getHistoryKey()]) {
		g := candidate.generation
		if !g.canAnswer(selector.Range) {
			continue
		}
		// A generation that ends at version answers without replaying changes.
		if version == 0 && (best == nil || g.Through > best.Through) || g.Covers(version) && (best == nil || g.Through == version && best.Through != version) {
			best = g
		}
	}
	if best != nil {
		best.Retain()
	}
	return best
}

// WaitForCoverage returns the versions that the selected generations cover, once they reach
// minVersion, ctx ends or the Catalog closes. For minVersion 0 it does not wait.
func (c *Catalog) WaitForCoverage(ctx context.Context, selector Selector, minVersion uint64) Coverage {
	for {
		c.mutex.Lock()
		var intervals []Interval
		for _, candidate := range c.histories[selector.getHistoryKey()] {
			if g := candidate.generation; g.canAnswer(selector.Range) {
				intervals = append(intervals, Interval{From: g.From, Through: g.Through})
			}
		}
		published, isClosed := c.published, c.isClosed
		c.mutex.Unlock()
		coverage := NewCoverage(intervals)
		if coverage.GetNewest() >= minVersion || isClosed || ctx.Err() != nil {
			return coverage
		}
		select {
		case <-published:
		case <-ctx.Done():
		}
	}
}
