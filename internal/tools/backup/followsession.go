package backup

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/tools/backup/storage"
)

// followSession takes the snapshots, and runs the log beside them.
type followSession struct {
	*follower
	files *updater
	group *errgroup.Group
	// startPin is the result of pinOldestVersion, which the log replaces.
	startPin *quire.Snapshot
	// loggedVersion is the log's position, which is restorable only once files.hasLogBase is set.
	loggedVersion atomic.Uint64
}

// errBacklogGap is errLogGap before the latest snapshot, from which the log can continue.
var errBacklogGap = errors.New("the log has not reached the snapshot")

// startLog does nothing if the log runs. baseVersion is that of the latest snapshot, and mark that of the last saved commit.
func (s *followSession) startLog(ctx context.Context, next segment, baseVersion quire.Version, mark commitMark) {
	if !s.files.logPosition.CompareAndSwap(0, next.after) {
		return
	}
	s.loggedVersion.Store(next.after)
	s.group.Go(func() error {
		err := s.files.writeLog(ctx, next, mark, s.startPin, func(version quire.Version) {
			if s.loggedVersion.Store(version); s.files.hasLogBase.Load() {
				s.lag.recordSaved(version)
			}
		})
		if errors.Is(err, errLogGap) && s.loggedVersion.Load() < baseVersion {
			return fmt.Errorf("%w of version %d: %s", errBacklogGap, baseVersion, err.Error())
		}
		return err
	})
}

// resumeLog continues the latest chain, and returns its snapshot. It returns nil if there is none to continue.
func (s *followSession) resumeLog(ctx context.Context) (*manifest, error) {
	latest, err := s.files.selectLatest(func(string) {})
	switch {
	case errors.Is(err, ErrDamaged):
		s.options.Warn(fmt.Sprintf("%v; continuing with a new snapshot", err))
		return nil, nil
	case errors.Is(err, ErrNotBackup) || errors.Is(err, ErrIncomplete):
		return nil, nil
	case err != nil || s.hasGap || latest.base.clusterID == "":
		return nil, err
	}
	base, start := latest.base, latest.version
	mark, err := s.files.readLastMark(latest)
	if err == nil {
		err = checkCommitMarks(ctx, s.files.client, mark)
	}
	if err == nil {
		err = s.files.checkIdleRevert(ctx, latest, mark)
	}
	if err == nil && len(latest.chain) == 0 && !s.hasBacklogGap {
		start, err = s.files.findBacklogStart(base)
	}
	if err != nil {
		return nil, err
	}
	if start < base.version {
		mark = commitMark{}
	}
	s.hasBacklogGap = false
	s.lag.setInitialState(lagSample{latest.time, start})
	s.files.snapshotVersion.Store(base.version)
	s.files.hasLogBase.Store(true)
	s.files.logBytes.Store(int64(min(latest.version-base.version, math.MaxInt32)) * estimatedCommitBytes)
	s.startLog(ctx, segment{after: start}, base.version, mark)
	return base, nil
}

func (s store) readLastMark(point *restorePoint) (commitMark, error) {
	if len(point.chain) > 0 {
		content, err := s.readSegment(point.chain[len(point.chain)-1])
		if err != nil {
			return commitMark{}, err
		} else if len(content.commits) > 0 {
			return newCommitMark(content.commits[len(content.commits)-1]), nil
		}
	}
	return point.base.getCommitMark(), nil
}

// findBacklogStart returns the end of a log that the snapshot base has overtaken, and otherwise the version of base.
func (s store) findBacklogStart(base *manifest) (quire.Version, error) {
	if base.logPosition == 0 || base.logPosition >= base.version {
		return base.version, nil
	}
	if hasPrevious, err := s.Exists(formatEarlierManifestName(base.previousVersion)); !hasPrevious {
		return base.version, err
	}
	segments, err := s.listSegmentsFrom(base.logPosition)
	_, through := findChain(segments, base.logPosition, base.version)
	return through, err
}

// saveSnapshots returns only with an error.
func (s *followSession) saveSnapshots(ctx context.Context) error {
	base, err := s.resumeLog(ctx)
	if base != nil {
		err = s.waitUntilSnapshotIsDue(ctx, base, base.time)
	} else if s.startPin != nil {
		_ = s.startPin.Close()
		s.startPin = nil
	}
	for err == nil {
		startTime := time.Now()
		if base, err = s.saveSnapshotWithRetries(ctx); err == nil {
			s.files.snapshotVersion.Store(base.version)
			// A snapshot that overtakes the log does not save the instants in between.
			if s.hasGap = false; !s.files.hasLogBase.Swap(true) {
				s.lag.recordSaved(max(base.version, s.loggedVersion.Load()))
			}
			s.options.OnSnapshot(base.buildSummary())
			err = s.waitUntilSnapshotIsDue(ctx, base, startTime)
		}
	}
	return err
}

// saveSnapshotWithRetries does not interrupt the log, and fails only if no later attempt of this session can succeed.
func (s *followSession) saveSnapshotWithRetries(ctx context.Context) (*manifest, error) {
	maxDelay := maxFirstSnapshotRetryDelay
	if s.files.hasLogBase.Load() {
		maxDelay = maxSnapshotRetryDelay
	}
	for delay := retryDelay; ctx.Err() == nil; delay = min(2*delay, maxDelay) {
		s.files.logBytes.Store(0)
		m, err := s.files.saveSnapshot(ctx, func(mark commitMark) {
			s.startLog(ctx, segment{after: mark.version, isFirst: true}, 0, mark)
		})
		switch {
		case err == nil:
			s.failedSnapshots.Set(0)
			return m, nil
		case ctx.Err() != nil:
		case errors.Is(err, storage.ErrLockLost) || needsNewClient(err) && s.files.logPosition.Load() == 0:
			s.failedSnapshots.Inc()
			return nil, err
		default:
			s.failedSnapshots.Inc()
			s.options.Warn(fmt.Sprintf("the snapshot failed: %v; retrying in %s", err, delay))
			lifetime.Sleep(ctx, delay)
		}
	}
	return nil, ctx.Err()
}

func (s *followSession) waitUntilSnapshotIsDue(ctx context.Context, base *manifest, baseTime time.Time) error {
	maxLogBytes := max(minSnapshotLogBytes, base.objectCount*estimatedObjectBytes)
	for time.Since(baseTime) < s.options.SnapshotInterval && s.files.logBytes.Load() < maxLogBytes && ctx.Err() == nil {
		// The log does not show which versions a forced recovery has dropped from the history.
		if position := s.loggedVersion.Load(); position > base.version && !keyspace.IsSameHistory(base.version, position) {
			break
		}
		lifetime.Sleep(ctx, segmentInterval)
	}
	return ctx.Err()
}
