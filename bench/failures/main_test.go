//go:build linux

package main

import (
	"slices"
	"strings"
	"testing"
)

func TestInvalidSettingsAreRefused(t *testing.T) {
	for _, arguments := range []string{"extra", "--nodes 2", "--separate-roles", "--scenarios kill,flood", "--targets voter", "--rate -1", "--mix none", "--long-absence 1s"} {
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
