package builder

import (
	"context"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
	"github.com/palisade-docs/quire/internal/index/builder/generationstore"
)

// A segment keeps the words of a deleted body until a merge is worthwhile, which may be never. After a purge, each lineage therefore
// rewrites the files that have any dead document. That includes those outside the purged prefix, since a split copies whole files.

const (
	purgePollInterval = 5 * time.Minute
	// The pause after an erasure keeps the mean rate of its rewrites at meanRewriteRate bytes per second, and is at most maxErasurePause.
	meanRewriteRate = 256 << 10
	maxErasurePause = 12 * time.Hour
)

// erasurePass belongs to the goroutine of maintainDisk.
type erasurePass struct {
	// purgeTimeMs is 0 between two passes. The pass erases the documents that had no key at version.
	purgeTimeMs, version uint64
	// remaining holds the segments to examine once hasListedSegments is set.
	remaining         []*textSegment
	hasListedSegments bool
	rewrittenBytes    int64
	earliestStartTime time.Time
}

func (h *Host) pollPurges(ctx context.Context) {
	for lifetime.Sleep(ctx, purgePollInterval) {
		if len(h.listPartitions()) == 0 {
			continue
		}
		if table, err := h.config.Shards.ListRetentions(ctx, &retentionpb.RulesRequest{}); err == nil {
			h.lastPurgeTimeMs.Store(max(table.LastPurgeTimeMs, h.lastPurgeTimeMs.Load()))
		}
	}
}

// advanceErasure rewrites at most one file, so that persists do not wait for the whole pass.
func (l *lineage) advanceErasure(ctx context.Context, pass *erasurePass) error {
	if !l.prepareErasure(pass) {
		return nil
	}
	for len(pass.remaining) > 0 {
		input := pass.remaining[:1]
		var isCurrent bool
		l.runLocked(func() { isCurrent = slices.Contains(l.segments, input[0]) })
		if !isCurrent || l.selectLiveDocuments(input).GetCardinality() == input[0].GetDocuments().GetCardinality() {
			pass.remaining = pass.remaining[1:]
			continue
		}
		pass.rewrittenBytes += input[0].GetByteCount()
		defer l.diskSignal.Send()
		return l.mergeSegments(ctx, input, generationstore.NewFileName("segment"), l.host.config.Background.Maintenance)
	}
	l.runLocked(func() { l.erasedPurgeTimeMs, l.isPersistUrgent = pass.purgeTimeMs, true })
	*pass = erasurePass{earliestStartTime: time.Now().Add(min(time.Duration(pass.rewrittenBytes/meanRewriteRate)*time.Second, maxErasurePause))}
	l.diskSignal.Send()
	return nil
}

// prepareErasure begins a pass if one is due, and reports whether a sweep has found the dead documents for it.
func (l *lineage) prepareErasure(pass *erasurePass) bool {
	purgeTimeMs := l.host.lastPurgeTimeMs.Load()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if pass.purgeTimeMs == 0 && purgeTimeMs > l.erasedPurgeTimeMs && !time.Now().Before(pass.earliestStartTime) {
		pass.purgeTimeMs, pass.version = purgeTimeMs, l.host.config.Sequencer.GetKnownVersion()
	}
	switch {
	case pass.purgeTimeMs == 0:
		return false
	case l.sweptThrough < pass.version:
		l.changeCount++ // This schedules a sweep.
		return false
	case !pass.hasListedSegments:
		// The flush of any other segment omits its dead documents.
		pass.remaining, pass.hasListedSegments = l.selectSegmentsLocked(func(entry *textSegment) bool { return entry.file != nil }), true
	}
	return true
}

// IsErased reports whether the node's index files, also those of standbys and of failed partitions, have nothing
// that the purges through the commit time purgeTimeMs have removed.
func (h *Host) IsErased(purgeTimeMs uint64) bool {
	return !h.store.HasDiscardedFiles() && !slices.ContainsFunc(h.store.ListLocations(), func(location generationstore.Location) bool {
		manifest, err := h.store.GetDirectory(location).ReadManifest()
		return err != nil || manifest.ErasedPurgeTimeMs < purgeTimeMs
	}) && h.store.SyncRemovals() == nil
}
