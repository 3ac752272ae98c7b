package consensus

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/ordering/consensus/consensuspb"
)

// A recovery may proceed without a minority of lost voters. Each commit is then on another voter, unless that one is an old
// image, so a lost voter counts toward the minority that may lack acknowledged state. A voter is lost if its log is known to
// be gone or damaged and one more old image could hide no commit, or if the operator says so. Silence never suffices: a silent voter may be intact,
// beside a minority of old images.
//
// Further old images would lose commits unnoticed. So no node is admitted without a lost voter before a resumption has made
// the next leader skip their versions, and has separated the nodes that may have seen them: see Witnesses.ResumeWithout.
//
// The process of a lost voter may still lead, and count an acknowledgement that this node has forgotten. So every other
// voter must first have synced a term above all that were heard: the fence.
//
// A voter that is dormant, or that a forced recovery has excluded, has acknowledged nothing that the others lack, and needs no resumption.
// But the files that show this may be old images. So each recovery without any voter is compared with the other nodes, the witnesses.
// journal/lost-voters.md has the model's results.

const (
	// witnessGracePeriod is how long a recovery without a resumption waits for the silent nodes before it relies on the other witnesses.
	witnessGracePeriod = 3 * time.Second
	// resumptionTimeout bounds one attempt, and separates those of different voters.
	resumptionTimeout = 12 * time.Second
)

// Witnesses gives a recovery what the cluster's nodes know outside the Raft logs.
type Witnesses interface {
	// IsDiskLost reports whether the disk of the node id is known to be gone.
	IsDiskLost(ctx context.Context, id uint64) bool
	// IsExcluded reports whether the node id runs, and has not rejoined after a forced recovery that has taken effect.
	IsExcluded(ctx context.Context, id uint64) bool
	// CompareWithLog compares a log that ends at last with all that the nodes other than skippedIDs have reported since recoveryStart.
	CompareWithLog(ctx context.Context, recoveryStart time.Time, last LogPosition, skippedIDs []uint64) WitnessReport
	// ResumeWithout fences the commits after last, and then calls ConfirmLostVoters on each voter except the sorted lostIDs.
	// The message of its error becomes part of Status.WaitReason, and names the operator's step.
	ResumeWithout(ctx context.Context, lostIDs []uint64, last LogPosition) error
}

// WitnessReport is the result of Witnesses.CompareWithLog.
type WitnessReport struct {
	// AnsweredIDs have reported their state. AheadIDs have seen a commit that the log may lack.
	AnsweredIDs, AheadIDs []uint64
	// HasSilentNodes is set if a node has neither answered nor lost its disk.
	HasSilentNodes bool
	// CoversShards is set if a replica of each shard has answered.
	CoversShards bool
}

// lossRecovery is the part of a recovery that concerns the voters without a usable answer.
type lossRecovery struct {
	// confirmedIDs and fencedPosition are those of ConfirmLostVoters.
	confirmedIDs   []uint64
	fencedPosition LogPosition
	// fenceTerm is 0, or above every term in the first answers that sufficed without lost voters.
	fenceTerm uint64
	// evidence is that of the latest round.
	evidence lossEvidence
	// needsResumption is set if that round lacked nothing else, as has each one since resumableTime.
	needsResumption bool
	resumableTime   time.Time
	// resumptionError is the result of this node's latest attempt since resumableTime. It affects only Status.WaitReason.
	resumptionError error
}

// findBounds is answers.getBounds, except that the floor may be the log of a dormant voter. Such a voter receives no entry, so its log
// is the most recent one only if a leader has counted it after a resumption, and that leader's disk is an old image.
func (answers answerSet) findBounds() (term uint64, floor LogPosition) {
	term, floor = answers.getBounds()
	if answers.findConfirmedLeader() == nil {
		floor = answers.findNewestPosition(answers.findCommittedConfiguration().GetVoters())
	}
	return term, floor
}

// skipBasis is the reason for which a recovery may do without some voters.
type skipBasis int

const (
	// basisNone means that no voter is absent, or that the recovery must wait for one.
	basisNone skipBasis = iota
	// basisInactive means that each of them is dormant or excluded.
	basisInactive
	basisLostDisks
	// basisResumption means that ConfirmLostVoters has named them.
	basisResumption
)

func (b skipBasis) describeVoters() string {
	if b == basisInactive {
		return "dormant or have not rejoined"
	}
	return "lost"
}

// lossEvidence is what one round has learned about the voters whose answers are missing or worthless.
type lossEvidence struct {
	basis skipBasis
	// absentIDs is the result of listAbsentVoters. skippedIDs also has the silent dormant voters. Both are nil with basisNone.
	absentIDs, skippedIDs []uint64
	// spareCount is the number of old images among the other voters that can hide no commit.
	spareCount int
	// revertedIDs is the result of listRevertedPartners with basisInactive, or if only dormant voters are absent.
	revertedIDs []uint64
	// report compares floor with the witnesses, which were first asked at surveyStart.
	floor       LogPosition
	report      WitnessReport
	surveyStart time.Time
}

