package consensus_test

import (
	"fmt"
	"math/bits"
	"slices"
)

// The model of model_test.go with membership changes, explored exhaustively.
//
// Leaders follow a fixed plan of configurations that differ by one voter. A configuration takes effect on
// a node when the node knows it as committed. An old image is any prefix of the node's log, so it has an
// old configuration too; the empty prefix stands for a lost disk. An admission is one step, because
// model_test.go covers the restarts between its answers. dormancymodel_test.go adds resumptions and damaged logs.

const maxModelEntries = 7

// membershipBounds describes one exploration. A set of nodes has one bit for each.
type membershipBounds struct {
	// plan holds the voters of each configuration.
	plan                 []uint8
	maxTerm, maxRestarts uint8
	// dormant holds the dormant voters of each configuration.
	dormant [maxModelEntries]uint8
	// seeds report their committed configuration before a node is admitted without a leader.
	seeds uint8
	// boundsPastFaults keeps the faulty nodes a minority of past configurations too, not only of those in effect.
	boundsPastFaults bool
	// completesPlanFirst allows restarts and elections only once the last configuration is committed.
	completesPlanFirst bool
	// startsAt is the index in the plan of the configuration that is committed before any restart or election.
	startsAt uint8
	// leftOut is the set of voters that one resumption may leave out. They count as faulty until they have stored it.
	leftOut uint8
	// missesResumption is the set of dormant voters that take no part in it.
	missesResumption uint8
	// firstSteps lead to the state at which the exploration begins.
	firstSteps []modelStep
	// exceedsFaultModel allows a minority of old images in addition to those voters.
	exceedsFaultModel bool
	// awaitsDormantVoters restricts the admissions without a leader to those in which the dormant voters answer.
	awaitsDormantVoters bool
	// allowsDamage lets any node lose a suffix of its log and keep its repair bound, in addition to a minority of old images.
	allowsDamage bool
	// The remaining fields weaken the rule.
	ignoresDormantFloor, ignoresRepairBounds, skipsResumedVoters bool
	ignoresNewerConfigurations, ignoresCommittedConfiguration    bool
	// countsAllDormantVoters lets a dormant voter with the most recent log count the other dormant ones.
	countsAllDormantVoters bool
	// countsUntilCommitted and countsBeforeCommitted count a voter while the start or the end of its dormancy is uncommitted.
	countsUntilCommitted, countsBeforeCommitted bool
	// countsStalledVoters lets a follower acknowledge the end of a dormancy from its memory, and then recover as after a restart.
	countsStalledVoters bool
	sessionVariant
}

// modelEntry has the indexes in the plan of the newest configuration at or before the entry, and of the one
// that its leader knew as committed. A node stores that commit index with the entry.
type modelEntry struct{ term, configuration, committedConfiguration uint8 }

type modelLog struct {
	entries [maxModelEntries]modelEntry
	length  uint8
}

func (l *modelLog) getLastEntry() modelEntry {
	if l.length == 0 {
		return modelEntry{}
	}
	return l.entries[l.length-1]
}

// getPosition returns a number that orders logs by recency.
func (l *modelLog) getPosition() uint8 { return l.getLastEntry().term<<3 | l.length }

func (l *modelLog) getPrefix(length uint8) (prefix modelLog) {
	prefix.length = uint8(copy(prefix.entries[:], l.entries[:min(length, l.length)]))
	return prefix
}

func (l *modelLog) appendEntry(entry modelEntry) {
	l.entries[l.length] = entry
	l.length++
}

