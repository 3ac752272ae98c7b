package consensus_test

import (
	"math/bits"
	"strings"
	"testing"
)

// The steps and rules of the membership model for a resumption that counts dormant voters, and for damaged logs.
// The witnesses and listRevertedPartners are omitted: they only refuse further admissions.

// expandResumption mirrors ConfirmLostVoters on every voter except m.leftOut, whose processes have stopped. Those may return at any time.
func (m *membershipModel) expandResumption(state *membershipState) {
	// The operator has ruled out old images among the others.
	if m.leftOut == 0 || state.hasResumed || state.selectNodes(func(node *membershipNode) bool { return node.isFaulty || node.repairBound != 0 })&^m.leftOut != 0 {
		return
	}
	first := bits.TrailingZeros8(m.leftOut)
	m.applyStep(state, modelStep{"is left out by a resumption", first, first}, func(s *membershipState, _, _ *membershipNode) {
		var newest membershipNode
		for i := range m.nodeCount {
			if node := &s.nodes[i]; m.leftOut>>i&1 == 1 {
				s.restartNode(i, *node)
			} else if m.missesResumption>>i&1 == 0 && node.log.getPosition() >= newest.log.getPosition() {
				newest = *node
			}
		}
		s.hasResumed, s.resumedConfiguration = true, newest.log.getLastEntry().configuration
		needsDormantVoter := !m.hasQuorum(&newest, ^m.leftOut)
		for i := range m.nodeCount {
			node := &s.nodes[i]
			if (m.leftOut|m.missesResumption)>>i&1 == 1 {
				continue
			}
			if node.hasResumption = true; node.role <= roleLeader {
				node.followTerm(node.term)
			} else {
				node.lostVoters = m.leftOut
			}
			if needsDormantVoter {
				node.forcedIndex, node.unforcedVoters = max(node.forcedIndex, newest.log.length), m.missesResumption
			}
		}
	})
}

// sharesResumption reports whether one of nodeSet has stored the resumption. The others reach that node only after they have stored it too.
func (s *membershipState) sharesResumption(nodeSet uint8) bool {
	return nodeSet&s.selectNodes(func(node *membershipNode) bool { return node.hasResumption }) != 0
}

// findForcedDormantVoters mirrors listForcedDormantVoters for the answers of responders, whose newest committed configuration is committed.
func (m *membershipModel) findForcedDormantVoters(state *membershipState, responders, committed uint8) uint8 {
	if !state.sharesResumption(responders) || committed > state.resumedConfiguration {
		return 0
	}
	return m.dormant[committed] &^ m.leftOut &^ m.missesResumption
}

// suspendOwnDormancy mirrors the method of Node for node, which has the index i.
func (m *membershipModel) suspendOwnDormancy(state *membershipState, node *membershipNode, i int, responders uint8) {
	if node.forcedIndex == 0 && !m.countsAllDormantVoters {
		var committed uint8
		for j := range m.nodeCount {
			committed = max(committed, state.nodes[j].configuration*(responders>>j&1))
		}
		for _, dormant := range m.dormant {
			node.unforcedVoters |= dormant &^ m.findForcedDormantVoters(state, responders, committed)
		}
	}
	node.forcedIndex, node.unforcedVoters = max(node.forcedIndex, node.log.length), node.unforcedVoters&^(1<<i)
}

// findUncountedVoters mirrors listUncountedVoters.
func (m *membershipModel) findUncountedVoters(state *membershipState, required, responders, voters, floor uint8) uint8 {
	complete := state.selectNodes(func(node *membershipNode) bool { return node.role <= roleLeader && node.floor == 0 })
	if m.ignoresRepairBounds || 2*bits.OnesCount8(required&^(responders&complete)) < bits.OnesCount8(voters) {
		return 0
	}
	return required & state.selectNodes(func(node *membershipNode) bool { return node.repairBound > floor })
}

// newResumptionBounds gives bounds a plan in which C is dormant from the start until one later entry. A resumption may leave out B.
func newResumptionBounds(bounds membershipBounds) membershipBounds {
	bounds.plan, bounds.dormant[1], bounds.startsAt, bounds.leftOut = []uint8{0b111, 0b111, 0b111}, 0b100, 1, 0b010
	return bounds
}

