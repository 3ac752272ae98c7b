package consensus_test

import (
	"fmt"
	"hash/maphash"
	"math/bits"
	"slices"
)

// An abstract model of Raft with restarts from old disk images, explored exhaustively.
//
// Each leader appends one entry, so a log is identified by the term of its last entry. A request and
// its response are one step, and the requester acts on collected responses at any later time, which
// covers loss and delay. Any node may campaign at any time, and adopt a higher term as after a rejected
// pre-vote. The configuration is fixed.

const maxModelNodes = 5

// ruleVariant selects the recovery rule. The zero value is the implemented rule.
type ruleVariant struct {
	// skipsRecovery admits a restarted node at once.
	skipsRecovery bool
	// trustsFollowers admits a node on the answers of a quorum of admitted nodes instead of a confirmed
	// leader's, and closes one more term.
	trustsFollowers bool
	// acknowledgesAppends and acknowledgesHeartbeats let a node do so before it is admitted.
	acknowledgesAppends, acknowledgesHeartbeats bool
	// keepsStaleVotes counts a vote although its voter restarted before the quorum was complete.
	keepsStaleVotes bool
	// keepsStaleAnswers admits a node on one round of answers, whatever restarted during it.
	keepsStaleAnswers bool
	ignoresFloor      bool
	// skipsFence admits a node without a lost voter's answer, and without raising the term of the others.
	skipsFence bool
	// takesSilenceAsLoss takes intact voters for lost, so a minority of old images may exist in addition to them.
	takesSilenceAsLoss bool
	// ignoresRepairBounds takes a damaged log for an answer with its intact prefix.
	ignoresRepairBounds bool
	// excludesLostVoters makes the lost voters those that a forced recovery has excluded: they take no step, and are not faulty.
	excludesLostVoters bool
	// checksVersions replaces the safety properties by one that holds although commits are lost: no two commits have one version.
	// A commit's version is its distance from the last version gap in its log. It does not combine with allowsDamage.
	checksVersions bool
	// skipsVersionGap omits the gap of a leader that has adopted a resumption.
	skipsVersionGap bool
	sessionVariant
}

type modelBounds struct {
	nodeCount, maxTerm, maxCampaigns, maxRestarts uint8
	// lostCount is the number of nodes that any recovery may take for lost. They count toward the faulty minority. They take
	// every step, which covers a loss at any time, a process that outlives its disk, and a voter that returns on any image.
	lostCount uint8
	// allowsDamage lets any node lose a suffix of its log and keep its repair bound, in addition to a minority of old images.
	allowsDamage bool
}

type modelRole uint8

const (
	roleFollower modelRole = iota
	roleCandidate
	roleLeader
	// The remaining roles are not admitted.
	roleAskingAll
	roleAskingAdmitted
	roleAskingLeader
	// roleAskingRest has taken a voter for lost. roleFencing then asks again, with heardTerm as the minimum.
	roleAskingRest
	roleFencing
)

type modelNode struct {
	role                  modelRole
	term, closedTerm, log uint8
	// earlierLogs is the set of logs that an old image may hold.
	earlierLogs      uint8
	floor, heardTerm uint8
	// isFaulty is 1 from a rollback until the node is admitted and has reached its floor.
	isFaulty uint8
	// isLost is 1 for the nodes of modelBounds.lostCount.
	isLost uint8
	// repairBound is the log that the node had before damage, until it has reached its floor.
	repairBound uint8
	// hasResumption is 1 from the adoption of a resumption until the node's log has a version gap. An old image lacks it.
	hasResumption uint8
	// responders is the set of nodes that gave a vote, an acknowledgement or an answer, by role.
	responders uint8
	// staleReaders is the set of nodes that acknowledged this leader after a later term committed.
	staleReaders uint8
	sessions     modelSessions[uint8]
}

func (n *modelNode) isAdmitted() bool { return n.role <= roleLeader }

