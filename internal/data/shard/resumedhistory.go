package shard

import (
	"errors"
	"slices"
	"syscall"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/changejournal"
	"github.com/palisade-docs/quire/internal/data/shard/shardpb"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

// ResumedHistory is an earlier history that only resumptions separate from the current one.
type ResumedHistory struct {
	// HistoryID is that of durable.Quarantine.
	HistoryID uint64
	// LastProvenVersion is the newest version that both histories are known to share.
	LastProvenVersion keyspace.Version
}

// isQuarantineRetained reports whether the current history has every commit that a start would recover from
// quarantine, whose checkpoint is original, and from the journal. A resumption beside old disk images may have dropped some.
func (r *Replica) isQuarantineRetained(quarantine durable.Quarantine, original *shardpb.Checkpoint) (bool, error) {
	index := slices.IndexFunc(r.options.ResumedHistories, func(history ResumedHistory) bool { return history.HistoryID == quarantine.HistoryID })
	if index < 0 {
		return true, nil
	}
	held, recoveredVersion := topology.DecodeRangeSet(original.HeldRanges), original.AppliedVersion
	journal, err := changejournal.Open(r.getJournalConfig(), recoveredVersion, func(block changejournal.Block) error {
		if canReplayBlock(block, held, recoveredVersion) {
			recoveredVersion = block.Through
		}
		return nil
	})
	if err != nil {
		return false, err
	}
	// The replay might read the blocks that a read error has hidden here.
	hasReadError := errors.Is(journal.GetSegmentDamage(), syscall.EIO)
	if err := journal.Close(); err != nil {
		return false, err
	}
	provenVersion := r.options.ResumedHistories[index].LastProvenVersion
	if hasReadError || recoveredVersion > provenVersion {
		r.env.Logger.Error("the quarantined shard store is not restored, since it may have commits that a resumption dropped", "kept_in", quarantine.GetPath(),
			"recovered_version", recoveredVersion, "proven_version", provenVersion, "has_journal_read_error", hasReadError)
		return false, nil
	}
	return true, nil
}
