package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/lifetime"
)

const (
	// DefaultSnapshotInterval applies if Options.SnapshotInterval is 0.
	DefaultSnapshotInterval = 24 * time.Hour
	// A snapshot is also due once the log has outgrown minSnapshotLogBytes and the estimated size of the packs.
	minSnapshotLogBytes  = 1 << 30
	estimatedObjectBytes = 4 << 10
	estimatedCommitBytes = 1 << 10

	lagSampleInterval = 250 * time.Millisecond
	retryDelay        = 2 * time.Second
	// The delay after a failed snapshot doubles up to a limit, which is shorter while the log has no base.
	maxSnapshotRetryDelay      = time.Hour
	maxFirstSnapshotRetryDelay = time.Minute
	// drainTimeout bounds the wait for the last commits after the context of Follow has ended.
	drainTimeout = 20 * time.Second
)

// follower runs one session after another, each of which holds the lock until an error.
type follower struct {
	client  *quire.Client
	options Options
	lag     lagTracker
	// hasStarted is set once a session has had the lock. Earlier errors are final.
	hasStarted bool
	// hasGap is set from an errLogGap until the next complete snapshot.
	hasGap bool

	failures        prometheus.Counter
	failedSnapshots prometheus.Gauge
}

// Follow keeps a backup up to date until ctx ends: it saves every commit to a log, and snapshots from time to time.
// It retries each error after its start. Its Summary has only Version and Time. It returns ErrUnfinished unless the
// backup has every commit that was acknowledged before the end of ctx. client ignores restore fences from now on.
func Follow(ctx context.Context, client *quire.Client, options Options) (Summary, error) {
	client.IgnoreRestoreFences()
	options.CanReplace, options.SnapshotInterval = true, cmp.Or(options.SnapshotInterval, DefaultSnapshotInterval)
	f := &follower{client: client, options: options, lag: lagTracker{saved: lagSample{time: time.Now()}}}
	metrics := promauto.With(options.Metrics)
	f.lag.registerMetrics(metrics)
	f.failedSnapshots = metrics.NewGauge(prometheus.GaugeOpts{Name: "quire_backup_failed_snapshots", Help: "Failed snapshots since the last complete one."})
	f.failures = metrics.NewCounter(prometheus.CounterOpts{Name: "quire_backup_failures_total", Help: "Errors that have interrupted the log."})

	tasks, startErr := lifetime.NewGroup(), make(chan error, 1)
	defer tasks.Stop()
	tasks.StartPeriodic(lagSampleInterval, f.sampleVersion)
	tasks.Start(func(ctx context.Context) { startErr <- f.runSessions(ctx) })
	select {
	case err := <-startErr:
		return Summary{}, err
	case <-ctx.Done():
		return f.waitUntilSaved(time.Now())
	}
}

func (f *follower) sampleVersion(ctx context.Context) {
	startTime := time.Now()
	if results, err := f.client.Read(ctx, quire.Reads{}); err == nil {
		f.lag.addSample(lagSample{startTime, results.Version})
	}
}

func (f *follower) waitUntilSaved(stopTime time.Time) (Summary, error) {
	for ; time.Since(stopTime) < drainTimeout; time.Sleep(lagSampleInterval) {
		if saved := f.lag.getSaved(); saved.time.After(stopTime) {
			return Summary{Version: saved.version, Time: saved.time.UTC().Truncate(time.Millisecond)}, nil
		}
	}
	if version := f.lag.getSaved().version; version != 0 {
		return Summary{}, fmt.Errorf("%w: the backup may lack the commits after version %d", ErrUnfinished, version)
	}
	return Summary{}, fmt.Errorf("%w: no snapshot is complete", ErrUnfinished)
}