func (n *modelNode) needsAllAnswers() bool {
	return n.role == roleAskingAll || n.role >= roleAskingRest
}

// discardAnswers starts a new round. The model has only the second of the two rounds, which fails if a
// node restarts after the first round and before its own answer.
func (n *modelNode) discardAnswers() {
	if n.responders, n.floor = 0, max(n.log, n.repairBound); n.role != roleFencing {
		n.role, n.heardTerm = roleAskingAll, n.term
	}
}

func (n *modelNode) adoptTerm(term uint8) {
	if term > n.term && n.isAdmitted() {
		n.role, n.responders, n.staleReaders = roleFollower, 0, 0
	}
	n.term = max(n.term, term)
}

func (n *modelNode) setLog(log uint8) {
	n.earlierLogs, n.log = n.earlierLogs|1<<log, log
	n.checkFloor()
}

func (n *modelNode) checkFloor() {
	if n.isAdmitted() && n.log >= n.floor {
		n.floor, n.isFaulty, n.repairBound = 0, 0, 0
	}
}

// getLocalKey encodes the fields that name no other node.
func (n *modelNode) getLocalKey() uint32 {
	// Every closedTerm below term has the same effect.
	closedTerm := max(n.closedTerm+1, n.term) - n.term
	return uint32(n.role) | uint32(n.term)<<3 | uint32(closedTerm)<<5 | uint32(n.isLost)<<7 | uint32(n.log)<<8 |
		uint32(n.earlierLogs)<<10 | uint32(n.floor)<<14 | uint32(n.heardTerm)<<16 | uint32(n.isFaulty)<<18 | uint32(n.repairBound|n.hasResumption)<<19
}

type modelState struct {
	nodes [maxModelNodes]modelNode
	// entries[t] is the set of terms in the log of the leader of term t, or 0 if t had no leader.
	entries [4]uint8
	// committedTerms is the set of terms whose leader has committed its own entry.
	committedTerms uint8
	// gapTerms is the set of terms whose entry follows a version gap.
	gapTerms                    uint8
	campaignCount, restartCount uint8
}

type modelKey [maxModelNodes + 1 + (maxModelNodes+1)/2]uint32

// getKey encodes the state with its nodes sorted, so that most symmetric states share a key.
func (s *modelState) getKey(nodeCount int, canRestart bool) (key modelKey) {
	var order [maxModelNodes]uint64
	for i := range nodeCount {
		node := s.nodes[i]
		if !canRestart {
			// Only a restart depends on these fields.
			node.earlierLogs, node.isFaulty = 0, 0
		}
		key[i] = node.getLocalKey()
	}
	for i := range nodeCount {
		signature := uint32(bits.OnesCount8(s.nodes[i].responders))
		for j := range nodeCount {
			signature += (key[j] + 1) * 2654435761 * uint32(s.nodes[j].responders>>i&1+s.nodes[j].staleReaders>>i&1*2)
		}
		order[i] = uint64(key[i])<<40 | uint64(signature)<<8 | uint64(i)
	}
	slices.Sort(order[:nodeCount])
	for i, sorted := range order[:nodeCount] {
		node := &s.nodes[uint8(sorted)]
		key[i] = uint32(sorted >> 40)
		stale := node.sessions.stale
		sessionKey := uint32(stale.term | stale.log<<2)
		for j, other := range order[:nodeCount] {
			key[i] |= uint32(node.responders>>uint8(other)&1)<<(21+j) | uint32(node.staleReaders>>uint8(other)&1)<<(26+j)
			sessionKey |= uint32(stale.confirmers>>uint8(other)&1)<<(4+j) | uint32(node.sessions.confirmers>>uint8(other)&1)<<(9+j)
		}
		if !canRestart {
			sessionKey &^= 1<<9 - 1
		}
		key[maxModelNodes+1+i/2] |= sessionKey << (i % 2 * 16)
	}
	key[maxModelNodes] = uint32(s.entries[1]) | uint32(s.entries[2])<<4 | uint32(s.entries[3])<<8 |
		uint32(s.committedTerms)<<12 | uint32(s.campaignCount)<<16 | uint32(s.gapTerms)<<20 | uint32(s.restartCount)<<24
	return key
}

