package shard

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/shard/shardpb"
	"github.com/palisade-docs/quire/internal/data/shard/store"
	"github.com/palisade-docs/quire/internal/data/shard/versionmap"
)

// From cluster version 7, a replica imports from all sources of a batch at once, in three stages: the values at the version
// of the import, the old values that a read window or a pin needs, and the rows. See journal/current-state-first.md.
//
// After the first stage a range is current: it serves the reads from that version, and answers older ones with Unavailable.
// It is held only after the last. So until then it is in no report, checkpoint or probe, and the collector cannot scan it.

const (
	// maxParallelStripeCount bounds the stripes whose values are requested from one source at a time.
	maxParallelStripeCount = 4
	// maxTransferAttemptCount bounds the calls for one page.
	maxTransferAttemptCount = 3
)

var errImportAbandoned = errors.New("the ranges are no longer assigned, or the replica needs a reset")

func (c *reconciler) canImportInStages() bool {
	_, hasHistories := c.store.(store.HistoryStore)
	return hasHistories && !c.needsKeyOrder && topology.GetClusterVersion(c.clusterMap.ClusterMap) >= release.ClusterVersion7
}

// importInStages copies the ranges that offers hold, which are tracked above the version through. It returns only errors of local storage.
func (c *reconciler) importInStages(ctx context.Context, offers []*probe, through keyspace.Version) error {
	var imports errgroup.Group
	var isRefused atomic.Bool
	writeSlot := newLock()
	for _, offer := range offers {
		imports.Go(func() error {
			err := (&stagedImport{Replica: c.Replica, source: offer.peerID, offered: offer.held, through: through, writeSlot: writeSlot}).runStages(ctx)
			if failure, isSourceError := errors.AsType[sourceError](err); isSourceError {
				c.env.Logger.Debug("range transfer failed", "source", offer.peerID, "ranges", offer.held, "error", failure.error)
				isRefused.CompareAndSwap(false, errcode.Has(failure.error, errcode.InvalidArgument))
				return nil
			}
			return err
		})
	}
	err := imports.Wait()
	c.needsKeyOrder = isRefused.Load()
	c.refreshAssignment()
	return cmp.Or(err, c.writeLock.run(ctx, func() error {
		c.updateRanges(func(next *rangeState) { next.current, next.currentVersion, next.dropCount = nil, 0, next.dropCount+1 })
		return nil
	}))
}

// stagedImport is the transfer from one source. Each of its goroutines has its own reconciler, for the assignment.
type stagedImport struct {
	*Replica
	source  topology.NodeID
	offered keyspace.RangeSet
	through keyspace.Version
	// writeSlot lets a commit wait for at most one write of all imports.
	writeSlot lock
}

func (t *stagedImport) runStages(ctx context.Context) error {
	c := &reconciler{Replica: t.Replica}
	c.refreshAssignment()
	stripes, stripeContext := errgroup.WithContext(ctx)
	stripes.SetLimit(maxParallelStripeCount)
	for _, keyRange := range t.offered {
		for _, stripe := range c.clusterMap.SplitRange(keyRange) {
			stripes.Go(func() error { return t.importState(stripeContext, stripe) })
		}
	}
	if err := stripes.Wait(); err != nil {
		return err
	}
	if t.offered = t.offered.Intersect(t.ranges.Load().current); len(t.offered) == 0 {
		return nil
	}
	floors, err := t.importHistory(ctx)
	if err != nil {
		return err
	}
	for _, keyRange := range t.offered {
		for _, stripe := range c.clusterMap.SplitRange(keyRange) {
			if c.refreshAssignment(); !c.assigned.Covers(stripe) {
				continue
			}
			if err := c.holdImportedKeys(ctx, &transfer{source: t.source, remaining: stripe, floors: floors}, stripe.End); err != nil {
				return err
			}
		}
	}
	return nil
}

// importState makes stripe current, unless it is no longer assigned.
func (t *stagedImport) importState(ctx context.Context, stripe keyspace.Range) error {
	c := &reconciler{Replica: t.Replica}
	for remaining := stripe; ; {
		if c.refreshAssignment(); !c.assigned.Covers(stripe) {
			return nil
		}
		response, entries, err := t.fetchPage(ctx, c, keyspace.RangeSet{remaining}, &shardpb.TransferRequest{})
		if err != nil {
			return err
		}
		for part := range slices.Chunk(entries, maxImportEntryCount) {
			if err := t.writePart(ctx, func() error { return t.store.Import(t.through, part) }); err != nil {
				return err
			}
			remaining.Start = keyspace.GetSuccessor(part[len(part)-1].Key)
		}
		if response.IsDone || remaining.IsEmpty() {
			break
		}
	}
	return t.writePart(ctx, func() error {
		t.updateRanges(func(next *rangeState) {
			next.current, next.currentVersion = next.current.Union(keyspace.RangeSet{stripe}), t.through
		})
		return nil
	})
}

