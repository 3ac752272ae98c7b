package builder

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/index/builder/generationstore"
	"github.com/palisade-docs/quire/internal/index/generation"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// The values of a partition's state.
const (
	stateFollowing        = "following"
	stateLoading          = "loading"
	stateComparing        = "comparing"
	stateRebuilding       = "rebuilding"
	stateOutOfMemory      = "out_of_memory"
	stateWaitingForMemory = "waiting_for_memory"
	stateFailed           = "failed"
	stateUnreachable      = "unreachable"
)

const (
	// maxCurrentLag is the largest lag of a partition that is reported as current.
	maxCurrentLag = 2 * time.Second
	// searchLoadWindow exceeds the longest evaluation, so that one search is no load.
	searchLoadWindow = 5 * time.Second
	// assumedDocumentTime estimates a backfill that has not finished a batch yet.
	assumedDocumentTime = 100 * time.Microsecond
	// The first batches include startup delays, so a recovery has no remaining time until it reaches one of these.
	minEstimatedFraction = 0.2
	minEstimatedDuration = 30 * time.Second
)

// recoveryProgress tracks a lineage until its text is complete again.
type recoveryProgress struct {
	isActive, isScanning, hasScanned bool
	// The documents below nextDocument complete the recovery. It is 0 until the bindings are loaded or scanned.
	nextDocument uint32
	// expectedCount is the number of keys that the range last had, or 0.
	scannedCount, expectedCount      uint64
	backfilledCount                  uint64
	scanStartTime, backfillStartTime time.Time
}

// estimateProgress counts an object as done when its key has been read and its body is indexed.
func (p recoveryProgress) estimateProgress(objectCount, unindexedCount uint64, now time.Time) *quirev1.RebuildProgress {
	totalCount, documentTime := objectCount, assumedDocumentTime
	if p.backfilledCount > 0 && !p.backfillStartTime.IsZero() {
		documentTime = now.Sub(p.backfillStartTime) / time.Duration(p.backfilledCount)
	}
	remaining := documentTime * time.Duration(unindexedCount)
	if p.isScanning {
		objectCount, totalCount = p.scannedCount, max(p.scannedCount, p.expectedCount)
		if p.scannedCount > 0 {
			// The rest of the range is taken to have the same share of unknown content.
			scale := float64(totalCount) / float64(p.scannedCount)
			remaining = time.Duration(float64(remaining)*scale + float64(now.Sub(p.scanStartTime))*(scale-1))
		}
	}
	doneCount, startTime := objectCount-min(objectCount, unindexedCount), cmp.Or(p.backfillStartTime, p.scanStartTime, now)
	measuredCount := cmp.Or(p.backfilledCount, doneCount)
	isEarly := float64(measuredCount) < minEstimatedFraction*float64(measuredCount+totalCount-doneCount) && now.Sub(startTime) < minEstimatedDuration
	if isTotalUnknown := p.isScanning && p.expectedCount == 0; isEarly || isTotalUnknown {
		remaining = 0
	}
	return &quirev1.RebuildProgress{DoneCount: doneCount, TotalCount: totalCount, RemainingMs: uint64(remaining.Milliseconds())}
}

func (h *Host) handleGetStatus(context.Context, *quirev1.GetIndexStatusRequest) (*quirev1.GetIndexStatusResponse, error) {
	response := &quirev1.GetIndexStatusResponse{}
	for _, running := range h.listPartitions() {
		response.Partitions = append(response.Partitions, running.getStatus())
	}
	return response, nil
}

// getStatus leaves out the fields that come from the cluster map.
func (p *partition) getStatus() *quirev1.IndexPartitionStatus {
	status := &quirev1.IndexPartitionStatus{Id: p.id, State: stateLoading}
	current, replacement := p.getLineages()
	if _, hasDefect := p.defectTimer.measureDuration(); hasDefect && current == nil {
		status.State = stateFailed
		return status
	}
	if current != nil {
		p.runRecovering(func() { status = current.getStatus() })
		status.Id, status.StandbyVersion, status.TokenizedCount = p.id, p.standbyVersion.Load(), p.tokenizedCount.Load()
	}
	if _, isFull := p.overheadTimer.measureDuration(); isFull {
		status.State = stateOutOfMemory
	} else if _, isSuspended := p.suspensionTimer.measureDuration(); isSuspended {
		status.State = stateWaitingForMemory
	} else if current != nil {
		p.runRecovering(func() { addRebuildStatus(status, current, replacement) })
	}
	return status
}

// addRebuildStatus takes the status of current. replacement may be nil.
func addRebuildStatus(status *quirev1.IndexPartitionStatus, current, replacement *lineage) {
	if replacement != nil || current.needsReplacement() {
		status.State, status.Progress = stateRebuilding, &quirev1.RebuildProgress{TotalCount: status.ObjectCount}
	}
	if replacement != nil {
		other := replacement.getStatus()
		status.MemoryBytes += other.MemoryBytes
		status.DiskBytes += other.DiskBytes
		if status.Progress.DoneCount = status.ObjectCount; other.Progress != nil {
			status.Progress = other.Progress
		}
	}
}

