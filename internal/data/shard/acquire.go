package shard

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/shard/shardpb"
	"github.com/palisade-docs/quire/internal/data/shard/store"
	"github.com/palisade-docs/quire/internal/data/shard/versionmap"
)

const (
	exportPageTimeout = 20 * time.Second
	// savedPageCount is the number of imported pages after which the finished keys become held, so
	// that a restart resumes from there.
	savedPageCount = 64
	// The stripes of a batch share one change of the tracked ranges and one checkpoint. A batch takes no further
	// shard at maxBatchStripeCount, and starts no transfer after maxBatchDuration, since its leases may have expired.
	maxBatchStripeCount = 64
	maxBatchDuration    = leaseDuration / 2
	// maxImportEntryCount bounds the entries of one write to the store.
	maxImportEntryCount = 512
)

// acquireMissingRanges imports the assigned ranges that are not held, those of transient shards last.
func (c *reconciler) acquireMissingRanges(ctx context.Context) error {
	parts := c.clusterMap.SplitByShard(c.getMissingRanges())
	slices.SortStableFunc(parts, func(a, b topology.ShardPart) int {
		return cmp.Compare(min(a.Shard.DestinationId, 1), min(b.Shard.DestinationId, 1))
	})
	for len(parts) > 0 {
		partCount := 0
		for stripeCount := 0; partCount < len(parts) && stripeCount < maxBatchStripeCount; partCount++ {
			stripeCount += len(parts[partCount].Ranges)
		}
		// Where a source fails, the next one continues after the last finished key.
		for probes := range c.planProbes(parts[:partCount], true, c.getMissingRanges) {
			// The retries of a replica that cannot advance would renew its leases without end.
			if c.isStalled.Load() && len(c.ranges.Load().tracked) > 0 || !c.canImport() {
				return nil
			}
			if err := c.importBatch(ctx, c.sendProbes(ctx, probes, c.env.NodeID)); err != nil {
				return err
			}
			if err := ignoreBlockedCheckpoint(c.dropUnheldRanges(ctx)); err != nil {
				return err
			}
		}
		parts = parts[partCount:]
	}
	return nil
}

// acceptOffers returns those of offers from which a transfer through the applied version is possible.
func (c *reconciler) acceptOffers(ctx context.Context, offers []*probe) (accepted []*probe, err error) {
	for _, offer := range offers {
		if len(offer.held) == 0 || offer.AppliedVersion < c.env.View.GetState().Watermarks.FeedFloor {
			continue
		}
		if len(c.ranges.Load().tracked) == 0 && len(accepted) == 0 {
			err := c.skipToOffer(ctx, offer)
			if failure, isSourceError := errors.AsType[sourceError](err); isSourceError {
				c.env.Logger.Warn("the transfer of the retentions failed and will be repeated", "source", offer.peerID, "error", failure.error)
				continue
			} else if err != nil {
				return nil, err
			}
			if c.lacksRetentions {
				continue // The source has the retentions of an earlier version.
			}
		}
		// The source no longer has the history that a transfer through a version below its floor needs.
		if c.waitForVersion(ctx, offer.Floor) == nil {
			accepted = append(accepted, offer)
		}
	}
	return accepted, nil
}

// importBatch copies the ranges that offers hold, and makes them durable unless damage blocks checkpoints.
func (c *reconciler) importBatch(ctx context.Context, offers []*probe) error {
	offers, err := c.acceptOffers(ctx, offers)
	if len(offers) == 0 {
		return err
	}
	var batch keyspace.RangeSet
	for _, offer := range offers {
		batch = batch.Union(offer.held)
	}
	var through keyspace.Version
	err = c.writeLock.run(ctx, func() error {
		through = c.progress.getApplied()
		c.updateRanges(func(next *rangeState) { next.tracked = next.tracked.Union(batch) })
		c.progress.interruptPoll()
		return c.dropData(batch)
	})
	if err != nil {
		return err
	}
	importOffers := c.importInKeyOrder
	if c.canImportInStages() {
		importOffers = c.importInStages
	}
	if err := importOffers(ctx, offers, through); err != nil {
		return err
	}
	c.backfillSignal.Send()
	if durable, _, _ := c.getDurableState(); durable.CoversSet(batch.Intersect(c.ranges.Load().held)) {
		return nil
	}
	return ignoreBlockedCheckpoint(c.writeCheckpoint(ctx))
}

