package conflict

import (
	"bytes"
	"cmp"
	"math"
	"math/bits"
	"slices"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

const (
	// maxGenerationBytes keeps arena offsets within 32 bits, even if every chunk is indexed later.
	maxGenerationBytes = 1 << 30
	maxFolderSlotCount = 1 << 23
)

// limits trade time for memory, and change no answer.
type limits struct {
	// generationKeyCount ends a generation. A check visits each generation that ends after its
	// snapshot, and the oldest generation is partly garbage.
	generationKeyCount int
	// generationBytes also ends a generation, so that Trim can free a part of the memory.
	generationBytes int
	// baseFolderBytes is the budget for the folders and chunks of a generation without keys.
	baseFolderBytes int
	// pendingCount bounds what one range check moves to the tree, and the pending writes of a folder.
	// Further writes to that folder go to the tree at once.
	pendingCount int
	// scanCount bounds the names that a check compares in one folder before it uses the tree instead.
	scanCount int
}

// History is the set of recent writes. It is not safe for concurrent use.
type History struct {
	// generations are in version order. The last one takes new writes.
	generations []*generation
	floor       keyspace.Version
	limits      limits
	prefetcher  prefetcher
}

// NewHistory returns an empty History whose generations have about generationBytes at most.
func NewHistory(generationBytes int) *History {
	return &History{limits: limits{
		generationKeyCount: 4 << 20, generationBytes: min(generationBytes, maxGenerationBytes), baseFolderBytes: 1 << 20,
		pendingCount: 1024, scanCount: 256,
	}}
}

// SetGenerationBytes replaces the argument of NewHistory.
func (h *History) SetGenerationBytes(generationBytes int) {
	h.limits.generationBytes = min(generationBytes, maxGenerationBytes)
}

// Add records that keys were written at version, which is at or above every earlier version. Keys have
// at most keyspace.MaxKeyBytes bytes.
func (h *History) Add(keys *KeyList, version keyspace.Version) {
	for _, group := range keys.groups {
		h.getActiveGeneration(version).addGroup(group.folder, group.keys, version)
	}
}

// getActiveGeneration returns a generation with room for one group of keys at version. A new
// generation sizes its folder table from the previous one.
func (h *History) getActiveGeneration(version keyspace.Version) *generation {
	slotCount := foldersPerPage
	if len(h.generations) > 0 {
		switch active := h.generations[len(h.generations)-1]; {
		case active.folders.isFull():
			slotCount = 8 * active.folders.getSlotCount()
		case active.keyCount >= h.limits.generationKeyCount || active.getMemoryBytes() >= h.limits.generationBytes ||
			h.floor > active.baseVersion || version-active.baseVersion > math.MaxUint32:
			slotCount = max(slotCount, 1<<bits.Len(uint(2*active.folders.folderCount)))
		default:
			return active
		}
	}
	for slotCount > foldersPerPage && slotCount*bytesPerFolder > h.limits.generationBytes {
		slotCount /= 2
	}
	next := &generation{baseVersion: version - 1, limits: &h.limits, folders: newFolderTable(min(slotCount, maxFolderSlotCount))}
	h.generations = append(h.generations, next)
	return next
}

// FindWrittenKey returns the index of the first of keys that was written after snapshot, or -1.
func (h *History) FindWrittenKey(keys *KeyList, snapshot keyspace.Version) int {
	generations, offset := h.getGenerationsAfter(snapshot), 0
	for _, group := range keys.groups {
		cleanCount := len(group.keys)
		for _, g := range generations {
			cleanCount = g.countCleanKeys(group.folder, group.keys[:cleanCount], g.getRelativeSnapshot(snapshot))
		}
		if offset += cleanCount; cleanCount < len(group.keys) {
			return offset
		}
	}
	return -1
}

// IsRangeWritten reports whether a key in [start, end) was written after snapshot.
func (h *History) IsRangeWritten(start, end []byte, snapshot keyspace.Version) bool {
	generations := h.getGenerationsAfter(snapshot)
	if len(generations) == 0 || bytes.Compare(start, end) >= 0 {
		return false
	}
	path, isWholeFolder := findEnclosingFolder(start, end)
	folder, indexBudget := hashPath(path), h.limits.pendingCount
	for _, g := range slices.Backward(generations) {
		relativeSnapshot := g.getRelativeSnapshot(snapshot)
		if isWholeFolder && g.folders.findNewerFolder(folder, relativeSnapshot) != nil ||
			!isWholeFolder && g.isRangeWritten(folder, start, end, relativeSnapshot, &indexBudget) ||
			g.overflow.isRangeWritten(start, end, relativeSnapshot) {
			return true
		}
	}
	return false
}

// IsIndexedRangeWritten is IsRangeWritten for a caller that checks many ranges in the same folders. It
// moves their names to the tree once, instead of scanning them in each check.
func (h *History) IsIndexedRangeWritten(start, end []byte, snapshot keyspace.Version) bool {
	scanCount := h.limits.scanCount
	h.limits.scanCount = 0
	defer func() { h.limits.scanCount = scanCount }()
	return h.IsRangeWritten(start, end, snapshot)
}

// findEnclosingFolder returns a folder path that every key in the non-empty range [start, end)
// starts with, and whether the range holds every key that starts with it.
func findEnclosingFolder(start, end []byte) (path []byte, isWholeFolder bool) {
	length := getCommonPrefixLength(start, end)
	endsWithFolder := length < len(start) && length == len(end)-1 && start[length] == keyspace.Delimiter && end[length] == keyspace.Delimiter+1
	if endsWithFolder {
		length++
	}
	path = getFolderPath(start[:length])
	return path, endsWithFolder && len(path) == len(start)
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

// FindFloorWithin returns the lowest floor at which Trim leaves at most maxBytes in histories, or 0 if
// they have no more than that.
func FindFloorWithin(maxBytes int, histories ...*History) keyspace.Version {
	var generations []*generation
	for _, h := range histories {
		generations = append(generations, h.generations...)
	}
	slices.SortFunc(generations, func(a, b *generation) int { return cmp.Compare(b.lastVersion, a.lastVersion) })
	for _, g := range generations {
		if maxBytes -= g.getMemoryBytes(); maxBytes < 0 {
			return g.lastVersion
		}
	}
	return 0
}

func (h *History) getGenerationsAfter(snapshot keyspace.Version) []*generation {
	index := len(h.generations)
	for index > 0 && h.generations[index-1].lastVersion > snapshot {
		index--
	}
	return h.generations[index:]
}
