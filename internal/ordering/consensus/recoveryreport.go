package consensus

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
)

// resumeAdvice names the operator's step for ConfirmLostVoters.
const resumeAdvice = "run `quire cluster resume`, which keeps every commit that a reachable node has"

const maxTermStartCount = 16

// ReplicaState is what one node has reported about its log.
type ReplicaState struct {
	NodeID, Term uint64
	LastPosition LogPosition
	// IsReachable means that the node answered the latest query.
	IsReachable bool
}

// RecoveryReport is what a node knows for an operator's decision to force its recovery.
type RecoveryReport struct {
	IsRecovering bool
	// Replicas are this node and the peers that it has heard from since Open, by ascending node id.
	Replicas []ReplicaState
	// MissingVoters did not answer the latest query.
	MissingVoters []uint64
	// DamagedVoters have answered, but may have acknowledged entries after RetainedPosition.
	DamagedVoters []uint64
	// StoredCommit is what the files of this node show as committed, while its log is damaged. It is otherwise zero.
	StoredCommit LogPosition
	// DormantVoters do not count toward a quorum until a recovery is forced.
	DormantVoters []uint64
	// RetainedPosition is the most recent log among the reachable voters. A forced recovery loses the
	// committed entries after it, which only MissingVoters can hold.
	RetainedPosition LogPosition
	// AheadIDs is that of the latest WitnessReport, while the node is recovering.
	AheadIDs []uint64
	// RevertedIDs has voters of which one provably runs on an old image, while a dormant voter is silent.
	RevertedIDs []uint64
	// IsLastEntryOfOwnTerm means that the node's log is intact, ends in the node's term, and has no uncommitted configuration.
	IsLastEntryOfOwnTerm bool
	// TermStarts has the first stored entry of each of the log's last maxTermStartCount terms, newest first.
	TermStarts []LogPosition
}

// describeWait returns Status.WaitReason.
func (n *Node) describeWait() string {
	r := &n.recovery
	if r.isComplete() || r.isAdmitted && !n.isVoter(n.config.NodeID) {
		return ""
	}
	reason := "the disk may be an old image: waiting for a leader with a quorum, or for answers from all other voters"
	if r.isAdmitted {
		reason = fmt.Sprintf("waiting for a leader to replicate the log through index %d of term %d", r.floor.Index, r.floor.Term)
	}
	missingVoters := n.listMissingVoters(r.answers)
	if mismatch := n.config.Peers.CheckReleases(missingVoters); mismatch != nil && n.leaderID == 0 {
		return mismatch.Error()
	}
	if mapWait := n.describeMapWait(); mapWait != "" && len(subtractIDs(missingVoters, r.loss.evidence.skippedIDs)) == 0 {
		return "the disk may be an old image: " + mapWait
	}
	// The voters of a newer map may have replaced the damaged ones.
	requiredVoters := r.answers.listRequiredVoters()
	isMapNewer := slices.ContainsFunc(missingVoters, func(id uint64) bool { return !slices.Contains(requiredVoters, id) })
	if !r.isAdmitted && r.answers.hasDamagedQuorum() && !isMapNewer {
		return "the files of a majority of the voters are damaged, so commits may be lost. Restore a backup into a new cluster"
	}
	if id := r.answers.findVoterWithLostCommit(); id != 0 && !r.isAdmitted && len(missingVoters) == 0 {
		return fmt.Sprintf("the damaged log of voter %d had commits that no other voter has, so one of those may run on an old image. "+
			"Start it on its current disk, or restore a backup into a new cluster", id)
	}
	if evidence := r.loss.evidence; len(evidence.skippedIDs) > 0 && !r.isAdmitted {
		return fmt.Sprintf("voters %v are %s: %s", evidence.skippedIDs, evidence.basis.describeVoters(), cmp.Or(evidence.describeObstacle(time.Now()), n.describeLossRecovery()))
	}
	if evidence := r.loss.evidence; len(evidence.report.AheadIDs)+len(evidence.revertedIDs) > 0 && !r.isAdmitted {
		return fmt.Sprintf("voters %v have not answered: %s", missingVoters, evidence.describeObstacle(time.Now()))
	}
	if ids := r.answers.listUncountedVoters(n.listForcedDormantVoters(r.answers)...); len(ids) > 0 && !r.isAdmitted && len(missingVoters) == 0 {
		return fmt.Sprintf("the damaged logs of voters %v may have had entries that no other voter has. If a voter runs on an old image, start it on its current disk. "+
			"Otherwise those entries were not committed, so %s", ids, resumeAdvice)
	}
	if n.leaderID != 0 || len(missingVoters) == 0 {
		return reason
	}
	return fmt.Sprintf("%s; voters %v have not answered. Start them. If they will not return, %s", reason, missingVoters, resumeAdvice)
}

