package consensus_test

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
)

var isModelFull = flag.Bool("consensus.fullmodel", false, "explore the large model bounds too (minutes, and gigabytes of memory)")

func TestRecoveryRuleIsSafe(t *testing.T) {
	allBounds := []modelBounds{
		{nodeCount: 3, maxTerm: 3, maxCampaigns: 3, maxRestarts: 2},
		{nodeCount: 5, maxTerm: 2, maxCampaigns: 2, maxRestarts: 1},
		{nodeCount: 3, maxTerm: 3, maxCampaigns: 3, maxRestarts: 2, lostCount: 1},
		{nodeCount: 3, maxTerm: 3, maxCampaigns: 3, maxRestarts: 2, allowsDamage: true},
	}
	if *isModelFull {
		allBounds = append(allBounds,
			modelBounds{nodeCount: 3, maxTerm: 3, maxCampaigns: 4, maxRestarts: 4},
			modelBounds{nodeCount: 5, maxTerm: 3, maxCampaigns: 3, maxRestarts: 1},
			modelBounds{nodeCount: 5, maxTerm: 2, maxCampaigns: 2, maxRestarts: 2},
			modelBounds{nodeCount: 5, maxTerm: 3, maxCampaigns: 2, maxRestarts: 1, lostCount: 1},
			modelBounds{nodeCount: 5, maxTerm: 3, maxCampaigns: 2, maxRestarts: 1, lostCount: 2},
			modelBounds{nodeCount: 3, maxTerm: 3, maxCampaigns: 3, maxRestarts: 3, allowsDamage: true},
		)
	}
	for _, bounds := range allBounds {
		t.Run(fmt.Sprintf("%+v", bounds), func(t *testing.T) {
			t.Parallel()
			stateCount, trace := checkModel(bounds, ruleVariant{})
			t.Logf("%d states", stateCount)
			if trace != nil {
				t.Error(strings.Join(trace, "; "))
			}
		})
	}
}

func TestWeakerRecoveryRulesAreUnsafe(t *testing.T) {
	for name, test := range map[string]struct {
		bounds  modelBounds
		variant ruleVariant
		isLarge bool
	}{
		"no rule, 3 voters":       {bounds: modelBounds{3, 2, 2, 1, 0, false}, variant: ruleVariant{skipsRecovery: true}},
		"no rule, 5 voters":       {bounds: modelBounds{5, 2, 2, 1, 0, false}, variant: ruleVariant{skipsRecovery: true}},
		"no floor":                {bounds: modelBounds{3, 2, 2, 1, 0, false}, variant: ruleVariant{ignoresFloor: true}},
		"acknowledges appends":    {bounds: modelBounds{3, 2, 2, 1, 0, false}, variant: ruleVariant{acknowledgesAppends: true}},
		"acknowledges heartbeats": {bounds: modelBounds{3, 2, 2, 1, 0, false}, variant: ruleVariant{acknowledgesHeartbeats: true}},
		"keeps stale votes":       {bounds: modelBounds{5, 2, 2, 1, 0, false}, variant: ruleVariant{keepsStaleVotes: true}},
		"a quorum of followers and one more closed term": {
			bounds:  modelBounds{5, 2, 2, 1, 0, false},
			variant: ruleVariant{trustsFollowers: true, keepsStaleVotes: true, keepsStaleAnswers: true},
		},
		"a silent voter counts as lost":     {bounds: modelBounds{3, 3, 2, 1, 1, false}, variant: ruleVariant{takesSilenceAsLoss: true}},
		"no fence for a lost voter":         {bounds: modelBounds{5, 2, 2, 1, 1, false}, variant: ruleVariant{skipsFence: true}},
		"a damaged log counts as an answer": {bounds: modelBounds{3, 2, 2, 2, 0, true}, variant: ruleVariant{ignoresRepairBounds: true}},
		"one round of answers":              {bounds: modelBounds{5, 2, 2, 2, 0, false}, variant: ruleVariant{keepsStaleAnswers: true}, isLarge: true},
		"trusts followers":                  {bounds: modelBounds{5, 3, 3, 1, 0, false}, variant: ruleVariant{trustsFollowers: true}, isLarge: true},
	} {
		t.Run(name, func(t *testing.T) {
			if test.isLarge && !*isModelFull {
				t.Skip("needs -consensus.fullmodel")
			}
			t.Parallel()
			stateCount, trace := checkModel(test.bounds, test.variant)
			t.Logf("%d states: %s", stateCount, strings.Join(trace, "; "))
			if trace == nil {
				t.Error("the model found no violation")
			}
		})
	}
}

