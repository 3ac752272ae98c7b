package history

import (
	"slices"
	"testing"
	"time"
)

const generatedID, foreignGeneratedID = "v2.0123456789abcdef01234567", "v7.0123456789abcdef01234567"

func TestValidHistoryPasses(t *testing.T) {
	s := newValidScript()
	for range 2 {
		if report := s.checkFile(t); report.ViolationCount > 0 || report.CommitCount != 5 {
			t.Fatalf("expected 5 commits and no violations:\n%v", report)
		}
		slices.Reverse(s.operations)
	}
}

// Each case changes the valid history in one way, and names the operation that must be reported.
func TestDoctoredHistoryFails(t *testing.T) {
	type operations = map[string]*Operation
	for _, test := range []struct {
		name      string
		rule      Rule
		operation string
		doctor    func(*script, operations)
	}{
		{"two commits have one version", RuleUniqueVersion, "keyed", func(_ *script, o operations) { o["keyed"].Outcome.Version = 5 }},
		{"a version is skipped", RuleDenseVersions, "move", func(s *script, _ operations) { s.removeOperation("nested") }},
		{"a version follows an audit record", RuleDenseVersions, "final", func(_ *script, o operations) { o["final"].Snapshot, o["final"].ActionVersions = 8, []uint64{7} }},
		{"a version precedes an audit record", RuleDenseVersions, "final", func(_ *script, o operations) { o["final"].Snapshot, o["final"].ActionVersions = 8, []uint64{8} }},
		{"an audit record has the version of a commit", RuleUniqueVersion, "nested", func(_ *script, o operations) {
			o["final"].ActionVersions = []uint64{o["nested"].Outcome.Version}
		}},
		{"a version follows the last commit", RuleDenseVersions, "final", func(_ *script, o operations) { o["final"].Snapshot = 7 }},
		{"a version precedes a version gap", RuleDenseVersions, "final", func(s *script, o operations) {
			s.versionGaps, o["final"].Snapshot = []VersionGap{{LastShared: 7, LastAssigned: 7, End: 100}}, 100
		}},
		{"a version follows a version gap", RuleDenseVersions, "final", func(s *script, o operations) {
			s.versionGaps, o["final"].Snapshot = []VersionGap{{LastShared: 6, LastAssigned: 6, End: 100}}, 101
		}},

		{"a retained version is refused", RuleRetainedHistory, "old read", func(s *script, o operations) {
			s.header.IsRetained, o["old read"].Error = true, ErrorSnapshotTooOld
		}},
		{"the versions lack a write", RuleRetainedHistory, "versions", func(_ *script, o operations) { o["versions"].Past = &Past{Key: "e/a"} }},
		{"the versions end at a move", RuleRetainedHistory, "versions", func(_ *script, o operations) { o["versions"].Past.Writes = o["versions"].Past.Writes[:1] }},
		{"a time precedes its commit", RuleRetainedHistory, "versions", func(_ *script, o operations) { o["versions"].Past.VersionAtTime = 3 }},
		{"the changes lack a key", RuleRetainedHistory, "changes", func(_ *script, o operations) { o["changes"].Past.Writes = nil }},
		{"a change has a false source", RuleRetainedHistory, "changes", func(_ *script, o operations) { o["changes"].Past.Writes[0].MovedFrom = "x" }},

		{"a listing lacks an entry", RuleSnapshotRead, "list", func(_ *script, o operations) { o["list"].Reads[0].Objects = o["list"].Reads[0].Objects[:1] }},
		{"a listing lacks a child prefix", RuleSnapshotRead, "list", func(_ *script, o operations) { o["list"].Reads[0].Prefixes = nil }},
		{"a listing is out of order", RuleSnapshotRead, "list", func(_ *script, o operations) { slices.Reverse(o["list"].Reads[0].Objects) }},
		{"a size is wrong", RuleSnapshotRead, "list", func(_ *script, o operations) { o["list"].Reads[0].Objects[0].Size++ }},
		{"an object's version is wrong", RuleSnapshotRead, "list", func(_ *script, o operations) { o["list"].Reads[0].Objects[0].Version++ }},
		{"metadata is wrong", RuleSnapshotRead, "list", func(_ *script, o operations) { o["list"].Reads[0].Objects[0].Tag = "x" }},
		{"a body is wrong", RuleSnapshotRead, "list", func(_ *script, o operations) { o["list"].Reads[1].BodyHash = "B" }},
		{"an absent key is returned", RuleSnapshotRead, "list", func(_ *script, o operations) {
			o["list"].Reads[2].Objects = []Object{newObject("d/absent", 2, "A")}
		}},
		{"a page ends the listing early", RuleSnapshotRead, "list", func(_ *script, o operations) { o["list"].Reads[3].NextStart = "" }},
		{"the next page repeats a child prefix", RuleSnapshotRead, "list", func(_ *script, o operations) { o["list"].Reads[3].NextStart = "d/s/2" }},
		{"the next page skips a key", RuleSnapshotRead, "list", func(_ *script, o operations) { o["list"].Reads[3].NextStart = "d/zz" }},
		{"an old snapshot shows a later write", RuleSnapshotRead, "old read", func(_ *script, o operations) {
			o["old read"].Reads[0].Objects[0] = newObject("d/s/2", 3, "S3")
		}},
		{"an aborted write is visible", RuleSnapshotRead, "snapshot", func(_ *script, o operations) {
			o["snapshot"].Reads = []Read{{Query: Query{Key: "m"}, Objects: []Object{newObject("m", 4, "M")}}}
		}},

		{"a read key was overwritten", RuleReadSet, "move", func(_ *script, o operations) { o["move"].Dependencies = []Query{{Key: "d/s/2"}} }},
		{"a read range was overwritten", RuleReadSet, "move", func(_ *script, o operations) { o["move"].Dependencies[0].IsRecursive = true }},
		{"a key appeared in a gap", RuleReadSet, "move", func(_ *script, o operations) { o["nested"].Writes[0].Key = "d/b" }},
		{"a child prefix appeared", RuleReadSet, "move", func(_ *script, o operations) { o["nested"].Writes[0].Key = "d/t/1" }},
		{"the first key of a child prefix was deleted", RuleReadSet, "move", func(_ *script, o operations) {
			o["nested"].Writes[0] = Write{Kind: WriteDelete, Key: "d/s/1"}
		}},
		{"a destination was written", RuleReadSet, "move", func(_ *script, o operations) { o["nested"].Writes[0].Key = "e/a" }},
		{"a source was written", RuleReadSet, "move", func(_ *script, o operations) {
			o["nested"].Writes[0].Key, o["move"].Dependencies = "d/a", nil
		}},
		{"the prefix of a recursive move was written", RuleReadSet, "lost reply", func(_ *script, o operations) { o["lost reply"].Snapshot = 2 }},
		{"a snapshot follows its commit", RuleReadSet, "nested", func(_ *script, o operations) { o["nested"].Snapshot = 3 }},
		{"an absent source was moved", RulePrecondition, "lost reply", func(_ *script, o operations) { o["lost reply"].Writes[0].Key = "x/" }},
		{"an occupied destination was replaced", RulePrecondition, "move", func(_ *script, o operations) {
			o["create"].Writes = append(o["create"].Writes, newPut("e/a", "E"))
		}},

		{"a later transaction has an earlier version", RuleRealTime, "move", func(_ *script, o operations) {
			o["nested"].Start, o["nested"].End = o["move"].End+1, o["move"].End+2
		}},
		{"a read shows a transaction before it was sent", RuleRealTime, "old read", func(_ *script, o operations) { o["old read"].Snapshot, o["old read"].Reads = 6, nil }},
		{"a fresh snapshot lacks an acknowledged commit", RuleFreshSnapshot, "snapshot", func(_ *script, o operations) { o["snapshot"].Snapshot = 5 }},
		{"a fresh snapshot precedes an earlier one", RuleFreshSnapshot, "final", func(_ *script, o operations) {
			o["keyed"].End, o["final"].Snapshot = time.Second, 5
		}},
		{"a function's error follows a stale listing", RuleCurrentReads, "rollback", func(_ *script, o operations) {
			o["rollback"].Dependencies = []Query{{Key: "e/", IsListing: true}}
		}},
		{"not_found for a source that was created before the call", RuleCurrentReads, "rollback", func(_ *script, o operations) {
			o["rollback"].Writes = []Write{{Kind: WriteCopy, Key: "e/a", Destination: "x"}}
		}},
		{"already_exists for a destination that was deleted before the call", RuleCurrentReads, "rollback", func(_ *script, o operations) {
			o["rollback"].Writes = []Write{{Kind: WriteCopy, Key: "d/z", Destination: "d/a"}}
		}},

		{"a resend has another version", RuleOneOutcome, "resend", func(_ *script, o operations) { o["resend"].Outcome.Version = 3 }},
		{"a commit becomes an abort", RuleOneOutcome, "lookup", func(_ *script, o operations) { o["lookup"].Outcome = &Outcome{Reason: ReasonResolved} }},
		{"a lookup forgets an outcome", RuleOneOutcome, "lookup", func(_ *script, o operations) { o["lookup"].Outcome, o["lookup"].Error = nil, ErrorOutcomeUnknown }},
		{"a resend is refused for its own effect", RuleOneOutcome, "absent source", func(_ *script, o operations) { o["absent source"].ID = "move" }},
		{"other writes are accepted", RuleIDReuse, "reuse", func(_ *script, o operations) { o["reuse"].Error = "" }},
		{"the same writes get id_reused", RuleIDReuse, "resend", func(_ *script, o operations) { o["resend"].Error = ErrorIDReused }},
		{"an idempotency key commits twice", RuleIdempotency, "keyed", func(_ *script, o operations) { o["nested"].IdempotencyKey = "key" }},
		{"a refused request commits", RuleNoEffect, "resolve", func(_ *script, o operations) { o["lost reply"].Error = ErrorUnavailable }},
		{"a retried attempt commits", RuleNoEffect, "resolve", func(_ *script, o operations) { o["lost reply"].Error = ErrorRetried }},

		{"not_found for a present source", RuleTrueRefusal, "absent source", func(_ *script, o operations) { o["absent source"].Snapshot = 3 }},
		{"already_exists for a free destination", RuleTrueRefusal, "occupied", func(_ *script, o operations) { o["occupied"].Writes[0].Destination = "d/a" }},
		{"a valid request is invalid", RuleTrueRefusal, "refused", func(_ *script, o operations) { o["refused"].Error = ErrorInvalidArgument }},
		{"an abort without a later write", RuleTrueConflict, "abort", func(_ *script, o operations) { o["abort"].Dependencies = []Query{{Key: "d/absent"}} }},
		{"an abort for a write inside a child prefix", RuleTrueConflict, "abort", func(_ *script, o operations) {
			o["abort"].Snapshot, o["abort"].Dependencies[0].StartKey = 2, "d/b"
		}},
		{"an abort for an overwrite of the first key of a child prefix", RuleTrueConflict, "abort", func(s *script, o operations) {
			s.header.IgnoresWitnessOverwrites, o["nested"].Writes[0].Key = true, "d/s/1"
			o["abort"].Snapshot, o["abort"].Dependencies[0].StartKey = 2, "d/b"
		}},
		{"an abort for a write past the limit", RuleTrueConflict, "abort", func(_ *script, o operations) {
			o["abort"].Snapshot, o["abort"].Dependencies = 2, []Query{{Key: "d/s/", IsListing: true, Limit: 1}}
		}},
		{"an abort for a write that was sent later", RuleTrueConflict, "abort", func(_ *script, o operations) { o["abort"].Dependencies = []Query{{Key: "d/z"}} }},
		{"an abort names the wrong key", RuleTrueConflict, "abort", func(_ *script, o operations) { o["abort"].ConflictKey = "d/z" }},

		{"a read expires early", RuleExpiry, "old read", func(_ *script, o operations) { o["old read"].Error = ErrorSnapshotTooOld }},
		{"a version below a version gap is refused", RuleExpiry, "old read", func(s *script, o operations) {
			s.versionGaps, o["old read"].Error = []VersionGap{{LastShared: 2, LastAssigned: 6, End: 100}}, ErrorSnapshotTooOld
		}},
		{"a forced recovery expires the outcome of a chosen id", RuleExpiry, "resend", func(s *script, o operations) {
			s.versionGaps, o["resend"].Outcome, o["resend"].Error = []VersionGap{{LastShared: 1, LastAssigned: 6, End: 100}}, nil, ErrorOutcomeExpired
		}},
		{"a version gap expires a chosen id that resembles a generated one", RuleExpiry, "chosen lookup", func(s *script, o operations) {
			s.versionGaps, o["final"].Snapshot = []VersionGap{{LastShared: 6, LastAssigned: 6, End: 100}}, 100
			s.addOperation("chosen lookup", Operation{Kind: KindLookup, ID: "v7.a", Error: ErrorOutcomeExpired})
		}},
		{"a commit expires early", RuleExpiry, "abort", func(_ *script, o operations) { o["abort"].Outcome.Reason = ReasonSnapshotTooOld }},
		{"the outcome of a chosen id expires", RuleExpiry, "resend", func(_ *script, o operations) {
			o["resend"].Outcome, o["resend"].Error, o["resend"].End = nil, ErrorOutcomeExpired, 2*time.Hour
		}},
		{"the outcome of a generated id expires early", RuleExpiry, "resend", func(_ *script, o operations) {
			o["resend"].ID, o["resend"].Outcome, o["resend"].Error = generatedID, nil, ErrorOutcomeExpired
		}},
		{"a body fails its checksum", RuleErrorCode, "list", func(_ *script, o operations) { o["list"].Error = "checksum_mismatch" }},
		{"a committed version is in the future", RuleErrorCode, "old read", func(_ *script, o operations) { o["old read"].Error = ErrorInvalidArgument }},

		{"the final state lacks an object", RuleFinalState, "final", func(_ *script, o operations) { o["final"].Reads[0].Objects = o["final"].Reads[0].Objects[1:] }},
		{"the final read skips a body", RuleFinalState, "final", func(_ *script, o operations) { o["final"].Reads = o["final"].Reads[:2] }},
		{"the final read failed", RuleFinalState, "final", func(_ *script, o operations) { o["final"].Error = ErrorUnavailable }},
		{"a commit follows the final read", RuleFinalState, "late", func(s *script, _ operations) { s.addOperation("late", newCommit("late", 6, Outcome{Version: 7}, nil)) }},
		{"an unknown outcome is unresolved", RuleCompleteHistory, "occupied", func(_ *script, o operations) { o["occupied"].Error = ErrorOutcomeUnknown }},
		{"the committed writes are ambiguous", RuleCompleteHistory, "early lookup", func(_ *script, o operations) { o["early lookup"].Kind = KindCommit }},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newValidScript()
			test.doctor(s, s.byName)
			report, line := s.checkFile(t), 2+slices.Index(s.operations, s.byName[test.operation])
			if !slices.ContainsFunc(report.Violations, func(v Violation) bool { return v.Rule == test.rule && v.Line == line }) {
				t.Errorf("expected a violation of %s at line %d:\n%v", test.rule, line, report)
			}
		})
	}
}

