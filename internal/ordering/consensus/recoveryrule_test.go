package consensus_test

import (
	"flag"
	"fmt"
	"strings"
	"testing"
)

var isModelFull = flag.Bool("consensus.fullmodel", false, "explore the large model bounds too (minutes, and gigabytes of memory)")

func TestRecoveryRuleIsSafe(t *testing.T) {
	allBounds := []modelBounds{
		{nodeCount: 3, maxTerm: 3, maxCampaigns: 3, maxRestarts: 2},
		{nodeCount: 5, maxTerm: 2, maxCampaigns: 2, maxRestarts: 1},
		{nodeCount: 3, maxTerm: 3, maxCampaigns: 3, maxRestarts: 2, lostCount: 1},
	}
	if *isModelFull {
		allBounds = append(allBounds,
			modelBounds{nodeCount: 3, maxTerm: 3, maxCampaigns: 4, maxRestarts: 4},
			modelBounds{nodeCount: 5, maxTerm: 3, maxCampaigns: 3, maxRestarts: 1},
			modelBounds{nodeCount: 5, maxTerm: 2, maxCampaigns: 2, maxRestarts: 2},
			modelBounds{nodeCount: 5, maxTerm: 3, maxCampaigns: 2, maxRestarts: 1, lostCount: 1},
			modelBounds{nodeCount: 5, maxTerm: 3, maxCampaigns: 2, maxRestarts: 1, lostCount: 2},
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
		"no rule, 3 voters":       {bounds: modelBounds{3, 2, 2, 1, 0}, variant: ruleVariant{skipsRecovery: true}},
		"no rule, 5 voters":       {bounds: modelBounds{5, 2, 2, 1, 0}, variant: ruleVariant{skipsRecovery: true}},
		"no floor":                {bounds: modelBounds{3, 2, 2, 1, 0}, variant: ruleVariant{ignoresFloor: true}},
		"acknowledges appends":    {bounds: modelBounds{3, 2, 2, 1, 0}, variant: ruleVariant{acknowledgesAppends: true}},
		"acknowledges heartbeats": {bounds: modelBounds{3, 2, 2, 1, 0}, variant: ruleVariant{acknowledgesHeartbeats: true}},
		"keeps stale votes":       {bounds: modelBounds{5, 2, 2, 1, 0}, variant: ruleVariant{keepsStaleVotes: true}},
		"a quorum of followers and one more closed term": {
			bounds:  modelBounds{5, 2, 2, 1, 0},
			variant: ruleVariant{trustsFollowers: true, keepsStaleVotes: true, keepsStaleAnswers: true},
		},
		"a lost disk and an old image, 3 voters": {bounds: modelBounds{3, 3, 2, 1, 1}, variant: ruleVariant{exceedsFaultLimit: true}},
		"no fence for a lost disk":               {bounds: modelBounds{5, 2, 2, 1, 1}, variant: ruleVariant{skipsFence: true}},
		"one round of answers":                   {bounds: modelBounds{5, 2, 2, 2, 0}, variant: ruleVariant{keepsStaleAnswers: true}, isLarge: true},
		"trusts followers":                       {bounds: modelBounds{5, 3, 3, 1, 0}, variant: ruleVariant{trustsFollowers: true}, isLarge: true},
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
