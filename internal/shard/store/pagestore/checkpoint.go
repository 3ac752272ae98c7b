package pagestore

import (
	"context"
	"crypto/sha256"
	"errors"
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/palisade-docs/quire/internal/lifetime"
	"github.com/palisade-docs/quire/internal/shard/store"
)

const (
	noSpaceRetryDelay = time.Second
	// minPacingDelay is the shortest sleep of a checkpoint that yields to commits.
	minPacingDelay = 2 * time.Millisecond
	// noRevision matches no revision of a page.
	noRevision = math.MaxUint64
)

// checkpointSummary describes what a checkpoint refers to.
type checkpointSummary struct {
	metadata []byte
	// groups maps the hash of each encoded directory group to its location.
	groups map[[sha256.Size]byte]location
	// liveBytes maps a file to the size of the data in it.
	liveBytes map[uint32]int64
	// pageFiles has the files with pages or groups, and pageBytes the size of all pages.
	pageFiles map[uint32]bool
	pageBytes int64
	// sparseFiles are full and mostly garbage. The next checkpoint moves their data.
	sparseFiles map[uint32]bool
}

func newCheckpointSummary(metadata []byte) checkpointSummary {
	return checkpointSummary{
		metadata: metadata, groups: map[[sha256.Size]byte]location{},
		liveBytes: map[uint32]int64{}, pageFiles: map[uint32]bool{}, sparseFiles: map[uint32]bool{},
	}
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

// checkpointWriter writes one checkpoint.
type checkpointWriter struct {
	*Store
	manifest manifest
	summary  checkpointSummary
	// groups, fullFiles and epoch are those at its start.
	groups    []*group
	fullFiles []uint32
	epoch     uint64
	// mergeKeys are the starts of the small pages.
	mergeKeys []string
	// seenApplyCount and owedDelay pace the steps.
	seenApplyCount uint64
	owedDelay      time.Duration
}

// GetCheckpointNeed implements store.Store.
func (s *Store) GetCheckpointNeed() store.CheckpointNeed {
	switch {
	case s.evictedBytes.Load() > max(4*int64(s.options.FileBytes), s.storedPageBytes.Load()):
		return store.CheckpointUrgent
	case s.hasGarbage.Load():
		return store.CheckpointUseful
	}
	return store.CheckpointUnneeded
}

// BeginCheckpoint implements store.Writer. The work is done by the call of wait.
func (s *Store) BeginCheckpoint(metadata []byte) (func(context.Context) error, error) {
	s.writeLock.acquire()
	defer s.writeLock.release()
	s.isCheckpointRunning.Store(true)
	s.hasGarbage.Store(false)
	s.evictedBytes.Store(0)
	s.history.sealSegment()
	s.epoch++
	metadata = slices.Clone(metadata)
	w := &checkpointWriter{
		Store: s, summary: newCheckpointSummary(metadata), seenApplyCount: s.applyCount.Load(),
		manifest: manifest{metadata: metadata, floors: s.GetFloors(), appliedVersion: s.appliedVersion, lastSegment: s.history.sealedNumber.Load()},
		groups:   s.directory.listGroups(), fullFiles: s.files.listFullFiles(), epoch: s.epoch,
	}
	return w.writeCheckpoint, nil
}

func (w *checkpointWriter) writeCheckpoint(ctx context.Context) error {
	defer w.isCheckpointRunning.Store(false)
	defer w.discardCaptures()
	for len(w.groups) > 0 {
		if err := w.runStep(ctx, func() error { return w.writeGroup(w.groups[0].pages) }); err != nil {
			return err
		}
		w.groups = w.groups[1:]
	}
	for isFinished := false; !isFinished; {
		err := w.runStep(ctx, func() (err error) {
			isFinished, err = w.writeSegments()
			return err
		})
		if err != nil {
			return err
		}
	}
	if err := w.files.syncFiles(); err != nil {
		return err
	}
	if err := w.writeManifest(w.manifest); err != nil {
		return err
	}
	return w.releaseSpace()
}

// runStep calls step under ioLock, and repeats it after a lack of space. While commits are being
// applied, it then sleeps for as long as the step took, which leaves the disk to them half of the time.
func (w *checkpointWriter) runStep(ctx context.Context, step func() error) error {
	for ctx.Err() == nil {
		w.ioLock.acquire()
		startTime := time.Now()
		err := step()
		w.owedDelay += time.Since(startTime)
		w.ioLock.release()
		if errors.Is(err, syscall.ENOSPC) {
			lifetime.Sleep(ctx, noSpaceRetryDelay)
			continue
		}
		if w.owedDelay >= minPacingDelay {
			if applyCount := w.applyCount.Load(); applyCount != w.seenApplyCount {
				w.seenApplyCount = applyCount
				lifetime.Sleep(ctx, w.owedDelay)
			}
			w.owedDelay = 0
		}
		return err
	}
	return ctx.Err()
}

// discardCaptures releases the pages that a failed checkpoint has not written.
func (w *checkpointWriter) discardCaptures() {
	for _, next := range w.groups {
		w.releasePages(next.pages)
	}
}

// releasePages ends the checkpoint's need for the state that pages had at its start.
func (w *checkpointWriter) releasePages(pages []*page) {
	for _, p := range pages {
		p.mutex.Lock()
		if p.captured != nil {
			w.buffers.releaseBuffer(p.captured.data)
		}
		p.captured, p.epoch = nil, w.epoch
		p.mutex.Unlock()
	}
}

// writeGroup writes pages and their directory group, as far as they have changed or must move.
func (w *checkpointWriter) writeGroup(pages []*page) error {
	images := make([]pageImage, len(pages))
	batch := pageBatch{store: w.Store, buffer: w.ioBuffer[:0]}
	for index, p := range pages {
		err := w.addPage(&batch, p, &images[index])
		if err == nil && (len(batch.buffer) >= batchBytes || index == len(pages)-1) {
			err = batch.writePages()
		}
		if err != nil {
			return err
		}
	}
	encoded := encodeGroup(pages, images)
	hash := sha256.Sum256(encoded)
	stored, isUnchanged := w.checkpoint.groups[hash]
	if !isUnchanged || w.checkpoint.sparseFiles[stored.file] {
		written, err := w.files.write(pageStream, encoded)
		if err != nil {
			return err
		}
		stored = written.locatePart(0, encoded)
	}
	w.releasePages(pages)
	w.manifest.groups = append(w.manifest.groups, stored)
	w.summary.addGroup(hash, stored)
	for index, image := range images {
		w.summary.addPage(image.location)
		if w.isSmall(image.size) {
			w.mergeKeys = append(w.mergeKeys, pages[index].keyRange.Start)
		}
	}
	return nil
}

// addPage sets image to the state of p at the start of the checkpoint, and adds p to batch if that
// state is dirty or in a sparse file.
func (w *checkpointWriter) addPage(batch *pageBatch, p *page, image *pageImage) error {
	p.mutex.Lock()
	revision := p.revision
	if *image = p.pageImage; p.captured != nil {
		*image, revision = *p.captured, noRevision
	}
	needsWrite := image.isDirty() || w.checkpoint.sparseFiles[image.location.file]
	if needsWrite && !image.isEvicted() {
		batch.addPage(p, revision, image.data, &image.location)
	}
	p.mutex.Unlock()
	if !needsWrite || !image.isEvicted() {
		return nil
	}
	data, err := w.files.read(image.location, nil)
	if err == nil {
		batch.addPage(p, revision, data, &image.location)
	}
	return w.reportCorruption(err)
}

// reportCorruption passes damage on to the owner of the store, and returns any other error.
func (s *Store) reportCorruption(err error) error {
	if errors.Is(err, store.ErrCorrupt) {
		s.config.OnCorruption(err)
		return nil
	}
	return err
}

// writeSegments adds history to the manifest, and returns after at most one write.
func (w *checkpointWriter) writeSegments() (isFinished bool, err error) {
	if isFound, err := w.writeNextSegment(w.manifest.lastSegment); isFound || err != nil {
		return false, err
	}
	var lastListed uint64
	if count := len(w.manifest.segments); count > 0 {
		lastListed = w.manifest.segments[count-1].number
	}
	for _, next := range w.history.listSegments(lastListed, w.manifest.lastSegment) {
		// Other segments expire soon, together with their file.
		needsMove := next.retainedRanges != nil && w.checkpoint.sparseFiles[next.stored.table.file]
		if needsMove {
			records, err := w.readSegment(next)
			if err == nil {
				err = w.rewriteSegment(next, records)
			}
			if err = w.reportCorruption(err); err != nil {
				return false, err
			}
		}
		w.manifest.segments = append(w.manifest.segments, segmentSummary{number: next.number, maxVersion: next.maxVersion, stored: next.stored})
		w.summary.addSegment(next.stored)
		if needsMove {
			return false, nil
		}
	}
	return true, nil
}

// releaseSpace frees the files that the durable checkpoint omits. Only files that were full at its
// start qualify: later writes, which it may omit, went to other files.
func (w *checkpointWriter) releaseSpace() error {
	var garbage []uint32
	hasSparsePages := false
	for _, number := range w.fullFiles {
		if liveBytes := w.summary.liveBytes[number]; liveBytes == 0 {
			garbage = append(garbage, number)
		} else if liveBytes < int64(w.options.FileBytes)/3 {
			w.summary.sparseFiles[number] = true
			hasSparsePages = hasSparsePages || w.summary.pageFiles[number]
		}
	}
	w.ioLock.acquire()
	w.checkpoint, w.reclaimer.mergeKeys = w.summary, w.mergeKeys
	surplus := w.files.releaseFiles(garbage)
	w.ioLock.release()
	w.storedPageBytes.Store(w.summary.pageBytes)
	if hasSparsePages || w.files.getSpareCount() > 0 || len(w.files.listFullFiles()) > len(w.fullFiles)-len(garbage) {
		w.hasGarbage.Store(true)
	}
	return w.files.removeFiles(surplus)
}
