package shard

import (
	"cmp"
	"context"
	"errors"
	"sort"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/base/tracing"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/retention"
	"github.com/palisade-docs/quire/internal/data/shard/store"
	"github.com/palisade-docs/quire/internal/storage/throttle"
)

const (
	// versionTimeout bounds the wait of a read for the replica to reach its version.
	versionTimeout = 2 * time.Second
)

// waitForVersion returns Unavailable unless the replica is complete through version in time.
func (r *Replica) waitForVersion(ctx context.Context, version keyspace.Version) error {
	timeout := versionTimeout
	if r.isBelowFeedFloor() {
		timeout = 0
	}
	if r.reachVersion(ctx, version, timeout) {
		return nil
	}
	return errcode.New(errcode.Unavailable, "node %d has applied version %d and did not reach %d", r.env.NodeID, r.progress.getApplied(), version)
}

// isBelowFeedFloor reports whether a write quorum of each shard is ahead of the replica, so that no read should wait for it.
func (r *Replica) isBelowFeedFloor() bool {
	return r.progress.getApplied() < r.env.View.GetState().Watermarks.FeedFloor
}

// reachVersion reports whether the replica is complete through version within timeout.
func (r *Replica) reachVersion(ctx context.Context, version keyspace.Version, timeout time.Duration) bool {
	if r.progress.getApplied() >= version {
		return true
	}
	defer tracing.StartSpan(ctx, "replica.apply").End()
	startTime := time.Now()
	isReached := r.progress.waitForVersion(ctx, version, timeout, true)
	r.metrics.waitSeconds.Observe(time.Since(startTime).Seconds())
	return isReached
}

// observeRead reports the latency of a successful read to the limiter of background work. A storage node sees no commit latency.
func (r *Replica) observeRead(startTime time.Time) {
	r.env.Background.ObserveLatency(throttle.SourceRead, time.Since(startTime))
}

func (r *Replica) newNotHeldError(keyRange keyspace.Range) error {
	if r.getRefusedRanges().Contains(keyRange.Start) {
		return errcode.New(errcode.Unavailable, "node %d lacks keys of range %v that another replica has; see `quire cluster status`", r.env.NodeID, keyRange)
	}
	return errcode.New(errcode.Unavailable, "node %d does not hold range %v", r.env.NodeID, keyRange)
}

func newTooOldError(version, floor keyspace.Version) error {
	err := errcode.New(errcode.SnapshotTooOld, "snapshot %d is below the oldest readable version %d", version, floor)
	err.OldestVersion = floor
	return err
}

// checkRange returns an error unless state can serve keyRange at version.
func (r *Replica) checkRange(state *rangeState, keyRange keyspace.Range, version keyspace.Version) error {
	if !state.held.Covers(keyRange) && (version < state.currentVersion || !state.current.Covers(keyRange)) {
		return r.newNotHeldError(keyRange)
	}
	if floor := state.floors.GetMax(keyRange); version < floor {
		return newTooOldError(version, floor)
	}
	return nil
}

// checkReadFloor refuses a version below the watermarks, which the store's floors follow with a delay.
func (r *Replica) checkReadFloor(keyRange keyspace.Range, version keyspace.Version) error {
	state := r.env.View.GetState()
	if version < state.Watermarks.LastGapEnd && version != keyspace.InitialVersion && topology.IsForeignVersion(state.Map.ClusterMap, version) &&
		topology.GetVersionAlias(state.Map.ClusterMap, version) == version {
		// Only imported history can answer for a foreign version without an alias, and gateways refuse the others.
		if imported := r.retentions.GetImport(); imported.GetIsInProgress() || !retention.ContainsVersion(imported.GetVersions(), version) {
			return errcode.New(errcode.Unavailable, "node %d has not imported the history of version %d", r.env.NodeID, version)
		}
		return newTooOldError(version, max(state.Watermarks.LastGapEnd, state.Watermarks.ReadFloor))
	}
	if version < state.Watermarks.ReadFloor {
		if floor := state.GetReadFloor(keyRange); version < floor {
			return newTooOldError(version, floor)
		}
	}
	return nil
}

