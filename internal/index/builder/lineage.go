package builder

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/data/shard"
	"github.com/palisade-docs/quire/internal/index/bindings"
	"github.com/palisade-docs/quire/internal/index/builder/builderpb"
	"github.com/palisade-docs/quire/internal/index/builder/coverage"
	"github.com/palisade-docs/quire/internal/index/builder/generationstore"
	"github.com/palisade-docs/quire/internal/index/generation"
	"github.com/palisade-docs/quire/internal/index/segment"
)

const (
	// A lineage with fewer unused document ids than lowIDCount is replaced.
	lowIDCount = 1 << 30
	// closeTimeout bounds the final persist.
	closeTimeout = 2 * time.Second
)

// textSegment is a segment on which the lineage holds one reference.
type textSegment struct {
	*segment.Segment
	// file is nil until the segment has a file in the lineage's directory.
	file *builderpb.File
	// isFlushing keeps merges in memory away from the segment.
	isFlushing bool
	// youngSince is when a tokenizer made the segment, until promoteSegments clears it.
	youngSince time.Time
}

func (s *textSegment) isYoung() bool { return !s.youngSince.IsZero() }

// publication describes a published generation. Its number is 0 if there is none.
type publication struct {
	number        uint64
	from, through uint64
	round         uint32
	sourceNodes   map[uint64]uint64
}

// lineage is a sequence of generations that share document ids.
type lineage struct {
	host      *Host
	partition *partition
	keyRange  keyspace.Range
	directory *generationstore.Directory
	// rebuildCount is the cluster map's index_rebuild_count when the lineage began.
	rebuildCount uint64
	tasks        *lifetime.Group

	backfillSignal, mergeSignal, diskSignal lifetime.Signal
	// memoryMergeSlot is held during a merge in memory, and while a flush selects its inputs.
	memoryMergeSlot       semaphore
	isCorruptionSuspected atomic.Bool
	// These run while the lineage waits for a flush, fails to read its shards, and has failed documents.
	flushWaitTimer, readFailureTimer, bodyFailureTimer conditionTimer
	// These belong to the goroutine of followJournal.
	roundStartTime time.Time
	feedTail       shard.FeedTail

	// mutex is held during the reads and writes of the content table's pages.
	mutex   channelMutex
	tracker *coverage.Tracker
	// segments have disjoint documents, which include every indexed one.
	segments []*textSegment
	queue    tokenizerQueue
	deferred deferredDocuments
	// changeCount rises whenever the bindings or the content table gain something.
	changeCount uint64
	// documentCount counts the documents that were created since the lineage was loaded.
	documentCount uint64
	// lastSweep is the base of the last finished sweep. It keeps its checkpoint only while that is recent.
	lastSweep sweepBase
	// sweptThrough is the version of lastSweep, and erasedPurgeTimeMs is as in the manifest.
	sweptThrough, erasedPurgeTimeMs uint64
	distribution                    keyDistribution

	// isServing is false while the lineage is a replacement.
	isServing bool
	published [2]publication
	// newestPartial is the published generation of the newest checkpoint, or nil if that is complete.
	newestPartial *generation.Generation
	// inheritedThrough is the version of the replaced lineage while this one holds its generations, and otherwise 0.
	inheritedThrough uint64
	// settledThrough is the newest version whose published text lacks only deferred documents.
	settledThrough uint64
	recovery       string
	progress       recoveryProgress

	// manifest is the last one on disk, or nil. It includes the changes up to persistedChangeCount.
	manifest             *builderpb.Manifest
	persistedChangeCount uint64
	// These bound the documents of the checkpoints in manifest and in lastSweep.
	persistedNextDocument, sweptNextDocument uint32
	isPersistUrgent                          bool
	// wasLastPersistQuiet is set once the persists have the phase of quietPersistInterval.
	wasLastPersistQuiet bool
	handover            handoverState
	// handoverBindings is the state in the final manifest, or nil without a successor on this node.
	handoverBindings *bindings.Set
	// fallbackRanges are those of the fallbacks that the lineage serves. storedFallbacks are for its successors.
	fallbackRanges  []keyspace.Range
	storedFallbacks []*builderpb.Manifest
}

