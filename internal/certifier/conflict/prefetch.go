package conflict

import "hash/maphash"

const (
	// maxPrefetchCount bounds the queue at what the first-level cache holds.
	maxPrefetchCount = 64
	cacheLineBytes   = 64
)

// QueuePrefetch notes that the folders of keys are about to be checked or written.
func (h *History) QueuePrefetch(keys *KeyList) {
	if len(h.generations) == 0 {
		return
	}
	table := &h.generations[len(h.generations)-1].folders
	for _, group := range keys.groups[:min(len(keys.groups), maxPrefetchCount-len(h.prefetchQueue))] {
		slot := uint32(maphash.Bytes(table.seed, group.path)) & uint32(table.getSlotCount()-1)
		if table.pages[slot/foldersPerPage] != nil {
			h.prefetchQueue = append(h.prefetchQueue, folderID(slot+1))
		}
	}
}

// Prefetch loads the queued folders, their paths and their ancestors into the CPU cache. It goes
// level by level, so that the cache misses of different folders overlap. It changes no answer, and
// must directly follow the QueuePrefetch calls.
func (h *History) Prefetch() {
	ids := h.prefetchQueue
	if len(ids) == 0 {
		return
	}
	table := &h.generations[len(h.generations)-1].folders
	var sum uint32
	for _, id := range ids {
		sum += table.getFolder(id).pathOffset
	}
	for _, id := range ids {
		if offset := table.getFolder(id).pathOffset; offset != 0 {
			page := table.paths.pages[offset>>arenaPageBits]
			sum += uint32(page[offset%arenaPageBytes]) + uint32(page[(offset+cacheLineBytes)%arenaPageBytes])
		}
	}
	for len(ids) > 0 {
		parents := ids[:0]
		for _, id := range ids {
			if parent := table.getFolder(id).parent; parent != 0 {
				parents = append(parents, parent)
			}
		}
		ids = parents
	}
	h.prefetchQueue, h.prefetchSink = ids, sum
}
