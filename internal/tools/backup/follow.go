package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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
	// credentialTimeout bounds the retries while the cluster refuses the credentials.
	credentialTimeout = 20 * time.Second
)

// follower runs one session after another, each of which holds the lock until an error.
type follower struct {
	// client is nil until the first connection. ownClient is set if Options.Connect has returned it.
	client    atomic.Pointer[quire.Client]
	ownClient *quire.Client
	options   Options
	lag       lagTracker
	// updater is that of the latest session, or nil.
	updater atomic.Pointer[updater]
	// hasStarted is set once a session has had the lock. Earlier errors are final, unless the cluster is unavailable.
	hasStarted bool
	// hasGap is set from an errLogGap until the next complete snapshot, and hasBacklogGap from an errBacklogGap until the log resumes.
	hasGap, hasBacklogGap bool
	// refusedAt is the time since which the cluster has refused the credentials, or zero.
	refusedAt time.Time

	failures        prometheus.Counter
	failedSnapshots prometheus.Gauge
}

// Follow keeps a backup up to date until ctx ends: it saves every commit to a log, and snapshots from time to time.
// It retries each error after its start, except ErrOtherCluster and refused credentials. Its Summary has only Version and Time. It returns ErrUnfinished unless the
// backup has every commit that was acknowledged before the end of ctx. client ignores restore fences from now on.
// It may be nil if Options.Connect is set.
func Follow(ctx context.Context, client *quire.Client, options Options) (Summary, error) {
	options.CanReplace, options.SnapshotInterval = true, cmp.Or(options.SnapshotInterval, DefaultSnapshotInterval)
	options.isFollowing = true
	f := &follower{options: options, lag: lagTracker{saved: lagSample{time: time.Now()}}}
	if client != nil {
		client.IgnoreRestoreFences()
		f.client.Store(client)
	}
	metrics := promauto.With(options.Metrics)
	f.lag.registerMetrics(metrics)
	f.failedSnapshots = metrics.NewGauge(prometheus.GaugeOpts{Name: "quire_backup_failed_snapshots", Help: "Failed snapshots since the last complete one."})
	f.failures = metrics.NewCounter(prometheus.CounterOpts{Name: "quire_backup_failures_total", Help: "Errors that have interrupted the log."})

	tasks, finalErr := lifetime.NewGroup(), make(chan error, 1)
	defer tasks.Stop()
	tasks.StartPeriodic(lagSampleInterval, f.sampleVersion)
	tasks.Start(func(ctx context.Context) { finalErr <- f.runSessions(ctx) })
	select {
	case err := <-finalErr:
		return Summary{}, err
	case <-ctx.Done():
		return f.waitUntilSaved(time.Now(), finalErr)
	}
}

func (f *follower) sampleVersion(ctx context.Context) {
	client, startTime, savedVersion := f.client.Load(), time.Now(), f.lag.getSaved().version
	if client == nil {
		return
	}
	// A cluster below the saved version was reverted, so the backup lacks its commits.
	if results, err := client.Read(ctx, quire.Reads{}); err == nil && results.Version >= savedVersion {
		f.lag.addSample(lagSample{startTime, results.Version})
	}
}

func (f *follower) waitUntilSaved(stopTime time.Time, finalErr <-chan error) (Summary, error) {
	// stopVersion includes every decision before stopTime. It is 0 until the commits through it are saved.
	var stopVersion quire.Version
	for ; time.Since(stopTime) < drainTimeout; time.Sleep(lagSampleInterval) {
		if len(finalErr) > 0 {
			return Summary{}, <-finalErr
		}
		saved := f.lag.getSaved()
		if !saved.time.After(stopTime) {
			continue
		}
		stopVersion = cmp.Or(stopVersion, saved.version)
		if export := f.updater.Load().savedExport.Load(); export != nil && export.time.After(stopTime) && export.version >= stopVersion {
			u := f.updater.Load()
			if err := u.saveLogEnd(); err != nil {
				f.options.Warn(fmt.Sprintf("the log is complete, but a later loss of its last segments may go unnoticed: %v", err))
			}
			return Summary{Version: min(saved.version, u.getLastSavedVersion()), Time: saved.time.UTC().Truncate(time.Millisecond)}, nil
		}
	}
	if stopVersion != 0 {
		return Summary{}, fmt.Errorf("%w: the backup has the commits through version %d, but may lack the last outcomes of chosen ids", ErrUnfinished, stopVersion)
	}
	if version := f.lag.getSaved().version; version != 0 {
		return Summary{}, fmt.Errorf("%w: the backup may lack the commits after version %d", ErrUnfinished, version)
	}
	return Summary{}, fmt.Errorf("%w: no snapshot is complete", ErrUnfinished)
}

