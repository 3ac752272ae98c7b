package builder

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard"
	"github.com/palisade-docs/quire/internal/index/bindings"
)

const (
	scanPageBytes     = 1 << 20
	throttleStepBytes = 128 << 10
	// Searches wait for a comparison, so it runs at comparisonSpeedFactor times the background rate.
	comparisonSpeedFactor = 8
	// spoolInterval is the time between two reads of the journal during a scan.
	spoolInterval = 200 * time.Millisecond
	// A scan moves to a newer snapshot when it has spooled more than maxSpoolBytes
	// or than its share of a budget, or when its snapshot reaches maxSnapshotAge. This bounds the memory of the
	// spool and the history that the pin holds in the shard stores, however long the scan takes.
	maxSpoolBytes  = 32 << 20
	maxSnapshotAge = time.Minute
	// changeOverheadBytes is the memory of a spooled change besides its key, with the growth of the slice and its later redo log.
	changeOverheadBytes = 256
	spoolStepCount      = 512
)

// snapshotScan reads the bindings of a range from a pinned snapshot, and the journal meanwhile.
type snapshotScan struct {
	lineage *lineage
	pin     *snapshotPin
	// loader has the keys below remaining.Start at the pin's version.
	loader    *bindings.Loader
	remaining keyspace.Range
	keyCount  int
	// spool has the changes of the whole range from the pin's version through spoolThrough.
	spool        []bindings.Change
	spoolBytes   int64
	spoolThrough uint64
	spooledAt    time.Time
}

// scanSnapshot replaces the bindings with the store's state. Content that the lineage knows keeps
// its document, and the rest is left to the backfill. With no known content it is a bulk rebuild.
func (l *lineage) scanSnapshot(ctx context.Context) error {
	l.beginScan()
	version, err := l.host.config.Sequencer.ReadVersion(ctx)
	if err != nil {
		return err
	}
	scan := snapshotScan{
		lineage: l, pin: newSnapshotPin(l), loader: bindings.NewLoader(l.host.pages, version), remaining: l.keyRange,
		spoolThrough: version, spooledAt: time.Now(),
	}
	defer scan.pin.remove(ctx)
	if err := scan.pin.moveTo(ctx, version); err != nil {
		return err
	}
	for !scan.remaining.IsEmpty() {
		if err := scan.readPage(ctx); err != nil {
			return err
		}
		l.readFailureTimer.setCondition(false)
	}
	set := scan.applySpool(scan.spool)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.progress.isScanning, l.progress.hasScanned, l.progress.nextDocument = false, true, l.tracker.GetNextDocument()
	l.finishRoundLocked(set, nil, scan.keyCount+1)
	l.backfillSignal.Send()
	return nil
}

func (l *lineage) beginScan() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	expectedCount := max(l.progress.expectedCount, l.manifest.GetObjectCount())
	if !l.progress.isScanning {
		if l.isServing && (l.manifest != nil || l.tracker.GetNewestCheckpoint().Bindings != nil) {
			l.recovery = recoveryComparison
		}
		l.host.metrics.recoveries.WithLabelValues(l.recovery).Inc()
	}
	l.progress = recoveryProgress{isActive: true, isScanning: true, scanStartTime: time.Now(), expectedCount: expectedCount}
}

func (s *snapshotScan) readPage(ctx context.Context) error {
	if err := s.lineage.waitForPageMemory(ctx); err != nil {
		return err
	}
	intact := keyspace.NewRangeSet(s.remaining).Subtract(s.lineage.partition.lostRanges)
	if len(intact) == 0 {
		s.remaining.Start = s.remaining.End
		return nil
	}
	page, err := s.lineage.host.config.Shards.List(ctx, s.pin.version, shard.ListOptions{Range: intact[0], MaxBytes: scanPageBytes})
	if err != nil {
		return err
	}
	byteCount, err := s.loadEntries(page.Entries)
	if err != nil {
		return err
	}
	if s.remaining.Start = cmp.Or(page.NextStart, intact[0].End); s.remaining.IsEmpty() {
		return nil
	}
	if s.lineage.paceRebuild(ctx, time.Duration(len(page.Entries))*keyScanCost); !s.lineage.isRebuilding() {
		byteCount /= comparisonSpeedFactor
	}
	return s.waitForThrottle(ctx, byteCount)
}