// Each case changes the valid history in a way that a correct store can.
func TestLegalVariationPasses(t *testing.T) {
	for name, vary := range map[string]func(*script){
		"other clients take versions": func(s *script) { s.header.IsExclusive, s.byName["final"].Snapshot = false, 9 },
		"the conflicting commit is acknowledged after the abort": func(s *script) {
			s.byName["move"].End = s.byName["abort"].End + 1
		},
		"an audit record takes a version": func(s *script) {
			s.byName["final"].Snapshot, s.byName["final"].ActionVersions = 7, []uint64{7}
		},
		"a concurrent snapshot lacks a commit": func(s *script) {
			s.byName["snapshot"].Start, s.byName["snapshot"].Snapshot = s.byName["keyed"].Start, 5
		},
		"a concurrent rollback lacks a commit": func(s *script) {
			s.byName["rollback"].Start, s.byName["rollback"].Dependencies = s.byName["move"].Start, []Query{{Key: "d/a"}}
		},
		"a forced recovery skips versions and refuses them": func(s *script) {
			s.versionGaps, s.byName["final"].Snapshot = []VersionGap{{LastShared: 6, LastAssigned: 6, End: 100}}, 100
			s.addOperation("foreign read", Operation{Kind: KindRead, Snapshot: 7, Error: ErrorSnapshotTooOld})
			s.addOperation("foreign commit", newFailedCommit("foreign", 7, ErrorOutcomeUnknown))
			s.addOperation("foreign resolve", Operation{Kind: KindResolve, ID: "foreign", Snapshot: 7, Error: ErrorOutcomeExpired})
			s.addOperation("generated commit", newFailedCommit(foreignGeneratedID, 7, ErrorOutcomeUnknown))
			s.addOperation("generated lookup", Operation{Kind: KindLookup, ID: foreignGeneratedID, Error: ErrorOutcomeExpired})
		},
		"a concurrent resend at a stale snapshot gets the first outcome": func(s *script) {
			s.byName["resend"].Start, s.byName["resend"].Snapshot = s.byName["move"].Start-1, 1
		},
		"a snapshot and an outcome expire after their windows": func(s *script) {
			for _, operation := range s.byName {
				if operation.ID == "nested" {
					operation.ID = generatedID
				}
			}
			s.addOperation("expired read", Operation{Kind: KindRead, Snapshot: 2, Error: ErrorSnapshotTooOld})
			s.addOperation("expired resend", newFailedCommit(generatedID, 2, ErrorOutcomeExpired, s.byName["nested"].Writes...))
			s.byName["expired read"].End, s.byName["expired resend"].End = time.Minute, 2*time.Hour
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newValidScript()
			vary(s)
			if report := s.checkFile(t); report.ViolationCount > 0 {
				t.Error(report)
			}
		})
	}
}

func TestReportKeepsEarliestViolations(t *testing.T) {
	s := newValidScript()
	firstEnd := time.Duration(len(s.operations)+1)*10*time.Millisecond + 5*time.Millisecond
	for range 3 * maxReportedViolations {
		s.addOperation("stale", Operation{Kind: KindRead, IsFresh: true, Snapshot: 2})
	}
	slices.Reverse(s.operations)
	report := s.checkFile(t)
	if report.ViolationCount != 3*maxReportedViolations || len(report.Violations) != maxReportedViolations || report.Violations[0].Time != firstEnd {
		t.Errorf("expected %d violations from %v on:\n%v", 3*maxReportedViolations, firstEnd, report)
	}
}
