package shard

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/retention"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
	"github.com/palisade-docs/quire/internal/data/shard/store"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

var (
	queryHistoryMethod = transport.NewMethod[retentionpb.Query, retentionpb.Result]("shard.QueryHistory", transport.LaneBulk).WithResponseAdmission()
	listRulesMethod    = transport.NewMethod[retentionpb.RulesRequest, retentionpb.Table]("shard.ListRetentions", transport.LaneRead)
)

// historyServer reads the retained history of a replica, which includes the versions below its floors.
type historyServer struct {
	replica *Replica
	// lastSample is the newest sample, and appliedSample the newest that the replica has reached. Both may be nil.
	lastSample, appliedSample atomic.Pointer[logSample]
}

// sampleState passes the watermarks to the retentions, and keeps the metrics current.
func (h *historyServer) sampleState(context.Context) {
	h.readClockMs()
	memoryBytes, diskBytes := h.replica.store.GetRows().MeasureUsage()
	h.replica.metrics.historyMemoryBytes.Set(float64(memoryBytes))
	h.replica.metrics.historyDiskBytes.Set(float64(diskBytes))
}

// readClockMs returns the cluster's commit time, and whether the replica is within maxHistoryLag of the log.
func (h *historyServer) readClockMs() (timeMs uint64, isCurrent bool) {
	// The watermarks are read last, so that they are at least those of the check.
	isCurrent = h.isCurrent()
	marks := h.replica.env.View.GetState().Watermarks
	h.replica.retentions.ObserveWatermarks(marks)
	return marks.CommitTimeMs, isCurrent && marks.CommitTimeMs > 0
}

// hasImportAfter reports whether a restore has replaced the rows that the replica had at version.
func (r *Replica) hasImportAfter(version keyspace.Version) bool {
	return r.retentions.GetImport().GetStartVersion() > version
}

// checkRows returns Unavailable unless state has all rows of keyRange through the version that was applied before the call.
func (h *historyServer) checkRows(state *rangeState, keyRange keyspace.Range) error {
	r := h.replica
	if !state.held.Covers(keyRange) {
		return r.newNotHeldError(keyRange)
	}
	if rows, hasRows := r.store.(store.RowStore); hasRows && rows.HasSkippedWrites(keyRange) {
		return errcode.New(errcode.Unavailable, "node %d has a damaged page in range %v", r.env.NodeID, keyRange)
	}
	return nil
}

// readRange is Replica.readStore for the rows and the live keys of keyRange. The erasures and purges outside
// scope apply only once its version is below the read floor, since their descriptors and chunks may then be gone.
func (h *historyServer) readRange(keyRange keyspace.Range, scope HistoryScope, read func(retention.Reader) error) (refusal error) {
	r := h.replica
	nowMs, isCurrent := h.readClockMs()
	reader := retention.Reader{Store: r.store, Rows: r.store.GetRows(), Table: &r.retentions, AppliedVersion: r.progress.getApplied(), NowMs: nowMs}
	readFloor := r.env.View.GetState().GetReadFloor(keyRange)
	if scope.Snapshot >= readFloor {
		reader.HistorySnapshot = scope.Snapshot
	}
	if purgeVersion := max(scope.Snapshot, scope.PurgeVersion); r.keepsPinnedPurges() && purgeVersion >= max(readFloor, r.ranges.Load().floors.GetMax(keyRange)) {
		reader.PurgeSnapshot = purgeVersion
	}
	err := r.readStore(
		func(state *rangeState) error {
			if !isCurrent || state.floors.GetMax(keyRange) > reader.AppliedVersion {
				return errcode.New(errcode.Unavailable, "node %d is too far behind the log to serve history", r.env.NodeID)
			} else if reader.PurgeSnapshot != 0 && state.floors.GetMax(keyRange) > reader.PurgeSnapshot {
				// A sweep may have erased purged rows during the read. The retry applies every purge.
				return errcode.New(errcode.Unavailable, "the read floor of node %d has passed history snapshot %d", r.env.NodeID, reader.PurgeSnapshot)
			}
			return h.checkRows(state, keyRange)
		},
		func() error {
			if refusal = read(reader); errors.Is(refusal, retention.ErrNoRetention) || errcode.Has(refusal, errcode.SnapshotTooOld) {
				return nil
			}
			return refusal
		})
	if err != nil {
		return err
	} else if r.retentions.GetImport().GetLastStepVersion() > reader.AppliedVersion {
		return errcode.New(errcode.Unavailable, "node %d is importing history", r.env.NodeID)
	}
	return refusal
}

