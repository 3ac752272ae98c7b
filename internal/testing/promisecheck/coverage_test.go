//go:build linux

package main

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func isRuleReportedAsSkipped(result *checker, rule string) bool {
	return slices.ContainsFunc(result.violations["rule_skipped"], func(message string) bool { return strings.Contains(message, " "+rule+" ") })
}

func TestFailedListingOfTheAdminLogIsAViolation(t *testing.T) {
	for status, isExpected := range map[string]bool{statusOK: false, statusRefused: true} {
		result := checkHistory([]*Record{
			{Kind: kindRun, Run: &RunSettings{HasHistory: true}},
			{Kind: kindHistory, Label: "admin", Status: status, History: &HistoryRecord{}},
		})
		if isReported := isRuleReportedAsSkipped(result, "admin_log"); isReported != isExpected {
			t.Errorf("status %q: admin_log reported as skipped: %t, expected %t", status, isReported, isExpected)
		}
	}
}

func TestEveryRuleWithoutARecordIsReported(t *testing.T) {
	settings := RunSettings{HasHistory: true, HasS3Gateways: true}
	result := checkHistory([]*Record{{Kind: kindRun, Run: &settings}})
	for _, group := range listRuleGroups(settings) {
		for rule := range strings.FieldsSeq(group.rules) {
			if isViolation := isRuleReportedAsSkipped(result, rule); isViolation != group.isExpected || isViolation == (result.skipReasons[rule] != "") {
				t.Errorf("rule %s: violation %t, skip reason %q; expected a violation: %t", rule, isViolation, result.skipReasons[rule], group.isExpected)
			}
		}
	}
}

func TestOnlyAnOverlappingLaterPurgeJustifiesARefusal(t *testing.T) {
	c := &checker{historyState: historyState{purges: []*Record{{Key: "w3/f0/", Start: 10, Version: 50}}}}
	const message = `version 40 precedes the purge of prefix "w3/f0/"`
	for _, test := range []struct {
		record     Record
		isExpected bool
	}{
		{Record{Key: "w3/", Snapshot: 40, End: 20, Message: message}, true},
		{Record{Key: "w3/f1/", Snapshot: 40, End: 20, Message: message}, false},
		{Record{Key: "w3/", Snapshot: 50, End: 20, Message: message}, false},
		{Record{Key: "w3/", Snapshot: 40, End: 5, Message: message}, false},
		{Record{Key: "w3/", Snapshot: 40, End: 20, Message: "version 40 has expired"}, false},
	} {
		if isJustified := c.findRefusingPurge(&test.record) != nil; isJustified != test.isExpected {
			t.Errorf("%+v: justified is %t, expected %t", test.record, isJustified, test.isExpected)
		}
	}
}

func TestPurgeJustifiesNoRefusalOfAnOpenReader(t *testing.T) {
	for _, test := range []struct {
		record      Record
		isViolation bool
	}{
		{Record{Label: "old_version"}, false},
		{Record{Label: "outside_pin"}, true},
		{Record{Label: "fresh", IsFresh: true}, true},
	} {
		c := checkHistory([]*Record{{Kind: kindRun, Run: &RunSettings{ReadWindow: time.Minute}}})
		c.purges, c.commits = []*Record{{Key: "w3/", Start: 10, Version: 50}}, []commit{{version: 41, record: &Record{}}}
		record := test.record
		record.Code, record.Snapshot, record.End, record.Message = "snapshot_too_old", 40, 20, `version 40 precedes the purge of prefix "w3/"`
		if c.checkFailure(&record); (len(c.violations["early_expiry"]) > 0) != test.isViolation {
			t.Errorf("label %s has the violations %q, expected one: %t", record.Label, c.violations["early_expiry"], test.isViolation)
		}
	}
}
