package pagestore

import (
	"fmt"
	"slices"

	"github.com/palisade-docs/quire/internal/data/shard/store"
)

// On a full disk, an old value refers to the stored page that has its descriptor. The file of that page is
// retained as long as the record, or until relocateSources has copied the page.

// fileNumbers is a set in ascending order.
type fileNumbers []uint32

// addNumber ignores 0.
func (n *fileNumbers) addNumber(number uint32) {
	if number == 0 {
		return
	}
	if index, isFound := slices.BinarySearch(*n, number); !isFound {
		*n = slices.Insert(*n, index, number)
	}
}

// markReferenced records that a write after the start of the checkpoint epoch may refer to a file.
// That checkpoint may move the page, and must not release the file.
func (f *fileSet) markReferenced(number uint32, epoch uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if file := f.files[number]; file != nil {
		file.referenceEpoch = epoch
	}
}

func (f *fileSet) isReferencedSince(number uint32, epoch uint64) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.files[number].referenceEpoch >= epoch
}

// visitRecord calls visit for each value in the record at current, and returns the link to its
// predecessor. The value is valid during the call. A race with reclamation may repeat values.
func (r *chainReader) visitRecord(s *Store, current link, visit func(oldValue)) (link, error) {
	for failed := (location{}); ; {
		previous, err := r.visitInlineValues(s, current, visit)
		references := r.references
		if r.references = nil; err != nil || len(references) == 0 {
			return previous, err
		}
		// If the file has been released, the next attempt finds the record removed, or its source relocated.
		if err := r.visitReferences(s, references, visit); err == nil || references[0].source == failed {
			return previous, err
		}
		failed = references[0].source
	}
}

// visitReferences loads the descriptors of the values of one record, which have the same source.
func (r *chainReader) visitReferences(s *Store, values []oldValue, visit func(oldValue)) error {
	data, err := s.files.readUnlessStalled(values[0].source, nil, r.blocks.isAbandonable)
	if err != nil {
		return err
	}
	position, isValid := cursor{data: data}, isValidPage(data)
	for _, value := range values {
		if !isValid || !position.seek(value.key) || position.getEntry().getVersion() != value.start {
			return fmt.Errorf("%w: a page in %s lacks version %d of key %q", store.ErrCorrupt, s.files.getPath(value.source.file), value.start, value.key)
		}
		value.descriptor = position.getEntry().getDescriptor()
		visit(value)
	}
	return nil
}
