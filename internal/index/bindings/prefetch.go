package bindings

import (
	"github.com/palisade-docs/quire/internal/index/glob"
)

// The functions in this file load memory that is about to be used. Their loads are independent, so
// the cache and TLB misses overlap, which those of a binary search or a scan in slot order do not.
// They skip evicted pages. They return a sum and are not inlined, because the compiler would otherwise remove the loads.

const (
	cacheLineBytes      = 64
	recordsPerCacheLine = cacheLineBytes / recordBytes
	// prefetchedKeyCount is the number of changes whose keys are loaded together.
	prefetchedKeyCount = 64
)

//go:noinline
func (n *node) prefetchContents() (sum uint32) { //nolint:unparam // The unused result keeps the loads.
	p := n.peekPage()
	if len(p.records) == 0 {
		return 0
	}
	sum = uint32(p.data[0]) + uint32(p.data[len(p.data)-1])
	for index := 0; index < len(p.records); index += recordsPerCacheLine {
		sum += p.records[index].document
	}
	for offset := 0; offset < len(p.data); offset += cacheLineBytes {
		sum += uint32(p.data[offset])
	}
	return sum
}

//go:noinline
func prefetchKeys(changes []Change) (sum byte) {
	for index := range changes {
		if key := changes[index].Key; key != "" {
			sum += key[0] + key[len(key)/2] + key[len(key)-1]
		}
	}
	return sum
}

// maxPrefetchedPathCount is the number of descents that prefetchPaths interleaves.
const maxPrefetchedPathCount = 24

// prefetchPaths loads the branches and the leaf nodes that changes reach from root. It descends for
// the first key of each directory, and advances all descents by one load at a time.
//
//go:noinline
func prefetchPaths(root *node, changes []Change) (sum uint32) {
	type descent struct {
		key       string
		current   *node
		low, high int
	}
	var buffer [maxPrefetchedPathCount]descent
	descents, previous := buffer[:0], ""
	for index := 0; index < len(changes) && len(descents) < len(buffer); index++ {
		if directory, _ := splitKey(changes[index].Key); directory != previous {
			descents, previous = append(descents, descent{key: changes[index].Key, current: root}), directory
		}
	}
	for len(descents) > 0 && descents[0].current.branch != nil {
		for index := range descents {
			descents[index].low, descents[index].high = 0, len(descents[index].current.branch.separators)
		}
		for isSearching := true; isSearching; {
			isSearching = false
			for index := range descents {
				if d := &descents[index]; d.low < d.high {
					sum += uint32(d.current.branch.separators[(d.low+d.high)/2][0])
				}
			}
			for index := range descents {
				if d := &descents[index]; d.low < d.high {
					if middle := (d.low + d.high) / 2; d.current.branch.separators[middle] <= d.key {
						d.low = middle + 1
					} else {
						d.high = middle
					}
					isSearching = isSearching || d.low < d.high
				}
			}
		}
		for index := range descents {
			d := &descents[index]
			d.current = d.current.branch.children[d.low]
			sum += uint32(d.current.totals.Count) + uint32(d.current.slots[0]) + uint32(d.current.slots[maxSlotCount/2]) + uint32(d.current.slots[maxSlotCount-1])
		}
	}
	return sum
}

//go:noinline
func prefetchNodes(leaves []*node) (sum uint32) {
	for _, leaf := range leaves {
		sum += uint32(leaf.totals.Count) + uint32(leaf.slots[0]) + uint32(leaf.slots[maxSlotCount/2]) + uint32(leaf.slots[maxSlotCount-1])
	}
	for _, leaf := range leaves {
		sum += uint32(len(leaf.buffer.Peek()))
	}
	return sum
}

//go:noinline
func prefetchRecords(leaves []*node) (sum uint32) {
	sum = prefetchNodes(leaves)
	for _, leaf := range leaves {
		records := leaf.peekPage().records
		for index := 0; index < len(records); index += recordsPerCacheLine {
			sum += records[index].document
		}
	}
	return sum
}

// prefetchFilters loads what maySatisfy reads first.
//
//go:noinline
func prefetchFilters(leaves []*node, requirements []glob.Requirement) (sum uint64) { //nolint:unparam // The result keeps the compiler from removing the loads.
	if len(requirements) == 0 {
		return 0
	}
	word := uint32(0)
	if literal := requirements[0][0]; len(literal) >= gramBytes {
		word = hashGram(literal) / 64
	}
	sum = uint64(prefetchNodes(leaves))
	for _, leaf := range leaves {
		if p := leaf.peekPage(); len(p.data) > 0 {
			sum += p.filter.words[word] + uint64(p.filter.dataBytes) + uint64(p.data[len(p.data)-1])
		}
	}
	return sum
}

//go:noinline
func prefetchEntries(entries []Entry) (sum byte) {
	for _, entry := range entries {
		data := entry.data
		sum += data[entry.record.directoryOffset] + data[entry.record.nameOffset] + data[min(int(entry.record.nameOffset)+cacheLineBytes/2, len(data)-1)]
	}
	return sum
}

// prefetchPositions loads what table.getEntry reads, one level of indirection at a time.
//
//go:noinline
func prefetchPositions(leaves []*node, positions []uint32) (sum uint32) {
	for _, position := range positions {
		leaf := leaves[position/maxSlotCount]
		sum += uint32(leaf.slots[position%maxSlotCount]) + uint32(leaf.recordCount)
	}
	for _, position := range positions {
		sum += uint32(len(leaves[position/maxSlotCount].buffer.Peek()))
	}
	for _, position := range positions {
		leaf := leaves[position/maxSlotCount]
		if buffer := leaf.buffer.Peek(); buffer != nil {
			sum += uint32(buffer[filterBytes+int(leaf.slots[position%maxSlotCount])*recordBytes])
		}
	}
	return sum
}
