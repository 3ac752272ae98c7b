package builder

import (
	"errors"
	"fmt"

	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/index/attributes"
	"github.com/palisade-docs/quire/internal/index/bindings"
	"github.com/palisade-docs/quire/internal/index/builder/contenttable"
	"github.com/palisade-docs/quire/internal/index/extraction"
)

// bindGroupCount is the number of contents that are looked up together, under one lock.
const bindGroupCount = 128

var errIDsExhausted = errors.New("the lineage has no document ids left and waits for its replacement")

// changeBinder converts descriptors to changes, and gives each text body its document.
type changeBinder struct {
	lineage *lineage
	// isQueueing sends new documents to the tokenizers while their queue is below queueLimitBytes. Others become missing.
	isQueueing      bool
	queueLimitBytes int
	changes         []bindings.Change
	err             error
	// replacements maps the documents of lost bodies to those of changes with the same content.
	replacements map[uint32]uint32
	traitsByType map[bodyType]typeTraits

	// The first pendingCount elements describe the text bodies that have no document yet.
	pendingCount  int
	contents      [bindGroupCount]contenttable.ContentID
	descriptors   [bindGroupCount][]byte
	changeIndexes [bindGroupCount]int
	isDeferred    [bindGroupCount]bool
}

// bodyType is the part of a descriptor that determines its typeTraits.
type bodyType struct {
	contentType string
	isBinary    bool
}

type typeTraits struct {
	isCandidate bool
	mask        contenttable.TypeMask
	// attributes is the encoding of an object without metadata.
	attributes string
}

// getTypeTraits parses and hashes each content type once.
func (b *changeBinder) getTypeTraits(descriptor *object.Descriptor) typeTraits {
	key := bodyType{descriptor.ContentType, descriptor.IsBinary}
	traits, isKnown := b.traitsByType[key]
	if !isKnown {
		if b.traitsByType == nil {
			b.traitsByType = map[bodyType]typeTraits{}
		}
		reduced := &object.Descriptor{ContentType: key.contentType, IsBinary: key.isBinary}
		traits = typeTraits{isCandidate: extraction.IsCandidate(reduced), mask: contenttable.ComputeTypeMask(reduced), attributes: attributes.EncodeContentType(key.contentType)}
		b.traitsByType[key] = traits
	}
	return traits
}

// bindCommits appends the changes of commits, and queues the bodies that the lineage has not seen.
// It also returns changeBinder.replacements, which a scan does not need, since that binds every key again.
func (l *lineage) bindCommits(changes []bindings.Change, commits []object.Commit, beginStep func()) ([]bindings.Change, map[uint32]uint32, error) {
	queueLimitBytes := int(min(max(l.host.getBufferShareBytes()/2, minQueueBytes), maxQueueBytes))
	l.mutex.Lock()
	binder := changeBinder{lineage: l, isQueueing: l.getSegmentMemoryBytesLocked() <= maxSegmentMemoryBytes, queueLimitBytes: queueLimitBytes, changes: changes}
	l.deferred.limitBytes = queueLimitBytes
	l.mutex.Unlock()
	for _, commit := range commits {
		for _, mutation := range commit.Mutations {
			if len(binder.changes)%bindGroupCount == 0 {
				beginStep()
			}
			binder.addChange(mutation.Key, commit.Version, mutation.Descriptor)
		}
	}
	binder.bindPending()
	l.host.metrics.appliedChanges.Add(float64(len(binder.changes) - len(changes)))
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.startTokenizerLocked()
	return binder.changes, binder.replacements, binder.err
}

// addChange appends a change, which is a delete if encodedDescriptor is empty.
func (b *changeBinder) addChange(key string, version uint64, encodedDescriptor []byte) {
	if len(encodedDescriptor) == 0 {
		b.changes = append(b.changes, bindings.Change{Binding: bindings.Binding{Key: key, Version: version}, IsDelete: true})
		return
	}
	var descriptor object.Descriptor
	metadata, err := descriptor.DecodeScalarFields(encodedDescriptor)
	if err != nil {
		b.err = fmt.Errorf("key %q at version %d: %w", key, version, err)
	}
	traits := b.getTypeTraits(&descriptor)
	b.changes = append(b.changes, bindings.Change{Binding: bindings.Binding{
		Key: key, Version: version, Size: descriptor.Size, WriteTimeMs: descriptor.WriteTimeMs, Attributes: attributes.AddMetadata(traits.attributes, metadata),
	}})
	if b.err != nil || !traits.isCandidate {
		return
	}
	index, content := b.pendingCount, b.lineage.qualifyContentID(traits.mask.DeriveContentID(&descriptor), encodedDescriptor)
	b.contents[index], b.descriptors[index], b.changeIndexes[index] = content, encodedDescriptor, len(b.changes)-1
	b.isDeferred[index] = isDeferred(&descriptor)
	if b.pendingCount++; b.pendingCount == bindGroupCount {
		b.bindPending()
	}
}

// bindPending completes the changes that have been added.
func (b *changeBinder) bindPending() {
	l, contents := b.lineage, b.contents[:b.pendingCount]
	b.pendingCount = 0
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if remainingCount := l.tracker.GetRemainingIDCount(); remainingCount < lowIDCount {
		if l.partition.rebuildSignal.Send(); remainingCount < bindGroupCount {
			b.err = errIDsExhausted
			return
		}
	}
	l.tracker.PrefetchContents(contents)
	for index, content := range contents {
		change := &b.changes[b.changeIndexes[index]]
		var isNew bool
		change.Document, isNew = l.tracker.BindContent(content)
		if lost := l.tracker.FindDocument(content.DeriveLostID()); lost != 0 {
			if b.replacements == nil {
				b.replacements = map[uint32]uint32{}
			}
			b.replacements[lost] = change.Document
		}
		if !isNew && !l.deferred.revokeCancellation(change.Document) {
			continue
		}
		l.changeCount++
		l.documentCount++
		job, isQueued := tokenizerJob{document: change.Document, size: change.Size, tenant: getTenant(change.Key), descriptor: b.descriptors[index]}, false
		if b.isQueueing && (b.isDeferred[index] || job.size > maxSmallBodyBytes && l.queue.bodyBytes > maxSharedBodyBytes) {
			isQueued = l.deferJobLocked(job)
		} else if b.isQueueing && l.queue.byteCount < b.queueLimitBytes {
			isQueued = l.queue.pushJob(job)
		}
		if !isQueued {
			l.tracker.MarkMissing(change.Document)
			l.backfillSignal.Send()
		}
	}
}
