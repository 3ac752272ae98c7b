package shard

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/changejournal"
	"github.com/palisade-docs/quire/internal/data/shard/shardpb"
	"github.com/palisade-docs/quire/internal/data/shard/store"
	"github.com/palisade-docs/quire/internal/storage/disk"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

// A store that may have data is never deleted here. Only runJournalTrims deletes quarantined stores, once the replica
// holds all of its ranges at a current version.

// EarlierHistory is a history that forced recoveries or resumptions separate from the current one.
type EarlierHistory struct {
	// HistoryID is that of durable.Quarantine.
	HistoryID uint64
	// LastProvenVersion is the newest version that both histories are known to share.
	LastProvenVersion keyspace.Version
}

// getQuarantine returns the first quarantine of the current history.
func (r *Replica) getQuarantine() durable.Quarantine {
	return durable.Quarantine{FS: r.env.FS, Directory: r.getPath(storeDirectory), HistoryID: r.options.HistoryID}
}

// hasQuarantinedStore reports whether one of any history may exist.
func (r *Replica) hasQuarantinedStore() bool {
	quarantines, err := r.getQuarantine().ListDirectories()
	return err != nil || len(quarantines) > 0
}

// selectUnusedQuarantine returns a Sequence above 0 if the store in use replaces a quarantined one.
func (r *Replica) selectUnusedQuarantine() durable.Quarantine {
	quarantine := r.getQuarantine()
	if r.hasQuarantinedStore() {
		quarantine.Sequence = 1
	}
	return quarantine.SelectUnusedPath()
}

// getProvenVersion returns EarlierHistory.LastProvenVersion for the history of quarantine, or 0 if that is unknown.
func (r *Replica) getProvenVersion(quarantine durable.Quarantine) keyspace.Version {
	index := slices.IndexFunc(r.options.EarlierHistories, func(history EarlierHistory) bool { return history.HistoryID == quarantine.HistoryID })
	if index < 0 {
		return 0
	}
	return r.options.EarlierHistories[index].LastProvenVersion
}