// checkKeys is checkRange and checkReadFloor for the key of each entry, which must be outside getRefusedRanges.
func (r *Replica) checkKeys(state *rangeState, entries []object.Entry, version keyspace.Version) error {
	marks := r.env.View.GetState().Watermarks
	isAboveAllFloors := version >= max(marks.ReadFloor, marks.LastGapEnd) && version >= state.floors.GetMax(keyspace.FullRange)
	refused := r.getRefusedRanges()
	for _, entry := range entries {
		if len(refused) > 0 && refused.Contains(entry.Key) {
			return r.newNotHeldError(retention.GetKeyRange(entry.Key))
		}
		if isAboveAllFloors && state.held.Contains(entry.Key) {
			continue
		}
		keyRange := keyspace.Range{Start: entry.Key, End: keyspace.GetSuccessor(entry.Key)}
		if err := errors.Join(r.checkReadFloor(keyRange, version), r.checkRange(state, keyRange, version)); err != nil {
			return errcode.From(err)
		}
	}
	return nil
}

// readStore calls read between two successful calls of check, and repeats it if a range was dropped
// meanwhile. The replica must be complete through the version that is read.
func (r *Replica) readStore(check func(*rangeState) error, read func() error) error {
	for state := r.ranges.Load(); ; {
		if err := check(state); err != nil {
			return err
		}
		err := r.convertStoreError(read())
		previous := state
		if state = r.ranges.Load(); err != nil || state == previous {
			return err
		}
		if state.dropCount == previous.dropCount {
			return check(state)
		}
	}
}

// convertStoreError returns Unavailable for a failed read, and starts the repair of corruption.
func (r *Replica) convertStoreError(err error) error {
	if err == nil {
		return nil
	}
	if errors.Is(err, store.ErrCorrupt) {
		r.reportCorruption(err)
	}
	return errcode.New(errcode.Unavailable, "node %d cannot read its shard store: %v", r.env.NodeID, err)
}

// getEntries sets entries to the state of their keys. The replica must be complete through version.
func (r *Replica) getEntries(version keyspace.Version, scope HistoryScope, entries []object.Entry) error {
	err := r.getLiveEntries(version, scope, entries)
	if r.retained.mayRetain(err) {
		return r.retained.getEntries(version, scope, entries)
	}
	return err
}

// getLiveEntries is getEntries for a version at or above the floors.
func (r *Replica) getLiveEntries(version keyspace.Version, scope HistoryScope, entries []object.Entry) error {
	err := r.readStore(
		func(state *rangeState) error { return r.checkKeys(state, entries, version) },
		func() error { return r.store.Get(version, entries) })
	if err != nil {
		return err
	}
	return r.checkLiveEntries(version, scope, entries)
}

// findHeldEnd returns the end of the held or current range that contains key, or "" if there is none. It omits the ranges of getRefusedRanges.
func (r *Replica) findHeldEnd(key string) string {
	state := r.ranges.Load()
	held := state.held
	if len(state.current) > 0 && !held.Contains(key) {
		held = state.current
	}
	if refused := r.getRefusedRanges(); len(refused) > 0 {
		held = held.Subtract(refused)
	}
	index := sort.Search(len(held), func(index int) bool { return held[index].End > key })
	if index == len(held) || held[index].Start > key {
		return ""
	}
	return held[index].End
}

// listEntries returns a page that ends, at the latest, where the held range does. The limits of
// options are positive, and the replica must be complete through version.
func (r *Replica) listEntries(version keyspace.Version, scope HistoryScope, options ListOptions) (Page, error) {
	scanned := keyspace.Range{Start: options.Range.Start, End: min(options.Range.End, r.findHeldEnd(options.Range.Start))}
	if scanned.IsEmpty() {
		return Page{}, r.newNotHeldError(options.Range)
	}
	var builder listingBuilder
	scanSource := func(source store.DeadlineScanner) error {
		builder = newListingBuilder(options, scanned.End)
		if version < r.env.View.GetState().Watermarks.ReadFloor {
			builder.deadline = time.Now().Add(maxPinnedScanDuration)
		}
		return errors.Join(builder.scanRange(source, version, scanned), builder.finishPage())
	}
	var err error
	if options.IsHistoryOnly {
		err = cmp.Or(r.checkReadFloor(scanned, version), newTooOldError(version, version+1))
	} else {
		err = r.scanLiveKeys(scanned, version, scope, scanSource)
	}
	err = r.retained.retryBelowFloor(err, scanned, scope, func(reader retention.Reader) error { return scanSource(reader) })
	if builder.page.NextStart >= options.Range.End {
		builder.page.NextStart = ""
	}
	return builder.page, err
}
