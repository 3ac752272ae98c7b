//go:build linux

package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestInvalidSettingsAreRefused(t *testing.T) {
	for _, arguments := range []string{"extra", "--nodes 2", "--separate-roles", "--scenarios kill,flood", "--targets voter", "--rate -1", "--mix none", "--long-absence 1s",
		"--zone-outage 1s", "--generators 0", "--conditions rain", "--mean-pause 0"} {
		if _, err := parseSettings(strings.Fields(arguments)); err == nil {
			t.Errorf("%q was accepted", arguments)
		}
	}
}

func TestOnlyFaultsOfNodesRepeatForEachRole(t *testing.T) {
	parsed, err := parseSettings(strings.Fields("--scenarios rotate-key,kill,rotate-key --targets leader,storage"))
	if err != nil {
		t.Fatal(err)
	}
	var actual []string
	for _, listed := range parsed.listTrials(nil) {
		actual = append(actual, listed.scenario.name+":"+listed.result.Role)
	}
	if expected := []string{"kill:leader", "kill:storage", "rotate-key:"}; !slices.Equal(actual, expected) {
		t.Errorf("the trials are %q, expected %q", actual, expected)
	}
}

func TestElectionsAreCountedBetweenEvents(t *testing.T) {
	startTime, log := time.Unix(1_800_000_000, 0).UTC(), ""
	for _, second := range []time.Duration{-1, 10, 12, 25, 30} {
		for _, message := range []string{"became the Raft leader", "serving"} {
			log += fmt.Sprintf("time=%s level=INFO msg=%q term=3\n", startTime.Add(second*time.Second).Format(time.RFC3339Nano), message)
		}
	}
	counts := make([]int, 3)
	err := countElections([]byte(log), []time.Time{startTime, startTime.Add(10 * time.Second), startTime.Add(20 * time.Second), startTime.Add(30 * time.Second)}, counts)
	if expected := []int{0, 2, 1}; err != nil || !slices.Equal(counts, expected) {
		t.Errorf("counted %v with error %v, expected %v", counts, err, expected)
	}
}
