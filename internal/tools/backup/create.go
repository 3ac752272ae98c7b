package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/tools/backup/storage"
)

// maxSnapshotCount bounds the snapshots of one Create. It takes another one only after its pin or its hold has
// expired, for example while the process was suspended.
const maxSnapshotCount = 4

// updater holds the lock of a backup.
type updater struct {
	store
	lock             io.Closer
	options          Options
	client           *quire.Client
	clusterID        string
	transferredBytes atomic.Int64
	// bodyTransfers maps the file name of each large body in transfer to a channel that is closed at its end.
	bodyTransfers sync.Map
	// referenceMutex is read-locked while the log adds a reference to a large body, and locked while unreferenced ones are removed.
	referenceMutex sync.RWMutex
	// logPosition is the end of the last segment while the log runs, and otherwise 0.
	logPosition atomic.Uint64
	// hasLogBase is set while the log continues a complete snapshot.
	hasLogBase atomic.Bool
	// logBytes counts the segments and their parts since the last snapshot.
	logBytes atomic.Int64
	// savedExport has the start time and the last version of the latest export of decisions that the log has saved.
	savedExport atomic.Pointer[lagSample]
	// snapshotVersion is that of the latest complete snapshot, if a follower has written or continued it.
	snapshotVersion atomic.Uint64
	logEnd          logEnd
	skippedTimes    skippedTimesCache
}

// getLastSavedVersion precedes the position of a follower if the commits in between have no change, and so no segment.
func (u *updater) getLastSavedVersion() quire.Version {
	return max(u.snapshotVersion.Load(), u.logPosition.Load())
}

// Create writes one version of every object to the backup, or resumes an unfinished one.
// It resumes at the same version if that is still readable and CanReplace is not set, and otherwise at the latest one.
func Create(ctx context.Context, client *quire.Client, options Options) (Summary, error) {
	u, err := openUpdater(ctx, client, options)
	if err != nil {
		return Summary{}, err
	}
	defer u.lock.Close()
	m, err := u.saveSnapshot(ctx, func(commitMark) {})
	if err != nil {
		return Summary{}, err
	}
	summary := m.buildSummary()
	summary.TransferredByteCount = u.transferredBytes.Load()
	return summary, nil
}

// openUpdater locks a backup that client's cluster may update. The caller closes the lock.
func openUpdater(ctx context.Context, client *quire.Client, options Options) (*updater, error) {
	// A cluster that refuses this client or its token must leave no file.
	if _, err := client.ListRestoreFences(ctx); err != nil {
		return nil, err
	}
	files, err := openStore(ctx, options)
	if err != nil {
		return nil, err
	}
	lock, err := files.lockForWriting(options.CanReplace)
	if err != nil {
		return nil, err
	}
	if err := files.checkSource(ctx, client, options); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return &updater{store: files, lock: lock, options: options, client: client, clusterID: client.GetClusterID()}, nil
}

// saveSnapshot calls onStart with the mark of each snapshot that it begins to write.
func (u *updater) saveSnapshot(ctx context.Context, onStart func(commitMark)) (*manifest, error) {
	var version quire.Version
	unfinished := u.readCheckpoint()
	if unfinished.clusterID == u.clusterID && !u.options.CanReplace && !unfinished.time.IsZero() {
		u.options.Warn(fmt.Sprintf("resuming the unfinished backup of version %d, which has no later commit", unfinished.version))
		version = unfinished.version
	}
	for snapshotCount := 1; ; snapshotCount++ {
		startSecond := uint64(max(time.Now().Unix(), 0))
		snapshot, err := openSnapshot(ctx, u.client, version, u.options.Warn)
		if err != nil && snapshotCount == 1 {
			return nil, err
		} else if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrUnfinished, err)
		}
		w := &writer{updater: u, snapshot: snapshot, largeBodies: map[digest]bool{}}
		w.manifest = manifest{version: snapshot.Version(), clusterID: u.clusterID, time: time.Now().UTC().Truncate(time.Millisecond)}
		if snapshot.Version() != version {
			w.manifest.snapshotSecond = startSecond
		} else {
			w.manifest.time = unfinished.time
		}
		if err = errors.Join(w.writeBackup(ctx, u.client, onStart), snapshot.Close()); err == nil {
			return &w.manifest, nil
		}
		// A run that has filled the disk by itself keeps its files, so that it can resume once there is space.
		if errors.Is(err, syscall.ENOSPC) && snapshotCount == 1 && (unfinished.version != 0 || u.transferredBytes.Load() == 0) {
			removalErr := u.newPruner(nil).pruneFiles(ctx)
			if err = errors.Join(err, removalErr); removalErr == nil {
				version = 0
				continue
			}
		}
		if !errors.Is(err, quire.ErrSnapshotTooOld) || snapshotCount == maxSnapshotCount {
			return nil, fmt.Errorf("%w: %w", ErrUnfinished, err)
		}
		warnOfExpiry(u.options.Warn, snapshot.Version())
		version = 0
	}
}

