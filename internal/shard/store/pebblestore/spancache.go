package pebblestore

import (
	"bytes"
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/palisade-docs/quire/internal/changejournal"
	"github.com/palisade-docs/quire/internal/keyspace"
	"github.com/palisade-docs/quire/internal/object"
	"github.com/palisade-docs/quire/internal/shard/store"
)

const (
	maxCacheBytes     = 128 << 20
	maxSpanCount      = 32 << 10
	maxSpanEntryCount = 8 << 10
	// minDeadStepCount is the number of dead versions that a scan passes before its run is cached.
	minDeadStepCount = 128
	// maxRecentCount is the number of recent writes above which a span folds its older ones.
	maxRecentCount = 64
	// entryOverheadBytes is the size of an object.Entry.
	entryOverheadBytes = 48
)

func isWorthCaching(liveCount, stepCount int) bool {
	deadCount := stepCount - liveCount
	return deadCount >= minDeadStepCount && deadCount > liveCount && liveCount <= maxSpanEntryCount/2
}

// spanCache holds the live entries of the key ranges in which scans pass mostly dead versions. Each
// move leaves two of those in a folder until the floor passes them, so without the cache a listing
// would cost in proportion to the folder's write rate.
//
// Apply updates Pebble first and the cache second. A span is loaded at the cache's appliedVersion
// and receives every later commit, so it is exact at every version from its base onward.
type spanCache struct {
	mutex sync.RWMutex
	// spans are disjoint and sorted.
	spans          []*span
	appliedVersion keyspace.Version
	byteCount      int
	// clockHand is the index of the next candidate for eviction.
	clockHand int
}

type span struct {
	keyRange keyspace.Range
	contents *spanContents
	isLoaded bool
	// isReferenced is set by reads and cleared by the eviction clock.
	isReferenced atomic.Bool
}

// spanContents is immutable.
type spanContents struct {
	baseVersion keyspace.Version
	// base holds the keys that exist at baseVersion, sorted.
	base []object.Entry
	// recent holds the later writes, sorted by key and then by version.
	recent    []object.Entry
	byteCount int
}

// findIndex returns the index of the first span that ends above key.
func (c *spanCache) findIndex(key string) int {
	return sort.Search(len(c.spans), func(index int) bool { return c.spans[index].keyRange.End > key })
}

// findSpan returns the contents that serve the start of keyRange at version, or nil, and the bound
// up to which that answer holds.
func (c *spanCache) findSpan(version keyspace.Version, keyRange keyspace.Range) (contents *spanContents, end string) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	index := c.findIndex(keyRange.Start)
	if index == len(c.spans) {
		return nil, keyRange.End
	}
	found := c.spans[index]
	if found.keyRange.Start > keyRange.Start {
		return nil, min(keyRange.End, found.keyRange.Start)
	}
	if found.isLoaded && found.contents.baseVersion <= version {
		found.isReferenced.Store(true)
		contents = found.contents
	}
	return contents, min(keyRange.End, found.keyRange.End)
}

// lookUp reports whether a span serves entry.Key at version, and sets entry if the key exists.
func (c *spanCache) lookUp(version keyspace.Version, entry *object.Entry) bool {
	contents, _ := c.findSpan(version, keyspace.Range{Start: entry.Key, End: keyspace.MaxBound})
	if contents == nil {
		return false
	}
	if base := skipEntriesBelow(contents.base, entry.Key); len(base) > 0 && base[0].Key == entry.Key {
		*entry = base[0]
	}
	for _, write := range skipEntriesBelow(contents.recent, entry.Key) {
		if write.Key != entry.Key || write.Version > version {
			break
		}
		*entry = write
	}
	if !entry.Exists() {
		entry.Version = 0
	}
	return true
}

// beginLoad registers a span that collects the commits above the returned version. It returns nil
// if keyRange overlaps another span or the store's version is not known yet.
func (c *spanCache) beginLoad(keyRange keyspace.Range) (*span, keyspace.Version) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := c.findIndex(keyRange.Start)
	if c.appliedVersion == 0 || index < len(c.spans) && c.spans[index].keyRange.Overlaps(keyRange) {
		return nil, 0
	}
	loading := &span{
		keyRange: keyspace.Range{Start: strings.Clone(keyRange.Start), End: strings.Clone(keyRange.End)},
		contents: &spanContents{baseVersion: c.appliedVersion},
	}
	c.spans = slices.Insert(c.spans, index, loading)
	return loading, c.appliedVersion
}

// finishLoad sets the base of a span from beginLoad, or removes the span if base is not exact.
func (c *spanCache) finishLoad(loading *span, base []object.Entry, isExact bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := c.findIndex(loading.keyRange.Start)
	if index == len(c.spans) || c.spans[index] != loading {
		return
	}
	if !isExact || len(base) > maxSpanEntryCount {
		c.removeSpan(index)
		return
	}
	loaded := *loading.contents
	loaded.base = base
	loaded.byteCount += countEntryBytes(base)
	loading.isLoaded = true
	loading.isReferenced.Store(true)
	c.setContents(loading, &loaded)
	c.evictSpans()
}

func (c *spanCache) setContents(target *span, contents *spanContents) {
	c.byteCount += contents.byteCount - target.contents.byteCount
	target.contents = contents
}

func (c *spanCache) removeSpan(index int) {
	c.byteCount -= c.spans[index].contents.byteCount
	c.spans = slices.Delete(c.spans, index, index+1)
}