type membershipNode struct {
	role                    modelRole
	term, closedTerm, floor uint8
	log                     modelLog
	// configuration is the index in the plan of the one that the node knows as committed.
	configuration uint8
	// responders voted for a candidate, or acknowledged the last entry of a leader.
	responders uint8
	// isCommitted is set on a leader whose whole log is committed.
	isCommitted, isFaulty bool
	// forcedIndex mirrors Node.forcedIndex, and lostVoters lossRecovery.confirmedIDs. A restart clears both.
	forcedIndex, lostVoters uint8
	// unforcedVoters are the dormant voters that Node.forcedVoters omits.
	unforcedVoters uint8
	// hasResumption is set once the node has stored the resumption. An old image lacks it.
	hasResumption bool
	// repairBound is the position that the log had before damage, until the node has reached its floor.
	repairBound uint8
	sessions    modelSessions[modelLog]
}

func (n *membershipNode) followTerm(term uint8) {
	n.role, n.term, n.responders, n.isCommitted = roleFollower, term, 0, false
	if n.closedTerm < term {
		n.closedTerm = 0
	}
}

func (n *membershipNode) checkFloor() {
	if n.log.getPosition() >= n.floor {
		n.floor, n.isFaulty, n.repairBound = 0, false, 0
	}
}

type membershipState struct {
	nodes     [maxModelNodes]membershipNode
	committed modelLog
	// leaderTerms is the set of terms that had a leader.
	leaderTerms, newestConfiguration, restartCount uint8
	hasTwoLeaders, hasLostCommit, hasResumed       bool
	// resumedConfiguration is the newest one in the log that the resumption has retained.
	resumedConfiguration uint8
}

func (s *membershipState) findViolation() string {
	switch {
	case s.hasTwoLeaders:
		return "a term has two leaders"
	case s.hasLostCommit:
		return "a committed entry is replaced"
	}
	return ""
}

func (s *membershipState) selectNodes(isSelected func(*membershipNode) bool) (nodeSet uint8) {
	for i := range s.nodes {
		if isSelected(&s.nodes[i]) {
			nodeSet |= 1 << i
		}
	}
	return nodeSet
}

func (s *membershipState) restartNode(i int, image membershipNode) {
	s.nodes[i] = membershipNode{role: roleAskingAll, term: image.term, log: image.log, configuration: image.configuration, isFaulty: image.isFaulty, repairBound: image.repairBound,
		hasResumption: image.hasResumption, sessions: image.sessions}
	for j := range s.nodes {
		s.nodes[j].sessions.removeConfirmer(i)
		if s.nodes[j].role == roleCandidate {
			s.nodes[j].responders &^= 1 << i
		}
	}
}

type membershipModel struct {
	membershipBounds
	nodeCount int
	visit     func(next *membershipState, step modelStep)
	next      membershipState
}

func (m *membershipModel) hasQuorum(node *membershipNode, nodeSet uint8) bool {
	voters := m.plan[node.configuration]
	return 2*bits.OnesCount8(nodeSet&voters&^m.getDormantVoters(node)) > bits.OnesCount8(voters)
}

// getDormantVoters mirrors isDormant.
func (m *membershipModel) getDormantVoters(node *membershipNode) (nodeSet uint8) {
	newest := max(node.configuration, node.log.getLastEntry().configuration)
	switch {
	case m.countsUntilCommitted:
		return m.dormant[node.configuration]
	case m.countsBeforeCommitted:
		return m.dormant[newest]
	}
	forced := node.log.getPrefix(node.forcedIndex)
	for configuration := node.configuration; configuration <= newest; configuration++ {
		if forced.length == 0 || configuration > forced.getLastEntry().configuration {
			nodeSet |= m.dormant[configuration]
		}
		nodeSet |= m.dormant[configuration] & node.unforcedVoters
	}
	return nodeSet
}

func (m *membershipModel) isWithinFaultModel(s *membershipState) bool {
	faulty, oldest := s.selectNodes(func(node *membershipNode) bool { return node.isFaulty }), s.committed.getLastEntry().configuration
	if m.boundsPastFaults {
		oldest = 0
	}
	if s.hasResumed && !m.exceedsFaultModel {
		faulty |= m.leftOut &^ s.selectNodes(func(node *membershipNode) bool { return node.hasResumption })
	}
	return !slices.ContainsFunc(m.plan[oldest:s.newestConfiguration+1], func(voters uint8) bool {
		return 2*bits.OnesCount8(faulty&voters) >= bits.OnesCount8(voters)
	})
}