// importHistory writes each page while it fetches the next, and returns the source's floors.
func (t *stagedImport) importHistory(ctx context.Context) (floors versionmap.Map, err error) {
	histories, _ := t.store.(store.HistoryStore)
	var writer sync.WaitGroup
	var writeErr error
	c, request := &reconciler{Replica: t.Replica}, &shardpb.TransferRequest{IsHistory: true}
	for {
		response, entries, err := t.fetchPage(ctx, c, t.offered, request)
		if writer.Wait(); writeErr != nil || err != nil {
			return floors, cmp.Or(writeErr, err)
		}
		values, err := buildOldValues(entries, response.Durations, t.through)
		if err != nil {
			return floors, sourceError{err}
		}
		writer.Go(func() {
			for part := range slices.Chunk(values, maxImportEntryCount) {
				if writeErr = t.writePart(ctx, func() error { return histories.ImportHistory(part) }); writeErr != nil {
					return
				}
			}
		})
		if request.CursorPosition, request.CursorEnd = response.CursorPosition, response.CursorEnd; !response.IsDone {
			continue
		}
		writer.Wait()
		if floors, err = versionmap.Decode(response.Floors); err != nil && writeErr == nil {
			return floors, sourceError{err}
		}
		return floors, writeErr
	}
}

func buildOldValues(entries []object.Entry, durations []uint64, through keyspace.Version) ([]store.OldValue, error) {
	if len(durations) != len(entries) {
		return nil, errors.New("the page has not one duration for each old value")
	}
	values := make([]store.OldValue, len(entries))
	for index, entry := range entries {
		if durations[index] == 0 || durations[index] > through-entry.Version {
			return nil, errors.New("the page has an old value that does not end at or below the version of the import")
		}
		values[index] = store.OldValue{Entry: entry, End: entry.Version + durations[index]}
	}
	return values, nil
}

// fetchPage sends request for ranges, once the disk has space. Its entries exist at or below the version through, and ascend within ranges.
func (t *stagedImport) fetchPage(ctx context.Context, c *reconciler, ranges keyspace.RangeSet, request *shardpb.TransferRequest) (*shardpb.TransferResponse, []object.Entry, error) {
	c.refreshAssignment()
	assigned := ranges.Intersect(c.assigned)
	if len(assigned) == 0 || !c.canImport() {
		return nil, nil, sourceError{errImportAbandoned}
	}
	if err := c.waitForImportSpace(ctx, assigned[0]); err != nil {
		return nil, nil, err
	}
	request.Ranges, request.Through, request.LeaseOwner = topology.EncodeRangeSet(ranges), t.through, t.env.NodeID
	response, err := t.callSource(ctx, request)
	if err != nil {
		return nil, nil, sourceError{err}
	}
	entries, err := decodeEntries(response.Entries)
	isInvalid := func(entry object.Entry) bool {
		return !entry.Exists() || entry.Version > t.through || !ranges.Contains(entry.Key)
	}
	if slices.ContainsFunc(entries, isInvalid) || !slices.IsSortedFunc(entries, func(a, b object.Entry) int { return strings.Compare(a.Key, b.Key) }) {
		err = errors.New("the page has entries that were not requested, or is not sorted")
	}
	if err := errors.Join(err, t.waitForTransferBytes(ctx, t.env.NodeID, ranges[0].Start, len(response.Entries)-int(response.UnpacedBytes))); err != nil {
		return nil, nil, sourceError{err}
	}
	t.metrics.importedBytes.Add(float64(len(response.Entries)))
	return response, entries, nil
}

// callSource repeats a call that may succeed then, since a failed import starts again from its first stage.
func (t *stagedImport) callSource(ctx context.Context, request *shardpb.TransferRequest) (*shardpb.TransferResponse, error) {
	for attemptCount := 1; ; attemptCount++ {
		callContext, cancel := context.WithTimeout(ctx, exportPageTimeout)
		response, err := transferMethod.Call(callContext, t.env.Peers.GetPeer(t.source), request)
		if cancel(); err == nil || errcode.Has(err, errcode.PreconditionFailed) || errcode.Has(err, errcode.InvalidArgument) ||
			attemptCount == maxTransferAttemptCount || !lifetime.Sleep(ctx, minReconcileDelay) {
			return response, err
		}
	}
}

func (t *stagedImport) writePart(ctx context.Context, write func() error) error {
	err := t.writeSlot.run(ctx, func() error { return t.writeLock.run(ctx, write) })
	if errors.Is(err, store.ErrCorrupt) {
		return sourceError{t.convertStoreError(err)}
	}
	return err
}