// waitForThrottle pays for a page in small steps, so that a slow throttle never keeps the scan from
// the journal or from its pin.
func (s *snapshotScan) waitForThrottle(ctx context.Context, byteCount int) error {
	for ; byteCount > 0; byteCount -= throttleStepBytes {
		if err := s.lineage.host.config.Background.Maintenance.WaitForBytes(ctx, min(byteCount, throttleStepBytes)); err != nil {
			return err
		}
		if err := s.pin.renewIfDue(ctx); err != nil {
			return err
		}
		if time.Since(s.spooledAt) >= spoolInterval {
			if err := s.spoolJournal(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *snapshotScan) loadEntries(entries []object.Entry) (byteCount int, err error) {
	lease := s.lineage.host.config.Processors.NewLease()
	lease.Acquire()
	defer lease.Release()
	binder := changeBinder{lineage: s.lineage, changes: make([]bindings.Change, 0, len(entries))}
	for _, entry := range entries {
		binder.addChange(entry.Key, entry.Version, entry.Descriptor)
		byteCount += len(entry.Key) + len(entry.Descriptor)
	}
	if binder.bindPending(); binder.err != nil {
		return 0, binder.err
	}
	for _, change := range binder.changes {
		s.loader.Add(change.Binding)
	}
	s.keyCount += len(entries)
	s.lineage.mutex.Lock()
	defer s.lineage.mutex.Unlock()
	s.lineage.progress.scannedCount = uint64(s.keyCount)
	return byteCount, nil
}

// spoolJournal reads the journal up to the version that is known at the call.
func (s *snapshotScan) spoolJournal(ctx context.Context) error {
	config := &s.lineage.host.config
	for target := config.Sequencer.GetKnownVersion(); s.spoolThrough < target; {
		options := shard.ChangeOptions{AwaitedVersion: target, MaxWait: idlePollTimeout, MaxBytes: s.lineage.host.getMaxPageBytes()}
		page, err := s.lineage.readChanges(ctx, s.spoolThrough, options)
		if err != nil {
			return err
		}
		previousCount := len(s.spool)
		if s.spool, _, err = s.lineage.bindCommits(s.spool, page.Commits, func() {}); err != nil {
			return err
		}
		for index := previousCount; index < len(s.spool); index++ {
			// A key may share its memory with the descriptors of the whole page.
			s.spool[index].Key = strings.Clone(s.spool[index].Key)
			s.spoolBytes += int64(len(s.spool[index].Key)) + changeOverheadBytes
		}
		s.spoolThrough = page.Through
		if err := s.pin.renewIfDue(ctx); err != nil {
			return err
		}
		if s.spoolBytes > min(maxSpoolBytes, s.lineage.host.getBufferShareBytes()) || time.Since(s.pin.movedAt) >= maxSnapshotAge {
			if err := s.advanceSnapshot(ctx); err != nil {
				return err
			}
		}
	}
	s.spooledAt = time.Now()
	return nil
}

// advanceSnapshot folds the spool into the keys that have been read, and continues at its version.
func (s *snapshotScan) advanceSnapshot(ctx context.Context) error {
	changes := slices.DeleteFunc(s.spool, func(change bindings.Change) bool { return change.Key >= s.remaining.Start })
	s.loader, s.spool, s.spoolBytes = s.applySpool(changes).NewClippedLoader(s.lineage.keyRange), nil, 0
	return s.pin.moveTo(ctx, s.spoolThrough)
}

func (s *snapshotScan) applySpool(changes []bindings.Change) *bindings.Set {
	set := s.loader.Finish()
	if s.spoolThrough == s.pin.version {
		return set
	}
	// Each step frees the pages that the previous one has replaced.
	for count := spoolStepCount; count < len(changes); count++ {
		if version := changes[count-1].Version; version < changes[count].Version {
			set, changes, count = set.Apply(changes[:count], version), changes[count:], spoolStepCount
		}
	}
	return set.Apply(changes, s.spoolThrough)
}
