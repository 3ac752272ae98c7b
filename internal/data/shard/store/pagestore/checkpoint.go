package pagestore

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/data/shard/store"
	"github.com/palisade-docs/quire/internal/data/shard/store/rowstore"
	"github.com/palisade-docs/quire/internal/data/shard/versionmap"
)

const (
	noSpaceRetryDelay = time.Second
	// minPacingDelay is the shortest sleep of a checkpoint that yields to commits.
	minPacingDelay = 2 * time.Millisecond
	// minStepBytes is the size of the pages that one call of WriteState writes at least.
	minStepBytes = 128 << 10
)

// checkpointWriter is a store.Checkpoint. It writes the pages as they were at its start, and lists
// only the history that is left when it finishes.
type checkpointWriter struct {
	*Store
	manifest manifest
	summary  checkpointSummary
	rows     *rowstore.Checkpoint
	// groups, fullFiles, epoch and historyVersion are those at its start. groups omits the written
	// ones, and historyVersion is history.maxVersion.
	groups         []*group
	fullFiles      []uint32
	epoch          uint64
	historyVersion keyspace.Version
	// sparseFiles are those whose data the checkpoint moves. groupTarget receives its directory groups.
	sparseFiles map[uint32]bool
	groupTarget stream
	// writtenBytes is the size of the pages written by the current call of WriteState.
	writtenBytes int
	// mergeKeys are the starts of the small pages.
	mergeKeys []string
	// seenApplyCount and owedDelay pace the steps.
	seenApplyCount uint64
	owedDelay      time.Duration
}

// GetCheckpointNeed implements store.Store.
func (s *Store) GetCheckpointNeed() store.CheckpointNeed {
	switch {
	case s.evictedBytes.Load() > max(4*int64(s.options.FileBytes), s.storedPageBytes.Load()) || s.isCompactionUrgent():
		return store.CheckpointUrgent
	case s.hasGarbage.Load() || s.rowStore.NeedsCheckpoint():
		return store.CheckpointUseful
	}
	return store.CheckpointUnneeded
}

// GetUnwrittenBytes implements store.DeferringStore.
func (s *Store) GetUnwrittenBytes() int64 {
	return s.countUnwrittenBytes(s.history.sealedNumber.Load())
}

func (s *Store) countUnwrittenBytes(lastSegment uint64) (byteCount int64) {
	s.ioLock.acquire()
	defer s.ioLock.release()
	for _, next := range s.history.listSegments(s.history.writtenNumber, lastSegment) {
		if next.stored == (storedSegment{}) {
			byteCount += int64(next.length)
		}
	}
	return byteCount
}

// BeginCheckpoint implements store.Writer. The work is done by the call of wait.
func (s *Store) BeginCheckpoint(metadata []byte) (func(context.Context) error, error) {
	return s.OpenCheckpoint(metadata).Finish, nil
}

// OpenCheckpoint implements store.DeferringStore.
func (s *Store) OpenCheckpoint(metadata []byte) store.Checkpoint {
	s.writeLock.acquire()
	defer s.writeLock.release()
	s.hasGarbage.Store(false)
	s.evictedBytes.Store(0)
	s.garbageBytes.Store(0)
	s.clearPendingPatchBytes()
	s.history.sealSegment()
	s.epoch++
	w := &checkpointWriter{
		Store: s, summary: newCheckpointSummary(), seenApplyCount: s.applyCount.Load(), rows: s.rowStore.OpenCheckpoint(),
		manifest: manifest{metadata: slices.Clone(metadata), floors: s.GetFloors(), appliedVersion: s.appliedVersion, lastSegment: s.history.sealedNumber.Load()},
		groups:   s.directory.listGroups(), fullFiles: s.files.listFullFiles(), epoch: s.epoch, historyVersion: s.history.maxVersion,
	}
	w.sparseFiles = map[uint32]bool{}
	for _, usage := range s.selectSparseFiles() {
		w.sparseFiles[usage.number] = true
	}
	if isSpaceShort(s.config.Disk) {
		w.groupTarget = groupStream
	}
	s.openCheckpoints = append(s.openCheckpoints, w)
	return w
}

// recordFloors raises the floors of the checkpoint as far as the store's may have removed its
// history. The caller holds writeLock.
func (w *checkpointWriter) recordFloors() {
	limited := w.GetFloors().Combine(versionmap.Map{}, func(floor, _ keyspace.Version) keyspace.Version { return min(floor, w.historyVersion) })
	w.manifest.floors = w.manifest.floors.Raise(limited)
}

