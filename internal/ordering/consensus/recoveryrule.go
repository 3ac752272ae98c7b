package consensus

import (
	"slices"

	"github.com/palisade-docs/quire/internal/ordering/consensus/consensuspb"
)

// The voter recovery rule. After a start, the disk may be an old image that lacks votes and entries
// that the node has acknowledged. So the node ignores every Raft message, and acknowledges neither
// appends nor heartbeats, until it has one of these, requested after the start:
//
//   - The answer of a leader that a quorum has confirmed since the request arrived. Answers from a
//     quorum of followers do not suffice: the leader may still count a forgotten acknowledgement.
//   - Two answers from every other voter, with no restart between them, so that all answers held at
//     one instant. Recovering nodes answer too, so a cluster returns from a power loss by itself.
//     Dormant voters are exempt, unless a forced recovery may have counted them (dormancy.go).
//   - The confirmation of its session by voters that form a quorum with it (session.go).
//
// An old image also has an old configuration. So the second case needs the newest cluster map that the
// node can find (Config.DescribeMapWait), and an answer from the voters of that map too.
//
// The answer of a voter whose log is damaged is worthless, unless another log reaches the last entry that it may have
// acknowledged, its repair bound. lostvoters.go says when the second case may do without such a voter, or without a silent one.
//
// The node is then admitted. It adopts the highest term heard and votes only in later ones. It votes
// only for a log at or above the floor, the most recent position heard, and campaigns only once its
// own log is there. holdVote is the candidate's part of the rule.
//
// The rule is safe while at most a minority of the voters lacks acknowledged state at one time.
// journal/voter-recovery.md has the counterexample for each part.

// LogPosition identifies the last entry of a log.
type LogPosition struct{ Term, Index uint64 }

// IsBefore reports whether a log that ends at p is less recent than one that ends at other.
func (p LogPosition) IsBefore(other LogPosition) bool {
	return p.Term < other.Term || p.Term == other.Term && p.Index < other.Index
}

// answerSet holds query responses by node id.
type answerSet map[uint64]*consensuspb.QueryResponse

func getLastPosition(answer *consensuspb.QueryResponse) LogPosition {
	return LogPosition{answer.GetLastTerm(), answer.GetLastIndex()}
}

// findCommittedConfiguration returns the newest configuration that any answer knows as committed.
func (answers answerSet) findCommittedConfiguration() *consensuspb.Configuration {
	var newest *consensuspb.Configuration
	for _, answer := range answers {
		if committed := answer.Configurations[0]; committed.Index > newest.GetIndex() {
			newest = committed
		}
	}
	return newest
}

// listActiveVoters returns the voters of configuration that are not dormant.
func listActiveVoters(configuration *consensuspb.Configuration) []uint64 {
	return subtractIDs(configuration.GetVoters(), configuration.GetDormantVoters())
}

func subtractIDs(ids, excludedIDs []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool { return slices.Contains(excludedIDs, id) })
}

// listPossibleConfigurations returns the newest committed configuration and every later one.
func (answers answerSet) listPossibleConfigurations() []*consensuspb.Configuration {
	configurations := []*consensuspb.Configuration{answers.findCommittedConfiguration()}
	for _, answer := range answers {
		for _, configuration := range answer.Configurations {
			if configuration.Index > configurations[0].GetIndex() {
				configurations = append(configurations, configuration)
			}
		}
	}
	return configurations
}

// listRequiredVoters returns the voters of listPossibleConfigurations, except the dormant ones.
func (answers answerSet) listRequiredVoters() (ids []uint64) {
	for _, configuration := range answers.listPossibleConfigurations() {
		ids = append(ids, listActiveVoters(configuration)...)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// listVotersWithLostEntries returns the damaged voters among ids whose repair bound is unknown or beyond the floor.
func (answers answerSet) listVotersWithLostEntries(ids []uint64) []uint64 {
	_, floor := answers.getBounds()
	return slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool {
		bound := answers[id].GetRepairBound()
		return !answers[id].GetIsDamaged() || bound != nil && !floor.IsBefore(LogPosition{bound.Term, bound.Index})
	})
}

// listUncountedVoters returns the required voters whose lost entries make their answers worthless. If only a minority
// of the voters is recovering or damaged, those are no worse than old images, and the result is nil. forcedDormantIDs are required too.
func (answers answerSet) listUncountedVoters(forcedDormantIDs ...uint64) []uint64 {
	required := answers.listRequiredVoters()
	ids := slices.DeleteFunc(append(required, subtractIDs(forcedDormantIDs, required)...), func(id uint64) bool {
		return answers[id] != nil && !answers[id].IsRecovering && !answers[id].IsDamaged
	})
	if 2*len(ids) < len(answers.findCommittedConfiguration().GetVoters()) {
		return nil
	}
	return answers.listVotersWithLostEntries(ids)
}

// hasDamagedQuorum reports whether the voters with lost entries could have committed one by themselves.
func (answers answerSet) hasDamagedQuorum() bool {
	voters := answers.findCommittedConfiguration().GetVoters()
	return len(voters) > 1 && 2*len(answers.listVotersWithLostEntries(voters)) > len(voters)
}

// findVoterWithLostCommit returns a damaged voter whose files prove a commit beyond the floor, or 0.
func (answers answerSet) findVoterWithLostCommit() uint64 {
	_, floor := answers.getBounds()
	for _, id := range answers.findCommittedConfiguration().GetVoters() {
		if commit := answers[id].GetStoredCommit(); answers[id].GetIsDamaged() && (commit.GetIndex() > floor.Index || commit.GetTerm() > floor.Term) {
			return id
		}
	}
	return 0
}

// findConfirmedLeader returns the answer of a confirmed leader, or nil.
func (answers answerSet) findConfirmedLeader() *consensuspb.QueryResponse {
	for _, answer := range answers {
		if answer.IsConfirmedLeader {
			return answer
		}
	}
	return nil
}

// isConclusive reports whether answers admit the node ownID, whichever voters are missing.
func (answers answerSet) isConclusive(ownID uint64) bool {
	return answers.findConfirmedLeader() != nil || answers.isSessionConfirmed(ownID)
}

// isStableSince reports whether every required voter but lostIDs answered both now and in previous, which was
// complete before these answers were requested, without a restart in between.
func (answers answerSet) isStableSince(previous answerSet, lostIDs []uint64) bool {
	return !slices.ContainsFunc(subtractIDs(answers.listRequiredVoters(), lostIDs), func(id uint64) bool {
		return answers[id] == nil || answers[id].Incarnation != previous[id].GetIncarnation()
	})
}

// getBounds returns the term to adopt and the floor. Only committed, active voters raise the floor: another
// node cannot campaign, so nobody might ever reach its position.
func (answers answerSet) getBounds() (term uint64, floor LogPosition) {
	if leader := answers.findConfirmedLeader(); leader != nil {
		return leader.Term, getLastPosition(leader)
	}
	for _, answer := range answers {
		term = max(term, answer.Term)
	}
	return term, answers.findNewestPosition(listActiveVoters(answers.findCommittedConfiguration()))
}

// findNewestPosition returns the end of the most recent log of the nodes ids.
func (answers answerSet) findNewestPosition(ids []uint64) (newest LogPosition) {
	for _, id := range ids {
		if position := getLastPosition(answers[id]); newest.IsBefore(position) {
			newest = position
		}
	}
	return newest
}
