package builder

import (
	"context"
	"io"
	"time"

	"github.com/palisade-docs/quire/internal/index/builder/builderpb"
)

// scrubInterval is the time between two checks of every byte of a builder's or standby's files.
const scrubInterval = 30 * time.Minute

// reportCorruption starts a check of every file. It does not block.
func (l *lineage) reportCorruption(err error) {
	if !l.isCorruptionSuspected.Swap(true) {
		l.partition.logger.Warn("an index file is damaged; checking all of them", "error", err)
	}
	l.diskSignal.Send()
}

// checkFiles finds deleted and truncated files, and by checksum the damaged ones if isThorough or
// after reportCorruption. Whatever is still intact in memory or behind an open handle is written
// again, and the documents of any other segment become missing.
func (l *lineage) checkFiles(ctx context.Context, isThorough bool) {
	isSuspected := l.isCorruptionSuspected.Swap(false)
	isIntact := func(file *builderpb.File) bool {
		return l.directory.HasFile(file) &&
			(!isThorough && !isSuspected || l.directory.ReadFile(ctx, l.host.config.Background.Maintenance, file, io.Discard) == nil || ctx.Err() != nil)
	}
	l.mutex.Lock()
	manifest, onDisk := l.manifest, l.selectSegmentsLocked(func(entry *textSegment) bool { return !entry.IsInMemory() })
	l.mutex.Unlock()
	for _, entry := range onDisk {
		hasLostFile := entry.file != nil && !isIntact(entry.file)
		if hasLostFile || isSuspected {
			l.repairSegment(ctx, entry, hasLostFile)
		}
	}
	if manifest == nil {
		return
	}
	if _, err := l.directory.ReadManifest(); err != nil || !isIntact(manifest.Bindings) || !isIntact(manifest.ContentTable) {
		l.host.metrics.damagedFiles.Inc()
		l.partition.logger.Warn("the persisted index is missing or damaged; writing it again")
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.manifest, l.isPersistUrgent = nil, true
		l.changeCount++
	}
}

func (l *lineage) repairSegment(ctx context.Context, entry *textSegment, hasLostFile bool) {
	err := entry.Verify(ctx)
	if ctx.Err() != nil || err == nil && !hasLostFile {
		return
	}
	l.host.metrics.damagedFiles.Inc()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isPersistUrgent = true; err == nil {
		entry.file = nil
		return
	}
	l.partition.logger.Warn("discarding a damaged text segment; its documents are tokenized again", "error", err)
	l.tracker.MarkLost(entry.GetDocuments())
	if !l.progress.isActive {
		l.progress = recoveryProgress{isActive: true, nextDocument: l.tracker.GetNextDocument()}
	}
	l.replaceSegmentsLocked([]*textSegment{entry}, nil)
	l.backfillSignal.Send()
}
