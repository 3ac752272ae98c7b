package shard

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/shard/shardpb"
	"github.com/palisade-docs/quire/internal/data/shard/store"
	"github.com/palisade-docs/quire/internal/data/shard/versionmap"
)

const (
	probeTimeout      = 2 * time.Second
	exportPageTimeout = 20 * time.Second
	// savedPageCount is the number of imported pages after which the finished keys become held, so
	// that a restart resumes from there.
	savedPageCount = 64
	// maxImportEntryCount bounds the entries of one write to the store.
	maxImportEntryCount = 512
)

// shardPart is the part of a range that lies in one shard.
type shardPart struct {
	keyRange keyspace.Range
	// peers are the nodes to which the shard is assigned.
	peers []topology.NodeID
}

// splitByShard divides ranges at the shard boundaries.
func (c *reconciler) splitByShard(ranges keyspace.RangeSet) []shardPart {
	var parts []shardPart
	for _, keyRange := range ranges {
		for !keyRange.IsEmpty() {
			shard, shardRange := c.clusterMap.FindShard(keyRange.Start)
			peers := append(rotateNodes(shard.Replicas, c.env.NodeID+shard.Id), shard.Joining...)
			parts = append(parts, shardPart{keyRange: keyRange.Intersect(shardRange), peers: peers})
			keyRange.Start = shardRange.End
		}
	}
	return parts
}

// listCandidates returns the reachable nodes to ask for part: its peers, and then, if isExhaustive,
// all other members, which may still have it from an earlier map.
func (c *reconciler) listCandidates(part shardPart, isExhaustive bool) []topology.NodeID {
	candidates := slices.Clone(part.peers)
	for _, node := range c.clusterMap.Nodes {
		if isExhaustive && !slices.Contains(part.peers, node.Id) {
			candidates = append(candidates, node.Id)
		}
	}
	return slices.DeleteFunc(candidates, func(id topology.NodeID) bool { return id == c.env.NodeID || !c.env.Peers.IsHealthy(id) })
}

func (c *reconciler) probePeer(ctx context.Context, id topology.NodeID, keyRange keyspace.Range, leaseOwner topology.NodeID) (*shardpb.ProbeResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return probeMethod.Call(ctx, c.env.Peers.GetPeer(id), &shardpb.ProbeRequest{
		Range: topology.EncodeRange(keyRange), LeaseOwner: leaseOwner, NeedsRetentions: leaseOwner != 0 && len(c.ranges.Load().tracked) == 0,
	})
}

// findCopies returns the parts of ranges that selectRanges accepts in the response of an undamaged peer.
func (c *reconciler) findCopies(ctx context.Context, ranges keyspace.RangeSet, isExhaustive bool, selectRanges func(*shardpb.ProbeResponse) keyspace.RangeSet) keyspace.RangeSet {
	return c.probeRanges(ctx, ranges, isExhaustive, func(response *shardpb.ProbeResponse) keyspace.RangeSet {
		// Such a peer may reset its store, also where that is intact.
		if response.IsDamaged {
			return nil
		}
		return selectRanges(response)
	})
}

// probeRanges is findCopies for the responses of all peers.
func (c *reconciler) probeRanges(ctx context.Context, ranges keyspace.RangeSet, isExhaustive bool, selectRanges func(*shardpb.ProbeResponse) keyspace.RangeSet) keyspace.RangeSet {
	var copies keyspace.RangeSet
	for _, part := range c.splitByShard(ranges) {
		for _, id := range c.listCandidates(part, isExhaustive) {
			if response, err := c.probePeer(ctx, id, part.keyRange, 0); err == nil {
				copies = copies.Union(selectRanges(response))
			}
			if copies.Covers(part.keyRange) {
				break
			}
		}
	}
	return copies
}

// acquireMissingRanges imports the assigned ranges that are not held. Where a source fails, the
// next one continues after the last finished key.
func (c *reconciler) acquireMissingRanges(ctx context.Context) error {
	for _, part := range c.splitByShard(c.getMissingRanges()) {
		for _, id := range c.listCandidates(part, true) {
			missing := c.getMissingRanges().Intersect(keyspace.RangeSet{part.keyRange})
			// The retries of a replica that cannot advance would renew its leases without end.
			isStalled := c.isStalled.Load() && len(c.ranges.Load().tracked) > 0
			if len(missing) == 0 || isStalled || !c.canImport() {
				break
			}
			err := c.importFromPeer(ctx, id, missing[0])
			if failure, isSourceError := errors.AsType[sourceError](err); isSourceError {
				c.env.Logger.Debug("range transfer failed", "source", id, "range", missing[0], "error", failure.error)
			} else if err != nil {
				return err
			}
			if err := ignoreBlockedCheckpoint(c.dropUnheldRanges(ctx)); err != nil {
				return err
			}
		}
	}
	return nil
}