func (f *follower) runSessions(ctx context.Context) error {
	warnings := rate.Sometimes{First: 3, Interval: time.Minute}
	for {
		err := f.runSession(ctx)
		if !f.hasStarted || ctx.Err() != nil {
			return err
		}
		if f.failures.Inc(); errors.Is(err, errLogGap) {
			f.hasGap = true
			f.options.Warn(fmt.Sprintf("%v; continuing with a new snapshot, so the versions in between cannot be restored", err))
		} else {
			warnings.Do(func() { f.options.Warn(fmt.Sprintf("%v; retrying", err)) })
		}
		lifetime.Sleep(ctx, retryDelay)
	}
}

func (f *follower) runSession(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	var u *updater
	group.Go(func() (err error) {
		if u, err = openUpdater(ctx, f.client, f.options); err != nil {
			return err
		}
		f.hasStarted = true
		return (&followSession{follower: f, files: u, group: group}).saveSnapshots(ctx)
	})
	err := group.Wait()
	if u != nil {
		_ = u.lock.Close() // A lease expires by itself.
	}
	return err
}

// followSession takes the snapshots, and runs the log beside them.
type followSession struct {
	*follower
	files *updater
	group *errgroup.Group
	// loggedVersion is the log's position, which is restorable only once hasBase is set.
	loggedVersion atomic.Uint64
	// hasBase is set while the log continues a complete snapshot.
	hasBase atomic.Bool
}

// startLog does nothing if the log runs.
func (s *followSession) startLog(ctx context.Context, next segment) {
	if !s.files.logPosition.CompareAndSwap(0, next.after) {
		return
	}
	s.group.Go(func() error {
		return s.files.writeLog(ctx, next, func(version quire.Version) {
			if s.loggedVersion.Store(version); s.hasBase.Load() {
				s.lag.recordSaved(version)
			}
		})
	})
}

// resumeLog continues the latest chain, and returns its snapshot. It returns nil if there is none to continue.
func (s *followSession) resumeLog(ctx context.Context) (*manifest, error) {
	latest, err := s.files.selectPoint(Options{Warn: func(string) {}})
	switch {
	case errors.Is(err, ErrDamaged):
		s.options.Warn(fmt.Sprintf("%v; continuing with a new snapshot", err))
		return nil, nil
	case errors.Is(err, ErrNotBackup) || errors.Is(err, ErrIncomplete):
		return nil, nil
	case err != nil || s.hasGap || latest.base.clusterID == "":
		return nil, err
	}
	s.lag.setInitialState(lagSample{latest.time, latest.version})
	s.hasBase.Store(true)
	s.files.logBytes.Store(int64(min(latest.version-latest.base.version, math.MaxInt32)) * estimatedCommitBytes)
	s.startLog(ctx, segment{after: latest.version})
	return latest.base, nil
}

// saveSnapshots returns only with an error.
func (s *followSession) saveSnapshots(ctx context.Context) error {
	base, err := s.resumeLog(ctx)
	if base != nil {
		err = s.waitUntilSnapshotIsDue(ctx, base, base.time)
	}
	for err == nil {
		startTime := time.Now()
		if base, err = s.saveSnapshotWithRetries(ctx); err == nil {
			s.hasGap = false
			s.hasBase.Store(true)
			s.lag.recordSaved(max(base.version, s.loggedVersion.Load()))
			s.options.OnSnapshot(base.buildSummary())
			err = s.waitUntilSnapshotIsDue(ctx, base, startTime)
		}
	}
	return err
}

// saveSnapshotWithRetries does not interrupt the log, and fails only once ctx has ended.
func (s *followSession) saveSnapshotWithRetries(ctx context.Context) (*manifest, error) {
	maxDelay := maxFirstSnapshotRetryDelay
	if s.hasBase.Load() {
		maxDelay = maxSnapshotRetryDelay
	}
	for delay := retryDelay; ctx.Err() == nil; delay = min(2*delay, maxDelay) {
		s.files.logBytes.Store(0)
		m, err := s.files.saveSnapshot(ctx, func(version quire.Version) { s.startLog(ctx, segment{after: version, isFirst: true}) })
		if err == nil {
			s.failedSnapshots.Set(0)
			return m, nil
		} else if ctx.Err() == nil {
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
		lifetime.Sleep(ctx, segmentInterval)
	}
	return ctx.Err()
}