func (m *membershipModel) applyStep(state *membershipState, step modelStep, change func(s *membershipState, node, other *membershipNode)) {
	m.next = *state
	if change(&m.next, &m.next.nodes[step.node], &m.next.nodes[step.other]); m.next != *state && m.isWithinFaultModel(&m.next) {
		m.revokeAfterConfigurationChanges(state, &m.next)
		m.visit(&m.next, step)
	}
}

func (m *membershipModel) expandState(state *membershipState) {
	if m.completesPlanFirst && int(state.committed.getLastEntry().configuration) < len(m.plan)-1 || state.committed.getLastEntry().configuration < m.startsAt {
		m.expandLeader(state, 0)
		return
	}
	m.expandResumption(state)
	for i := range m.nodeCount {
		m.expandRestarts(state, i)
		switch state.nodes[i].role {
		case roleFollower, roleCandidate:
			m.expandElection(state, i)
		case roleLeader:
			m.expandLeader(state, i)
		default:
			m.expandAdmissions(state, i)
			m.expandSessionAdmission(state, i)
		}
	}
}

func (m *membershipModel) expandElection(state *membershipState, i int) {
	current := &state.nodes[i]
	voters := m.plan[current.configuration]
	if (voters&^m.getDormantVoters(current))>>i&1 == 1 && current.floor == 0 && current.term < m.maxTerm {
		m.applyStep(state, modelStep{"campaigns", i, i}, func(s *membershipState, node, _ *membershipNode) {
			node.role, node.term, node.closedTerm, node.responders = roleCandidate, node.term+1, node.term+1, 0
			m.countVote(s, i, i)
		})
	}
	for j, voter := range state.nodes {
		if current.role == roleCandidate && voters>>j&1 == 1 && voter.role <= roleLeader && voter.term <= current.term &&
			voter.closedTerm < current.term && current.log.getPosition() >= max(voter.floor, voter.log.getPosition()) {
			m.applyStep(state, modelStep{"gets a vote from", i, j}, func(s *membershipState, node, other *membershipNode) {
				other.followTerm(node.term)
				other.closedTerm = node.term
				m.countVote(s, i, j)
			})
		}
	}
}

func (m *membershipModel) countVote(s *membershipState, candidate, voter int) {
	node := &s.nodes[candidate]
	if node.responders |= 1 << voter; m.hasQuorum(node, node.responders) {
		s.hasTwoLeaders, s.leaderTerms, node.role = s.leaderTerms>>node.term&1 == 1, s.leaderTerms|1<<node.term, roleLeader
		m.proposeEntry(s, candidate, node.log.getLastEntry().configuration)
	}
}

func (m *membershipModel) proposeEntry(s *membershipState, leader int, configuration uint8) {
	node := &s.nodes[leader]
	node.log.appendEntry(modelEntry{node.term, configuration, node.configuration})
	node.responders, node.isCommitted, s.newestConfiguration = 0, false, max(s.newestConfiguration, configuration)
	m.countAcknowledgement(s, node, leader)
}

func (m *membershipModel) countAcknowledgement(s *membershipState, leader *membershipNode, from int) {
	if leader.isCommitted {
		return
	}
	if leader.responders |= 1 << from; !m.hasQuorum(leader, leader.responders) {
		return
	}
	leader.responders, leader.isCommitted, leader.configuration = 0, true, leader.log.getLastEntry().configuration
	if s.hasLostCommit = leader.log.getPrefix(s.committed.length) != s.committed.getPrefix(leader.log.length); leader.log.length > s.committed.length {
		s.committed = leader.log
	}
}

