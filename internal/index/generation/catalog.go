package generation

import (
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
	// searchTimes has the sums of AddSearchTime by partition.
	searchTimes map[uint64]time.Duration
	// published is closed and replaced by each Publish and by Close.
	published    chan struct{}
	onCorruption func(partitionID uint64, err error)
	restore      RestoreFunc
	// leaseDuration is at least LeaseDuration.
	leaseDuration time.Duration
	// restoreSlots has an element for each running call of restore.
	restoreSlots chan struct{}
	// retainedByteLimit is the part of the memory bound that is independent of the indexes' size.
	retainedByteLimit int64
	// uncheckedBytes is the memory that publications may supersede before enforceRetention visits every entry again.
	uncheckedBytes int64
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
		histories: map[historyKey][]*entry{}, searchTimes: map[uint64]time.Duration{}, published: make(chan struct{}), leaseDuration: LeaseDuration,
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
	c.updateEntries(func() (replaced []*entry) {
		if c.isClosed {
			return nil
		}
		g.Retain()
		key := historyKey{partitionID, kind}
		added := &entry{generation: g}
		history := slices.DeleteFunc(c.histories[key], func(earlier *entry) bool {
			isReplaced := g.canReplace(earlier.generation)
			if isReplaced {
				added.holders = append(added.holders, earlier.holders...)
				added.leaseExpiries, replaced = earlier.leaseExpiries, append(replaced, earlier)
			}
			return isReplaced
		})
		index := len(history)
		for index > 0 && history[index-1].generation.isPartial() && history[index-1].generation.Through > g.Through {
			index--
		}
		for _, earlier := range history[:index] {
			if earlier.isCurrent() && (earlier.generation.isPartial() || !g.isPartial()) {
				earlier.supersededAt = time.Now()
				c.uncheckedBytes -= earlier.getUnsharedBytes(g)
			}
		}
		c.histories[key] = slices.Insert(history, index, added)
		c.wakeWaiters()
		if c.uncheckedBytes > 0 && c.expiryTimer != nil {
			return replaced
		}
		return append(replaced, c.enforceRetention()...)
	})
}

// Withdraw releases every generation of the partition, leased ones too.
func (c *Catalog) Withdraw(partitionID uint64) {
	c.updateEntries(func() (removed []*entry) {
		delete(c.searchTimes, partitionID)
		for kind := range kindCount {
			removed = append(removed, c.histories[historyKey{partitionID, kind}]...)
			delete(c.histories, historyKey{partitionID, kind})
		}
		return removed
	})
}

// AddSearchTime records that an evaluation in the partition took as much as duration of all processors that searches may use.
func (c *Catalog) AddSearchTime(selector Selector, duration time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.histories[selector.getHistoryKey()] != nil {
		c.searchTimes[selector.PartitionID] += duration
	}
}

// GetSearchTime returns the sum of AddSearchTime since the partition was last withdrawn.
func (c *Catalog) GetSearchTime(partitionID uint64) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.searchTimes[partitionID]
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
