package builder

import (
	"context"
	"math"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard"
	"github.com/palisade-docs/quire/internal/index/attributes"
	"github.com/palisade-docs/quire/internal/index/bindings"
	"github.com/palisade-docs/quire/internal/index/builder/contenttable"
	"github.com/palisade-docs/quire/internal/index/extraction"
	"github.com/palisade-docs/quire/internal/index/generation"
)

const (
	// maxRestoredBodyBytes bounds the bodies that one restore tokenizes.
	maxRestoredBodyBytes = 64 << 20
	// The pages of one restore take at most the node's memory divided by restoredPageDivisor.
	restoredPageDivisor = 2
)

// generationRestorer builds a generation of a past version from the shard stores, for a later page of
// a search. It reuses the lineage's segments, and does not modify the lineage.
type generationRestorer struct {
	lineage *lineage
	result  *generation.Generation
	// indexed holds the documents of the reused segments. It is nil for a path generation.
	indexed *roaring.Bitmap
	// added maps the other contents to documents above indexed, which mean nothing outside result.
	added        map[contenttable.ContentID]uint32
	lastDocument uint32
	queue        tokenizerQueue
	queuedBytes  uint64
	// hasPendingContent is set if the lineage is about to index a content of added, so that a retry has less to do.
	hasPendingContent bool
}

// restoreGeneration is a generation.RestoreFunc. It returns SnapshotTooOld if version has left the
// read window, or if too much of its text is no longer indexed.
func (h *Host) restoreGeneration(ctx context.Context, selector generation.Selector, version uint64) (*generation.Generation, error) {
	current := h.findPartition(selector.PartitionID).getCurrent()
	if current == nil || !current.keyRange.Covers(selector.Range) {
		return nil, errcode.New(errcode.IndexUnavailable, "no generation of the %s index covers %s; see `quire index status`", selector.Kind, selector.Range)
	}
	r := generationRestorer{lineage: current, result: &generation.Generation{Range: selector.Range, From: version, Through: version}}
	if selector.Kind == generation.KindText {
		r.retainSegments()
	}
	err := r.loadBindings(ctx)
	if err == nil {
		err = r.tokenizeAddedContents(ctx)
	}
	if err != nil {
		if r.result.Release(); r.hasPendingContent {
			return nil, errcode.New(errcode.IndexUnavailable, "bodies of version %d are still being indexed: %v", version, err)
		}
		return nil, err
	}
	h.metrics.restoredGenerations.Inc()
	return r.result, nil
}

func (r *generationRestorer) retainSegments() {
	r.lineage.runLocked(func() {
		r.result.Segments = unwrapSegments(r.lineage.segments)
		r.result.Retain()
	})
	r.indexed, r.added = roaring.New(), map[contenttable.ContentID]uint32{}
	for _, reused := range r.result.Segments {
		r.indexed.Or(reused.GetDocuments())
	}
	if !r.indexed.IsEmpty() {
		r.lastDocument = r.indexed.Maximum()
	}
}

func (r *generationRestorer) loadBindings(ctx context.Context) error {
	loader := bindings.NewLoader(r.lineage.host.pages, r.result.Through)
	for remaining := r.result.Range; !remaining.IsEmpty(); {
		page, err := r.lineage.host.config.Shards.List(ctx, r.result.Through, shard.ListOptions{Range: remaining, MaxBytes: scanPageBytes})
		if err != nil {
			return err
		}
		for _, entry := range page.Entries {
			binding, err := r.bindEntry(ctx, entry)
			if err != nil {
				return err
			}
			loader.Add(binding)
		}
		if err := r.lineage.host.pages.Reclaim(); err != nil {
			return errcode.New(errcode.IndexUnavailable, "the keys at version %d fit neither in memory nor on disk: %v", r.result.Through, err)
		}
		if maxBytes := r.lineage.host.config.GetMemoryBytes() / restoredPageDivisor; loader.GetMemoryBytes() > maxBytes {
			return errcode.New(errcode.SnapshotTooOld, "the keys at version %d take over %d bytes", r.result.Through, maxBytes)
		}
		if remaining.Start = page.NextStart; page.NextStart == "" {
			break
		}
	}
	r.result.Bindings = loader.Finish()
	return nil
}

// bindEntry queues the body of entry unless a segment or the queue has its content.
func (r *generationRestorer) bindEntry(ctx context.Context, entry object.Entry) (bindings.Binding, error) {
	var descriptor object.Descriptor
	metadata, err := descriptor.DecodeScalarFields(entry.Descriptor)
	binding := bindings.Binding{
		Key: entry.Key, Version: entry.Version, Size: descriptor.Size, WriteTimeMs: descriptor.WriteTimeMs,
		Attributes: attributes.AddMetadata(attributes.EncodeContentType(descriptor.ContentType), metadata),
	}
	if err != nil || r.indexed == nil || !extraction.IsCandidate(&descriptor) {
		return binding, err
	}
	content := r.lineage.qualifyContentID(contenttable.ComputeContentID(&descriptor), entry.Descriptor)
	if binding.Document = r.added[content]; binding.Document != 0 {
		return binding, nil
	}
	var isScanning bool
	r.lineage.runLocked(func() {
		binding.Document, isScanning = r.lineage.tracker.FindDocument(content), r.lineage.progress.isScanning
	})
	if r.indexed.Contains(binding.Document) {
		return binding, nil
	}
	if r.lineage.isBodyLost(ctx, entry.Descriptor) {
		binding.Document = 0 // The page token has the counts of the unindexed objects.
		return binding, nil
	}
	r.hasPendingContent = r.hasPendingContent || binding.Document != 0 || isScanning
	r.lastDocument++
	r.queuedBytes += descriptor.Size
	binding.Document, r.added[content] = r.lastDocument, r.lastDocument
	if r.lastDocument == math.MaxUint32 || r.queuedBytes > maxRestoredBodyBytes ||
		!r.queue.pushJob(tokenizerJob{document: binding.Document, allowsContainer: true, size: descriptor.Size, descriptor: entry.Descriptor}) {
		return binding, errcode.New(errcode.SnapshotTooOld, "over %d bytes of the text at version %d are no longer indexed", maxRestoredBodyBytes, r.result.Through)
	}
	return binding, nil
}

func (r *generationRestorer) tokenizeAddedContents(ctx context.Context) error {
	for len(r.queue.jobs) > 0 {
		built, _, err := r.lineage.buildSegment(ctx, r.queue.popBatch(maxBatchBytes), nil, unlimitedDuration)
		if built != nil {
			r.result.Segments = append(r.result.Segments, built)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