// importInKeyOrder is importInStages for sources of release 0.6.0 and those that refuse the stages. They export all versions of one key after the other.
func (c *reconciler) importInKeyOrder(ctx context.Context, offers []*probe, through keyspace.Version) error {
	deadline := time.Now().Add(maxBatchDuration)
	for _, offer := range offers {
		for index := 0; index < len(offer.held) && time.Now().Before(deadline) && c.canImport(); index++ {
			err := c.importPages(ctx, &transfer{source: offer.peerID, remaining: offer.held[index], through: through})
			if failure, isSourceError := errors.AsType[sourceError](err); isSourceError {
				c.env.Logger.Debug("range transfer failed", "source", offer.peerID, "range", offer.held[index], "error", failure.error)
				break
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}

// transfer is the state of one import from one source.
type transfer struct {
	source topology.NodeID
	// isRows selects the rows of the range instead of its live keys.
	isRows bool
	// remaining is the part that is not held yet.
	remaining keyspace.Range
	// through is the version above which the replica applies the commits of the range itself.
	through keyspace.Version
	// The cursor is the last imported entry. All keys below cursorKey are complete.
	cursorKey     string
	cursorVersion keyspace.Version
	// floors are the source's floors, below which the imported history may be incomplete.
	floors versionmap.Map
}

func (c *reconciler) importPages(ctx context.Context, t *transfer) error {
	for pageCount := 1; ; pageCount++ {
		isDone, err := c.importPage(ctx, t)
		if isDone {
			return c.holdImportedKeys(ctx, t, t.remaining.End)
		}
		c.refreshAssignment()
		if failure, _ := errors.AsType[sourceError](err); errors.Is(failure.error, errSpaceTimeout) {
			// The caller drops the unfinished part, whose old versions would never expire.
			return err
		}
		isAbandoned := err != nil || !c.assigned.Covers(t.remaining) || !c.canImport()
		if isAbandoned || pageCount%savedPageCount == 0 {
			if saveErr := c.saveProgress(ctx, t); saveErr != nil {
				return saveErr
			}
		}
		if isAbandoned {
			return err
		}
	}
}

// saveProgress makes the finished keys of t held, and durable unless damage blocks checkpoints.
func (c *reconciler) saveProgress(ctx context.Context, t *transfer) error {
	if t.cursorKey <= t.remaining.Start {
		return nil
	}
	if err := c.holdImportedKeys(ctx, t, t.cursorKey); err != nil {
		return err
	}
	return ignoreBlockedCheckpoint(c.writeCheckpoint(ctx))
}

func (c *reconciler) importPage(ctx context.Context, t *transfer) (isDone bool, err error) {
	if err := c.waitForImportSpace(ctx, t.remaining); err != nil {
		return false, err
	}
	callContext, cancel := context.WithTimeout(ctx, exportPageTimeout)
	defer cancel()
	response, err := exportMethod.Call(callContext, c.env.Peers.GetPeer(t.source), &shardpb.ExportRequest{
		Range: topology.EncodeRange(t.remaining), Through: t.through, LeaseOwner: c.env.NodeID,
		CursorKey: t.cursorKey, CursorVersion: t.cursorVersion, IsRows: t.isRows,
	})
	if err != nil {
		return false, sourceError{err}
	}
	entries, entriesErr := decodeEntries(response.Entries)
	floors, floorsErr := versionmap.Decode(response.Floors)
	if err := errors.Join(entriesErr, floorsErr, c.waitForTransferBytes(ctx, c.env.NodeID, t.remaining.Start, len(response.Entries)-int(response.UnpacedBytes))); err != nil {
		return false, sourceError{err}
	}
	t.floors = t.floors.Raise(floors)
	// Small writes keep the wait of the next commit for writeLock short.
	for part := range slices.Chunk(entries, maxImportEntryCount) {
		if err := c.writeLock.run(ctx, func() error { return c.storeEntries(t, part) }); errors.Is(err, store.ErrCorrupt) {
			return false, sourceError{c.convertStoreError(err)}
		} else if err != nil {
			return false, err
		}
		t.cursorKey, t.cursorVersion = part[len(part)-1].Key, part[len(part)-1].Version
	}
	c.metrics.importedBytes.Add(float64(len(response.Entries)))
	if t.isRows && response.IsDone {
		// The source may have erased rows because of a commit that the replica has yet to apply.
		if err := c.waitForVersion(ctx, response.AppliedVersion); err != nil {
			return false, sourceError{err}
		}
		err = c.writeLock.run(ctx, func() error {
			if !c.hasImportAfter(t.through) {
				c.retentions.ImportHorizons(t.remaining, response.Horizons)
			}
			return nil
		})
		return err == nil, err
	}
	return response.IsDone, nil
}

// storeEntries needs writeLock.
func (c *reconciler) storeEntries(t *transfer, entries []object.Entry) error {
	if t.isRows && c.hasImportAfter(t.through) {
		return nil
	}
	return exportScope{through: t.through, isRows: t.isRows}.writePage(c.store, entries)
}

// importRows copies the rows of keyRange, whose live keys are complete. The rows that the replica has derived so far
// lack the values that were not yet imported, so those are replaced too.
func (c *reconciler) importRows(ctx context.Context, source topology.NodeID, keyRange keyspace.Range) error {
	var through keyspace.Version
	var parts []keyspace.Range
	err := c.writeLock.run(ctx, func() error {
		if through, parts = c.progress.getApplied(), c.retentions.SplitByRules(keyRange); parts == nil && c.retentions.GetImport().GetIsInProgress() {
			parts = []keyspace.Range{keyRange}
		}
		c.dropRows(keyspace.RangeSet{keyRange})
		return nil
	})
	for _, part := range parts {
		t := &transfer{source: source, remaining: part, through: through, isRows: true}
		for isDone := false; err == nil && !isDone; {
			isDone, err = c.importPage(ctx, t)
		}
	}
	return err
}

// holdImportedKeys makes the remaining keys below end held.
func (c *reconciler) holdImportedKeys(ctx context.Context, t *transfer, end string) error {
	imported := keyspace.NewRangeSet(keyspace.Range{Start: t.remaining.Start, End: strings.Clone(end)})
	if len(imported) == 0 {
		return nil
	}
	if err := c.importRows(ctx, t.source, imported[0]); err != nil {
		return err
	}
	t.remaining.Start = imported[0].End
	return c.writeLock.run(ctx, func() error {
		if err := c.raiseFloors(t.floors.Restrict(imported)); err != nil {
			return err
		}
		c.updateRanges(func(next *rangeState) {
			next.held, next.importSources = next.held.Union(imported), next.importSources.Set(imported[0], t.source)
		})
		if c.retentions.HasRules() {
			c.sweeper.importedRanges, c.sweeper.complete = c.sweeper.importedRanges.Union(imported), nil
		}
		return nil
	})
}
