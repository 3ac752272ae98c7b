package pagestore

import (
	"crypto/sha256"
	"errors"
	"math"

	"github.com/palisade-docs/quire/internal/data/shard/store"
)

// noRevision matches no revision of a page.
const noRevision = math.MaxUint64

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
			w.writtenBytes += len(batch.buffer)
			err = batch.writePages()
		}
		if err != nil {
			return err
		}
	}
	encoded := encodeGroup(pages, images)
	hash := sha256.Sum256(encoded)
	stored, isUnchanged := w.checkpoint.groups[hash]
	if !isUnchanged || w.sparseFiles[stored.file] {
		written, err := w.files.write(w.groupTarget, encoded)
		if err != nil {
			return err
		}
		stored = written.locatePart(0, encoded)
	}
	w.releasePages(pages)
	w.manifest.groups = append(w.manifest.groups, stored)
	w.summary.addGroup(hash, stored)
	for index, image := range images {
		w.summary.addPage(image.location.file, image.size)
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
	needsWrite := image.isDirty() || w.sparseFiles[image.location.file]
	if needsWrite && !image.isEvicted() {
		batch.addPage(p, revision, image.data, image)
	}
	p.mutex.Unlock()
	if !needsWrite || !image.isEvicted() {
		return nil
	}
	data, err := w.files.read(image.location, nil)
	if err != nil {
		return w.reportCorruption(err)
	}
	data, isValid := applyPatch(data, image.patch)
	if !isValid {
		return w.reportCorruption(newMalformedPageError(p))
	}
	batch.addPage(p, revision, data, image)
	return nil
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
	if next := w.history.findUnwritten(w.manifest.lastSegment); next != nil {
		return false, w.writeNextSegment(next)
	}
	var lastListed uint64
	if count := len(w.manifest.segments); count > 0 {
		lastListed = w.manifest.segments[count-1].number
	}
	for _, next := range w.history.listSegments(lastListed, w.manifest.lastSegment) {
		// Other segments expire soon, together with their file.
		needsMove := next.retainedRanges != nil && w.sparseFiles[next.stored.table.file]
		if needsMove {
			records, err := w.readSegment(next)
			if err == nil {
				err = w.rewriteSegment(next, records)
			}
			if err = w.reportCorruption(err); err != nil {
				return false, err
			}
		}
		listed := segmentSummary{number: next.number, maxVersion: next.maxVersion, stored: next.stored, referencedFiles: next.referencedFiles}
		w.manifest.segments = append(w.manifest.segments, listed)
		if needsMove {
			return false, nil
		}
	}
	return true, nil
}