// findViolation returns the safety property that the state breaks, or "".
func (s *modelState) findViolation(quorum int) string {
	for term, entries := range s.entries {
		if entries != 0 && s.committedTerms&(1<<term-1)&^entries != 0 {
			return "a leader lacks a committed entry"
		}
	}
	for _, node := range s.nodes {
		if node.role == roleCandidate && bits.OnesCount8(node.responders) >= quorum && s.entries[node.term] != 0 {
			return "a term has two leaders"
		}
		if node.role == roleLeader && bits.OnesCount8(node.staleReaders)+1 >= quorum {
			return "a stale leader confirms a read"
		}
	}
	return ""
}

// findReusedVersion is findViolation for ruleVariant.checksVersions.
func (s *modelState) findReusedVersion() string {
	var isAssigned [len(s.entries)][len(s.entries) + 1]bool
	for term, entries := range s.entries {
		if s.committedTerms>>term&1 == 0 {
			continue
		}
		gapTerm := bits.Len8(entries&s.gapTerms|1) - 1
		distance := bits.OnesCount8(entries >> gapTerm)
		if isAssigned[gapTerm][distance] {
			return "two commits have one version"
		}
		isAssigned[gapTerm][distance] = true
	}
	return ""
}

type modelStep struct {
	action      string
	node, other int
}

type model struct {
	modelBounds
	ruleVariant
	// visit receives each successor of a state.
	visit func(next *modelState, step modelStep)
	next  modelState
}

func (m *model) getQuorum() int { return int(m.nodeCount)/2 + 1 }

func (m *model) hasQuorum(nodeSet uint8) bool { return bits.OnesCount8(nodeSet) >= m.getQuorum() }

func (m *model) isExcluded(node *modelNode) bool { return m.excludesLostVoters && node.isLost == 1 }

// applyStep visits the state that change makes from state.
func (m *model) applyStep(state *modelState, step modelStep, change func(s *modelState, node, other *modelNode)) {
	m.next = *state
	if change(&m.next, &m.next.nodes[step.node], &m.next.nodes[step.other]); m.next != *state {
		m.visit(&m.next, step)
	}
}

func (m *model) expandState(state *modelState) {
	for i := range int(m.nodeCount) {
		if m.isExcluded(&state.nodes[i]) {
			continue
		}
		m.expandLocalSteps(state, i)
		m.expandRestarts(state, i)
		m.expandSessionAdmission(state, i)
		for j := range int(m.nodeCount) {
			if m.isExcluded(&state.nodes[j]) {
				m.expandAssumedLoss(state, i, j)
				continue
			}
			if state.nodes[i].role <= roleCandidate && state.nodes[j].isAdmitted() {
				m.applyStep(state, modelStep{"has a pre-vote rejected by", i, j}, func(_ *modelState, node, other *modelNode) { node.adoptTerm(other.term) })
			}
			if role := state.nodes[i].role; i != j && (role == roleCandidate || role == roleLeader) {
				m.expandRaftRequests(state, i, j)
			} else if i != j && role != roleFollower {
				m.expandQueries(state, i, j)
			}
		}
	}
}

func (m *model) expandLocalSteps(state *modelState, i int) {
	current := &state.nodes[i]
	if current.role <= roleCandidate && current.floor == 0 && current.term < m.maxTerm && state.campaignCount < m.maxCampaigns &&
		current.closedTerm <= current.term {
		m.applyStep(state, modelStep{"campaigns", i, i}, func(s *modelState, node, _ *modelNode) {
			node.role, node.term, node.closedTerm, node.responders = roleCandidate, node.term+1, node.term+1, 1<<i
			s.campaignCount++
		})
	}
	// A log is identified by its last term, so checksVersions cannot represent a second leader of one term.
	if current.role == roleCandidate && m.hasQuorum(current.responders) && (!m.checksVersions || state.entries[current.term] == 0) {
		m.applyStep(state, modelStep{"becomes leader", i, i}, func(s *modelState, node, _ *modelNode) {
			s.entries[node.term] = s.entries[node.log] | 1<<node.term
			s.gapTerms |= node.hasResumption << node.term
			node.role, node.responders, node.hasResumption = roleLeader, 1<<i, 0
			node.setLog(node.term)
		})
	}
}