// With takesSilenceAsLoss, a minority of old images exists in addition to the lost voter.
func TestReturnWithoutAVoterBesideOldImages(t *testing.T) {
	for name, test := range map[string]struct {
		bounds   modelBounds
		variant  ruleVariant
		isUnsafe bool
	}{
		"1 of 3 lost, commits":               {modelBounds{3, 3, 2, 1, 1, false}, ruleVariant{takesSilenceAsLoss: true}, true},
		"1 of 3 lost, versions":              {modelBounds{3, 3, 3, 1, 1, false}, ruleVariant{takesSilenceAsLoss: true, checksVersions: true}, false},
		"1 of 3 lost, versions without gaps": {modelBounds{3, 3, 3, 1, 1, false}, ruleVariant{takesSilenceAsLoss: true, checksVersions: true, skipsVersionGap: true}, true},
		"1 of 3 excluded":                    {modelBounds{3, 3, 3, 3, 1, false}, ruleVariant{excludesLostVoters: true}, false},
		"1 of 5 excluded":                    {modelBounds{5, 3, 2, 1, 1, false}, ruleVariant{excludesLostVoters: true}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stateCount, trace := checkModel(test.bounds, test.variant)
			if t.Logf("%d states: %s", stateCount, strings.Join(trace, "; ")); test.isUnsafe != (trace != nil) {
				t.Errorf("found a violation: %t, expected %t", trace != nil, test.isUnsafe)
			}
		})
	}
}

// The plans of membershipBounds. Node A is the lowest bit.
var (
	growthFromOne     = []uint8{0b001, 0b011, 0b111}
	growthFromThree   = []uint8{0b00111, 0b01111, 0b11111}
	shrinkingToOne    = []uint8{0b111, 0b011, 0b001}
	shrinkingToThree  = []uint8{0b11111, 0b01111, 0b00111}
	replacementOfOne  = []uint8{0b0111, 0b1111, 0b1011}
	replacementOfTwo  = []uint8{0b00111, 0b01111, 0b01011, 0b11011, 0b11001}
	replacementOfSole = []uint8{0b01, 0b11, 0b10}
)

// newDormancyBounds gives bounds a plan in which the voters dormant are dormant for one configuration. A further entry follows their return.
func newDormancyBounds(voters, dormant uint8, bounds membershipBounds) membershipBounds {
	bounds.plan, bounds.dormant[1] = slices.Repeat([]uint8{voters}, 4), dormant
	return bounds
}

