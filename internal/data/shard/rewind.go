package shard

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/data/retention"
	"github.com/palisade-docs/quire/internal/data/shard/store"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

// Suffixes of a replica's directory during RewindReplica.
const (
	rewoundSuffix = ".rewound"
	droppedSuffix = ".dropped"
)

// RewindReplica replaces the closed replica in directory by its state at version, without a change journal and
// without the ranges that no longer have that state. The caller repeats it after a crash. The replaced files
// move to preservedDirectory, whose parent exists.
func RewindReplica(ctx context.Context, env environment.Environment, directory string, options Options, version keyspace.Version, preservedDirectory string) error {
	rewound, dropped := GetRewoundDirectory(directory), directory+droppedSuffix
	// The directory is missing only between the two renames.
	if _, err := env.FS.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
		if err := errors.Join(env.FS.RemoveAll(rewound), env.FS.RemoveAll(dropped)); err != nil {
			return err
		}
		source, err := RecoverReplica(env, directory, options)
		if err != nil {
			return err
		}
		source.tasks.Stop()
		state := source.ranges.Load()
		kept, reachedVersion := source.rewindRetentions(version)
		if err = source.checkRewindSource(kept, reachedVersion == version); err == nil {
			err = source.copyStore(ctx, rewound, kept, reachedVersion)
		}
		if err := errors.Join(err, source.closeFiles()); err != nil {
			return err
		}
		if len(kept) < len(state.held) {
			if err := durable.MakeDirectory(env.FS, GetUnrewoundDirectory(directory)); err != nil {
				return err
			}
		}
		replaced := preservedDirectory
		// A repetition must not replace the original files by rewound ones.
		if _, err := env.FS.Stat(replaced); err == nil {
			replaced = dropped
		}
		if err := store.RenameDirectory(env.FS, directory, replaced); err != nil {
			return err
		}
	}
	if err := store.RenameDirectory(env.FS, rewound, directory); err != nil {
		return err
	}
	return env.FS.RemoveAll(dropped)
}

// rewindRetentions prepares copyStore. It returns the newest version through version that the replica has, and the held ranges that still have that state.
func (r *Replica) rewindRetentions(version keyspace.Version) (kept keyspace.RangeSet, reachedVersion keyspace.Version) {
	state, reachedVersion := r.ranges.Load(), min(version, r.GetAppliedVersion())
	kept = slices.DeleteFunc(slices.Clone(state.held), func(keyRange keyspace.Range) bool { return state.floors.GetMax(keyRange) > reachedVersion })
	r.retentions.RewindToVersion(reachedVersion)
	// The undo log covers only the versions that a range still has.
	r.lacksRetentions = r.lacksRetentions || len(kept) == 0 && len(state.held) > 0
	return kept, reachedVersion
}

// checkRewindSource returns an error if files that the start could not use may have more than a copy of the ranges kept.
// isVersionReached means that the replica has applied the version of the rewind.
func (r *Replica) checkRewindSource(kept keyspace.RangeSet, isVersionReached bool) error {
	pending := r.incompleteRecovery.Load()
	isComplete := isVersionReached && kept.CoversSet(r.env.View.GetState().Map.GetAssignedRanges(r.env.NodeID)) && r.GetDifferenceRecord().IsEmpty()
	if pending != nil && (pending.hasDamagedFiles || !isComplete && r.mayNeedQuarantinedStore()) {
		return errors.New("some files of the shard replica are damaged or unreadable")
	}
	return nil
}

// GetRewoundDirectory returns the path at which a rewind builds the replacement of the replica in directory. A start
// moves it to directory if that is missing, so whoever removes directory must remove this one too.
func GetRewoundDirectory(directory string) string { return directory + rewoundSuffix }

// GetUnrewoundDirectory returns the marker that RewindReplica creates if it omits a range of the replica in directory.
func GetUnrewoundDirectory(directory string) string { return directory + ".unrewound" }

// copyStore writes ranges through version to a new replica in directory.
func (r *Replica) copyStore(ctx context.Context, directory string, ranges keyspace.RangeSet, version keyspace.Version) (err error) {
	if err := durable.MakeDirectory(r.env.FS, directory); err != nil {
		return err
	}
	if !r.GetDifferenceRecord().IsEmpty() {
		if err := r.writeDifferenceRecord(directory); err != nil {
			return err
		}
	}
	target, _, err := r.openStore(r.env.FS.PathJoin(directory, storeDirectory))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, target.Close()) }()
	for _, keyRange := range ranges {
		for _, scope := range listScopes(keyRange, version) {
			if err := r.copyRange(ctx, target, scope); err != nil {
				return err
			}
		}
	}
	if err := target.RaiseFloors(r.ranges.Load().floors.Restrict(ranges)); err != nil {
		return err
	}
	metadata, err := r.encodeCheckpoint(version, ranges)
	if err != nil {
		return err
	}
	waitUntilDurable, err := target.BeginCheckpoint(metadata)
	if err != nil {
		return err
	}
	return waitUntilDurable(ctx)
}

func (r *Replica) copyRange(ctx context.Context, target store.Store, scope exportScope) error {
	for cursor := (store.Cursor{}); ctx.Err() == nil; {
		entries, isDone, err := scope.readPage(r.store, cursor, r.options.TransferPageBytes)
		if err == nil && scope.isRows {
			err = retention.UndoRowErasures(entries, scope.through)
		}
		if err == nil {
			err = scope.writePage(target, entries)
		}
		if err != nil || isDone {
			return err
		}
		if count := len(entries); count > 0 {
			cursor = store.Cursor{Key: entries[count-1].Key, Version: entries[count-1].Version}
		}
	}
	return ctx.Err()
}

// trimUndoLog drops the changes of the retentions before which no tracked range can be rewound. It needs writeLock.
func (r *Replica) trimUndoLog() {
	state, floor := r.ranges.Load(), r.progress.getApplied()
	for _, keyRange := range state.tracked {
		floor = min(floor, state.floors.GetMin(keyRange))
	}
	r.retentions.TrimUndoLog(floor)
}
