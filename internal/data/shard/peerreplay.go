package shard

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/changejournal"
	"github.com/palisade-docs/quire/internal/data/shard/versionmap"
)

// A replica below the feed floor, or far behind the feed, reads its missed commits from the journals of its peers, and applies them like those of
// the feed. It keeps its store and its journal meanwhile. See journal/journal-catch-up.md.
//
// Invariants:
//   - Each tracked key, and keyspace.RetentionRange, has exactly one stream. A version is applied once all have reached it.
//   - A replay ends at a version that a voter has confirmed, so the node has observed its log position.
//   - A replay crosses no version gap, and reads no replica that is known to lack keys.

const (
	// replayPageCount times Options.TransferPageBytes is divided among the pages of the streams. A page has at least
	// 1/replayPageCount of that option.
	replayPageCount = 4
	// reseedCostFactor is the cost of a byte of a reseeding in bytes of a replay. Both run at about the same speed, but
	// a reseeding gives up a copy, and is followed by a checkpoint and a backfill.
	reseedCostFactor = 2
	// maxSourceFailureCount failed reads exclude a peer from the next plan.
	maxSourceFailureCount = 3
	// A replay of a backlog continues until that has shrunk to Options.MaxFeedBacklog divided by finalBacklogDivisor.
	finalBacklogDivisor = 8
)

var (
	errNoJournal       = errors.New("the journals of the peers lack the missed commits")
	errReseedIsSmaller = errors.New("the ranges are smaller than the missed commits")
)

// peerReplayer belongs to followFeed. It uses its reconciler only for probes.
type peerReplayer struct {
	reconciler
	// failureCounts has the failed reads from each peer since the last applied block.
	failureCounts map[topology.NodeID]int
	// replayedVersion is the applied version after the last replayed block.
	replayedVersion keyspace.Version
	// rejectedVersion is the applied version at the last errReseedIsSmaller, and rejectionTime its time.
	rejectedVersion keyspace.Version
	rejectionTime   time.Time
	// backlogFailureTime is when replayBacklog last left a backlog to the feed.
	backlogFailureTime time.Time
}

// replayBacklog returns once the feed should serve the next commits. A voter scans all commits for each replica that is behind, and a
// peer's journal has only their common ranges. It returns only the error of a local write, and never causes a reseeding.
func (p *peerReplayer) replayBacklog(ctx context.Context) error {
	for limit := p.options.MaxFeedBacklog; ; limit = p.options.MaxFeedBacklog / finalBacklogDivisor {
		state := p.env.View.GetState()
		if state.Watermarks.Version <= p.progress.getApplied()+limit || state.Map.FindNode(p.env.NodeID).GetIsVoter() ||
			len(p.ranges.Load().tracked) == 0 || time.Since(p.backlogFailureTime) < stallWarningDelay {
			return nil
		}
		// A peer that lags as much, as all do in an overload, would be slower than the feed.
		target := min(state.Watermarks.Version, p.env.View.Observed.GetPosition().Version)
		err := p.replayJournals(ctx, target, target-min(target, limit/2))
		_, isSourceError := errors.AsType[sourceError](err)
		if isSourceError || errors.Is(err, errNoJournal) || errors.Is(err, errReseedIsSmaller) {
			p.backlogFailureTime, p.rejectedVersion = time.Now(), 0
		} else if err != nil {
			return err
		}
	}
}

// catchUp replays commits from peers, or else lets the reconciler reseed the replica. Its result is like that of pollAndApply.
func (p *peerReplayer) catchUp(ctx context.Context, truncation truncationError) error {
	p.isStalled.Store(true)
	feedVersion := errcode.From(truncation.error).OldestVersion
	err := p.replayJournals(ctx, feedVersion, 0)
	if err == nil {
		// Only a page of the feed ends the stall.
		return errPollSuperseded
	}
	needsReseeding := errors.Is(err, errNoJournal) || errors.Is(err, errReseedIsSmaller)
	// The first value is kept, so that the peers can reach it even if it is the newest version.
	if needsReseeding && p.feedFloor.Load() <= p.progress.getApplied() {
		p.feedFloor.Store(feedVersion)
	}
	// A full disk may need a reset too.
	p.reconcileSignal.Send()
	if needsReseeding {
		return sourceError{fmt.Errorf("%w, and %w", truncation.error, err)}
	}
	return err
}

// replayJournals applies the commits through feedVersion at most, from peers that have applied minSourceVersion.
func (p *peerReplayer) replayJournals(ctx context.Context, feedVersion, minSourceVersion keyspace.Version) error {
	state := p.env.View.GetState()
	p.clusterMap = state.Map
	block := changejournal.Block{Ranges: p.ranges.Load().tracked, After: p.progress.getApplied()}
	// Only the watermarks prove that no version gap lies below the target.
	target := min(feedVersion, state.Watermarks.Version)
	switch {
	case topology.GetClusterVersion(state.Map.ClusterMap) < release.ClusterVersion7 || block.After == keyspace.InitialVersion ||
		block.After < max(state.Watermarks.LastGapEnd, state.Watermarks.JournalFloor) || p.needsResetForSpace():
		return errNoJournal
	case block.After == p.rejectedVersion && time.Since(p.rejectionTime) < stallWarningDelay:
		return errReseedIsSmaller
	case target <= block.After:
		return sourceError{fmt.Errorf("the watermarks have version %d, and the feed has %d", state.Watermarks.Version, feedVersion)}
	}
	streams, err := p.planStreams(ctx, block, max(minSourceVersion, block.After+1))
	if err != nil {
		return err
	}
	if block.After != p.replayedVersion {
		p.env.Logger.Info("shard replica catches up from the journals of other replicas", "applied_version", block.After, "target_version", target)
	}
	return p.applyStreams(ctx, streams, block, target)
}

