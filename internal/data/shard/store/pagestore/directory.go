package pagestore

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// keyTable is an immutable sorted list of keys, packed so that a search touches few cache lines.
type keyTable struct {
	// text is the prefix that all keys share, followed by the rest of each key.
	text string
	// offsets are the start of each key's rest in text, and then the length of text.
	offsets []uint32
}

func newKeyTable(count int, getKey func(index int) string) keyTable {
	prefixLength := keyspace.GetCommonPrefixLength(getKey(0), getKey(count-1))
	offsets := make([]uint32, count+1)
	offsets[0] = uint32(prefixLength)
	for index := range count {
		offsets[index+1] = offsets[index] + uint32(len(getKey(index))-prefixLength)
	}
	var text strings.Builder
	text.Grow(int(offsets[count]))
	text.WriteString(getKey(0)[:prefixLength])
	for index := range count {
		text.WriteString(getKey(index)[prefixLength:])
	}
	return keyTable{text: text.String(), offsets: offsets}
}

// findIndex returns the index of the last key at or below key, which is not below the first.
func (t *keyTable) findIndex(key string) int {
	low, high := 0, len(t.offsets)-1
	rest, hasPrefix := strings.CutPrefix(key, t.text[:t.offsets[0]])
	if !hasPrefix {
		return high - 1
	}
	for high-low > 1 {
		if middle := (low + high) / 2; t.text[t.offsets[middle]:t.offsets[middle+1]] <= rest {
			low = middle
		} else {
			high = middle
		}
	}
	return low
}

// isBelowNext reports whether key, which is not below the key at index, is below the next one.
func (t *keyTable) isBelowNext(key string, index int) bool {
	if index+2 == len(t.offsets) {
		return true
	}
	rest, hasPrefix := strings.CutPrefix(key, t.text[:t.offsets[0]])
	return hasPrefix && rest < t.text[t.offsets[index+1]:t.offsets[index+2]]
}

// group is an immutable run of consecutive pages.
type group struct {
	starts keyTable
	pages  []*page
}

func newGroup(pages []*page) *group {
	return &group{pages: pages, starts: newKeyTable(len(pages), func(index int) string { return pages[index].keyRange.Start })}
}

func (g *group) prefetchTables() {
	prefetchSlice(g.starts.offsets)
	prefetchMemory(unsafe.Pointer(unsafe.StringData(g.starts.text)), len(g.starts.text))
	prefetchSlice(g.pages)
}

// directoryRoot lists the groups. A group is replaced in place only by one with the same range.
type directoryRoot struct {
	starts keyTable
	groups []atomic.Pointer[group]
}

// directory maps each key to its page. Lookups take no lock.
type directory struct {
	// mutex serializes the changes of concurrent workers.
	mutex          sync.Mutex
	root           atomic.Pointer[directoryRoot]
	groupPageCount int
}

// replaceGroups publishes a root that has added instead of the groups at [low, high) of the current one.
func (d *directory) replaceGroups(low, high int, added []*group) {
	var groups []*group
	old := d.root.Load()
	if old != nil {
		groups = d.listGroups()
	}
	groups = slices.Replace(groups, low, high, added...)
	root := &directoryRoot{groups: make([]atomic.Pointer[group], len(groups))}
	// The old table is read sequentially, unlike the groups. It has no prefix, since its first key is "".
	root.starts = newKeyTable(len(groups), func(index int) string {
		if index >= low+len(added) {
			index += high - low - len(added)
		} else if index >= low {
			return groups[index].pages[0].keyRange.Start
		}
		return old.starts.text[old.starts.offsets[index]:old.starts.offsets[index+1]]
	})
	for index, next := range groups {
		root.groups[index].Store(next)
	}
	d.root.Store(root)
}

func (d *directory) listGroups() []*group {
	root := d.root.Load()
	groups := make([]*group, len(root.groups))
	for index := range groups {
		groups[index] = root.groups[index].Load()
	}
	return groups
}

// findPages returns the page that contains key, followed by the rest of its group.
func (d *directory) findPages(key string) []*page {
	root := d.root.Load()
	found := root.groups[root.starts.findIndex(key)].Load()
	found.prefetchTables()
	return found.pages[found.starts.findIndex(key):]
}

func (d *directory) findPage(key string) *page { return d.findPages(key)[0] }

// replacePages lists the consecutive pages added, and returns the pages that covered their range.
func (d *directory) replacePages(added []*page) (removed []*page) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	start, end := added[0].keyRange.Start, added[len(added)-1].keyRange.End
	root := d.root.Load()
	first := root.starts.findIndex(start)
	last := first
	pages := root.groups[first].Load().pages
	for pages = slices.Clip(pages); pages[len(pages)-1].keyRange.End < end; {
		last++
		pages = append(pages, root.groups[last].Load().pages...)
	}
	low := root.groups[first].Load().starts.findIndex(start)
	high := low + 1
	for pages[high-1].keyRange.End < end {
		high++
	}
	removed, pages = pages[low:high], slices.Concat(pages[:low], added, pages[high:])
	if first == last && len(pages) <= d.groupPageCount {
		root.groups[first].Store(newGroup(pages))
		return removed
	}
	groupCount := (len(pages) + d.groupPageCount - 1) / d.groupPageCount
	groups := make([]*group, groupCount)
	for index := range groups {
		groups[index] = newGroup(slices.Clone(pages[index*len(pages)/groupCount : (index+1)*len(pages)/groupCount]))
	}
	d.replaceGroups(first, last+1, groups)
	return removed
}