func (m *membershipModel) expandLeader(state *membershipState, i int) {
	leader := &state.nodes[i]
	members := m.plan[leader.configuration]
	if next := leader.configuration + 1; int(next) < len(m.plan) {
		// A future voter is a learner.
		if members |= m.plan[next]; leader.isCommitted && (m.plan[next]&^m.dormant[next])>>i&1 == 1 {
			m.applyStep(state, modelStep{"proposes the next configuration", i, i}, func(s *membershipState, _, _ *membershipNode) { m.proposeEntry(s, i, next) })
		}
	}
	for j, follower := range state.nodes {
		// A dormant voter gets no entries, but heartbeats and snapshots, for which this step also stands.
		if j != i && members>>j&1 == 1 && follower.role <= roleLeader && follower.term <= leader.term {
			m.applyStep(state, modelStep{"replicates to", i, j}, func(s *membershipState, node, other *membershipNode) {
				other.followTerm(node.term)
				other.log, other.configuration = node.log, max(other.configuration, node.configuration)
				other.hasResumption = other.hasResumption || node.hasResumption
				other.checkFloor()
				m.countAcknowledgement(s, node, j)
			})
			if m.countsStalledVoters && m.dormant[leader.configuration]&^m.dormant[leader.log.getLastEntry().configuration] != 0 {
				m.applyStep(state, modelStep{"ends the dormancy with the stalled", i, j}, func(s *membershipState, node, other *membershipNode) {
					other.role = roleAskingAll
					m.countAcknowledgement(s, node, j)
				})
			}
		}
	}
}

func (m *membershipModel) expandRestarts(state *membershipState, i int) {
	if state.restartCount == m.maxRestarts {
		return
	}
	current := state.nodes[i]
	record := current.sessions.getRecord(current.term, current.log, current.role <= roleLeader && current.floor == 0, (1<<m.nodeCount-1)&^(1<<i))
	restartNode := func(action string, image membershipNode) {
		m.visitHosts(modelStep{action, i, i}, func(step modelStep, changesHost bool) {
			image.sessions = current.sessions.restartOnImage(record, changesHost, m.sessionVariant, func(record modelRecord[modelLog]) bool {
				return image.term >= record.term && image.log.getPrefix(record.log.length) == record.log && image.repairBound == 0
			})
			m.applyStep(state, step, func(s *membershipState, _, _ *membershipNode) {
				s.restartNode(i, image)
				s.restartCount++
			})
		})
	}
	restartNode("restarts", current)
	for length := range current.log.length + 1 {
		log := current.log.getPrefix(length)
		last := log.getLastEntry()
		for configuration := last.committedConfiguration; configuration <= min(last.configuration, current.configuration); configuration++ {
			restartNode("restarts on an old image", membershipNode{term: last.term, log: log, configuration: configuration, isFaulty: true})
		}
		if m.allowsDamage && length < current.log.length {
			restartNode("restarts with a damaged log", membershipNode{
				term: current.term, log: log, configuration: last.committedConfiguration, isFaulty: current.isFaulty, repairBound: max(current.repairBound, current.log.getPosition()),
				hasResumption: current.hasResumption,
			})
		}
	}
}

func (m *membershipModel) expandAdmissions(state *membershipState, i int) {
	admitNode := func(step modelStep, responders, revokers, term, floor, activeFloor uint8) {
		m.applyStep(state, step, func(_ *membershipState, node, _ *membershipNode) {
			node.sessions.revokeStale(revokers, m.sessionVariant)
			node.hasResumption = state.sharesResumption(responders)
			node.followTerm(max(node.term, term))
			node.closedTerm, node.floor, node.lostVoters, node.repairBound = node.term, floor, 0, min(node.repairBound, floor)
			if activeFloor < floor && node.log.getPosition() == floor {
				m.suspendOwnDormancy(state, node, i, responders)
			}
			node.checkFloor()
		})
	}
	for j := range m.nodeCount {
		leader := &state.nodes[j]
		if leader.role != roleLeader {
			continue
		}
		followers := state.selectNodes(func(node *membershipNode) bool { return node.role <= roleLeader && node.term == leader.term })
		for quorum := followers; quorum != 0; quorum = (quorum - 1) & followers {
			if m.hasQuorum(leader, quorum) && (m.keepsSessions || quorum == followers) {
				admitNode(modelStep{"is admitted by", i, j}, 1<<i|1<<j, quorum|1<<j, leader.term, leader.log.getPosition(), leader.log.getPosition())
			}
		}
	}
	for responders := range uint8(1 << m.nodeCount) {
		if responders>>i&1 == 0 {
			continue
		}
		if term, floor, activeFloor, isSufficient := m.evaluateAnswers(state, i, responders); isSufficient {
			admitNode(modelStep{"is admitted without a leader", i, i}, responders, responders, term, floor, activeFloor)
		}
	}
}

