package shard

import (
	"context"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/changejournal"
	"github.com/palisade-docs/quire/internal/data/shard/shardpb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

var readJournalMethod = transport.NewMethod[shardpb.JournalRequest, shardpb.JournalResponse]("shard.ReadJournal", transport.LaneBulk)

// checkJournalSource returns Unavailable if the replica is known to have missed commits, which its journal then lacks too.
func (r *Replica) checkJournalSource() error {
	if len(r.GetDifferenceRecord().LackingRanges) > 0 || r.isMissingKeys.Load() {
		return errcode.New(errcode.Unavailable, "node %d lacks keys that another replica has, and supplies no journal", r.env.NodeID)
	}
	return nil
}

// handleReadJournal serves a peerReplayer at the rate of a repair.
func (r *Replica) handleReadJournal(ctx context.Context, request *shardpb.JournalRequest) (*shardpb.JournalResponse, error) {
	if err := r.waitForVersion(ctx, request.After+1); err != nil {
		return nil, err
	}
	ranges, maxBytes := topology.DecodeRangeSet(request.Ranges), int(min(request.MaxBytes, maxResponseBytes))
	var page changejournal.Page
	var err error
	if len(ranges) == 0 {
		page, err = r.journal.ReadRetentions(request.After, maxBytes)
	} else {
		page, err = r.readJournals(ctx, ranges, request.After, maxBytes)
	}
	if err != nil {
		return nil, err
	}
	if err := r.checkJournalSource(); err != nil {
		return nil, err
	}
	if last := len(page.Commits) - 1; request.IsPrefetch && last >= 0 && changejournal.GetCommitBytes(page.Commits[last]) > maxBytes {
		page = changejournal.Page{Commits: page.Commits[:last], Through: page.Commits[last].Version - 1}
	}
	response := &shardpb.JournalResponse{Commits: changejournal.AppendCommits(nil, page.Commits), Through: page.Through}
	if request.NeedsStateBytes {
		for _, keyRange := range ranges {
			byteCount, _ := r.EstimateRange(keyRange)
			response.StateBytes += byteCount
		}
	}
	pacedBytes := len(response.Commits) - r.takeRepairCredit(len(response.Commits))
	return response, r.env.Background.Repair.WaitForBytes(ctx, pacedBytes/reseedRateFactor)
}
