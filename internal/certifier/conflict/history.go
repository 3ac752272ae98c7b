package conflict

import (
	"bytes"
	"math"
	"slices"

	"github.com/palisade-docs/quire/internal/keyspace"
)

const (
	// A check visits each generation that ends after its snapshot, and the oldest generation is
	// partly garbage. A quarter of the default key limit balances the two.
	maxGenerationKeyCount = 4 << 20
	// maxGenerationBytes keeps arena offsets within 32 bits.
	maxGenerationBytes = 1 << 30
)

// History is the set of recent writes. It is not safe for concurrent use.
type History struct {
	// generations cover ascending, disjoint version intervals. The last one takes new writes.
	generations        []*generation
	floor              keyspace.Version
	generationKeyLimit int
}

// generation holds the writes in (baseVersion, lastVersion]. Its tree stores versions relative to
// baseVersion.
type generation struct {
	tree
	baseVersion, lastVersion keyspace.Version
	keyCount                 int
}

// getRelativeSnapshot requires snapshot < g.lastVersion.
func (g *generation) getRelativeSnapshot(snapshot keyspace.Version) uint32 {
	return uint32(max(snapshot, g.baseVersion) - g.baseVersion)
}

// NewHistory returns an empty History.
func NewHistory() *History { return &History{generationKeyLimit: maxGenerationKeyCount} }

// Add records that keys were written at version, which is above every earlier version. Keys have at
// most keyspace.MaxKeyBytes bytes. Any order is correct, and ascending order is fastest.
func (h *History) Add(keys [][]byte, version keyspace.Version) {
	if len(keys) == 0 {
		return
	}
	if h.needsNewGeneration(version) {
		h.generations = append(h.generations, &generation{tree: newTree(), baseVersion: version - 1})
	}
	active := h.generations[len(h.generations)-1]
	active.lastVersion = version
	active.keyCount += len(keys)
	for len(keys) > 0 {
		folder, count := findFolderGroup(keys)
		active.addGroup(folder, keys[:count], uint32(version-active.baseVersion))
		keys = keys[count:]
	}
}

func (h *History) needsNewGeneration(version keyspace.Version) bool {
	if len(h.generations) == 0 {
		return true
	}
	active := h.generations[len(h.generations)-1]
	return active.keyCount >= h.generationKeyLimit || active.arena.getSize() >= maxGenerationBytes ||
		h.floor > active.baseVersion || version-active.baseVersion > math.MaxUint32
}

// FindWrittenKey returns the index of the first of keys that was written after snapshot, or -1.
func (h *History) FindWrittenKey(keys [][]byte, snapshot keyspace.Version) int {
	generations := h.getGenerationsAfter(snapshot)
	for offset := 0; offset < len(keys) && len(generations) > 0; {
		folder, count := findFolderGroup(keys[offset:])
		cleanCount := count
		for _, g := range generations {
			cleanCount = g.countCleanKeys(folder, keys[offset:offset+cleanCount], g.getRelativeSnapshot(snapshot))
		}
		if cleanCount < count {
			return offset + cleanCount
		}
		offset += count
	}
	return -1
}

// IsRangeWritten reports whether a key in [start, end) was written after snapshot.
func (h *History) IsRangeWritten(start, end []byte, snapshot keyspace.Version) bool {
	if bytes.Compare(start, end) >= 0 {
		return false
	}
	for _, g := range h.getGenerationsAfter(snapshot) {
		if g.isRangeWritten(start, end, g.getRelativeSnapshot(snapshot)) {
			return true
		}
	}
	return false
}

// Trim declares that no later check has a snapshot below floor.
func (h *History) Trim(floor keyspace.Version) {
	h.floor = floor
	h.generations = slices.Delete(h.generations, 0, len(h.generations)-len(h.getGenerationsAfter(floor)))
}

// GetMemoryBytes returns the size of the allocated pages.
func (h *History) GetMemoryBytes() int {
	total := 0
	for _, g := range h.generations {
		total += g.getMemoryBytes()
	}
	return total
}

func (h *History) getGenerationsAfter(snapshot keyspace.Version) []*generation {
	index := len(h.generations)
	for index > 0 && h.generations[index-1].lastVersion > snapshot {
		index--
	}
	return h.generations[index:]
}

// findFolderGroup returns the folder of keys[0], which is the key through its last delimiter, and
// the number of leading keys that have that folder.
func findFolderGroup(keys [][]byte) (folder []byte, count int) {
	folder = keys[0][:bytes.LastIndexByte(keys[0], keyspace.Delimiter)+1]
	for count = 1; count < len(keys); count++ {
		if key := keys[count]; !bytes.HasPrefix(key, folder) || bytes.IndexByte(key[len(folder):], keyspace.Delimiter) >= 0 {
			break
		}
	}
	return folder, count
}