// retryBelowFloor returns liveErr, the result of a read of the live keys, unless a retention decides the read instead.
func (h *historyServer) retryBelowFloor(liveErr error, keyRange keyspace.Range, scope HistoryScope, read func(retention.Reader) error) error {
	if !h.mayRetain(liveErr) {
		return liveErr
	}
	if err := h.readRange(keyRange, scope, read); !errors.Is(err, retention.ErrNoRetention) {
		return err
	}
	return liveErr
}

// mayRetain reports whether a retention may overrule liveErr. A replica without ranges does not know the retentions, and
// readRange then returns Unavailable. The ranges are read last, since a reset drops them before the retentions.
func (h *historyServer) mayRetain(liveErr error) bool {
	r := h.replica
	return liveErr != nil && errcode.Has(liveErr, errcode.SnapshotTooOld) && (r.retentions.HasRules() || len(r.ranges.Load().held) == 0)
}

// getEntries reads each key through a pin or a retention.
func (h *historyServer) getEntries(version keyspace.Version, scope HistoryScope, entries []object.Entry) error {
	for index := range entries {
		key := entries[index].Key
		err := h.retryBelowFloor(h.replica.getLiveEntries(version, scope, entries[index:index+1]), retention.GetKeyRange(key), scope, func(reader retention.Reader) error {
			found, err := reader.GetEntry(version, key)
			entries[index].Version, entries[index].Descriptor = found.Version, found.Descriptor
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (h *historyServer) handleQuery(ctx context.Context, query *retentionpb.Query) (result *retentionpb.Result, err error) {
	r, keyRange := h.replica, topology.DecodeRange(query.Range)
	scanned := keyspace.Range{Start: keyRange.Start, End: min(keyRange.End, r.findHeldEnd(keyRange.Start))}
	if scanned.IsEmpty() {
		return nil, r.newNotHeldError(keyRange)
	}
	scope := HistoryScope{Snapshot: max(query.Through, query.HistorySnapshot), PurgeVersion: query.PurgeVersion}
	if err := r.admitRead(ctx, scope.getRequiredVersion(query.Through)); err != nil {
		return nil, err
	}
	ticket, err := r.acquireScanSlot(ctx, scanned.Start)
	if err != nil {
		return nil, err
	}
	defer r.scanSlots.Release(ticket)
	err = h.readRange(scanned, scope, func(reader retention.Reader) (err error) {
		result, err = reader.RunQuery(scanned, query)
		return err
	})
	if err != nil {
		return nil, err
	}
	if len(result.NextStart) == 0 && scanned.End < keyRange.End {
		result.NextStart = []byte(scanned.End)
	}
	return result, nil
}

func (h *historyServer) handleListRules(ctx context.Context, request *retentionpb.RulesRequest) (*retentionpb.Table, error) {
	r := h.replica
	// A replica without ranges does not follow the feed.
	if r.findHeldEnd(request.Prefix) == "" {
		return nil, r.newNotHeldError(retention.GetKeyRange(request.Prefix))
	}
	if err := r.admitRead(ctx, request.Through); err != nil {
		return nil, err
	}
	if request.Purges != nil {
		return &retentionpb.Table{Purges: r.retentions.ListPurges(request)}, nil
	}
	nowMs, _ := h.readClockMs()
	table := &retentionpb.Table{
		Rules: r.retentions.ListRules(request, nowMs), LastPurgeTimeMs: r.retentions.GetLastPurgeTimeMs(), ErasureBytes: r.retentions.GetErasureBytes(),
		TenantErasureBytes: r.retentions.GetTenantErasureBytes(request.Prefix), Import: r.retentions.GetImport(),
	}
	if request.CountsRuleBytes {
		table.RuleBytes = r.retentions.CountRuleBytes()
	}
	return table, nil
}
