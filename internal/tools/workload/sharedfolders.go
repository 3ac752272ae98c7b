package workload

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/palisade-docs/quire/internal/tools/workload/distribution"
)

// modelCommitLatency is the latency that the model of sharedFolders assumes for every transaction.
const modelCommitLatency = 50 * time.Millisecond

// sharedFolders lets every part of a split run transact on every folder.
//
// No part sees the commits of the others, so none can keep the folder sizes stable from its ledger. Instead all parts
// plan all moves alike, in a model where each commits after modelCommitLatency, and execute them in rotation. A failed
// transaction therefore leaves its two folders six files from the model, until the next run.
//
// Each folder still has one owner, which surveys and audits it. The others send it their changes before the audit.
type sharedFolders struct {
	// planner has the same random sequence in every part.
	planner      *worker
	fileCounts   []int32
	pendingMoves []plannedMove
	moveCount    int
}

type plannedMove struct {
	source, destination int
	commitAt            time.Duration
}

// exchangedChange is the sum of one part's acknowledged changes to a folder that another part owns.
type exchangedChange struct {
	Folder, FileCountDelta                     int
	DigestDelta, CommitCount, ManifestRevision uint64
	ManifestCRC                                uint32
}

// prepareSharing initializes the model from the surveys of all parts. No part writes to a folder before all have surveyed.
func (r *runner) prepareSharing(ctx context.Context) error {
	var ownedCounts []int32
	for _, folder := range r.layout.listOwnedFolders(func(*folderLayout) bool { return true }) {
		ownedCounts = append(ownedCounts, int32(r.ledger.getFileCount(folder)))
	}
	countsByPart, err := exchangeMessages(ctx, r, "survey", func(int) []int32 { return ownedCounts })
	if err != nil {
		return err
	}
	s := &sharedFolders{planner: &worker{runner: r, random: distribution.NewRandom(r.options.Seed, labelSharedMoves)}, fileCounts: make([]int32, len(r.layout.folders))}
	r.activeFolders = nil
	for index, folder := range r.layout.folders {
		counts := &countsByPart[folder.partIndex]
		if len(*counts) == 0 {
			return fmt.Errorf("the survey of part %d lacks folder %q", folder.partIndex+1, folder.prefix)
		}
		s.fileCounts[index], *counts = (*counts)[0], (*counts)[1:]
		if folder.isActive {
			r.activeFolders = append(r.activeFolders, index)
		}
	}
	r.sharing, r.getFileCount = s, func(folder int) int { return int(s.fileCounts[folder]) }
	r.balancer = newBalancer(r.layout, r.activeFolders, r.getFileCount)
	r.operations[0].execute = runPlannedTransaction
	return nil
}

// planMove replaces the drawn folder of next by a source and a destination, and reports whether this part executes it.
func (s *sharedFolders) planMove(next *arrival) bool {
	w := s.planner
	for ; len(s.pendingMoves) > 0 && s.pendingMoves[0].commitAt <= next.scheduledAt; s.pendingMoves = s.pendingMoves[1:] {
		move := s.pendingMoves[0]
		isCommitted := s.fileCounts[move.source] >= movesPerTransaction
		if isCommitted {
			s.fileCounts[move.source] -= movesPerTransaction
			s.fileCounts[move.destination] += movesPerTransaction
		}
		w.balancer.finishMove(move.source, move.destination, isCommitted)
	}
	source, destination := w.chooseFolders(next.target)
	s.pendingMoves = append(s.pendingMoves, plannedMove{source: source, destination: destination, commitAt: next.scheduledAt + modelCommitLatency})
	next.target = source*len(s.fileCounts) + destination
	s.moveCount++
	return s.moveCount%w.options.Part.Count == w.options.Part.Index
}

// runPlannedTransaction is the standard folder transaction on a target of planMove.
func runPlannedTransaction(ctx context.Context, w *worker, target int) result {
	move := w.beginMove(target/len(w.layout.folders), target%len(w.layout.folders), movesPerTransaction)
	version, err := move.commit(ctx)
	w.ledger.settleOutcome(version, err, move.settle)
	return move.buildResult(err)
}

// exchangeChanges adds the other parts' commits to the ledger of the owned folders. Every outcome of this part must be
// settled. It returns once those of all parts are.
func (r *runner) exchangeChanges(ctx context.Context) error {
	changesByPart, err := exchangeMessages(ctx, r, "changes", func(partIndex int) (changes []exchangedChange) {
		for index, folder := range r.layout.folders {
			if record := r.ledger.folders[index]; !folder.isOwned && int(folder.partIndex) == partIndex && record.expected != (folderSummary{}) {
				changes = append(changes, exchangedChange{
					Folder: index, FileCountDelta: record.expected.fileCount, DigestDelta: record.expected.digest,
					CommitCount: record.expected.revision, ManifestRevision: record.manifestRevision, ManifestCRC: record.expected.manifestCRC,
				})
			}
		}
		return changes
	})
	for _, changes := range changesByPart {
		for _, change := range changes {
			if change.Folder < 0 || change.Folder >= len(r.layout.folders) || !r.layout.folders[change.Folder].isOwned {
				return errors.Join(err, fmt.Errorf("received a change of folder %d, which part %s does not own", change.Folder, r.options.Part))
			}
			r.ledger.folders[change.Folder].addChange(folderChange{
				fileCountDelta: change.FileCountDelta, digestDelta: change.DigestDelta, revision: change.ManifestRevision, manifestCRC: change.ManifestCRC,
			}, change.CommitCount)
		}
	}
	return err
}
