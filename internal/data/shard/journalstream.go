package shard

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/changejournal"
	"github.com/palisade-docs/quire/internal/data/shard/shardpb"
)

// journalStream reads the commits of some ranges from the journal of one peer, ahead of their use. A read takes longer than the apply of its
// page, so several run at once. Each starts a little before the predicted end of the previous one, and a page is used only if it leaves no gap.
type journalStream struct {
	source topology.NodeID
	// ranges is that field of shardpb.JournalRequest.
	ranges keyspace.RangeSet

	// page has the received commits that the caller has not removed.
	page changejournal.Page
	// stateBytes is that field of the first shardpb.JournalResponse.
	stateBytes uint64

	target       keyspace.Version
	maxReadCount int
	// reads have been started and not used, in ascending order.
	reads     []journalRead
	startRead func(after keyspace.Version, isPrefetch bool) journalRead
}

// journalRead is a call for the page that follows after.
type journalRead struct {
	after  keyspace.Version
	result chan journalResult
}

type journalResult struct {
	page       changejournal.Page
	stateBytes uint64
	err        error
}

// start begins to read the commits in (after, target] in pages of about pageBytes, with up to maxReadCount calls.
// calls has the goroutines, which end with ctx.
func (s *journalStream) start(ctx context.Context, r *Replica, calls *sync.WaitGroup, after, target keyspace.Version, pageBytes, maxReadCount int) {
	s.page.Through, s.target, s.maxReadCount = after, target, maxReadCount
	encodedRanges := topology.EncodeRangeSet(s.ranges)
	s.startRead = func(readAfter keyspace.Version, isPrefetch bool) journalRead {
		read := journalRead{readAfter, make(chan journalResult, 1)}
		request := &shardpb.JournalRequest{
			Ranges: encodedRanges, After: readAfter, MaxBytes: uint64(pageBytes), IsPrefetch: isPrefetch, NeedsStateBytes: readAfter == after,
		}
		calls.Go(func() { read.result <- r.callReadJournal(ctx, s.source, request) })
		return read
	}
	s.reads = []journalRead{s.startRead(after, true)}
}

// waitForPage returns once page ends above applied, which is below the target. A commit that is larger than a page is
// read only when it is the next to apply, so that the streams never hold several.
func (s *journalStream) waitForPage(applied keyspace.Version) error {
	for isNextLarge := false; s.page.Through <= applied; {
		if isNextLarge || len(s.reads) == 0 || s.reads[0].after > s.page.Through {
			s.reads = slices.Insert(s.reads, 0, s.startRead(s.page.Through, !isNextLarge))
		}
		read := s.reads[0]
		result := <-read.result
		if s.reads = s.reads[1:]; result.err != nil {
			return result.err
		}
		isNextLarge = read.after == s.page.Through && result.page.Through == s.page.Through
		if s.stateBytes = cmp.Or(s.stateBytes, result.stateBytes); result.page.Through > s.page.Through {
			_, result.page.Commits = changejournal.SplitCommits(result.page.Commits, s.page.Through)
			s.page = result.page
			s.prefetchPages(result.page.Through - read.after)
		}
	}
	return nil
}

// prefetchPages assumes that the next pages cover versionCount versions each, or up to an eighth fewer.
func (s *journalStream) prefetchPages(versionCount uint64) {
	for len(s.reads) < s.maxReadCount {
		after := s.page.Through
		if len(s.reads) > 0 {
			after = max(after, s.reads[len(s.reads)-1].after+versionCount-versionCount/8)
		}
		if after >= s.target {
			return
		}
		s.reads = append(s.reads, s.startRead(after, true))
	}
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
