package pagestore

import (
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// A read at version V needs only the old values that start at or below V, which is at most one for each key.
// Shortcuts let it skip the runs of records without such a value, or read only a few records of a run. They are only
// in memory: the writer adds them to new records, and a read adds them to the records from before a restart.

// A run ends at one of these sizes.
const (
	maxRunRecordCount = 256
	maxRunBytes       = 512 << 10
)

const maxOutlierCount = 8

// outlier is one of the records of a run with the oldest values, such as the only write of a key beside a hot one.
type outlier struct {
	address  uint64
	minStart keyspace.Version
}

// outlierSet has every record of a run whose minStart is below restMinStart.
type outlierSet struct {
	// outliers is in ascending order of minStart.
	outliers     []outlier
	restMinStart keyspace.Version
}

func (s *outlierSet) addOutlier(added outlier) {
	if added.minStart >= s.restMinStart {
		return
	}
	index := sort.Search(len(s.outliers), func(index int) bool { return s.outliers[index].minStart > added.minStart })
	s.outliers = slices.Insert(slices.Grow(s.outliers, maxOutlierCount+1-len(s.outliers)), index, added)
	if len(s.outliers) > maxOutlierCount {
		s.outliers, s.restMinStart = s.outliers[:maxOutlierCount], s.outliers[maxOutlierCount].minStart
	}
}

// shortcut describes the records of a chain from one address up to, and excluding, target.
type shortcut struct {
	target link
	// minStart and maxEnd bound the intervals of their old values.
	minStart, maxEnd keyspace.Version
	outlierSet
}

// shortcutTable holds the shortcuts of one segment by the address of their newest record.
type shortcutTable struct {
	mutex     sync.Mutex
	shortcuts map[uint64]shortcut
}

func (h *history) addShortcut(address uint64, added shortcut) {
	owner := h.findSegment(address >> segmentOffsetBits)
	if owner == nil {
		return
	}
	table := &owner.shortcutTable
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.shortcuts == nil {
		table.shortcuts = map[uint64]shortcut{}
	}
	table.shortcuts[address] = added
}

func (h *history) findShortcut(address uint64) (found shortcut, exists bool) {
	if owner := h.findSegment(address >> segmentOffsetBits); owner != nil {
		owner.shortcutTable.mutex.Lock()
		defer owner.shortcutTable.mutex.Unlock()
		found, exists = owner.shortcutTable.shortcuts[address]
	}
	return found, exists
}

// recordRun measures consecutive records of a chain. The zero value is empty.
type recordRun struct {
	// origin is the link at which the run began: below it for the writer, and its newest record for a read.
	origin                 link
	minStart, maxEnd       keyspace.Version
	recordCount, byteCount uint32
	outlierSet
}

func (r *recordRun) buildShortcut(target link) shortcut {
	return shortcut{target: target, minStart: r.minStart, maxEnd: r.maxEnd, outlierSet: r.outlierSet}
}

// addRecord reports whether the record ends the run. origin is used if the record begins one.
func (r *recordRun) addRecord(origin link, address uint64, minStart, maxEnd keyspace.Version, byteCount int) (isComplete bool) {
	if r.recordCount == 0 {
		// Most pages never complete a run, so the first one allocates no outliers.
		isFirst := r.maxEnd == 0
		if *r = (recordRun{origin: origin, minStart: minStart}); !isFirst {
			r.restMinStart = math.MaxUint64
		}
	}
	r.addOutlier(outlier{address: address, minStart: minStart})
	r.minStart, r.recordCount, r.byteCount = min(r.minStart, minStart), r.recordCount+1, r.byteCount+uint32(byteCount)
	r.maxEnd = max(r.maxEnd, maxEnd)
	if isComplete = r.recordCount >= maxRunRecordCount || r.byteCount >= maxRunBytes; isComplete {
		r.recordCount = 0
	}
	return isComplete
}

// chainCursor follows one chain for a read that needs only the old values that start at or below maxStart.
type chainCursor struct {
	current  link
	maxStart keyspace.Version
	// stepCount is the number of calls of advanceChain.
	stepCount int
	run       recordRun
}

// advanceChain takes a shortcut from c.current, or else calls visit for the values of that record.
func (r *chainReader) advanceChain(s *Store, c *chainCursor, visit func(oldValue)) (err error) {
	source := c.current
	// Most chains are short, and would only contend for the tables.
	if c.stepCount++; c.stepCount > shortChainLength {
		if found, exists := s.history.findShortcut(source.address); exists {
			if c.run.recordCount = 0; max(found.minStart, found.restMinStart) > c.maxStart {
				for _, next := range found.outliers {
					if next.minStart <= c.maxStart && err == nil {
						_, err = r.visitRecord(s, link{address: next.address}, visit)
					}
				}
				c.current = found.target
				return err
			}
		}
	}
	minStart, maxEnd, byteCount := keyspace.Version(math.MaxUint64), keyspace.Version(0), 0
	c.current, err = r.visitRecord(s, source, func(value oldValue) {
		minStart, maxEnd, byteCount = min(minStart, value.start), max(maxEnd, value.end), byteCount+len(value.descriptor)
		visit(value)
	})
	if err == nil && c.stepCount > shortChainLength && c.run.addRecord(source, source.address, minStart, maxEnd, byteCount) {
		s.history.addShortcut(c.run.origin.address, c.run.buildShortcut(c.current))
	}
	return err
}

// descendingCursor is a chainCursor that reads the runs with the highest versions first. An import
// appends the versions of a key in descending order, so its part of a chain begins with the lowest.
type descendingCursor struct {
	chainCursor
	floor keyspace.Version
	// deferredRuns have been skipped and are still unread. They are in ascending order of maxEnd.
	deferredRuns []deferredRun
}

type deferredRun struct {
	shortcut
	source link
}

// getMaxEnd returns an upper bound of the ends of the unread values.
func (c *descendingCursor) getMaxEnd() keyspace.Version {
	if count := len(c.deferredRuns); count > 0 {
		return max(c.current.version, c.deferredRuns[count-1].maxEnd)
	}
	return c.current.version
}

// advanceDescending reads the deferred run with the highest versions, defers the next run, or calls advanceChain.
func (r *chainReader) advanceDescending(s *Store, c *descendingCursor, visit func(oldValue)) (err error) {
	if c.getMaxEnd() > c.current.version {
		lastIndex := len(c.deferredRuns) - 1
		run := c.deferredRuns[lastIndex]
		c.deferredRuns = c.deferredRuns[:lastIndex]
		for current := run.source; err == nil && current.address != run.target.address && current.version > c.floor; {
			current, err = r.visitRecord(s, current, visit)
		}
		return err
	}
	found, exists := s.history.findShortcut(c.current.address)
	if !exists || found.maxEnd >= found.target.version {
		return r.advanceChain(s, &c.chainCursor, visit)
	}
	if found.minStart <= c.maxStart {
		index := sort.Search(len(c.deferredRuns), func(index int) bool { return c.deferredRuns[index].maxEnd > found.maxEnd })
		c.deferredRuns = slices.Insert(c.deferredRuns, index, deferredRun{found, c.current})
	}
	c.current, c.run.recordCount = found.target, 0
	return nil
}