func TestRecoveryRuleAcrossMembershipChanges(t *testing.T) {
	for name, test := range map[string]struct {
		bounds            membershipBounds
		isUnsafe, isLarge bool
	}{
		"growth from 1, seeds":                 {bounds: membershipBounds{plan: growthFromOne, maxTerm: 3, maxRestarts: 2, seeds: 0b111}},
		"growth from 3, seeds":                 {bounds: membershipBounds{plan: growthFromThree, maxTerm: 2, maxRestarts: 2, seeds: 0b11111, completesPlanFirst: true}, isLarge: true},
		"during growth from 3, seeds":          {bounds: membershipBounds{plan: growthFromThree, maxTerm: 2, maxRestarts: 1, seeds: 0b11111}, isLarge: true},
		"shrinking to 1, seeds":                {bounds: membershipBounds{plan: shrinkingToOne, maxTerm: 3, maxRestarts: 2, seeds: 0b111}},
		"shrinking to 3, seeds":                {bounds: membershipBounds{plan: shrinkingToThree, maxTerm: 2, maxRestarts: 1, seeds: 0b11111}, isLarge: true},
		"replacement of 1, seeds":              {bounds: membershipBounds{plan: replacementOfOne, maxTerm: 2, maxRestarts: 2, seeds: 0b1111}, isLarge: true},
		"replacement of 2, seeds":              {bounds: membershipBounds{plan: replacementOfTwo, maxTerm: 2, maxRestarts: 2, seeds: 0b11111, completesPlanFirst: true}, isLarge: true},
		"replacement of the sole voter, seeds": {bounds: membershipBounds{plan: replacementOfSole, maxTerm: 3, maxRestarts: 2, seeds: 0b11}},

		"shrinking to 1, past minority":   {bounds: membershipBounds{plan: shrinkingToOne, maxTerm: 3, maxRestarts: 2, boundsPastFaults: true}},
		"replacement of 1, past minority": {bounds: membershipBounds{plan: replacementOfOne, maxTerm: 2, maxRestarts: 1, boundsPastFaults: true}},
		"replacement of 2, past minority": {bounds: membershipBounds{plan: replacementOfTwo, maxTerm: 2, maxRestarts: 1, boundsPastFaults: true}, isLarge: true},

		"1 of 3 dormant":          {bounds: newDormancyBounds(0b111, 0b100, membershipBounds{maxTerm: 2, maxRestarts: 2})},
		"1 of 3 dormant, 3 terms": {bounds: newDormancyBounds(0b111, 0b100, membershipBounds{maxTerm: 3, maxRestarts: 2}), isLarge: true},
		"1 of 5 dormant":          {bounds: newDormancyBounds(0b11111, 0b10000, membershipBounds{maxTerm: 2, maxRestarts: 1}), isLarge: true},
		"2 of 5 dormant":          {bounds: newDormancyBounds(0b11111, 0b11000, membershipBounds{maxTerm: 2, maxRestarts: 1}), isLarge: true},
		"replacement of a dormant voter": {bounds: membershipBounds{
			plan: []uint8{0b0111, 0b0111, 0b1111, 0b1011}, dormant: [maxModelEntries]uint8{1: 0b100, 2: 0b100}, maxTerm: 2, maxRestarts: 1,
		}},
		"late start of a dormancy":   {bounds: newDormancyBounds(0b111, 0b100, membershipBounds{maxTerm: 2, maxRestarts: 1, countsUntilCommitted: true}), isUnsafe: true},
		"unsynced end of a dormancy": {bounds: newDormancyBounds(0b111, 0b100, membershipBounds{maxTerm: 2, maxRestarts: 1, countsStalledVoters: true}), isUnsafe: true},
		"early end of a dormancy":    {bounds: newDormancyBounds(0b111, 0b100, membershipBounds{maxTerm: 2, maxRestarts: 1, countsBeforeCommitted: true}), isUnsafe: true},

		"growth from 1, no seeds":        {bounds: membershipBounds{plan: growthFromOne, maxTerm: 2, maxRestarts: 1}, isUnsafe: true},
		"growth from 3, no seeds":        {bounds: membershipBounds{plan: growthFromThree, maxTerm: 2, maxRestarts: 2, completesPlanFirst: true}, isUnsafe: true},
		"replacement of 1, no seeds":     {bounds: membershipBounds{plan: replacementOfOne, maxTerm: 2, maxRestarts: 2, completesPlanFirst: true}, isUnsafe: true},
		"only the image's configuration": {bounds: membershipBounds{plan: replacementOfTwo, maxTerm: 2, maxRestarts: 1, boundsPastFaults: true, completesPlanFirst: true, ignoresNewerConfigurations: true}, isUnsafe: true},
		"only the newest configuration":  {bounds: membershipBounds{plan: replacementOfOne, maxTerm: 2, maxRestarts: 1, boundsPastFaults: true, ignoresCommittedConfiguration: true}, isUnsafe: true},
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
