package pagestore

import (
	"unsafe"

	"github.com/palisade-docs/quire/internal/keyspace"
	"github.com/palisade-docs/quire/internal/object"
)

const (
	// planCommitCount is the number of commits whose directory lookups overlap.
	planCommitCount  = 16
	maxPrefetchBytes = 16 << 10
)

// update is the mutations of one commit that fall into one group, or into one page.
type update struct {
	version   keyspace.Version
	mutations []object.Mutation
	group     *group
	page      *page
}

// planner divides commits by page. A lookup is a chain of cache misses, so it takes each step for
// all commits, and prefetches what the next step needs.
type planner struct {
	groupUpdates, pageUpdates []update
}

func prefetchSlice[T any](items []T) {
	prefetchMemory(unsafe.Pointer(unsafe.SliceData(items)), len(items)*int(unsafe.Sizeof(items[0])))
}

// planUpdates returns the updates of pages in commit order. They are valid until the next call.
func (p *planner) planUpdates(root *directoryRoot, commits []object.Commit) []update {
	p.groupUpdates, p.pageUpdates = p.groupUpdates[:0], p.pageUpdates[:0]
	for _, commit := range commits {
		for mutations := commit.Mutations; len(mutations) > 0; {
			index, count := root.starts.findRun(mutations, 0)
			found := root.groups[index].Load()
			prefetchMemory(unsafe.Pointer(found), int(unsafe.Sizeof(*found)))
			p.groupUpdates = append(p.groupUpdates, update{version: commit.Version, mutations: mutations[:count], group: found})
			mutations = mutations[count:]
		}
	}
	for _, next := range p.groupUpdates {
		next.group.prefetchTables()
	}
	for _, next := range p.groupUpdates {
		for mutations, minIndex := next.mutations, 0; len(mutations) > 0; {
			index, count := next.group.starts.findRun(mutations, minIndex)
			found := next.group.pages[index]
			prefetchMemory(unsafe.Pointer(found), int(unsafe.Offsetof(found.keyRange)))
			p.pageUpdates = append(p.pageUpdates, update{version: next.version, mutations: mutations[:count], page: found})
			mutations, minIndex = mutations[count:], index+1
		}
	}
	clear(p.groupUpdates)
	return p.pageUpdates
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