func (m *model) expandRaftRequests(state *modelState, i, j int) {
	sender, receiver := &state.nodes[i], &state.nodes[j]
	// The recovery digest in the cluster id separates a candidate without a resumption from the voters that have adopted it.
	if receiver.term > sender.term || sender.role == roleCandidate && receiver.hasResumption > sender.hasResumption {
		return
	}
	if sender.role == roleCandidate {
		if receiver.isAdmitted() && !m.hasQuorum(sender.responders) && sender.term > receiver.closedTerm && sender.log >= receiver.floor {
			m.applyStep(state, modelStep{"requests a vote from", i, j}, func(_ *modelState, node, other *modelNode) {
				if other.adoptTerm(node.term); node.log >= other.log {
					other.closedTerm, node.responders = node.term, node.responders|1<<j
				}
			})
		}
		return
	}
	if receiver.isAdmitted() || m.acknowledgesAppends {
		m.applyStep(state, modelStep{"replicates to", i, j}, func(s *modelState, node, other *modelNode) {
			if other.adoptTerm(node.term); other.role == roleCandidate {
				other.role, other.responders = roleFollower, 0
			}
			if other.setLog(node.log); s.entries[node.log]&s.gapTerms != 0 {
				other.hasResumption = 0
			}
			if node.responders |= 1 << j; m.hasQuorum(node.responders) {
				// Further acknowledgements change nothing, so all of these states are merged.
				s.committedTerms, node.responders = s.committedTerms|1<<node.term, 1<<m.nodeCount-1
			}
		})
	}
	if (receiver.isAdmitted() || m.acknowledgesHeartbeats) && state.committedTerms>>(sender.term+1) != 0 {
		m.applyStep(state, modelStep{"confirms a read with", i, j}, func(_ *modelState, node, other *modelNode) {
			other.adoptTerm(node.term)
			node.staleReaders |= 1 << j
		})
	}
}

func (m *model) expandAssumedLoss(state *modelState, i, j int) {
	if asker := &state.nodes[i]; asker.needsAllAnswers() && state.nodes[j].isLost == 1 && asker.responders>>j&1 == 0 {
		m.applyStep(state, modelStep{"assumes the loss of", i, j}, func(_ *modelState, node, _ *modelNode) {
			if !m.skipsFence {
				node.role = max(node.role, roleAskingRest)
			}
			m.addAnswer(node, j)
		})
	}
}

func (m *model) expandQueries(state *modelState, i, j int) {
	asker, peer := &state.nodes[i], &state.nodes[j]
	if asker.responders == 0 && peer.role == roleLeader && !m.trustsFollowers {
		m.applyStep(state, modelStep{"asks for confirmation by", i, j}, func(_ *modelState, node, other *modelNode) {
			node.role, node.heardTerm, node.floor, node.responders = roleAskingLeader, other.term, other.log, 1<<j
			node.sessions.revokeStale(1<<j, m.sessionVariant)
		})
	}
	m.expandAssumedLoss(state, i, j)
	if asker.responders>>j&1 != 0 || !asker.needsAllAnswers() && !peer.isAdmitted() ||
		asker.role == roleAskingLeader && peer.term > asker.heardTerm {
		return
	}
	m.applyStep(state, modelStep{"hears from", i, j}, func(_ *modelState, node, other *modelNode) {
		if node.role == roleAskingLeader || node.role == roleFencing {
			other.adoptTerm(node.heardTerm)
		}
		if node.role == roleFencing && m.checksVersions && !m.skipsVersionGap {
			node.hasResumption, other.hasResumption = 1, 1
		}
		if node.role != roleAskingLeader || !m.revokesAtLeaderOnly {
			node.sessions.revokeStale(1<<j, m.sessionVariant)
		}
		if node.role != roleAskingLeader {
			node.heardTerm, node.floor = max(node.heardTerm, other.term), max(node.floor, other.log, other.repairBound)
		}
		m.addAnswer(node, j)
	})
}

