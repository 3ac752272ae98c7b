package workload

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
)

const (
	oldSnapshotPercent    = 10
	versionSampleInterval = 100 * time.Millisecond
	// maxUnchangedSearchCount bounds the search for a folder that an old snapshot can commit on.
	maxUnchangedSearchCount = 64
)

// OldSnapshotsReport counts the attempts at an old snapshot, the warmup included.
type OldSnapshotsReport struct {
	CommitCount int64 `json:"commit_count"`
	AbortCount  int64 `json:"abort_count"`
	// SpuriousAbortCount counts the aborts on a folder that nothing had written since the snapshot.
	SpuriousAbortCount int64 `json:"spurious_abort_count"`
}

// oldSnapshots makes the first attempt of 10% of the folder transactions read and commit at an
// old snapshot. After an abort the transaction retries with fresh snapshots.
type oldSnapshots struct {
	emptyScenario
	runner   *runner
	versions VersionSource
	// oldVersion was current at least SnapshotAge ago. It is 0 early in the warmup.
	oldVersion                                  atomic.Uint64
	commitCount, abortCount, spuriousAbortCount atomic.Int64
}

func newOldSnapshots(r *runner) (scenario, error) {
	versions, hasVersions := r.backend.(VersionSource)
	if !hasVersions {
		return nil, fmt.Errorf("scenario %s needs a backend that commits at a given snapshot", ScenarioOldSnapshots)
	}
	s := &oldSnapshots{runner: r, versions: versions}
	r.replaceTransactions(oldSnapshotPercent, &operation{name: "old_snapshot", execute: s.runTransaction, isHeadline: true})
	return s, nil
}

func (s *oldSnapshots) runBackground(ctx context.Context) {
	r := s.runner
	var samples []statusSample
	for r.getElapsed() < r.end {
		sampleCtx, cancel := context.WithTimeout(ctx, statusTimeout)
		if version, err := s.versions.GetVersion(sampleCtx); err == nil {
			samples = append(samples, statusSample{offset: r.getElapsed(), version: version})
		}
		cancel()
		for ; len(samples) > 0 && r.getElapsed()-samples[0].offset >= r.options.SnapshotAge; samples = samples[1:] {
			s.oldVersion.Store(samples[0].version)
		}
		if !lifetime.Sleep(ctx, versionSampleInterval) {
			return
		}
	}
}

func (s *oldSnapshots) runTransaction(ctx context.Context, w *worker, folder int) result {
	oldVersion := s.oldVersion.Load()
	if oldVersion == 0 {
		return runFolderTransaction(ctx, w, folder)
	}
	move := w.beginBalancedMove(w.findUnchangedFolder(folder, oldVersion))
	move.request.Snapshot = oldVersion
	version, err := move.commit(ctx)
	isConflict := errors.Is(err, ErrConflict)
	if err == nil {
		s.commitCount.Add(1)
	}
	if isConflict {
		s.abortCount.Add(1)
		if w.ledger.isUnchangedSince(move.source, oldVersion, 1) {
			s.spuriousAbortCount.Add(1)
		}
	}
	if isConflict || errors.Is(err, errTooFewFiles) {
		move.request.Snapshot = 0
		version, err = move.commit(ctx)
	}
	w.ledger.settleOutcome(version, err, move.settleBalanced)
	return move.buildResult(err)
}

// findUnchangedFolder returns a folder without a write after version, or else drawnFolder.
// A popular folder always has one, so attempts there would only measure aborts.
func (w *worker) findUnchangedFolder(drawnFolder int, version uint64) int {
	folder := drawnFolder
	for range maxUnchangedSearchCount {
		if w.ledger.isUnchangedSince(folder, version, 0) && !w.isDepleted(folder) {
			return folder
		}
		folder = w.activeFolders[w.random.IntN(len(w.activeFolders))]
	}
	return drawnFolder
}

func (s *oldSnapshots) fillReport(report *Report) {
	report.OldSnapshots = &OldSnapshotsReport{
		CommitCount: s.commitCount.Load(), AbortCount: s.abortCount.Load(), SpuriousAbortCount: s.spuriousAbortCount.Load(),
	}
}
