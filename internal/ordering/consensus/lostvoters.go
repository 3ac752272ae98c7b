package consensus

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/ordering/consensus/consensuspb"
)

// A recovery may proceed without a minority of lost voters. Each commit is then on another voter, unless that one is an old
// image, so a lost voter counts toward the minority that may lack acknowledged state. A voter is lost if its disk is known to
// be gone, or if the operator says so. Silence never suffices: a silent voter may be intact, beside a minority of old images.
//
// The process of a lost voter may still lead, and count an acknowledgement that this node has forgotten. So every other
// voter must first have synced a term above all that were heard: the fence.
//
// Beyond a minority of faulty disks, only the other nodes can expose a missing commit. They are the witnesses.
// journal/lost-voters.md has the model's results.

// witnessGracePeriod is how long a recovery waits for the silent nodes before it relies on the other witnesses.
const witnessGracePeriod = 3 * time.Second

// Witnesses gives a recovery what the cluster's nodes know outside the Raft logs.
type Witnesses interface {
	// IsDiskLost reports whether the disk of the node id is known to be gone.
	IsDiskLost(ctx context.Context, id uint64) bool
	// CompareWithLog compares a log that ends at last with all that the nodes have reported since recoveryStart.
	CompareWithLog(ctx context.Context, recoveryStart time.Time, last LogPosition) WitnessReport
}

// WitnessReport is the result of Witnesses.CompareWithLog.
type WitnessReport struct {
	// AnsweredIDs have reported their state. Among them, AheadIDs have seen a commit that the log may lack.
	AnsweredIDs, AheadIDs []uint64
	// HasSilentNodes is set if a node has neither answered nor lost its disk.
	HasSilentNodes bool
	// CoversShards is set if a replica of each shard has answered, and CoversShardsWithoutVoters if one that is no voter has.
	CoversShards, CoversShardsWithoutVoters bool
}

// lossRecovery is the part of a recovery that concerns lost voters.
type lossRecovery struct {
	// confirmedIDs are those of ConfirmLostVoters.
	confirmedIDs []uint64
	// fenceTerm is 0, or above every term in the first answers that sufficed without lost voters.
	fenceTerm uint64
	// evidence is that of the latest round.
	evidence lossEvidence
}

// lossEvidence is what one round has learned about the voters whose answers are missing or worthless.
type lossEvidence struct {
	// lostIDs are all of those voters, or nil unless they are a minority and each is lost.
	lostIDs     []uint64
	isConfirmed bool
	// spareCount is the number of old images among the other voters that can hide no commit.
	spareCount int
	// report compares floor with the witnesses, which were first asked at surveyStart.
	floor       LogPosition
	report      WitnessReport
	surveyStart time.Time
}

// describeObstacle returns why the recovery must not proceed without e.lostIDs at now, or "".
func (e lossEvidence) describeObstacle(now time.Time) string {
	switch {
	case len(e.report.AheadIDs) > 0:
		return fmt.Sprintf("nodes %v have seen commits that no remaining voter has. Start the voters on their current disks, or restore a backup into a new cluster", e.report.AheadIDs)
	case len(e.report.AnsweredIDs) == 0 || !e.isConfirmed && e.report.HasSilentNodes && now.Sub(e.surveyStart) < witnessGracePeriod:
		return "waiting for the other nodes to report the commits that they have seen"
	case !e.isConfirmed && !e.report.CoversShardsWithoutVoters && (e.spareCount == 0 || !e.report.CoversShards):
		return "too few other nodes answer to expose an old disk image. Start any that are stopped. Otherwise, if no voter runs on an old image, " + resumeAdvice
	}
	return ""
}

// countSpareVoters returns how many voters besides lostIDs may lack acknowledged state in each configuration that may be
// in effect, and in mapVoters. It is negative if lostIDs are no minority.
func (answers answerSet) countSpareVoters(lostIDs, mapVoters []uint64) int {
	spareCount := len(mapVoters)
	for _, configuration := range append(answers.listPossibleConfigurations(), &consensuspb.Configuration{Voters: mapVoters}) {
		if lostCount := len(configuration.Voters) - len(subtractIDs(configuration.Voters, lostIDs)); lostCount > 0 {
			spareCount = min(spareCount, (len(configuration.Voters)-1)/2-lostCount)
		}
	}
	return spareCount
}

// ConfirmLostVoters makes a node without a leader recover without the voters ids, which are silent or damaged. It is the
// operator's statement that the other voters run on no old images. The fence and the witnesses still apply, so it drops no
// commit that an answering node has seen. No dormancy through dormancyEndIndex applies afterward. Call it on every voter.
func (n *Node) ConfirmLostVoters(ids []uint64, dormancyEndIndex uint64) {
	n.runLocked(func() {
		if n.leaderID == 0 {
			n.recovery.loss.confirmedIDs, n.forcedIndex = slices.Clone(ids), max(n.forcedIndex, dormancyEndIndex)
		}
	})
}

// collectLossEvidence asks the witnesses if answers lack only lost voters. It does not require the mutex.
func (n *Node) collectLossEvidence(ctx context.Context, recoveryStart time.Time, loss lossRecovery, answers answerSet) lossEvidence {
	absentIDs, witnesses := n.listAbsentVoters(answers), n.config.Witnesses
	evidence := lossEvidence{spareCount: answers.countSpareVoters(absentIDs, n.config.View.GetState().Map.GetVoterIDs())}
	if len(absentIDs) == 0 || evidence.spareCount < 0 || witnesses == nil || answers.findConfirmedLeader() != nil {
		return evidence
	}
	probeContext, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	evidence.isConfirmed = len(subtractIDs(absentIDs, loss.confirmedIDs)) == 0
	for _, id := range absentIDs {
		if answers[id].GetAwaitsPatches() || !evidence.isConfirmed && (answers[id] != nil || !witnesses.IsDiskLost(probeContext, id)) {
			return evidence
		}
	}
	_, evidence.floor = answers.getBounds()
	evidence.lostIDs, evidence.report = absentIDs, witnesses.CompareWithLog(ctx, recoveryStart, evidence.floor)
	if evidence.surveyStart = loss.evidence.surveyStart; len(loss.evidence.report.AnsweredIDs) == 0 {
		evidence.surveyStart = time.Now()
	}
	return evidence
}

// advanceFence takes answers that suffice without lostIDs, and reports whether the evidence and the fence allow that.
func (n *Node) advanceFence(answers answerSet, lostIDs []uint64) bool {
	loss := &n.recovery.loss
	term, floor := answers.getBounds()
	if !slices.Equal(lostIDs, loss.evidence.lostIDs) || floor != loss.evidence.floor || loss.evidence.describeObstacle(time.Now()) != "" {
		return false
	}
	if loss.fenceTerm == 0 {
		loss.fenceTerm = term + 1
		n.config.Logger.Warn("recovering without lost voters", "lost_voters", lostIDs, "last_index", floor.Index, "is_confirmed", loss.evidence.isConfirmed)
	}
	return !slices.ContainsFunc(subtractIDs(answers.listRequiredVoters(), lostIDs), func(id uint64) bool {
		return id != n.config.NodeID && answers[id].SyncedTerm < loss.fenceTerm
	})
}