func (l *lineage) getStatus() *quirev1.IndexPartitionStatus {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	status := &quirev1.IndexPartitionStatus{
		State: stateFollowing, LastRecovery: l.recovery, PersistedVersion: l.manifest.GetThrough(),
		Path: l.describeGenerationLocked(generation.KindPath), Text: l.describeGenerationLocked(generation.KindText),
	}
	memoryBytes, pageBytes := int64(l.queue.byteCount), l.tracker.GetMemoryBytes()
	var keyCount uint64
	if set := l.tracker.GetNewestCheckpoint().Bindings; set != nil {
		// Hidden keys, such as the settings of a bucket, are no objects.
		keyCount, status.ObjectCount = set.GetCount(), set.CountKeysBelow(keyspace.NewPrefixRange("").End)
		pageBytes += set.GetMemoryBytes()
	}
	for _, entry := range l.segments {
		if entry.file == nil {
			memoryBytes += entry.GetMemoryBytes()
		} else {
			pageBytes += entry.GetMemoryBytes()
		}
	}
	status.MemoryBytes = uint64(memoryBytes + l.host.estimateResidentBytes(pageBytes))
	for _, file := range generationstore.ListFiles(l.manifest) {
		status.DiskBytes += file.GetSize()
	}
	if l.progress.isActive {
		if status.State = stateRebuilding; l.recovery == recoveryComparison {
			status.State = stateComparing
		}
		status.Progress = l.progress.estimateProgress(keyCount, l.tracker.GetUnindexedCount(), time.Now())
	}
	return status
}

func (l *lineage) describeGenerationLocked(kind generation.Kind) *quirev1.GenerationStatus {
	published := l.published[kind]
	if published.number == 0 {
		return nil
	}
	status := &quirev1.GenerationStatus{
		Number: published.number, From: published.from, Through: published.through,
		LagMs: uint64(l.host.timeline.getLag(published.through, time.Now()).Milliseconds()),
	}
	for _, shardID := range slices.Sorted(maps.Keys(published.sourceNodes)) {
		status.Stamp = append(status.Stamp, &quirev1.SourceStamp{Shard: shardID, Node: published.sourceNodes[shardID], Through: published.through})
	}
	return status
}

// FillReport adds the partitions that this node builds to report. It never waits for a builder.
func (h *Host) FillReport(report *topologypb.NodeReport) {
	report.IndexLimitBytes, report.IsIndexUnwritable = h.getMaxPageLimitBytes(), h.isUnwritable()
	for _, running := range h.listPartitions() {
		entry := &topologypb.IndexPartitionReport{Id: running.id}
		if summary := running.summary.Load(); summary != nil {
			running.fillLoad(entry, summary)
			entry.IsCurrent = !running.isWarmingUp() && summary.settledThrough > 0 && h.timeline.getLag(summary.settledThrough, time.Now()) <= maxCurrentLag
		}
		running.fillObstacle(entry)
		report.IndexPartitions = append(report.IndexPartitions, entry)
	}
}

func (p *partition) fillLoad(report *topologypb.IndexPartitionReport, summary *partitionSummary) {
	keys, config := summary.distribution, &p.host.config
	report.ObjectCount, report.StateBytes, report.EvenGrowthPerSecond = summary.objectCount, summary.stateBytes, keys.evenGrowthPerSecond
	report.SplitKey, report.SplitFraction, report.ObjectBytes = keys.middle.GetKey(), keys.middle.GetLowerFraction(), summary.objectBytes
	addedCount, duration := p.growth.measureGrowth(summary.objectCount, growthWindow)
	if report.AddedObjectCount = addedCount; duration < growthWindow {
		report.AddedObjectCount = summary.objectCount // The growth is not known yet.
	}
	searchTime, duration := p.searchTime.measureGrowth(uint64(config.Catalog.GetSearchTime(p.id)), searchLoadWindow)
	report.SearchLoad = float32(float64(searchTime) / float64(max(duration, searchLoadWindow)))
	maxObjectCount := config.View.GetState().Map.Settings.GetMaxIndexPartitionObjects()
	if report.SearchLoad >= minReportedSearchLoad || report.GetEvenGrowthPerSecond()*maxReportedGrowthSeconds > maxObjectCount {
		report.SplitPoints = keys.points
	}
}

// partitionSummary is what heartbeats and metrics read, without a lock.
type partitionSummary struct {
	objectCount, objectBytes uint64
	stateBytes               int64
	distribution             keyDistribution
	// textThrough is 0 without a text generation, and never above the path generation's version.
	textThrough uint64
	// settledThrough is at least textThrough. The text at it lacks only deferred documents.
	settledThrough uint64
}

func (l *lineage) publishSummaryLocked() {
	if set := l.tracker.GetNewestCheckpoint().Bindings; set != nil && l.isServing {
		textThrough := l.published[generation.KindText].through
		l.partition.summary.Store(&partitionSummary{
			objectCount: set.GetCount(), objectBytes: set.GetObjectBytes(), stateBytes: l.tracker.GetMemoryBytes() + set.GetTreeBytes(), distribution: l.distribution,
			textThrough: textThrough, settledThrough: max(textThrough, l.settledThrough),
		})
	}
}

func (h *Host) getMaxLag() (lag time.Duration) {
	for _, running := range h.listPartitions() {
		if summary := running.summary.Load(); summary != nil && summary.textThrough > 0 {
			lag = max(lag, h.timeline.getLag(summary.textThrough, time.Now()))
		} else {
			lag = max(lag, time.Since(running.startTime))
		}
	}
	return lag
}