func newLineage(owner *partition, directory *generationstore.Directory) *lineage {
	return &lineage{
		host: owner.host, partition: owner, keyRange: owner.keyRange, directory: directory,
		rebuildCount: owner.host.config.View.GetState().Map.IndexRebuildCount, tasks: lifetime.NewGroup(),
		backfillSignal: lifetime.NewSignal(), mergeSignal: lifetime.NewSignal(), diskSignal: lifetime.NewSignal(), memoryMergeSlot: make(semaphore, 1), mutex: make(channelMutex, 1),
		tracker: coverage.NewTracker(owner.host.pages), deferred: newDeferredDocuments(), recovery: recoveryRebuild, progress: recoveryProgress{isActive: true},
	}
}

func (l *lineage) start() {
	_ = l.host.config.FS.RemoveAll(l.directory.GetSpillPath())
	if l.getCheckpoint().Bindings != nil {
		l.host.metrics.recoveries.WithLabelValues(l.recovery).Inc()
	}
	l.backfillSignal.Send()
	l.startTask(l.followJournal)
	l.startTask(l.runBackfill)
	l.startTask(l.maintainMemory)
	l.startTask(l.maintainDisk)
	l.startTask(l.sampleKeys)
}

// close stops the lineage and releases its segments.
func (l *lineage) close(shouldPersist bool) {
	l.tasks.Stop()
	l.host.writers.dropWriters(0)
	if shouldPersist && l.getHandoverState() != handoverReady && l.hasUnpersistedState() {
		ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
		defer cancel()
		if err := l.persistGeneration(ctx, nil, false); err != nil {
			l.partition.logger.Info("stopping without persisting the index", "cause", err)
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, owned := range l.segments {
		owned.Release()
	}
	l.segments = nil
	for _, queue := range l.deferred.queues {
		l.holdGeneration(queue, nil)
	}
	if l.inheritedThrough != 0 {
		l.holdGeneration(l, nil)
	}
}

// startServing publishes the lineage's generations from now on.
func (l *lineage) startServing() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isServing = true
	l.publishPathLocked()
	l.publishTextLocked(true)
}

// takeOver serves in place of a closed lineage, from the versions that it had reached.
func (l *lineage) takeOver(predecessor *lineage) {
	l.mutex.Lock()
	l.published, l.isPersistUrgent = predecessor.published, true
	// Rounds of different lineages are unrelated.
	l.published[generation.KindText].round = 0
	l.mutex.Unlock()
	l.startServing()
	l.diskSignal.Send()
}

func (l *lineage) getCheckpoint() coverage.Checkpoint {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.tracker.GetNewestCheckpoint()
}

func (l *lineage) getThrough() uint64 { return l.getCheckpoint().Through }

func (l *lineage) getObjectCount() uint64 {
	if set := l.getCheckpoint().Bindings; set != nil {
		return set.GetCount()
	}
	return 0
}

func (l *lineage) hasLowIDCount() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.tracker.GetRemainingIDCount() < lowIDCount
}