// WriteState implements store.Checkpoint. It returns after a lack of space, so that an earlier checkpoint can free some.
func (w *checkpointWriter) WriteState(ctx context.Context, minFraction float64) (isDone bool, err error) {
	w.manifest.rowRuns, err = w.rows.WriteRuns(ctx)
	minGroupCount := minFraction * float64(len(w.manifest.groups)+len(w.groups))
	for w.writtenBytes = 0; len(w.groups) > 0 && err == nil; {
		if w.writtenBytes >= minStepBytes && float64(len(w.manifest.groups)) >= minGroupCount {
			return false, nil
		}
		err = w.runStep(ctx, w.writeNextGroup)
	}
	return err == nil, sleepAfterNoSpace(ctx, err)
}

// sleepAfterNoSpace returns err, or nil after noSpaceRetryDelay if it is ENOSPC.
func sleepAfterNoSpace(ctx context.Context, err error) error {
	if !errors.Is(err, syscall.ENOSPC) {
		return err
	}
	lifetime.Sleep(ctx, noSpaceRetryDelay)
	return ctx.Err()
}

func (w *checkpointWriter) writeNextGroup() error {
	if err := w.writeGroup(w.groups[0].pages); err != nil {
		return err
	}
	if w.groups = w.groups[1:]; len(w.groups) == 0 {
		w.checkpoint.groups, w.reclaimer.mergeKeys = w.summary.groups, w.mergeKeys
		// The array references every page of the checkpoint.
		w.groups = nil
	}
	return nil
}

// GetUnwrittenBytes implements store.Checkpoint.
func (w *checkpointWriter) GetUnwrittenBytes() int64 {
	return w.countUnwrittenBytes(w.manifest.lastSegment)
}

// Finish implements store.Checkpoint.
func (w *checkpointWriter) Finish(ctx context.Context) error {
	defer w.Cancel()
	for isDone := false; !isDone; {
		var err error
		if isDone, err = w.WriteState(ctx, 1); err != nil {
			return err
		}
	}
	w.writeLock.acquire()
	isOldest := slices.Index(w.openCheckpoints, w) == 0
	w.writeLock.release()
	if !isOldest {
		return errors.New("shard store checkpoint is not the oldest open one")
	}
	defer w.isCheckpointFinishing.Store(false)
	openCheckpoints, err := w.listHistory(ctx)
	for ; err != nil; openCheckpoints, err = w.listHistory(ctx) {
		// The history that expires meanwhile needs no space.
		w.isCheckpointFinishing.Store(false)
		if err := sleepAfterNoSpace(ctx, err); err != nil {
			return err
		}
	}
	for _, listed := range w.manifest.segments {
		w.summary.addSegment(listed)
	}
	if err := w.files.syncFiles(); err != nil {
		return err
	}
	for {
		if err = w.writeManifest(w.files.fs, w.manifest); err == nil {
			w.rows.MarkDurable()
			return w.releaseSpace(openCheckpoints[1:])
		}
		if err := sleepAfterNoSpace(ctx, err); err != nil {
			return err
		}
	}
}

// listHistory stops the reclamation of history, and stores and lists what is left of it. It replaces the list of an earlier call.
func (w *checkpointWriter) listHistory(ctx context.Context) (openCheckpoints []*checkpointWriter, err error) {
	w.isCheckpointFinishing.Store(true)
	w.writeLock.acquire()
	w.recordFloors()
	openCheckpoints = slices.Clone(w.openCheckpoints)
	w.writeLock.release()
	w.manifest.segments = nil
	for isListed := false; !isListed && err == nil; {
		err = w.runStep(ctx, func() (err error) {
			isListed, err = w.writeSegments()
			return err
		})
	}
	return openCheckpoints, err
}

// Cancel implements store.Checkpoint.
func (w *checkpointWriter) Cancel() {
	for _, next := range w.groups {
		w.releasePages(next.pages)
	}
	w.groups = nil
	w.rows.Release()
	w.writeLock.acquire()
	defer w.writeLock.release()
	w.openCheckpoints = slices.DeleteFunc(w.openCheckpoints, func(open *checkpointWriter) bool { return open == w })
}

// runStep calls step under ioLock. While commits are being applied, it then sleeps for as long as
// the step took, which leaves the disk to them half of the time.
func (w *checkpointWriter) runStep(ctx context.Context, step func() error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	w.ioLock.acquire()
	startTime := time.Now()
	err := step()
	w.owedDelay += time.Since(startTime)
	w.ioLock.release()
	if w.owedDelay >= minPacingDelay {
		if applyCount := w.applyCount.Load(); applyCount != w.seenApplyCount {
			w.seenApplyCount = applyCount
			lifetime.Sleep(ctx, w.owedDelay)
		}
		w.owedDelay = 0
	}
	return err
}
