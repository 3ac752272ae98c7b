package generation

import (
	"cmp"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/heapsize"
)

const (
	// LeaseDuration and maxLeaseDuration bound a lease, which otherwise lasts for the read window. The memory bound may end it earlier.
	LeaseDuration    = time.Minute
	maxLeaseDuration = 10 * time.Minute
	// historyDuration is how long a superseded generation stays without a lease. During the first
	// recentDuration of it, the generation is the last to be evicted.
	historyDuration = 10 * time.Second
	recentDuration  = time.Second
	expiryInterval  = time.Second
	// Superseded generations may use defaultRetainedByteLimit plus the memory of the current
	// bindings, so that one lease fits whatever the size of its partition. Only a part of that can be paged, so
	// the second term is at most the memory divided by maxCurrentMemoryDivisor.
	defaultRetainedByteLimit = 256 << 20
	maxCurrentMemoryDivisor  = 8
	// On a small node, the memory divided by retainedMemoryDivisor replaces that limit.
	retainedMemoryDivisor = 16
	// entryBytes is the fixed cost of a retained generation.
	entryBytes = 1 << 10
)

// Priority orders superseded generations for eviction, lowest first.
type Priority uint8

const (
	priorityUnleased Priority = iota
	// PriorityFirstPage is for an answer whose further pages may never be requested.
	PriorityFirstPage
	// PriorityLaterPage is for an answer whose reader has requested a further page.
	PriorityLaterPage
	priorityRecent
)

// entry is a generation in the Catalog.
type entry struct {
	generation *Generation
	// supersededAt is zero for a current generation.
	supersededAt time.Time
	// leaseExpiries is indexed by Priority.
	leaseExpiries [priorityRecent]time.Time
	// holders are those of Hold.
	holders []any
	// unsharedBytes is the memory that generation adds to successor, the next generation of the whole range.
	unsharedBytes int64
	successor     *Generation
}

// SetReadWindow sets the duration of later leases. A page token is valid for the read window, and a large generation cannot be restored.
func (c *Catalog) SetReadWindow(readWindow time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.leaseDuration = min(max(readWindow, LeaseDuration), maxLeaseDuration)
}

// Lease keeps g, or its replacement, for the duration of a lease from now, if it is still in the Catalog.
func (c *Catalog) Lease(selector Selector, g *Generation, priority Priority) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if found := c.findEntry(selector, g); found != nil {
		found.leaseExpiries[priority] = time.Now().Add(c.leaseDuration)
	}
}

// Hold is a Lease with PriorityFirstPage that lasts until the next call with the same comparable holder. g may be nil.
func (c *Catalog) Hold(selector Selector, g *Generation, holder any) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, candidate := range c.histories[selector.getHistoryKey()] {
		candidate.holders = slices.DeleteFunc(candidate.holders, func(other any) bool { return other == holder })
	}
	if g == nil {
		return
	}
	if found := c.findEntry(selector, g); found != nil {
		found.holders = append(found.holders, holder)
	}
}

// HoldActiveGenerations adds holder to each generation that is current, recent, leased or held. Hold ends that.
func (c *Catalog) HoldActiveGenerations(selector Selector, holder any) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	for _, candidate := range c.histories[selector.getHistoryKey()] {
		if candidate.isCurrent() || candidate.getPriority(now) != priorityUnleased {
			candidate.holders = append(candidate.holders, holder)
		}
	}
}

func (e *entry) getPriority(now time.Time) Priority {
	switch {
	case now.Sub(e.supersededAt) < recentDuration:
		return priorityRecent
	case now.Before(e.leaseExpiries[PriorityLaterPage]):
		return PriorityLaterPage
	case now.Before(e.leaseExpiries[PriorityFirstPage]) || len(e.holders) > 0:
		return PriorityFirstPage
	}
	return priorityUnleased
}

func (e *entry) isCurrent() bool { return e.supersededAt.IsZero() }

func (e *entry) isExpired(now time.Time) bool {
	return !e.isCurrent() && now.Sub(e.supersededAt) >= historyDuration && e.getPriority(now) == priorityUnleased
}

func (e *entry) getUnsharedBytes(successor *Generation) int64 {
	if e.successor != successor {
		e.successor = successor
		e.unsharedBytes = entryBytes + e.generation.Bindings.GetUnsharedBytes(successor.Bindings)
		if e.generation.isPartial() {
			e.unsharedBytes += int64(e.generation.Pending.GetSizeInBytes())
		}
		for _, textSegment := range e.generation.Segments {
			if !slices.Contains(successor.Segments, textSegment) {
				e.unsharedBytes += textSegment.GetMemoryBytes()
			}
		}
	}
	return e.unsharedBytes
}

// enforceRetention removes and returns the expired entries, and those beyond the memory bound.
func (c *Catalog) enforceRetention() (removed []*entry) {
	now := time.Now()
	hasSuperseded := false
	for key, history := range c.histories {
		c.histories[key] = slices.DeleteFunc(history, func(candidate *entry) bool {
			isExpired := candidate.isExpired(now)
			if isExpired {
				removed = append(removed, candidate)
			}
			return isExpired
		})
		hasSuperseded = hasSuperseded || len(c.histories[key]) > 1
	}
	availableBytes := c.computeAvailableBytes()
	for ; availableBytes < 0; availableBytes = c.computeAvailableBytes() {
		removed = append(removed, c.evictEntry(now))
	}
	c.uncheckedBytes = availableBytes / 4
	if hasSuperseded && c.expiryTimer == nil {
		c.expiryCalls.Add(1)
		c.expiryTimer = time.AfterFunc(expiryInterval, func() {
			defer c.expiryCalls.Done()
			c.updateEntries(func() []*entry {
				c.expiryTimer = nil
				return c.enforceRetention()
			})
		})
	}
	return removed
}

func (c *Catalog) computeAvailableBytes() int64 {
	availableBytes, currentBytes := c.retainedByteLimit, int64(0)
	for _, history := range c.histories {
		successor := history[len(history)-1].generation
		currentBytes += successor.Bindings.GetMemoryBytes()
		for _, earlier := range slices.Backward(history[:len(history)-1]) {
			if !earlier.isCurrent() {
				availableBytes -= earlier.getUnsharedBytes(successor)
			}
			// A generation of a smaller range lacks most of the memory that its neighbors share.
			if earlier.generation.Range.Covers(successor.Range) {
				successor = earlier.generation
			}
		}
	}
	return availableBytes + min(currentBytes, heapsize.GetMemoryLimit()/maxCurrentMemoryDivisor)
}

// evictEntry removes the oldest of the superseded entries with the lowest priority. There is at least one.
func (c *Catalog) evictEntry(now time.Time) *entry {
	var victim *entry
	var victimKey historyKey
	for key, history := range c.histories {
		for _, candidate := range history {
			if candidate.isCurrent() {
				continue
			}
			if victim == nil || cmp.Or(cmp.Compare(candidate.getPriority(now), victim.getPriority(now)), candidate.supersededAt.Compare(victim.supersededAt)) < 0 {
				victim, victimKey = candidate, key
			}
		}
	}
	c.histories[victimKey] = slices.DeleteFunc(c.histories[victimKey], func(candidate *entry) bool { return candidate == victim })
	return victim
}
