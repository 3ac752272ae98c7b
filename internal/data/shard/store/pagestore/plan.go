package pagestore

import (
	"unsafe"

	"github.com/palisade-docs/quire/internal/base/object"
)

const (
	// planUpdateCount is the number of group updates whose lookups overlap.
	planUpdateCount  = 32
	maxPrefetchBytes = 16 << 10
	// maxPrefetchCount bounds the keys whose pages a read prefetches.
	maxPrefetchCount = 16
)

// update is the mutations of one commit that fall into one group, or into one page.
type update struct {
	commit    *object.Commit
	mutations []object.Mutation
	group     *group
	page      *page
}

func prefetchSlice[T any](items []T) {
	prefetchMemory(unsafe.Pointer(unsafe.SliceData(items)), len(items)*int(unsafe.Sizeof(items[0])))
}

// assignUpdates divides commits by group, and gives all updates of a group to the same worker.
func assignUpdates(root *directoryRoot, commits []object.Commit, workers []worker) {
	for position := range commits {
		commit := &commits[position]
		for mutations := commit.Mutations; len(mutations) > 0; {
			index, count := root.starts.findRun(mutations, 0)
			found, assigned := root.groups[index].Load(), &workers[index%len(workers)]
			assigned.groupUpdates = append(assigned.groupUpdates, update{commit: commit, mutations: mutations[:count], group: found})
			mutations = mutations[count:]
		}
	}
}

// appendPageUpdates divides groupUpdates by page. A lookup is a chain of cache misses, so it takes
// each step for all updates, and prefetches what the next step needs.
func appendPageUpdates(pageUpdates, groupUpdates []update) []update {
	for _, next := range groupUpdates {
		prefetchMemory(unsafe.Pointer(next.group), int(unsafe.Sizeof(*next.group)))
	}
	for _, next := range groupUpdates {
		next.group.prefetchTables()
	}
	for _, next := range groupUpdates {
		for mutations, minIndex := next.mutations, 0; len(mutations) > 0; {
			index, count := next.group.starts.findRun(mutations, minIndex)
			found := next.group.pages[index]
			prefetchMemory(unsafe.Pointer(found), int(unsafe.Sizeof(*found)))
			pageUpdates = append(pageUpdates, update{commit: next.commit, mutations: mutations[:count], page: found})
			mutations, minIndex = mutations[count:], index+1
		}
	}
	return pageUpdates
}

// findRun returns the index of the first mutation's key, which is at least minIndex, and the number
// of leading mutations with that index.
func (t *keyTable) findRun(mutations []object.Mutation, minIndex int) (index, count int) {
	if index = minIndex; minIndex == 0 || !t.isBelowNext(mutations[0].Key, minIndex) {
		index = t.findIndex(mutations[0].Key)
	}
	for count = 1; count < len(mutations) && t.isBelowNext(mutations[count].Key, index); {
		count++
	}
	return index, count
}

// prefetchContent starts to load the content of p, unless that would wait for a reader.
func (p *page) prefetchContent() {
	if p.mutex.TryLock() {
		data := p.data
		p.mutex.Unlock()
		prefetchSlice(data[:min(len(data), maxPrefetchBytes)])
	}
}

// prefetchPages overlaps the cache misses of reading the pages of sorted keys, which are
// given as mutations.
func (d *directory) prefetchPages(keys []object.Mutation) {
	var groupUpdates, pageUpdates [maxPrefetchCount]update
	root, updates := d.root.Load(), groupUpdates[:0]
	for rest := keys; len(rest) > 0; {
		index, count := root.starts.findRun(rest, 0)
		updates, rest = append(updates, update{mutations: rest[:count], group: root.groups[index].Load()}), rest[count:]
	}
	for _, next := range appendPageUpdates(pageUpdates[:0], updates) {
		next.page.prefetchContent()
		prefetchMemory(unsafe.Pointer(unsafe.StringData(next.page.keyRange.End)), len(next.page.keyRange.End))
	}
}