// readStoreMetadata returns nil if the store in directory is damaged.
func (r *Replica) readStoreMetadata(directory string) (*shardpb.Checkpoint, error) {
	opened, metadata, err := r.openStore(directory)
	if errors.Is(err, store.ErrCorrupt) {
		r.hasStartReadError = r.hasStartReadError || errors.Is(err, syscall.EIO)
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return metadata, opened.Close()
}

func hasCommittedData(metadata *shardpb.Checkpoint) bool {
	return metadata.GetAppliedVersion() > keyspace.InitialVersion && len(metadata.GetHeldRanges()) > 0
}

// isRestoreUseful reports whether quarantine, whose checkpoint is original, has a version or an assigned range that replacement lacks.
// A former replacement must also have each assigned range of that store, so that two stores never displace each other in turn.
func (r *Replica) isRestoreUseful(quarantine durable.Quarantine, original, replacement *shardpb.Checkpoint) bool {
	assigned := r.env.View.GetState().Map.GetAssignedRanges(r.env.NodeID)
	originalRanges, replacementRanges := topology.DecodeRangeSet(original.HeldRanges).Intersect(assigned), topology.DecodeRangeSet(replacement.GetHeldRanges()).Intersect(assigned)
	if quarantine.Sequence > 0 && hasCommittedData(replacement) && len(replacementRanges.Subtract(originalRanges)) > 0 {
		return false
	}
	return original.AppliedVersion > replacement.GetAppliedVersion() || len(originalRanges.Subtract(replacementRanges)) > 0
}

// mayNeedQuarantinedStore reports whether one does not open, or has a version or an assigned range that the replica lacks.
func (r *Replica) mayNeedQuarantinedStore() bool {
	current := &shardpb.Checkpoint{AppliedVersion: r.progress.getApplied(), HeldRanges: topology.EncodeRangeSet(r.ranges.Load().held)}
	quarantines, err := r.getQuarantine().ListDirectories()
	return err != nil || slices.ContainsFunc(quarantines, func(quarantine durable.Quarantine) bool {
		metadata, err := r.readStoreMetadata(quarantine.GetPath())
		return err != nil || metadata == nil || hasCommittedData(metadata) && r.isRestoreUseful(quarantine, metadata, current)
	})
}

// restoreQuarantinedStores restores each such store that opens, passes isRestoreUseful,
// and has only commits of the current history. It returns the stores that fail only the last condition.
func (r *Replica) restoreQuarantinedStores() (unproven []durable.Quarantine, err error) {
	quarantines, err := r.getQuarantine().ListDirectories()
	if err != nil {
		return nil, err
	}
	for _, quarantine := range quarantines {
		original, err := r.readStoreMetadata(quarantine.GetPath())
		if err != nil {
			return nil, err
		} else if !hasCommittedData(original) {
			continue
		}
		replacement, err := r.readStoreMetadata(quarantine.Directory)
		if err != nil {
			return nil, err
		}
		if !r.isRestoreUseful(quarantine, original, replacement) {
			continue
		}
		if isRetained, err := r.isQuarantineRetained(quarantine, original); err != nil {
			return nil, err
		} else if !isRetained {
			unproven = append(unproven, quarantine)
			continue
		}
		r.env.Logger.Info("restoring the quarantined shard store, which is readable again", "applied_version", original.AppliedVersion)
		if replacement == nil || hasCommittedData(replacement) {
			if err := r.selectUnusedQuarantine().MoveDirectory(); err != nil {
				return nil, err
			}
		}
		if err := quarantine.RestoreDirectory(); err != nil {
			return nil, err
		}
		// The others may have nothing that this one lacks.
		unproven = nil
	}
	return unproven, nil
}

// isQuarantineRetained reports whether the current history has every commit that a start would recover from
// quarantine, whose checkpoint is original, and from the journal.
func (r *Replica) isQuarantineRetained(quarantine durable.Quarantine, original *shardpb.Checkpoint) (bool, error) {
	if quarantine.HistoryID == r.options.HistoryID {
		return true, nil
	}
	held, recoveredVersion := topology.DecodeRangeSet(original.HeldRanges), original.AppliedVersion
	journal, err := changejournal.Open(r.getJournalConfig(), recoveredVersion, func(block changejournal.Block) error {
		if canReplayBlock(block, held, recoveredVersion) {
			recoveredVersion = block.Through
		}
		return nil
	})
	if err != nil {
		return false, err
	}
	// The replay might read the blocks that a read error has hidden here.
	hasReadError := errors.Is(journal.GetSegmentDamage(), syscall.EIO)
	return !hasReadError && recoveredVersion <= r.getProvenVersion(quarantine), journal.Close()
}

// RewindQuarantinedStore precedes RecoverReplica. If the replica in directory needs a quarantined store that may have dropped commits,
// it replaces the replica by that store's state at the last proven version, without a change journal. The feed then supplies the retained
// commits. The replaced files move to preservedDirectory, which does not exist. A store that cannot be rewound stays quarantined.
func RewindQuarantinedStore(ctx context.Context, env environment.Environment, directory string, options Options, preservedDirectory string) error {
	rewound := GetRewoundDirectory(directory)
	_, statErr := env.FS.Stat(directory)
	if errors.Is(statErr, fs.ErrNotExist) {
		// The directory is missing on a new node, and between the two renames.
		if _, err := env.FS.Stat(rewound); errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return store.RenameDirectory(env.FS, rewound, directory)
	} else if statErr != nil {
		return statErr
	}
	// No component runs that could free space, and the node can start without the copy.
	env.FS, env.OnFatal = disk.DisableSpaceWaits(env.FS), func(error) {}
	r := newReplica(env, directory, options)
	defer r.tasks.Stop()
	unproven, err := r.restoreQuarantinedStores()
	if err != nil {
		// RecoverReplica repeats that call, and reports a lasting error.
		env.Logger.Warn("checking the quarantined shard stores failed", "error", err)
	}
	for _, quarantine := range unproven {
		if err := env.FS.RemoveAll(rewound); err != nil {
			return err
		}
		version := r.getProvenVersion(quarantine)
		if err := newReplica(env, directory, options).copyQuarantinedStore(ctx, quarantine, rewound, version); err != nil {
			env.Logger.Error("the quarantined shard store may have commits that a forced recovery dropped, and is kept until a start can rewind it",
				"kept_in", quarantine.GetPath(), "proven_version", version, "error", err)
			continue
		}
		env.Logger.Warn("restoring the quarantined shard store at the last version that a forced recovery has proven", "version", version, "original_kept_in", preservedDirectory)
		if err := store.RenameDirectory(env.FS, directory, preservedDirectory); err != nil {
			return err
		}
		return store.RenameDirectory(env.FS, rewound, directory)
	}
	// A crash before the first rename may have left a copy, which a later start would take for a missing directory.
	return env.FS.RemoveAll(rewound)
}

// copyQuarantinedStore writes every range of quarantine through version to a new replica in directory. It writes no checkpoint
// of quarantine and no journal block. r is a result of newReplica, and is closed afterward.
func (r *Replica) copyQuarantinedStore(ctx context.Context, quarantine durable.Quarantine, directory string, version keyspace.Version) (err error) {
	r.tasks.Stop()
	defer func() { err = errors.Join(err, r.closeFiles()) }()
	if version < keyspace.InitialVersion {
		return errors.New("no version is known that its history shares with the current one")
	}
	// A checkpoint without space would wait without end.
	requiredBytes, err := durable.MeasureCloneBytes(r.env.FS, r.directory, func(string) bool { return false })
	if err != nil {
		return err
	}
	if usage, err := r.env.FS.GetDiskUsage(r.directory); err == nil && usage.TotalBytes > 0 && usage.AvailBytes < requiredBytes+disk.GetReservedBytes(usage) {
		return fmt.Errorf("the copy needs %d free bytes above the disk's reserve", requiredBytes)
	}
	opened, metadata, err := r.openStore(quarantine.GetPath())
	if err != nil {
		return err
	}
	if err := r.loadStore(opened, metadata); err != nil {
		return err
	}
	switch kept, reachedVersion := r.rewindRetentions(version); {
	case r.isDamaged.Load() || r.getSkippedBytes() > 0:
		return errors.New("a page of the store is damaged or unreadable")
	case reachedVersion < version:
		return errors.Join(fmt.Errorf("the readable journal ends at version %d, below %d", reachedVersion, version), r.journal.GetSegmentDamage())
	case len(kept) < len(r.ranges.Load().held):
		return fmt.Errorf("a range no longer has its state at version %d", version)
	default:
		return r.copyStore(ctx, directory, kept, version)
	}
}
