package pagestore

import (
	"crypto/sha256"
	"slices"
)

// checkpointState is what a checkpoint takes from its predecessors.
type checkpointState struct {
	// metadata is that of the last finished checkpoint.
	metadata []byte
	// groups are those of the last checkpoint that wrote all its pages. The files of an earlier
	// checkpoint's groups may be released before the next one finishes.
	groups map[[sha256.Size]byte]location
}

// checkpointSummary describes what a checkpoint refers to.
type checkpointSummary struct {
	// groups maps the hash of each encoded directory group to its location.
	groups map[[sha256.Size]byte]location
	// liveBytes maps a file to the size of the data in it.
	liveBytes map[uint32]int64
	// pageFiles has the files with pages or groups, and pageBytes the size of all pages.
	pageFiles map[uint32]bool
	pageBytes int64
	// referencedFiles has the sources of old values.
	referencedFiles map[uint32]bool
}

func newCheckpointSummary() checkpointSummary {
	return checkpointSummary{groups: map[[sha256.Size]byte]location{}, liveBytes: map[uint32]int64{}, pageFiles: map[uint32]bool{}, referencedFiles: map[uint32]bool{}}
}

func (c *checkpointSummary) addPage(file uint32, byteCount int) {
	c.liveBytes[file] += int64(byteCount)
	c.pageFiles[file] = true
	c.pageBytes += int64(byteCount)
}

func (c *checkpointSummary) addGroup(hash [sha256.Size]byte, stored location) {
	c.groups[hash] = stored
	c.addPage(stored.file, int(stored.length))
}

func (c *checkpointSummary) addSegment(added segmentSummary) {
	c.liveBytes[added.stored.table.file] += added.stored.getSize()
	for _, number := range added.referencedFiles {
		c.referencedFiles[number] = true
	}
}

func (c *checkpointSummary) getFileUsage(number uint32) fileUsage {
	return fileUsage{number: number, liveBytes: c.liveBytes[number], hasPages: c.pageFiles[number], isReferenced: c.referencedFiles[number]}
}

// releaseSpace frees the files that the durable checkpoint omits. Only files that were full at its
// start qualify: later writes, which it may omit, went to other files. Later checkpoints refer only
// to its data, to such writes, and to the files that markReferenced has named since.
func (w *checkpointWriter) releaseSpace(later []*checkpointWriter) error {
	var garbage []uint32
	var usages []fileUsage
	for _, number := range w.fullFiles {
		usage := w.summary.getFileUsage(number)
		usage.hasFailedMove = w.sparseFiles[number]
		switch {
		case usage.liveBytes > 0 || usage.isReferenced:
			usages = append(usages, usage)
		case w.files.isReferencedSince(number, w.epoch):
			usages = append(usages, fileUsage{number: number, isReferenced: true})
			w.garbageBytes.Add(int64(w.options.FileBytes))
			w.hasGarbage.Store(true)
		default:
			garbage = append(garbage, number)
		}
	}
	w.publishFileUsages(usages)
	hasSparsePages := slices.ContainsFunc(w.selectSparseFiles(), func(usage fileUsage) bool { return usage.hasPages })
	for _, next := range later {
		// These numbers may belong to reused files by the time that next finishes.
		next.fullFiles = slices.DeleteFunc(next.fullFiles, func(number uint32) bool {
			_, isGarbage := slices.BinarySearch(garbage, number)
			return isGarbage
		})
	}
	w.ioLock.acquire()
	w.checkpoint.metadata = w.manifest.metadata
	surplus := w.files.releaseFiles(garbage)
	w.ioLock.release()
	w.storedPageBytes.Store(w.summary.pageBytes)
	if hasSparsePages || w.files.getSpareCount() > 0 || len(w.files.listFullFiles()) > len(w.fullFiles)-len(garbage) {
		w.hasGarbage.Store(true)
	}
	return w.files.removeFiles(surplus)
}
