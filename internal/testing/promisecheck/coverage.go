//go:build linux

package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// ruleGroup names rules that a run has evaluated at least once if isExpected, or else violates rule_skipped.
type ruleGroup struct {
	rules      string
	isExpected bool
}

func listRuleGroups(settings RunSettings) []ruleGroup {
	hasWorkload := settings.Scenario == ""
	return []ruleGroup{
		{"one_outcome serializable fresh_snapshot snapshot_read pin_lost watch watch_origin search_answer dense_versions", hasWorkload},
		{"versions changes audit resolve_time usage commit_time admin_log batched_tree quota_single_node quota_several_nodes", hasWorkload && settings.HasHistory},
		{"s3_register s3_versions s3_burst", hasWorkload && settings.HasS3Gateways},
		{"restored_state", hasWorkload && settings.HasFollower},
		{"backup", hasWorkload && settings.HasBackup},
		// These need a certain fault or refusal.
		{"current_reads early_expiry key_rotation minority_commit purge quota_refusal retention version_gap", false},
	}
}

// countEvaluation notes that rule has been applied to one record.
func (c *checker) countEvaluation(rule string) { c.evaluationCounts[rule]++ }

// checkCoverage reports each expected rule that was neither evaluated nor given an entry of skipReasons.
func (c *checker) checkCoverage(run *Record) {
	for _, group := range listRuleGroups(c.settings) {
		for rule := range strings.FieldsSeq(group.rules) {
			switch {
			case c.evaluationCounts[rule] > 0 || c.skipReasons[rule] != "":
			case group.isExpected:
				c.addViolation("rule_skipped", run, "the run has no record to which the rule %s applies", rule)
			default:
				c.skipReasons[rule] = "the flags, faults or answers of this run gave it no record"
			}
		}
	}
}

func (c *checker) printCoverage() {
	for _, rule := range slices.Sorted(maps.Keys(c.evaluationCounts)) {
		fmt.Printf("evaluated %-20s %d\n", rule, c.evaluationCounts[rule])
	}
	for _, rule := range slices.Sorted(maps.Keys(c.skipReasons)) {
		fmt.Printf("skipped   %-20s %s\n", rule, c.skipReasons[rule])
	}
}
