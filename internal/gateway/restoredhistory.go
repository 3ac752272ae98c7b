package gateway

import (
	"context"
	"fmt"
	"slices"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/retention"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
)

// CheckPastVersion is ChooseSnapshot for a read, which also accepts a version of a history that a restore has imported.
// Only a retention makes such a version readable. For an alias (topology.GetVersionAlias), it returns the version that the alias names.
func (g *Gateway) CheckPastVersion(ctx context.Context, requested keyspace.Version) (snapshot keyspace.Version, isImported bool, err error) {
	snapshot, refusal := g.ChooseSnapshot(ctx, requested)
	if refusal == nil || !errcode.Has(refusal, errcode.SnapshotTooOld) {
		return snapshot, false, refusal
	}
	// The refusal has waited for the map with the last gap.
	if version := g.shards.resolveAlias(requested); version != requested {
		return version, false, nil
	} else if alias := g.GetVersionAlias(requested); alias != requested {
		explained := *errcode.From(refusal)
		explained.Message += fmt.Sprintf("; this history's own state at version %d is readable as version %d", requested, alias)
		return 0, false, &explained
	}
	table, err := g.config.Shards.ListRetentions(ctx, &retentionpb.RulesRequest{Through: g.GetKnownVersion()})
	if err != nil {
		return 0, false, err
	} else if !retention.ContainsVersion(table.Import.GetVersions(), requested) {
		return 0, false, refusal
	}
	return requested, true, nil
}

// GetVersionAlias is topology.GetVersionAlias with the node's map.
func (g *Gateway) GetVersionAlias(version keyspace.Version) keyspace.Version {
	return topology.GetVersionAlias(g.config.View.GetState().Map.ClusterMap, version)
}

// FindAcceptedVersion is GetVersionAlias for a version that the cluster has derived from its history. It waits for the map with the last gap.
func (g *Gateway) FindAcceptedVersion(ctx context.Context, version keyspace.Version) (keyspace.Version, error) {
	if err := g.config.Sequencer.CheckOwnVersion(ctx, version); err != nil && !errcode.Has(err, errcode.SnapshotTooOld) {
		return 0, err
	}
	return g.GetVersionAlias(version), nil
}

// ReadEntries returns the state of keys at a fresh snapshot.
func (g *Gateway) ReadEntries(ctx context.Context, keys []string) (snapshot keyspace.Version, entriesByKey map[string]object.Entry, err error) {
	if snapshot, err = g.ChooseSnapshot(ctx, 0); err != nil {
		return 0, nil, err
	}
	entries, err := g.shards.getEntries(ctx, snapshot, sortDistinct(keys), (&memoryMeter{ctx: ctx}).chargeAllocatedBytes)
	entriesByKey = make(map[string]object.Entry, len(entries))
	for _, entry := range entries {
		entriesByKey[entry.Key] = entry
	}
	return snapshot, entriesByKey, err
}

// CommitArchive commits a page of imported history with the sorted mutations, unless one of readKeys was written after
// snapshot. They include the keys of mutations, and those whose chunks the page copies.
func (g *Gateway) CommitArchive(ctx context.Context, snapshot keyspace.Version, readKeys []string, mutations []object.Mutation, archive []byte) (isCommitted bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, largePrepareTimeout)
	defer cancel()
	attempt := &commitAttempt{principalName: getPrincipalName(ctx), archive: archive, changeTime: g.newChangeTime(ctx, 0)}
	record, written := &attempt.record, make([]keyState, len(mutations))
	for index, mutation := range mutations {
		// The rows take space even if their key is absent.
		record.WriteKeys, written[index] = append(record.WriteKeys, mutation.Key), keyState{key: mutation.Key, value: value{descriptor: archive}}
	}
	if err := checkSpace(g.config.View.GetState(), written); err != nil {
		return false, err
	}
	record.Snapshot, record.ReadKeys = snapshot, sortDistinct(slices.Clone(readKeys))
	record.IgnoresRestore = true
	attempt.generateID(ctx)
	err = g.submitMutations(ctx, attempt, mutations)
	return attempt.outcome.Status == certifier.StatusCommitted, err
}