// describeLossRecovery returns what a recovery without some voters waits for, if its evidence has no obstacle.
func (n *Node) describeLossRecovery() string {
	r := &n.recovery
	if err := r.loss.resumptionError; err != nil {
		return "the automatic resumption failed: " + errcode.From(err).Message
	}
	if r.loss.needsResumption {
		return "waiting for an active voter to resume without them. If this lasts and no voter runs on an old image, " + resumeAdvice
	}
	if ids := n.listUnfencedVoters(r.answers, r.loss.evidence.absentIDs); len(ids) > 0 {
		return fmt.Sprintf("waiting for voters %v to sync term %d. If this lasts, check their disks", ids, r.loss.fenceTerm)
	}
	return "recovering without them"
}

// GetRecoveryReport returns what the node's recovery has learned.
func (n *Node) GetRecoveryReport() RecoveryReport {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	r := &n.recovery
	r.answers[n.config.NodeID] = n.describeState()
	maps.Copy(r.heard, r.answers)
	report := RecoveryReport{IsRecovering: n.describeWait() != "", DormantVoters: n.listDormantVoters(), TermStarts: n.listTermStarts()}
	if report.IsRecovering {
		if report.MissingVoters, report.RevertedIDs = n.listMissingVoters(r.answers), r.loss.evidence.revertedIDs; len(report.RevertedIDs) > 0 {
			report.MissingVoters = append(report.MissingVoters, r.answers.listSilentDormantVoters()...)
		}
		report.DamagedVoters, report.AheadIDs = r.answers.listUncountedVoters(n.listForcedDormantVoters(r.answers)...), r.loss.evidence.report.AheadIDs
	}
	if len(r.repairPeers) > 0 && !r.isAdmitted {
		report.StoredCommit = LogPosition{n.storedCommit.Term, n.storedCommit.Index}
	}
	report.RetainedPosition = r.findRetainedPosition()
	own := r.answers[n.config.NodeID]
	report.IsLastEntryOfOwnTerm = !own.IsDamaged && own.Term == own.LastTerm && len(own.Configurations) == 1
	for _, id := range slices.Sorted(maps.Keys(r.heard)) {
		answer := r.heard[id]
		report.Replicas = append(report.Replicas, ReplicaState{id, answer.Term, getLastPosition(answer), r.answers[id] != nil})
	}
	return report
}

func (n *Node) listTermStarts() (starts []LogPosition) {
	baseIndex := n.log.GetBaseIndex()
	for end := n.log.GetLastIndex() + 1; end > baseIndex && len(starts) < maxTermStartCount; {
		term := n.log.GetTerm(end - 1)
		end = baseIndex + uint64(sort.Search(int(end-baseIndex), func(offset int) bool { return n.log.GetTerm(baseIndex+uint64(offset)) >= term }))
		starts = append(starts, LogPosition{term, end})
	}
	return starts
}

// ForceRecovery makes a node rely on the voters that it can reach, dormant ones included. It is the operator's
// override: if the others hold the only copies of committed entries, those are lost. Call it on every
// voter; a quorum of the configuration must still be running. It does nothing on a node
// that has a leader. It fails if every reachable log is before retained, which the caller has promised to
// keep, or behind the node's state machine, since later entries would contradict that state.
func (n *Node) ForceRecovery(retained LogPosition) (err error) {
	n.runLocked(func() {
		r := &n.recovery
		if n.leaderID != 0 {
			return
		}
		if n.suspendDormancies(retained.Index); r.isComplete() {
			return
		}
		r.answers[n.config.NodeID] = n.describeState()
		term, _ := r.answers.getBounds()
		floor := r.findRetainedPosition()
		if appliedIndex := n.appliedIndex.Load(); appliedIndex > floor.Index || floor.IsBefore(retained) {
			err = errcode.New(errcode.Unavailable, "voter %d reaches no log beyond index %d of term %d, but has applied index %d and must retain index %d of term %d",
				n.config.NodeID, floor.Index, floor.Term, appliedIndex, retained.Index, retained.Term)
			return
		}
		n.heldLog.addRecord(slog.LevelWarn, "forced the recovery", "missing_voters", n.listMissingVoters(r.answers), "last_index", floor.Index)
		n.adoptBounds(term+forcedTermIncrement, floor)
		n.publishStatus()
	})
	return err
}