// openSnapshot returns the snapshot at version, or a fresh one if version is 0 or unreadable.
func openSnapshot(ctx context.Context, client *quire.Client, version quire.Version, warn func(string)) (*quire.Snapshot, error) {
	if version != 0 {
		snapshot, err := client.SnapshotAt(api.WithHistorySnapshot(ctx, version), version)
		if !errors.Is(err, quire.ErrSnapshotTooOld) && !errors.Is(err, quire.ErrInvalidArgument) {
			return snapshot, err
		}
		warnOfExpiry(warn, version)
	}
	return client.Snapshot(ctx)
}

func warnOfExpiry(warn func(string), version quire.Version) {
	warn(fmt.Sprintf("version %d is no longer readable; continuing at the latest version with the bodies already saved", version))
}

// lockForWriting refuses a location that Create must not change.
func (s store) lockForWriting(canReplace bool) (io.Closer, error) {
	names, err := s.List("")
	if err != nil {
		return nil, err
	}
	// Other files are tolerated beside a backup that has begun.
	hasData := slices.Contains(names, packsName) || slices.Contains(names, legacyPacksName) && slices.Contains(names, bodiesName)
	if !hasData && s.readPosition(sourceName).clusterID == "" && s.readCheckpoint().clusterID == "" {
		for _, name := range names {
			isLease := s.IsRemote() && strings.HasPrefix(name, storage.LockName+".")
			if !isLease && !slices.Contains([]string{storage.LockName, checkpointName, legacyPacksName, "lost+found"}, strings.TrimSuffix(name, temporarySuffix)) {
				return nil, fmt.Errorf("%w: %s contains %q", ErrNotBackup, s.Locate(""), name)
			}
		}
	}
	lock, err := s.Lock()
	if err != nil || canReplace {
		return lock, err
	}
	if names, err = s.List(""); slices.Contains(names, manifestName) && !slices.Contains(names, checkpointName) {
		err = fmt.Errorf("%w in %s", ErrBackupExists, s.Locate(""))
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

// writeBackup saves the snapshot, publishes its manifest, and removes the files that no retained version names.
func (w *writer) writeBackup(ctx context.Context, client *quire.Client, onStart func(commitMark)) error {
	hasMarker, err := checkRestoreState(ctx, client, w.snapshot, w.options)
	if err != nil {
		return err
	}
	if err := w.checkNoStartingRestore(ctx); err != nil {
		return err
	}
	if w.recordSnapshot, err = client.SnapshotAt(w.snapshot.ShareWith(ctx), w.snapshot.Version(), quire.PinOnlyPrefix(keyspace.HiddenPrefix)); err != nil {
		return err
	}
	defer w.recordSnapshot.Close()
	if err := w.detectRevert(ctx); err != nil {
		return err
	}
	if err := w.retainDamagedManifest(); err != nil {
		return err
	}
	if err := w.migrateLayout(); err != nil {
		return err
	}
	if err := w.writeCheckpoint(checkpoint{w.snapshot.Version(), w.clusterID, w.manifest.time}); err != nil {
		return err
	}
	// Without the value, a follower compares the time of the snapshot.
	w.manifest.commitMark, _ = readCommitMark(ctx, client, w.snapshot.Version())
	onStart(w.manifest.getCommitMark())
	if err := w.saveContents(ctx); err != nil {
		return err
	}
	// The import may have ended since the snapshot, which lacks its outcomes all the same.
	if hasMarker && !w.manifest.hasSuspensionPage() {
		if err := w.addOutcomePage([]byte(api.SuspensionPage))(); err != nil {
			return err
		}
	}
	if err := w.recordSource(); err != nil {
		return err
	}
	if w.manifest.continuedVersions, err = w.findContinuedVersions(ctx); err != nil {
		return err
	}
	if times, err := client.ListSkippedTimes(ctx); err != nil {
		return err
	} else if err := w.saveSkippedTimes(times); err != nil {
		return err
	}
	if w.manifest.earlierLogEnd, err = w.readLogEnd(); err != nil {
		return err
	}
	if w.hasLogBase.Load() {
		w.manifest.logPosition = w.logPosition.Load()
	}
	if err := w.publishManifest(ctx); err != nil {
		return err
	}
	if err := w.removeUnretained(ctx); err != nil {
		return err
	}
	return w.Remove(checkpointName)
}