// planStreams assigns the keys of block to peers that have all their commits after block.After. It returns errNoJournal
// only if current peers hold the other keys, since a silent peer may have their journal.
func (p *peerReplayer) planStreams(ctx context.Context, block changejournal.Block, minSourceVersion keyspace.Version) (streams []*journalStream, err error) {
	var retentionStream *journalStream
	var copies keyspace.RangeSet
	replayable := p.probeRanges(ctx, block.Ranges, true, func(answer *probe) keyspace.RangeSet {
		if answer.DurableVersion >= p.getKnownFeedFloor() {
			copies = copies.Union(answer.held)
		}
		starts, err := versionmap.Decode(answer.JournalStarts)
		if err != nil || answer.AppliedVersion < minSourceVersion || p.failureCounts[answer.peerID] >= maxSourceFailureCount {
			return nil
		}
		if retentionStream == nil && answer.RetentionsStart <= block.After {
			retentionStream = &journalStream{source: answer.peerID}
		}
		ranges := answer.held.Intersect(answer.asked).Intersect(starts.GetRangesBelow(block.After + 1))
		keys := ranges.Subtract(keyspace.RangeSet{keyspace.RetentionRange})
		if index := slices.IndexFunc(streams, func(stream *journalStream) bool { return stream.source == answer.peerID }); index >= 0 {
			streams[index].ranges = streams[index].ranges.Union(keys)
		} else if len(keys) > 0 {
			streams = append(streams, &journalStream{source: answer.peerID, ranges: keys})
		}
		return ranges
	})
	if replayable.CoversSet(block.Ranges) && retentionStream != nil {
		return append(streams, retentionStream), nil
	}
	if clear(p.failureCounts); copies.CoversSet(p.ranges.Load().held) {
		return nil, errNoJournal
	}
	return nil, sourceError{errors.Join(errors.New("no replica that has the missed commits answers"), p.lastProbeError)}
}

// applyStreams merges streams into blocks that continue the empty block, and applies them through target.
func (p *peerReplayer) applyStreams(ctx context.Context, streams []*journalStream, block changejournal.Block, target keyspace.Version) error {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	roundBytes := replayPageCount * p.options.TransferPageBytes
	for _, stream := range streams {
		stream.start(ctx, p.Replica, &calls, block.After, target, max(roundBytes/len(streams), p.options.TransferPageBytes/replayPageCount))
	}
	state := p.env.View.GetState()
	estimate := replayEstimate{start: block.After, target: target, readFloor: state.GetReadFloor(block.Ranges.GetEnvelope())}
	for ; block.After < target; block.After = block.Through {
		block.Through, estimate.stateBytes = target, 0
		for _, stream := range streams {
			if err := stream.waitForPage(block.After); err != nil {
				p.failureCounts[stream.source]++
				return sourceError{fmt.Errorf("read the journal of node %d: %w", stream.source, err)}
			}
			block.Through, estimate.stateBytes = min(block.Through, stream.page.Through), estimate.stateBytes+stream.stateBytes
		}
		lists := make([][]object.Commit, len(streams))
		for index, stream := range streams {
			lists[index], stream.page.Commits = changejournal.SplitCommits(stream.page.Commits, block.Through)
		}
		block.Commits = mergeCommitLists(lists)
		if err := p.applyBlock(ctx, block); err != nil {
			return err
		}
		p.feedFloor.Store(0)
		p.isStuck.Store(false)
		clear(p.failureCounts)
		p.replayedVersion, estimate.replayedBytes = block.Through, estimate.replayedBytes+changejournal.SumCommitBytes(block.Commits)
		// A replica that is still here after a rejection has found no source to copy from.
		if estimate.replayedBytes >= roundBytes && estimate.start != p.rejectedVersion && estimate.isReseedSmaller(block.Through) {
			p.rejectedVersion, p.rejectionTime = block.Through, time.Now()
			return errReseedIsSmaller
		}
	}
	return nil
}

// replayEstimate extrapolates the size of the commits in (start, target] from those that were replayed.
type replayEstimate struct {
	// A reseeding copies stateBytes, and the values that the commits above readFloor have replaced.
	start, target, readFloor keyspace.Version
	stateBytes               uint64
	replayedBytes            int
}

// isReseedSmaller reports whether a reseeding costs less than the replay of the commits above applied.
func (e replayEstimate) isReseedSmaller(applied keyspace.Version) bool {
	bytesPerVersion := float64(e.replayedBytes) / float64(applied-e.start)
	reseedBytes := float64(e.stateBytes) + bytesPerVersion*float64(e.target-min(e.target, e.readFloor))
	return reseedCostFactor*reseedBytes < bytesPerVersion*float64(e.target-applied)
}