// evaluateAnswers mirrors listAbsentVoters, findBounds and getBounds.
func (m *membershipModel) evaluateAnswers(state *membershipState, asker int, responders uint8) (term, floor, activeFloor uint8, isSufficient bool) {
	var committed, newest, mapConfiguration uint8
	// A seed that the asker knows as a present or former member need not answer.
	seeds := m.seeds
	for _, voters := range m.plan[:state.nodes[asker].configuration+1] {
		seeds &^= voters
	}
	for j, node := range state.nodes {
		if responders>>j&1 == 1 && (j == asker || !m.ignoresNewerConfigurations) {
			committed, newest = max(committed, node.configuration), max(newest, node.log.getLastEntry().configuration)
		}
		if seeds>>j&1 == 1 {
			mapConfiguration = max(mapConfiguration, node.configuration)
		}
	}
	required := m.plan[newest] &^ m.dormant[newest]
	if !m.ignoresCommittedConfiguration {
		required |= (m.plan[committed] | m.plan[max(committed, mapConfiguration)]) &^ m.dormant[committed]
	}
	for j, node := range state.nodes {
		if responders>>j&1 == 1 {
			if term = max(term, node.term); (m.plan[committed]&^m.dormant[committed])>>j&1 == 1 {
				activeFloor = max(activeFloor, node.log.getPosition())
			}
			if m.plan[committed]>>j&1 == 1 && !m.ignoresDormantFloor {
				floor = max(floor, node.log.getPosition())
			}
		}
	}
	if !m.skipsResumedVoters {
		required |= m.findForcedDormantVoters(state, responders, committed)
	}
	absent := required&^responders | m.findUncountedVoters(state, required, responders, m.plan[committed], activeFloor)
	if m.awaitsDormantVoters {
		absent |= m.dormant[committed] &^ responders
	}
	return term, max(floor, activeFloor), activeFloor, absent&^state.nodes[asker].lostVoters == 0
}

// checkMembershipModel returns the results of exploreStates.
func checkMembershipModel(bounds membershipBounds) (stateCount int, trace []string) {
	m := &membershipModel{membershipBounds: bounds, nodeCount: bits.Len8(slices.Max(bounds.plan))}
	expandState := func(state *membershipState, visit func(*membershipState, modelStep)) {
		m.visit = visit
		m.expandState(state)
	}
	// A leads term 1, and every voter has its first entry.
	initial := membershipState{leaderTerms: 1 << 1}
	initial.committed.appendEntry(modelEntry{term: 1})
	for i := range bits.Len8(bounds.plan[0]) {
		initial.nodes[i] = membershipNode{term: 1, closedTerm: 1, log: initial.committed}
	}
	initial.nodes[0].role, initial.nodes[0].isCommitted = roleLeader, true
	for _, firstStep := range bounds.firstSteps {
		previous := initial
		expandState(&previous, func(next *membershipState, step modelStep) {
			if step == firstStep {
				initial = *next
			}
		})
		if initial == previous {
			panic(fmt.Sprintf("step %v of firstSteps is not enabled", firstStep))
		}
	}
	return exploreStates(initial, expandState, func(state *membershipState) membershipState { return *state }, (*membershipState).findViolation)
}
