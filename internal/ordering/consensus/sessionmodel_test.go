package consensus_test

import (
	"flag"
	"strings"
	"testing"
)

// The steps of both models for the sessions of session.go.
//
// Each voter has two hosts, and may restart on either with any disk image. The record on the present host is current. The one on the
// other host is stale. When a recovered voter stops, every other node has observed its session, which is the most permissive case.
// An admission by a session takes no term and no floor from the answers, which is weaker than the implemented rule.

var isModelHuge = flag.Bool("consensus.hugemodel", false, "explore the bounds with over 20 million states too")

// sessionVariant enables the sessions with keepsSessions. The other fields weaken their rule.
type sessionVariant struct {
	keepsSessions bool
	// ignoresRecord continues a session on any disk. That also stands for a revert of the record together with the disk.
	ignoresRecord bool
	// skipsRevocation leaves a stale session confirmed. revokesAtLeaderOnly does so on the followers of an admitting leader.
	skipsRevocation, revokesAtLeaderOnly bool
	// The remaining fields apply to the membership model. outlivesConfigurations keeps a confirmer that adopts another configuration.
	countsDormantConfirmers, countsOtherConfigurations, outlivesConfigurations bool
}

// visitHosts calls visit for a restart on the same host, and for one on the other host.
func (v sessionVariant) visitHosts(step modelStep, visit func(step modelStep, changesHost bool)) {
	if visit(step, false); v.keepsSessions {
		step.action += " on its other host"
		visit(step, true)
	}
}

// modelRecord is a session record, with the set of nodes that would confirm its session.
type modelRecord[Log comparable] struct {
	term, confirmers uint8
	log              Log
}

type modelSessions[Log comparable] struct {
	// confirmers is that of the present session, as of the node's start.
	confirmers uint8
	stale      modelRecord[Log]
}

// getRecord returns the record that a stopping node leaves on its host.
func (s modelSessions[Log]) getRecord(term uint8, log Log, isRecovered bool, peers uint8) modelRecord[Log] {
	if isRecovered {
		s.confirmers = peers
	}
	return modelRecord[Log]{term, s.confirmers, log}
}

func (s modelSessions[Log]) restartOnImage(record modelRecord[Log], changesHost bool, variant sessionVariant, isOnDisk func(modelRecord[Log]) bool) (next modelSessions[Log]) {
	if !variant.keepsSessions {
		return next
	}
	if next.stale = s.stale; changesHost {
		record, next.stale = s.stale, record
	}
	if variant.ignoresRecord || isOnDisk(record) {
		next.confirmers = record.confirmers
	}
	next.setStaleConfirmers(next.stale.confirmers)
	return next
}

func (s *modelSessions[Log]) setStaleConfirmers(nodeSet uint8) {
	if s.stale.confirmers = nodeSet; nodeSet == 0 {
		s.stale = modelRecord[Log]{}
	}
}

// revokeStale delivers the node's claim to the nodes of nodeSet.
func (s *modelSessions[Log]) revokeStale(nodeSet uint8, variant sessionVariant) {
	if !variant.skipsRevocation {
		s.setStaleConfirmers(s.stale.confirmers &^ nodeSet)
	}
}

func (s *modelSessions[Log]) removeConfirmer(i int) {
	s.confirmers &^= 1 << i
	s.setStaleConfirmers(s.stale.confirmers &^ (1 << i))
}

func (m *model) expandSessionAdmission(state *modelState, i int) {
	current := &state.nodes[i]
	if current.isAdmitted() || !m.hasQuorum(current.sessions.confirmers|1<<i) {
		return
	}
	m.visitQuorums(current.sessions.confirmers, i, func(quorum uint8) {
		m.applyStep(state, modelStep{"is admitted by its session", i, i}, func(_ *modelState, node, _ *modelNode) {
			node.sessions.revokeStale(quorum, m.sessionVariant)
			node.role, node.closedTerm, node.heardTerm, node.responders, node.floor = roleFollower, node.term, 0, 0, 0
			node.checkFloor()
		})
	})
}

// visitQuorums visits each subset of nodeSet that forms a quorum with node i.
func (m *model) visitQuorums(nodeSet uint8, i int, visit func(subset uint8)) {
	for subset := nodeSet; subset != 0; subset = (subset - 1) & nodeSet {
		if m.hasQuorum(subset | 1<<i) {
			visit(subset)
		}
	}
}

// revokeAfterConfigurationChanges makes each node whose configuration differs between previous and next confirm no session.
func (m *membershipModel) revokeAfterConfigurationChanges(previous, next *membershipState) {
	for i := range m.nodeCount {
		if m.keepsSessions && !m.outlivesConfigurations && previous.nodes[i].configuration != next.nodes[i].configuration {
			for j := range m.nodeCount {
				next.nodes[j].sessions.removeConfirmer(i)
			}
		}
	}
}

