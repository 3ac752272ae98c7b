package conflict

const (
	// maxPrefetchCount bounds the queue at what the first-level cache holds.
	maxPrefetchCount = 64
	cacheLineBytes   = 64
	foldersPerLine   = 2
)

// prefetcher holds the buffers of Prefetch.
type prefetcher struct {
	// paths are the folders to look up, and ids those that were found.
	paths []hashedPath
	ids   []folderID
	// sink keeps the compiler from removing the loads.
	sink uint32
}

// QueuePrefetch notes that the folders of keys are about to be checked or written.
func (h *History) QueuePrefetch(keys *KeyList) {
	p := &h.prefetcher
	for _, group := range keys.groups[:min(len(keys.groups), maxPrefetchCount-len(p.paths))] {
		p.paths = append(p.paths, group.folder)
	}
}

// Prefetch loads the queued folders, their paths and their ancestors into the CPU cache, or the slots
// that will take those that are new. It goes level by level, so that the cache misses of different
// folders overlap. It changes no answer, and must directly follow the QueuePrefetch calls.
func (h *History) Prefetch() {
	p := &h.prefetcher
	if len(h.generations) == 0 {
		p.paths = p.paths[:0]
		return
	}
	table := &h.generations[len(h.generations)-1].folders
	for len(p.paths) > 0 || len(p.ids) > 0 {
		p.loadSlots(table)
		p.replaceIDsWithParents(table)
		knownCount := len(p.ids)
		p.findFolders(table)
		p.loadPaths(table, p.ids[knownCount:])
	}
}

// loadSlots loads the first two cache lines of each probe sequence.
func (p *prefetcher) loadSlots(table *folderTable) {
	var sum uint32
	for index := range p.paths {
		slot := table.getHomeSlot(p.paths[index].hash)
		if page := table.pages[slot/foldersPerPage]; page != nil {
			sum += page[slot%foldersPerPage].pathOffset + page[(slot+foldersPerLine)%foldersPerPage].pathOffset
		}
	}
	p.sink += sum
}

func (p *prefetcher) replaceIDsWithParents(table *folderTable) {
	parents := p.ids[:0]
	for _, id := range p.ids {
		if parent := table.getFolder(id).parent; parent != 0 {
			parents = append(parents, parent)
		}
	}
	p.ids = parents
}

// findFolders moves the paths that the table seems to have to p.ids, and replaces the others with
// their parents.
func (p *prefetcher) findFolders(table *folderTable) {
	parents := p.paths[:0]
	for _, folder := range p.paths {
		if id, isFound := table.findTag(table.getHomeSlot(folder.hash), getHashTag(folder.hash)); isFound {
			p.ids = append(p.ids, id)
		} else if len(folder.path) > 0 {
			parents = append(parents, folder.getParent())
		}
	}
	p.paths = parents
}

func (p *prefetcher) loadPaths(table *folderTable, ids []folderID) {
	var sum uint32
	for _, id := range ids {
		offset := table.getFolder(id).pathOffset
		page := table.paths.pages[offset>>arenaPageBits]
		sum += uint32(page[offset%arenaPageBytes]) + uint32(page[(offset+cacheLineBytes)%arenaPageBytes])
	}
	p.sink += sum
}
