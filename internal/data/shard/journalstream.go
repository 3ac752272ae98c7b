package shard

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/changejournal"
	"github.com/palisade-docs/quire/internal/data/shard/shardpb"
)

// journalStream reads the commits of some ranges from the journal of one peer, one page ahead of their use.
type journalStream struct {
	source topology.NodeID
	// ranges is that field of shardpb.JournalRequest.
	ranges keyspace.RangeSet

	// page has the received commits that the caller has not removed.
	page changejournal.Page
	// stateBytes is that field of the first shardpb.JournalResponse.
	stateBytes uint64

	// startRead sends the result for the page after page.Through to results, unless that version has reached the target.
	startRead func(isPrefetch bool)
	results   chan journalResult
}

type journalResult struct {
	page       changejournal.Page
	stateBytes uint64
	err        error
}

// start begins to read the commits in (after, target] in pages of about pageBytes. calls has the goroutines, which end with ctx.
func (s *journalStream) start(ctx context.Context, r *Replica, calls *sync.WaitGroup, after, target keyspace.Version, pageBytes int) {
	s.page.Through, s.results = after, make(chan journalResult, 1)
	encodedRanges := topology.EncodeRangeSet(s.ranges)
	s.startRead = func(isPrefetch bool) {
		if s.page.Through >= target {
			return
		}
		request := &shardpb.JournalRequest{
			Ranges: encodedRanges, After: s.page.Through, MaxBytes: uint64(pageBytes), IsPrefetch: isPrefetch, NeedsStateBytes: s.page.Through == after,
		}
		calls.Go(func() { s.results <- r.callReadJournal(ctx, s.source, request) })
	}
	s.startRead(true)
}

// waitForPage returns once page ends above applied, which is below the target. A commit that is larger than a page is
// read only when it is the next to apply, so that the streams never hold several.
func (s *journalStream) waitForPage(applied keyspace.Version) error {
	for s.page.Through <= applied {
		result := <-s.results
		if result.err != nil {
			return result.err
		}
		s.page, s.stateBytes = result.page, cmp.Or(s.stateBytes, result.stateBytes)
		s.startRead(s.page.Through > applied)
	}
	return nil
}

func (r *Replica) callReadJournal(ctx context.Context, source topology.NodeID, request *shardpb.JournalRequest) journalResult {
	ctx, cancel := context.WithTimeout(ctx, exportPageTimeout)
	defer cancel()
	response, err := readJournalMethod.Call(ctx, r.env.Peers.GetPeer(source), request)
	if err != nil {
		return journalResult{err: err}
	}
	if response.Through <= request.After && !request.IsPrefetch {
		return journalResult{err: errors.New("the source's journal does not advance")}
	}
	r.metrics.replayedBytes.Add(float64(len(response.Commits)))
	commits, err := changejournal.DecodeCommits(response.Commits)
	err = cmp.Or(err, changejournal.ValidateBlock(changejournal.Block{After: request.After, Through: response.Through, Commits: commits}))
	return journalResult{changejournal.Page{Commits: commits, Through: response.Through}, response.StateBytes, err}
}
