package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

// maxSnapshotCount bounds the snapshots of one Create. It takes another one only after its pin has
// expired, for example while the process was suspended.
const maxSnapshotCount = 4

// Create writes one version of every object to the directory, or resumes an unfinished backup there.
// It resumes at the same version if that is still readable and CanReplace is not set, and otherwise at the latest one.
func Create(ctx context.Context, client *quire.Client, options Options) (Summary, error) {
	if err := checkOutcomeExport(ctx, client); err != nil {
		return Summary{}, err
	}
	files := store{options.FS, options.Directory}
	lock, err := files.lockForWriting(options.CanReplace)
	if err != nil {
		return Summary{}, err
	}
	defer lock.Close()
	if err := files.checkSource(ctx, client); err != nil {
		return Summary{}, err
	}
	var transferredBytes atomic.Int64
	var version quire.Version
	if unfinished := files.readCheckpoint(); unfinished.clusterID == client.GetClusterID() && !options.CanReplace {
		options.Warn(fmt.Sprintf("resuming the unfinished backup of version %d, which has no later commit", unfinished.version))
		version = unfinished.version
	}
	isResumed := files.hasFile(files.getPath(checkpointName))
	for snapshotCount := 1; ; snapshotCount++ {
		startSecond := uint64(max(time.Now().Unix(), 0))
		snapshot, err := openSnapshot(ctx, client, version, options.Warn)
		if err != nil && snapshotCount == 1 {
			return Summary{}, err
		} else if err != nil {
			return Summary{}, fmt.Errorf("%w: %w", ErrUnfinished, err)
		}
		w := &writer{
			store: files, options: options, clusterID: client.GetClusterID(), snapshot: snapshot,
			streamLimit: options.newStreamLimit(), transferredBytes: &transferredBytes,
		}
		if snapshot.Version() != version {
			w.snapshotSecond = startSecond
		}
		err = errors.Join(w.writeBackup(ctx, client), snapshot.Close())
		if err == nil {
			summary := w.manifest.buildSummary()
			summary.TransferredByteCount = transferredBytes.Load()
			return summary, nil
		}
		// A run that has filled the disk by itself keeps its files, so that it can resume once there is space.
		if errors.Is(err, syscall.ENOSPC) && snapshotCount == 1 && (isResumed || transferredBytes.Load() == 0) {
			removalErr := files.removeUnnamedFiles(ctx, options.Warn, map[digest]bool{}, map[digest]bool{})
			if err = errors.Join(err, removalErr); removalErr == nil {
				version = 0
				continue
			}
		}
		if !errors.Is(err, quire.ErrSnapshotTooOld) || snapshotCount == maxSnapshotCount {
			return Summary{}, fmt.Errorf("%w: %w", ErrUnfinished, err)
		}
		warnOfExpiry(options.Warn, snapshot.Version())
		version = 0
	}
}

// openSnapshot returns the snapshot at version, or a fresh one if version is 0 or unreadable.
func openSnapshot(ctx context.Context, client *quire.Client, version quire.Version, warn func(string)) (*quire.Snapshot, error) {
	if version != 0 {
		snapshot, err := client.SnapshotAt(ctx, version)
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

// lockForWriting creates the directory if it is absent, and refuses one that Create must not change.
func (s store) lockForWriting(canReplace bool) (io.Closer, error) {
	names, err := s.fs.List(s.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	// The subdirectories are created after the checkpoint, so other files next to these are tolerated.
	if !s.hasPackDirectory() || !slices.Contains(names, bodiesName) {
		for _, name := range names {
			if !slices.Contains([]string{lockName, checkpointName, packsName, legacyPacksName, "lost+found"}, strings.TrimSuffix(name, temporarySuffix)) {
				return nil, fmt.Errorf("%w: %s contains %q", ErrNotBackup, s.directory, name)
			}
		}
	}
	if err := durable.MakeDirectory(s.fs, s.directory); err != nil {
		return nil, err
	}
	lock, err := s.fs.Lock(s.getPath(lockName))
	if err != nil {
		return nil, fmt.Errorf("lock %s, which another backup may be writing: %w", s.directory, err)
	}
	if !canReplace && s.hasFile(s.getPath(manifestName)) && !s.hasFile(s.getPath(checkpointName)) {
		return nil, errors.Join(fmt.Errorf("%w in %s", ErrBackupExists, s.directory), lock.Close())
	}
	return lock, nil
}

// writeBackup saves the snapshot, publishes its manifest, and removes the files that no retained version names.
func (w *writer) writeBackup(ctx context.Context, client *quire.Client) error {
	if err := CheckNoRestore(ctx, w.snapshot); err != nil {
		return err
	}
	if err := w.checkNoStartingRestore(ctx); err != nil {
		return err
	}
	if err := w.retainDamagedManifest(); err != nil {
		return err
	}
	if err := w.migrateLayout(); err != nil {
		return err
	}
	if err := w.writeCheckpoint(checkpoint{w.snapshot.Version(), w.clusterID}); err != nil {
		return err
	}
	subdirectories := []string{packsName, bodiesName}
	for _, name := range subdirectories {
		if err := durable.MakeDirectory(w.fs, w.getPath(name)); err != nil {
			return err
		}
	}
	if err := w.saveObjects(ctx, client); err != nil {
		return err
	}
	if err := w.saveOutcomes(ctx, client); err != nil {
		return err
	}
	for _, name := range subdirectories {
		if err := durable.SyncDirectory(w.fs, w.getPath(name)); err != nil {
			return err
		}
	}
	if err := w.recordSource(); err != nil {
		return err
	}
	if err := w.publishManifest(ctx); err != nil {
		return err
	}
	if err := w.removeUnretained(ctx); err != nil {
		return err
	}
	if err := w.fs.Remove(w.getPath(checkpointName)); err != nil {
		return err
	}
	return durable.SyncDirectory(w.fs, w.directory)
}