// importFromPeer copies the first part of keyRange that the source holds.
func (c *reconciler) importFromPeer(ctx context.Context, source topology.NodeID, keyRange keyspace.Range) error {
	offer, err := c.probePeer(ctx, source, keyRange, c.env.NodeID)
	if err != nil {
		return sourceError{err}
	}
	if len(offer.HeldRanges) == 0 || offer.AppliedVersion < c.env.View.GetState().Watermarks.FeedFloor {
		return nil
	}
	keyRange = topology.DecodeRange(offer.HeldRanges[0])
	if len(c.ranges.Load().tracked) == 0 {
		if err := c.skipToVersion(ctx, offer.AppliedVersion, offer); err != nil {
			return err
		}
		if c.lacksRetentions {
			return sourceError{fmt.Errorf("the source has the retentions of version %d, expected %d", offer.AppliedVersion, c.progress.getApplied())}
		}
	}
	// The source no longer has the history that a transfer through a version below its floor needs.
	if err := c.waitForVersion(ctx, offer.Floor); err != nil {
		return sourceError{err}
	}
	var through keyspace.Version
	err = c.writeLock.run(ctx, func() error {
		through = c.progress.getApplied()
		c.updateRanges(func(next *rangeState) { next.tracked = next.tracked.Union(keyspace.RangeSet{keyRange}) })
		c.progress.interruptPoll()
		return c.dropData(keyspace.RangeSet{keyRange})
	})
	if err != nil {
		return err
	}
	return c.importPages(ctx, &transfer{source: source, remaining: keyRange, through: through})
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
			if holdErr := c.holdImportedKeys(ctx, t, t.cursorKey); holdErr != nil {
				return holdErr
			}
		}
		if isAbandoned {
			return err
		}
	}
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
	if err := errors.Join(entriesErr, floorsErr, c.waitForTransferBytes(ctx, c.env.NodeID, t.remaining.Start, len(response.Entries))); err != nil {
		return false, sourceError{err}
	}
	t.floors = t.floors.Raise(floors)
	// Small writes keep the wait of the next commit for writeLock short.
	for part := range slices.Chunk(entries, maxImportEntryCount) {
		if err := c.writeLock.run(ctx, func() error { return c.store.Import(t.through, part) }); errors.Is(err, store.ErrCorrupt) {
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
		c.retentions.ImportHorizons(response.Horizons)
	}
	return response.IsDone, nil
}

// importRows copies the rows of keyRange, whose live keys are complete. The rows that the replica has derived so far
// lack the values that were not yet imported, so those are replaced too.
func (c *reconciler) importRows(ctx context.Context, source topology.NodeID, keyRange keyspace.Range) error {
	t, isDone := &transfer{source: source, remaining: keyRange, isRows: true}, false
	err := c.writeLock.run(ctx, func() error {
		t.through, isDone = c.progress.getApplied(), len(c.retentions.ExportHorizons(keyRange)) == 0
		return dropRows(c.store, keyRange)
	})
	for err == nil && !isDone {
		isDone, err = c.importPage(ctx, t)
	}
	return err
}

// holdImportedKeys makes the remaining keys below end held, and durable unless damage blocks checkpoints.
func (c *reconciler) holdImportedKeys(ctx context.Context, t *transfer, end string) error {
	imported := keyspace.NewRangeSet(keyspace.Range{Start: t.remaining.Start, End: strings.Clone(end)})
	if len(imported) == 0 {
		return nil
	}
	if err := c.importRows(ctx, t.source, imported[0]); err != nil {
		return err
	}
	t.remaining.Start = imported[0].End
	err := c.writeLock.run(ctx, func() error {
		if err := c.raiseFloors(t.floors.Restrict(imported)); err != nil {
			return err
		}
		c.updateRanges(func(next *rangeState) { next.held = next.held.Union(imported) })
		if c.retentions.HasRules() {
			c.sweeper.importedRanges = c.sweeper.importedRanges.Union(imported)
		}
		return nil
	})
	if err != nil {
		return err
	}
	c.backfillSignal.Send()
	return ignoreBlockedCheckpoint(c.writeCheckpoint(ctx))
}