// evictSpans removes spans that no read has used since the clock last passed, until the cache fits.
func (c *spanCache) evictSpans() {
	for c.byteCount > maxCacheBytes || len(c.spans) > maxSpanCount {
		c.clockHand %= len(c.spans)
		if c.spans[c.clockHand].isReferenced.Swap(false) {
			c.clockHand++
		} else {
			c.removeSpan(c.clockHand)
		}
	}
}

// dropRange removes the spans that overlap keyRange.
func (c *spanCache) dropRange(keyRange keyspace.Range) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := c.findIndex(keyRange.Start)
	for index < len(c.spans) && c.spans[index].keyRange.Overlaps(keyRange) {
		c.removeSpan(index)
	}
}

// raiseAppliedVersion records that every later commit is above version.
func (c *spanCache) raiseAppliedVersion(version keyspace.Version) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.appliedVersion = max(c.appliedVersion, version)
}

func (c *spanCache) applyCommits(commits []object.Commit) {
	for _, commit := range commits {
		c.mutex.Lock()
		c.applyCommit(commit)
		c.mutex.Unlock()
	}
}

func (c *spanCache) applyCommit(commit object.Commit) {
	c.appliedVersion = commit.Version
	for mutations := commit.Mutations; len(mutations) > 0; {
		index := c.findIndex(mutations[0].Key)
		if index == len(c.spans) {
			break
		}
		target := c.spans[index]
		inside := object.Commit{Version: commit.Version, Mutations: changejournal.ClipMutations(mutations, target.keyRange)}
		mutations = changejournal.ClipMutations(mutations, keyspace.Range{Start: target.keyRange.End, End: keyspace.MaxBound})
		if len(target.contents.base)+len(target.contents.recent)+len(inside.Mutations) > maxSpanEntryCount {
			c.removeSpan(index)
		} else if len(inside.Mutations) > 0 {
			c.setContents(target, target.contents.addCommit(inside, target.isLoaded))
		}
	}
	c.evictSpans()
}

// addCommit returns c with copies of the mutations of commit.
func (c *spanContents) addCommit(commit object.Commit, canFold bool) *spanContents {
	next := *c
	if canFold && len(c.recent) > maxRecentCount {
		next = c.foldOlderWrites()
	}
	earlier := next.recent
	next.recent = make([]object.Entry, 0, len(earlier)+len(commit.Mutations))
	for _, mutation := range commit.Mutations {
		for len(earlier) > 0 && earlier[0].Key <= mutation.Key {
			next.recent, earlier = append(next.recent, earlier[0]), earlier[1:]
		}
		write := object.Entry{Key: strings.Clone(mutation.Key), Version: commit.Version}
		if !mutation.IsDelete() {
			write.Descriptor = bytes.Clone(mutation.Descriptor)
		}
		next.recent = append(next.recent, write)
		next.byteCount += store.GetEntryBytes(write) + entryOverheadBytes
	}
	next.recent = append(next.recent, earlier...)
	return &next
}

// foldOlderWrites returns c with its base advanced to the median version of its recent writes.
func (c *spanContents) foldOlderWrites() spanContents {
	versions := make([]keyspace.Version, len(c.recent))
	for index, write := range c.recent {
		versions[index] = write.Version
	}
	slices.Sort(versions)
	folded := spanContents{baseVersion: versions[len(versions)/2], base: make([]object.Entry, 0, len(c.base)+maxRecentCount/4)}
	c.scan(folded.baseVersion, keyspace.FullRange, func(entry object.Entry) string {
		folded.base = append(folded.base, entry)
		return ""
	})
	folded.recent = slices.DeleteFunc(slices.Clone(c.recent), func(write object.Entry) bool { return write.Version <= folded.baseVersion })
	folded.byteCount = countEntryBytes(folded.base) + countEntryBytes(folded.recent)
	return folded
}

// scan visits keyRange and returns the bound, at or above its end, at which the scan resumes.
func (c *spanContents) scan(version keyspace.Version, keyRange keyspace.Range, visit store.Visitor) (resumeAt string) {
	base, recent := skipEntriesBelow(c.base, keyRange.Start), skipEntriesBelow(c.recent, keyRange.Start)
	for len(base) > 0 || len(recent) > 0 {
		var entry object.Entry
		if len(recent) == 0 || len(base) > 0 && base[0].Key <= recent[0].Key {
			entry, base = base[0], base[1:]
		} else {
			entry.Key = recent[0].Key
		}
		for ; len(recent) > 0 && recent[0].Key == entry.Key; recent = recent[1:] {
			if recent[0].Version <= version {
				entry = recent[0]
			}
		}
		if entry.Key >= keyRange.End {
			break
		}
		if !entry.Exists() {
			continue
		}
		if bound := visit(entry); bound >= keyRange.End {
			return bound
		} else if bound != "" {
			base, recent = skipEntriesBelow(base, bound), skipEntriesBelow(recent, bound)
		}
	}
	return keyRange.End
}

func skipEntriesBelow(entries []object.Entry, bound string) []object.Entry {
	return entries[sort.Search(len(entries), func(index int) bool { return entries[index].Key >= bound }):]
}

func countEntryBytes(entries []object.Entry) int {
	byteCount := len(entries) * entryOverheadBytes
	for _, entry := range entries {
		byteCount += store.GetEntryBytes(entry)
	}
	return byteCount
}