// expandSessionAdmission mirrors isSessionConfirmed.
func (m *membershipModel) expandSessionAdmission(state *membershipState, i int) {
	current := state.nodes[i]
	hasSameConfiguration := func(node *membershipNode) bool {
		return node.configuration == current.configuration && node.log.getLastEntry().configuration == current.configuration
	}
	confirmers := current.sessions.confirmers & m.plan[current.configuration] & state.selectNodes(func(node *membershipNode) bool {
		return node.role <= roleLeader && node.floor == 0 && (m.countsOtherConfigurations || hasSameConfiguration(node) && hasSameConfiguration(&current))
	})
	if m.countsDormantConfirmers {
		current.forcedIndex = current.log.length
	}
	for quorum := confirmers; quorum != 0; quorum = (quorum - 1) & confirmers {
		if m.hasQuorum(&current, quorum|1<<i) {
			m.applyStep(state, modelStep{"is admitted by its session", i, i}, func(_ *membershipState, node, _ *membershipNode) {
				node.sessions.revokeStale(quorum, m.sessionVariant)
				node.followTerm(node.term)
				node.closedTerm, node.lostVoters, node.hasResumption = node.term, 0, state.sharesResumption(quorum|1<<i)
				node.checkFloor()
			})
		}
	}
}

func TestRecoveryRuleWithSessions(t *testing.T) {
	checkFixed := func(bounds modelBounds, variant sessionVariant) func() (int, []string) {
		variant.keepsSessions = true
		return func() (int, []string) { return checkModel(bounds, ruleVariant{sessionVariant: variant}) }
	}
	checkChanging := func(bounds membershipBounds, variant sessionVariant) func() (int, []string) {
		bounds.sessionVariant = variant
		bounds.keepsSessions = true
		return func() (int, []string) { return checkMembershipModel(bounds) }
	}
	threeVoters := modelBounds{nodeCount: 3, maxTerm: 2, maxCampaigns: 2, maxRestarts: 2}
	dormancy := newDormancyBounds(0b111, 0b100, membershipBounds{maxTerm: 2, maxRestarts: 2})
	replacement := membershipBounds{plan: replacementOfOne, maxTerm: 2, maxRestarts: 2, seeds: 0b1111}
	for name, test := range map[string]struct {
		checkModel                func() (stateCount int, trace []string)
		isUnsafe, isLarge, isHuge bool
	}{
		"3 voters":                 {checkModel: checkFixed(modelBounds{nodeCount: 3, maxTerm: 2, maxCampaigns: 2, maxRestarts: 3}, sessionVariant{})},
		"3 voters, 3 terms":        {checkModel: checkFixed(modelBounds{nodeCount: 3, maxTerm: 3, maxCampaigns: 3, maxRestarts: 3}, sessionVariant{}), isLarge: true},
		"3 voters, damage":         {checkModel: checkFixed(modelBounds{nodeCount: 3, maxTerm: 2, maxCampaigns: 2, maxRestarts: 3, allowsDamage: true}, sessionVariant{}), isLarge: true},
		"5 voters":                 {checkModel: checkFixed(modelBounds{nodeCount: 5, maxTerm: 2, maxCampaigns: 2, maxRestarts: 2}, sessionVariant{}), isHuge: true},
		"no record":                {checkModel: checkFixed(threeVoters, sessionVariant{ignoresRecord: true}), isUnsafe: true},
		"no revocation":            {checkModel: checkFixed(threeVoters, sessionVariant{skipsRevocation: true}), isUnsafe: true},
		"revocation at the leader": {checkModel: checkFixed(threeVoters, sessionVariant{revokesAtLeaderOnly: true}), isUnsafe: true},

		"dormancy":                         {checkModel: checkChanging(dormancy, sessionVariant{}), isLarge: true},
		"dormancy, dormant confirmer":      {checkModel: checkChanging(dormancy, sessionVariant{countsDormantConfirmers: true}), isUnsafe: true, isLarge: true},
		"dormancy, earlier observation":    {checkModel: checkChanging(dormancy, sessionVariant{outlivesConfigurations: true}), isUnsafe: true, isLarge: true},
		"replacement":                      {checkModel: checkChanging(replacement, sessionVariant{}), isHuge: true},
		"replacement, other configuration": {checkModel: checkChanging(replacement, sessionVariant{countsOtherConfigurations: true}), isUnsafe: true, isHuge: true},
		"growth from 1":                    {checkModel: checkChanging(membershipBounds{plan: growthFromOne, maxTerm: 2, maxRestarts: 2, seeds: 0b111}, sessionVariant{})},
		"shrinking to 1":                   {checkModel: checkChanging(membershipBounds{plan: shrinkingToOne, maxTerm: 2, maxRestarts: 2, seeds: 0b111}, sessionVariant{})},
		"resumption":                       {checkModel: checkChanging(newResumptionBounds(membershipBounds{maxTerm: 3, maxRestarts: 2}), sessionVariant{}), isHuge: true},
	} {
		t.Run(name, func(t *testing.T) {
			if test.isLarge && !*isModelFull {
				t.Skip("needs -consensus.fullmodel")
			}
			if test.isHuge && (!*isModelFull || !*isModelHuge) {
				t.Skip("needs -consensus.fullmodel and -consensus.hugemodel")
			}
			t.Parallel()
			stateCount, trace := test.checkModel()
			if t.Logf("%d states: %s", stateCount, strings.Join(trace, "; ")); test.isUnsafe != (trace != nil) {
				t.Errorf("found a violation: %t, expected %t", trace != nil, test.isUnsafe)
			}
		})
	}
}