// newFiveVoterResumptionBounds gives bounds a plan in which D and E stay dormant. A resumption has left out C, and counted D but not E.
// D has then been elected, and has restarted as the only voter with its entry.
func newFiveVoterResumptionBounds(bounds membershipBounds) membershipBounds {
	bounds.plan, bounds.dormant[1], bounds.startsAt = []uint8{0b11111, 0b11111}, 0b11000, 1
	bounds.leftOut, bounds.missesResumption = 0b00100, 0b10000
	bounds.firstSteps = []modelStep{
		{"proposes the next configuration", 0, 0}, {"replicates to", 0, 1}, {"replicates to", 0, 2}, {"replicates to", 0, 1}, {"replicates to", 0, 2},
		{"replicates to", 0, 3}, {"replicates to", 0, 4}, {"is left out by a resumption", 2, 2},
		{"campaigns", 3, 3}, {"gets a vote from", 3, 0}, {"gets a vote from", 3, 1}, {"restarts", 3, 3},
	}
	return bounds
}

func TestRecoveryRuleBesideDormantAndDamagedVoters(t *testing.T) {
	threeVoters := []uint8{0b111, 0b111}
	for name, test := range map[string]struct {
		bounds            membershipBounds
		isUnsafe, isLarge bool
	}{
		"resumption": {bounds: newResumptionBounds(membershipBounds{maxTerm: 3, maxRestarts: 1})},
		"resumption and image, the dormant voter answers": {
			bounds: newResumptionBounds(membershipBounds{maxTerm: 3, maxRestarts: 1, exceedsFaultModel: true, awaitsDormantVoters: true}),
		},
		"resumption and image, no floor from the dormant voter": {
			bounds: newResumptionBounds(membershipBounds{maxTerm: 3, maxRestarts: 1, exceedsFaultModel: true, awaitsDormantVoters: true, ignoresDormantFloor: true}), isUnsafe: true,
		},
		// The left-out voter has not stored the resumption, as in TestKnownIssueImageAndLeftOutVoterSkipAResumedDormantVoter.
		"resumption and image, the dormant voter is silent": {
			bounds: newResumptionBounds(membershipBounds{maxTerm: 3, maxRestarts: 1, exceedsFaultModel: true}), isUnsafe: true,
		},
		"five voters, resumption":          {bounds: newFiveVoterResumptionBounds(membershipBounds{maxTerm: 3, maxRestarts: 3})},
		"five voters, resumption, 4 terms": {bounds: newFiveVoterResumptionBounds(membershipBounds{maxTerm: 4, maxRestarts: 3}), isLarge: true},
		"five voters, resumption, all dormant voters are counted": {
			bounds: newFiveVoterResumptionBounds(membershipBounds{maxTerm: 3, maxRestarts: 3, countsAllDormantVoters: true}), isUnsafe: true,
		},
		"resumption, its dormant voter is skipped": {bounds: newResumptionBounds(membershipBounds{maxTerm: 3, maxRestarts: 1, skipsResumedVoters: true}), isUnsafe: true},
		"resumption, 2 restarts":                   {bounds: newResumptionBounds(membershipBounds{maxTerm: 3, maxRestarts: 2}), isLarge: true},
		"damage":                                   {bounds: membershipBounds{plan: threeVoters, maxTerm: 2, maxRestarts: 2, allowsDamage: true}},
		"damage, no repair bound":                  {bounds: membershipBounds{plan: threeVoters, maxTerm: 2, maxRestarts: 2, allowsDamage: true, ignoresRepairBounds: true}, isUnsafe: true},
		"damage and dormancy":                      {bounds: newDormancyBounds(0b111, 0b100, membershipBounds{maxTerm: 2, maxRestarts: 2, allowsDamage: true}), isLarge: true},
		"damage and resumption":                    {bounds: newResumptionBounds(membershipBounds{maxTerm: 3, maxRestarts: 2, allowsDamage: true}), isLarge: true},
	} {
		t.Run(name, func(t *testing.T) {
			if test.isLarge && !*isModelFull {
				t.Skip("needs -consensus.fullmodel")
			}
			t.Parallel()
			stateCount, trace := checkMembershipModel(test.bounds)
			if t.Logf("%d states: %s", stateCount, strings.Join(trace, "; ")); test.isUnsafe != (trace != nil) {
				t.Errorf("found a violation: %t, expected %t", trace != nil, test.isUnsafe)
			}
		})
	}
}