// describeObstacle returns why the recovery must not proceed without e.skippedIDs at now, or "".
func (e lossEvidence) describeObstacle(now time.Time) string {
	switch {
	case len(e.report.AheadIDs) > 0:
		return fmt.Sprintf("nodes %v have seen commits that no remaining voter has. Start the voters on their current disks, or restore a backup into a new cluster", e.report.AheadIDs)
	case len(e.revertedIDs) > 0:
		return fmt.Sprintf("one of the voters %v lacks committed entries, so it runs on an old disk image, and may have made later commits with a dormant voter. "+
			"Start the voters on their current disks. If those are gone, run `quire cluster recover`", e.revertedIDs)
	case len(e.report.AnsweredIDs) == 0 || e.basis == basisInactive && e.report.HasSilentNodes && now.Sub(e.surveyStart) < witnessGracePeriod:
		return "waiting for the other nodes to report the commits that they have seen"
	case e.basis == basisLostDisks && e.spareCount == 0:
		return "one old disk image among the others could hide commits. If no voter runs on an old image, " + resumeAdvice
	case e.basis == basisLostDisks && !e.report.CoversShards:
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

// ConfirmLostVoters makes a node without a leader recover without the voters ids, which are silent or damaged, if it reaches a log at or
// above fencedPosition. The caller has fenced the commits after that position. The term fence and the witnesses still apply, so it drops no
// commit that an answering node has seen. No dormancy through dormancyEndIndex applies afterward to a voter that took part. Call it on every voter.
func (n *Node) ConfirmLostVoters(ids []uint64, fencedPosition LogPosition, dormancyEndIndex uint64) {
	n.runLocked(func() {
		if loss := &n.recovery.loss; n.leaderID == 0 {
			loss.confirmedIDs, loss.fencedPosition = slices.Clone(ids), fencedPosition
			n.suspendDormancies(max(n.forcedIndex, dormancyEndIndex))
		}
	})
}

// listSilentDormantVoters returns the dormant voters without an answer.
func (answers answerSet) listSilentDormantVoters() []uint64 {
	return slices.DeleteFunc(slices.Clone(answers.findCommittedConfiguration().GetDormantVoters()), func(id uint64) bool { return answers[id] != nil })
}

// listRevertedPartners returns the active voters that lack a committed entry, if that proves enough old images to have formed a quorum
// with the silent dormant voters, after a resumption that left out the others. Those faults exceed the tolerance. Otherwise it returns nil.
func (answers answerSet) listRevertedPartners() (ids []uint64) {
	activeIDs := listActiveVoters(answers.findCommittedConfiguration())
	var commitIndex uint64
	for _, id := range activeIDs {
		commitIndex = max(commitIndex, answers[id].GetCommitIndex())
	}
	for _, id := range activeIDs {
		switch answer := answers[id]; {
		case answer == nil || answer.IsDamaged:
		case answer.LastIndex < commitIndex:
			ids = append(ids, id)
		case !answer.IsRecovering:
			// A voter that a resumption leaves out has been stopped.
			return nil
		}
	}
	if len(activeIDs)-len(ids) > len(answers.listSilentDormantVoters()) {
		return nil
	}
	return ids
}

// collectLossEvidence asks the witnesses if answers lack only voters that the recovery may skip. It does not require the mutex.
func (n *Node) collectLossEvidence(ctx context.Context, recoveryStart time.Time, loss lossRecovery, answers answerSet) lossEvidence {
	absentIDs, witnesses := n.listAbsentVoters(answers), n.config.Witnesses
	skippedIDs := slices.Compact(slices.Sorted(slices.Values(slices.Concat(absentIDs, answers.listSilentDormantVoters()))))
	evidence := lossEvidence{spareCount: answers.countSpareVoters(absentIDs, n.config.View.GetState().Map.GetVoterIDs())}
	if len(skippedIDs) == 0 || evidence.spareCount < 0 || witnesses == nil || answers.isConclusive(n.config.NodeID) {
		return evidence
	}
	_, evidence.floor = answers.findBounds()
	if evidence.basis = n.findSkipBasis(ctx, loss, answers, absentIDs, evidence.floor, evidence.spareCount); evidence.basis != basisNone {
		evidence.absentIDs, evidence.skippedIDs = absentIDs, skippedIDs
	} else if len(subtractIDs(absentIDs, answers.listSilentDormantVoters())) > 0 {
		return evidence
	}
	// While the recovery waits only for listForcedDormantVoters, the operator must learn what forbids another resumption.
	if evidence.basis == basisInactive || evidence.basis == basisNone {
		evidence.revertedIDs = answers.listRevertedPartners()
	}
	silentIDs := slices.DeleteFunc(slices.Clone(skippedIDs), func(id uint64) bool { return answers[id] != nil })
	evidence.report = witnesses.CompareWithLog(ctx, recoveryStart, evidence.floor, silentIDs)
	if evidence.surveyStart = loss.evidence.surveyStart; len(loss.evidence.report.AnsweredIDs) == 0 {
		evidence.surveyStart = time.Now()
	}
	return evidence
}

// findSkipBasis returns why a recovery with floor may do without absentIDs.
func (n *Node) findSkipBasis(ctx context.Context, loss lossRecovery, answers answerSet, absentIDs []uint64, floor LogPosition, spareCount int) skipBasis {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	isNotExcluded := func(id uint64) bool { return answers[id] != nil || !n.config.Witnesses.IsExcluded(ctx, id) }
	mayHaveDisk := func(id uint64) bool {
		if answers[id] != nil {
			// A damaged log is no worse than an empty disk. Without a spare voter, describeWait has better advice for it.
			return spareCount == 0
		}
		return !n.config.Witnesses.IsDiskLost(ctx, id)
	}
	switch {
	case slices.ContainsFunc(absentIDs, func(id uint64) bool { return answers[id].GetAwaitsPatches() }):
		return basisNone
	case len(loss.confirmedIDs) > 0 && len(subtractIDs(absentIDs, loss.confirmedIDs)) == 0 && !floor.IsBefore(loss.fencedPosition):
		return basisResumption
	case !slices.ContainsFunc(absentIDs, isNotExcluded):
		return basisInactive
	case !slices.ContainsFunc(absentIDs, mayHaveDisk):
		return basisLostDisks
	}
	return basisNone
}

// advanceLossRecovery takes answers that suffice without absentIDs and the dormant voters, and reports whether the evidence and the fence allow that.
func (n *Node) advanceLossRecovery(answers answerSet, absentIDs []uint64) bool {
	loss := &n.recovery.loss
	if len(absentIDs) == 0 && (n.config.Witnesses == nil || len(answers.listSilentDormantVoters()) == 0) {
		return true
	}
	term, floor := answers.findBounds()
	evidence := loss.evidence
	if evidence.basis == basisNone || !slices.Equal(absentIDs, evidence.absentIDs) || floor != evidence.floor || evidence.describeObstacle(time.Now()) != "" {
		return false
	}
	if loss.needsResumption = evidence.basis == basisLostDisks; loss.needsResumption || len(absentIDs) == 0 {
		return !loss.needsResumption
	}
	if loss.fenceTerm == 0 {
		loss.fenceTerm = term + 1
		n.heldLog.addRecord(slog.LevelWarn, "recovering without some voters", "absent_voters", absentIDs, "last_index", floor.Index, "is_resumption", evidence.basis == basisResumption)
	}
	return len(n.listUnfencedVoters(answers, absentIDs)) == 0
}

// listUnfencedVoters returns the other required voters outside absentIDs that have not synced fenceTerm.
func (n *Node) listUnfencedVoters(answers answerSet, absentIDs []uint64) []uint64 {
	return slices.DeleteFunc(subtractIDs(answers.listRequiredVoters(), absentIDs), func(id uint64) bool {
		return id == n.config.NodeID || answers[id].GetSyncedTerm() >= n.recovery.loss.fenceTerm
	})
}

// scheduleResumption reports whether this node begins the resumption that the latest round needs. Concurrent ones are safe, but each
// adds a version gap. So the recovering voters take turns by id, and leave the first turn to any quorum that can elect a leader without them.
func (n *Node) scheduleResumption(answers answerSet) bool {
	loss, voters := &n.recovery.loss, answers.listRequiredVoters()
	if !loss.needsResumption || !slices.Contains(voters, n.config.NodeID) {
		loss.resumableTime, loss.resumptionError = time.Time{}, nil
		return false
	}
	if loss.resumableTime.IsZero() {
		loss.resumableTime = time.Now()
	}
	turnCount, recoveredCount := 0, 0
	for _, id := range voters {
		if answer := answers[id]; answer != nil && !answer.IsRecovering {
			recoveredCount++
		} else if answer != nil && id < n.config.NodeID {
			turnCount++
		}
	}
	if 2*recoveredCount > len(answers.findCommittedConfiguration().GetVoters()) {
		turnCount++
	}
	return time.Since(loss.resumableTime) >= time.Duration(turnCount)*resumptionTimeout
}

// resumeWithoutLostVoters makes one attempt. After a failure, a later round repeats it.
func (n *Node) resumeWithoutLostVoters(ctx context.Context, evidence lossEvidence) {
	ctx, cancel := context.WithTimeout(ctx, resumptionTimeout)
	defer cancel()
	err := n.config.Witnesses.ResumeWithout(ctx, evidence.absentIDs, evidence.floor)
	n.runLocked(func() { n.recovery.loss.resumptionError = err })
	if err != nil {
		n.config.Logger.Debug("resuming without the lost voters failed", "lost_voters", evidence.absentIDs, "error", err)
	}
}
