package pagestore

import (
	"crypto/sha256"
	"slices"
)

// checkpointState is what a checkpoint takes from its predecessors.
type checkpointState struct {
	// metadata and sparseFiles are those of the last finished checkpoint. sparseFiles are full and
	// mostly garbage, so their data is moved.
	metadata    []byte
	sparseFiles map[uint32]bool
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
}

func newCheckpointSummary() checkpointSummary {
	return checkpointSummary{groups: map[[sha256.Size]byte]location{}, liveBytes: map[uint32]int64{}, pageFiles: map[uint32]bool{}}
}

func (c *checkpointSummary) addPage(stored location) {
	c.liveBytes[stored.file] += int64(stored.length)
	c.pageFiles[stored.file] = true
	c.pageBytes += int64(stored.length)
}

func (c *checkpointSummary) addGroup(hash [sha256.Size]byte, stored location) {
	c.groups[hash] = stored
	c.addPage(stored)
}

func (c *checkpointSummary) addSegment(stored storedSegment) {
	c.liveBytes[stored.table.file] += stored.getSize()
}

// releaseSpace frees the files that the durable checkpoint omits. Only files that were full at its
// start qualify: later writes, which it may omit, went to other files. Later checkpoints refer only
// to its data and to such writes.
func (w *checkpointWriter) releaseSpace(later []*checkpointWriter) error {
	var garbage []uint32
	sparseFiles, hasSparsePages := map[uint32]bool{}, false
	for _, number := range w.fullFiles {
		if liveBytes := w.summary.liveBytes[number]; liveBytes == 0 {
			garbage = append(garbage, number)
		} else if liveBytes < int64(w.options.FileBytes)/3 {
			sparseFiles[number] = true
			hasSparsePages = hasSparsePages || w.summary.pageFiles[number]
		}
	}
	for _, next := range later {
		// These numbers may belong to reused files by the time that next finishes.
		next.fullFiles = slices.DeleteFunc(next.fullFiles, func(number uint32) bool {
			_, isGarbage := slices.BinarySearch(garbage, number)
			return isGarbage
		})
	}
	w.ioLock.acquire()
	w.checkpoint.metadata, w.checkpoint.sparseFiles = w.manifest.metadata, sparseFiles
	surplus := w.files.releaseFiles(garbage)
	w.ioLock.release()
	w.storedPageBytes.Store(w.summary.pageBytes)
	if hasSparsePages || w.files.getSpareCount() > 0 || len(w.files.listFullFiles()) > len(w.fullFiles)-len(garbage) {
		w.hasGarbage.Store(true)
	}
	return w.files.removeFiles(surplus)
}