// addAnswer counts the answer of node j, and admits node if its answers suffice.
func (m *model) addAnswer(node *modelNode, j int) {
	node.responders |= 1 << j
	if node.needsAllAnswers() && bits.OnesCount8(node.responders) < int(m.nodeCount)-1 || !m.hasQuorum(node.responders) {
		return
	}
	if node.role == roleAskingRest {
		if node.heardTerm < m.maxTerm {
			node.role, node.heardTerm = roleFencing, node.heardTerm+1
			node.discardAnswers()
		}
		return
	}
	node.term = max(node.term, node.heardTerm)
	node.role, node.closedTerm, node.heardTerm, node.responders = roleFollower, node.term, 0, 0
	node.repairBound = min(node.repairBound, node.floor)
	if m.trustsFollowers {
		node.closedTerm++
	}
	if m.ignoresFloor {
		node.floor = 0
	}
	node.checkFloor()
}

// expandRestarts restarts node i on its own disk, and on each old image while a minority is faulty.
func (m *model) expandRestarts(state *modelState, i int) {
	if state.restartCount == m.maxRestarts {
		return
	}
	current := state.nodes[i]
	var faultyCount uint8
	for j, node := range state.nodes {
		if j != i && (node.isFaulty == 1 || node.isLost == 1 && !m.takesSilenceAsLoss && !m.excludesLostVoters) {
			faultyCount++
		}
	}
	m.restartNode(state, modelStep{"restarts", i, i}, current)
	for log := range current.log {
		if m.allowsDamage && current.earlierLogs>>log&1 != 0 {
			damaged := current
			if damaged.log = log; !m.ignoresRepairBounds {
				damaged.repairBound = max(current.log, current.repairBound)
			}
			m.restartNode(state, modelStep{"restarts with a damaged log", i, i}, damaged)
		}
	}
	if faultyCount >= m.nodeCount/2 {
		return
	}
	for term := range current.term + 1 {
		for log := range term + 1 {
			if current.earlierLogs>>log&1 != 0 {
				image := modelNode{term: term, log: log, earlierLogs: current.earlierLogs, isFaulty: 1}
				m.restartNode(state, modelStep{"restarts on an old image", i, i}, image)
			}
		}
	}
}

func (m *model) restartNode(state *modelState, step modelStep, image modelNode) {
	current := &state.nodes[step.node]
	record := current.sessions.getRecord(current.term, current.log, current.isAdmitted() && current.floor == 0, (1<<m.nodeCount-1)&^(1<<step.node))
	m.visitHosts(step, func(step modelStep, changesHost bool) {
		image.sessions = current.sessions.restartOnImage(record, changesHost, m.sessionVariant, func(record modelRecord[uint8]) bool {
			return image.term >= record.term && image.log == record.log && image.repairBound == 0
		})
		m.restartProcess(state, step, image)
	})
}

