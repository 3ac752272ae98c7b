package gateway

import (
	"context"
	"slices"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// maxGuardedWitnessCount bounds the work of one record in the certifier's serial stage, which checks its guard ranges.
const maxGuardedWitnessCount = 10_000

// protectRecord completes the guard of the planned record of attempt, for its present guard version.
//
// A witness proves that a child prefix of a listing exists, so only its deletion is a conflict. One that is present at the guard
// version becomes a guard range: the record commits only if it is unwritten since, and otherwise stays undecided until it is
// proposed with a newer guard version. Any other witness becomes a read key. See journal/listing-witnesses.md.
func (g *Gateway) protectRecord(ctx context.Context, attempt *commitAttempt) error {
	record, witnesses := &attempt.record, attempt.reads.witnesses
	// The certifier checks no guard range of a chained record.
	canGuardWitnesses := len(witnesses) > 0 && len(witnesses) <= maxGuardedWitnessCount && attempt.group == nil
	if canGuardWitnesses && attempt.guard == nil && record.GuardVersion == 0 {
		attempt.guard, attempt.guardVersion, attempt.guardGroup = newUnconditionalGuard(), 0, 0
	}
	if attempt.guard != nil {
		attempt.guard.protectRecord(attempt, g.getTokenScopes())
	}
	if canGuardWitnesses {
		present, others, err := g.partitionWitnesses(ctx, witnesses, record.Snapshot, record.GuardVersion)
		if err != nil {
			return err
		}
		record.GuardRanges, witnesses = buildRangeSet(present, record.GuardRanges), others
	}
	if len(witnesses) > 0 {
		record.ReadKeys = sortDistinct(slices.Concat(record.ReadKeys, witnesses))
	}
	return nil
}

// newUnconditionalGuard lets the gateway advance the guard version of a record whose writes need none.
func newUnconditionalGuard() *WriteGuard {
	return &WriteGuard{
		HasStalled:    func() bool { return false },
		CheckSnapshot: func(context.Context, keyspace.Version) error { return nil },
		CheckKeys:     func(context.Context, keyspace.Version, []string) error { return nil },
	}
}

// partitionWitnesses returns the witnesses that are known to be present at guardVersion or unwritten since snapshot, and the others.
func (g *Gateway) partitionWitnesses(ctx context.Context, witnesses []string, snapshot, guardVersion keyspace.Version) (present, others []string, err error) {
	if g.shards.writes.FindOldestEquivalentVersion(guardVersion, witnesses...) <= snapshot {
		return witnesses, nil, nil
	}
	if _, err = g.ChooseSnapshot(ctx, guardVersion); err == nil {
		present, others, err = g.partitionByPresence(ctx, witnesses, guardVersion)
	}
	// A caller's guard version need not be readable.
	if errcode.Has(err, errcode.InvalidArgument) || errcode.Has(err, errcode.SnapshotTooOld) {
		return nil, witnesses, nil
	}
	return present, others, err
}

func (g *Gateway) partitionByPresence(ctx context.Context, keys []string, version keyspace.Version) (present, absent []string, err error) {
	memory := memoryMeter{ctx: ctx}
	for group := range slices.Chunk(keys, maxReadOperations) {
		entries, err := g.shards.getEntries(ctx, version, group, memory.chargeAllocatedBytes)
		if err != nil {
			return nil, nil, err
		}
		for index, key := range group {
			if entries[index].Exists() {
				present = append(present, key)
			} else {
				absent = append(absent, key)
			}
		}
		memory.freeAllBytes()
	}
	return present, absent, nil
}