func isCredentialError(err error) bool {
	return errors.Is(err, quire.ErrUnauthenticated) || errors.Is(err, quire.ErrPermissionDenied)
}

// needsNewClient reports whether err may be due to a key, a certificate or a token that has been replaced.
func needsNewClient(err error) bool {
	return isCredentialError(err) || errors.Is(err, quire.ErrUnavailable)
}

// isFinalError reports whether a retry cannot end err. It must see the error of each session.
func (f *follower) isFinalError(err error) bool {
	switch {
	case !isCredentialError(err):
		f.refusedAt = time.Time{}
	case f.refusedAt.IsZero():
		f.refusedAt = time.Now()
	case time.Since(f.refusedAt) >= credentialTimeout:
		return true
	}
	return errors.Is(err, ErrOtherCluster) || !f.hasStarted && !errors.Is(err, quire.ErrUnavailable)
}

// replaceClient connects again, and keeps the previous client if that fails.
func (f *follower) replaceClient(ctx context.Context) error {
	var knownEndpoints []string
	if previous := f.client.Load(); previous != nil {
		knownEndpoints = previous.GetEndpoints()
	}
	client, err := f.options.Connect(ctx, knownEndpoints)
	if err != nil {
		return err
	}
	client.IgnoreRestoreFences()
	f.client.Store(client)
	f.closeOwnClient()
	f.ownClient = client
	return nil
}

func (f *follower) closeOwnClient() {
	if f.ownClient != nil {
		_ = f.ownClient.Close()
	}
}

func (f *follower) runSessions(ctx context.Context) (err error) {
	defer f.closeOwnClient()
	warnings := rate.Sometimes{First: 3, Interval: time.Minute}
	for {
		if f.options.Connect != nil && (f.client.Load() == nil || needsNewClient(err)) {
			err = f.replaceClient(ctx)
		}
		if f.client.Load() != nil {
			err = f.runSession(ctx)
		}
		if ctx.Err() != nil || f.isFinalError(err) {
			return err
		}
		switch f.failures.Inc(); {
		case errors.Is(err, errBacklogGap):
			f.hasBacklogGap = true
			f.options.Warn(fmt.Sprintf("%v; continuing from that snapshot, so the versions in between cannot be restored", err))
		case errors.Is(err, errLogGap):
			f.hasGap = true
			f.options.Warn(fmt.Sprintf("%v; continuing with a new snapshot, so the versions in between cannot be restored", err))
		default:
			warnings.Do(func() { f.options.Warn(fmt.Sprintf("%v; retrying", err)) })
		}
		lifetime.Sleep(ctx, retryDelay)
	}
}

func (f *follower) runSession(ctx context.Context) error {
	client := f.client.Load()
	startPin := pinOldestVersion(ctx, client)
	if startPin != nil {
		defer startPin.Close()
	}
	group, ctx := errgroup.WithContext(ctx)
	var u *updater
	group.Go(func() (err error) {
		if u, err = openUpdater(ctx, client, f.options); err != nil {
			return err
		}
		f.hasStarted, f.refusedAt = true, time.Time{}
		f.updater.Store(u)
		return (&followSession{follower: f, files: u, group: group, startPin: startPin}).saveSnapshots(ctx)
	})
	err := group.Wait()
	if u != nil {
		_ = u.lock.Close() // A lease expires by itself.
	}
	return err
}