func (l *lineage) needsReplacement() bool {
	if l.hasLowIDCount() {
		return true
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.rebuildCount < l.host.config.View.GetState().Map.IndexRebuildCount
}

// waitForText waits until the lineage has reached version, and has indexed or canceled the documents that it then had.
// A complete checkpoint may never exist while overwrites outpace the extraction. It returns false if ctx ends first.
func (l *lineage) waitForText(ctx context.Context, version uint64) bool {
	var nextDocument uint32
	for {
		var isFinished bool
		l.runLocked(func() {
			if newest := l.tracker.GetNewestCheckpoint(); nextDocument == 0 && newest.Through >= version {
				nextDocument = newest.GetNextDocument()
			}
			isFinished = nextDocument != 0 && l.hasFinishedDocumentsLocked(nextDocument)
		})
		if isFinished || !lifetime.Sleep(ctx, replacementPollInterval) {
			return isFinished
		}
	}
}

// finishRoundLocked makes set, which has changeCount more changes, the newest state.
func (l *lineage) finishRoundLocked(set *bindings.Set, sourceNodes map[uint64]uint64, changeCount int) {
	l.tracker.FinishRound(set, sourceNodes)
	l.assignCheckpointLocked(l.tracker.GetNewestCheckpoint())
	l.changeCount += uint64(changeCount)
	l.publishPathLocked()
	l.publishTextLocked(false)
}

func (l *lineage) publishPathLocked() {
	if checkpoint := l.tracker.GetNewestCheckpoint(); checkpoint.Bindings != nil {
		l.publishLocked(generation.KindPath, checkpoint, nil)
	}
}

// publishTextLocked publishes the newest complete checkpoint if it is new, or in any case if isForced.
func (l *lineage) publishTextLocked(isForced bool) {
	defer l.publishPartialTextLocked()
	if l.progress.nextDocument != 0 && l.hasFinishedDocumentsLocked(l.progress.nextDocument) {
		l.isPersistUrgent = l.isPersistUrgent || l.progress.hasScanned
		l.progress = recoveryProgress{}
		if !l.partition.hasPanicked.Load() {
			l.partition.defectTimer.setCondition(false)
		}
		l.diskSignal.Send()
	}
	if checkpoint, isFound := l.tracker.FindCompleteCheckpoint(); isFound && (isForced || checkpoint.Round != l.published[generation.KindText].round) {
		l.publishLocked(generation.KindText, checkpoint, unwrapSegments(l.segments))
	}
}

func (l *lineage) publishLocked(kind generation.Kind, checkpoint coverage.Checkpoint, segments []*segment.Segment) {
	if !l.isServing || l.partition.hasPanicked.Load() || checkpoint.Through < l.published[kind].through {
		return
	}
	l.host.config.Catalog.Publish(l.partition.id, kind, &generation.Generation{
		Range: l.keyRange, LostRanges: l.partition.lostRanges, From: checkpoint.From, Through: checkpoint.Through, Bindings: checkpoint.Bindings, Segments: segments,
	})
	l.published[kind] = publication{
		number: l.partition.publishedCounts[kind].Add(1), from: checkpoint.From, through: checkpoint.Through,
		round: checkpoint.Round, sourceNodes: checkpoint.SourceNodes,
	}
	l.publishSummaryLocked()
}

func unwrapSegments(owned []*textSegment) []*segment.Segment {
	segments := make([]*segment.Segment, len(owned))
	for index, entry := range owned {
		segments[index] = entry.Segment
	}
	return segments
}

func (l *lineage) selectSegmentsLocked(isSelected func(*textSegment) bool) []*textSegment {
	return slices.DeleteFunc(slices.Clone(l.segments), func(entry *textSegment) bool { return !isSelected(entry) })
}

// replaceSegmentsLocked releases removed, takes over the reference on added unless it is nil, and
// publishes the result.
func (l *lineage) replaceSegmentsLocked(removed []*textSegment, added *textSegment) {
	l.segments = slices.DeleteFunc(l.segments, func(entry *textSegment) bool { return slices.Contains(removed, entry) })
	for _, entry := range removed {
		entry.Release()
	}
	if added != nil {
		l.segments = append(l.segments, added)
	}
	l.publishTextLocked(len(removed) > 0)
}

// getSegmentMemoryBytesLocked returns the size of the segments that exist only in memory.
func (l *lineage) getSegmentMemoryBytesLocked() (byteCount int64) {
	for _, entry := range l.segments {
		if entry.IsInMemory() {
			byteCount += entry.GetByteCount()
		}
	}
	return byteCount
}