func (m *model) restartProcess(state *modelState, step modelStep, image modelNode) {
	roles := []modelRole{roleAskingAll}
	if m.trustsFollowers {
		roles = []modelRole{roleAskingAll, roleAskingAdmitted}
	}
	for _, role := range roles {
		m.applyStep(state, step, func(s *modelState, node, _ *modelNode) {
			*node = modelNode{role: role, term: image.term, log: image.log, earlierLogs: image.earlierLogs, isFaulty: image.isFaulty, isLost: node.isLost, repairBound: image.repairBound,
				hasResumption: image.hasResumption, sessions: image.sessions}
			if m.skipsRecovery {
				node.role, node.closedTerm = roleFollower, image.closedTerm
			} else {
				node.discardAnswers()
				node.role = role
			}
			s.restartCount++
			for j := range s.nodes {
				other := &s.nodes[j]
				other.sessions.removeConfirmer(step.node)
				if other.role == roleCandidate && !m.hasQuorum(other.responders) && !m.keepsStaleVotes {
					other.responders &^= 1 << step.node
				}
				switch {
				case !other.needsAllAnswers() || other.responders>>step.node&1 != 0 || m.keepsStaleAnswers:
				case node.isLost == 0 || other == node || other.responders == 0:
					other.discardAnswers()
				case !m.skipsFence:
					// A round survives the restart of a voter only if it takes that voter for lost.
					other.role = max(other.role, roleAskingRest)
				}
			}
		})
	}
}

// checkModel returns the results of exploreStates.
func checkModel(bounds modelBounds, variant ruleVariant) (stateCount int, trace []string) {
	initial := modelState{entries: [4]uint8{1}, committedTerms: 1}
	for i := range bounds.nodeCount {
		initial.nodes[i].earlierLogs = 1
	}
	for i := range bounds.lostCount {
		initial.nodes[i].isLost = 1
	}
	m := &model{modelBounds: bounds, ruleVariant: variant}
	expandState := func(state *modelState, visit func(*modelState, modelStep)) {
		m.visit = visit
		m.expandState(state)
	}
	getKey := func(state *modelState) modelKey {
		return state.getKey(int(bounds.nodeCount), state.restartCount < bounds.maxRestarts)
	}
	if variant.checksVersions {
		return exploreStates(initial, expandState, getKey, (*modelState).findReusedVersion)
	}
	return exploreStates(initial, expandState, getKey, func(state *modelState) string { return state.findViolation(m.getQuorum()) })
}

// exploreStates explores every reachable state breadth-first. It returns the number of states, and the
// shortest trace to a violation, or nil.
func exploreStates[State any, Key comparable](
	initial State, expandState func(*State, func(*State, modelStep)), getKey func(*State) Key, findViolation func(*State) string,
) (stateCount int, trace []string) {
	type traceLink struct {
		step     modelStep
		previous *traceLink
	}
	type queuedState struct {
		state State
		link  *traceLink
	}
	// With -consensus.fullmodel, fingerprints replace the keys to save memory. Among 100 million states, two share
	// a fingerprint with a probability of 0.03%, and one is then skipped.
	visited, fingerprints, seed := map[Key]struct{}{}, map[uint64]struct{}{}, maphash.MakeSeed()
	var parent *traceLink
	nextLevel := []queuedState{{state: initial}}
	visit := func(next *State, step modelStep) {
		if trace != nil {
			return
		}
		if key := getKey(next); *isModelFull {
			fingerprints[maphash.Comparable(seed, key)] = struct{}{}
		} else {
			visited[key] = struct{}{}
		}
		if len(visited)+len(fingerprints) == stateCount {
			return
		}
		stateCount++
		link := &traceLink{step, parent}
		nextLevel = append(nextLevel, queuedState{*next, link})
		if violation := findViolation(next); violation != "" {
			for trace = []string{violation}; link != nil; link = link.previous {
				line := fmt.Sprintf("%c %s", 'A'+link.step.node, link.step.action)
				if link.step.other != link.step.node {
					line += fmt.Sprintf(" %c", 'A'+link.step.other)
				}
				trace = slices.Insert(trace, 0, line)
			}
		}
	}
	for len(nextLevel) > 0 && trace == nil {
		level := nextLevel
		nextLevel = nil
		for i := 0; i < len(level) && trace == nil; i++ {
			parent = level[i].link
			expandState(&level[i].state, visit)
		}
	}
	return stateCount, trace
}
