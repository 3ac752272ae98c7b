package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// maxReportedViolations limits Report.Violations. One defect usually makes many later answers wrong.
const maxReportedViolations = 20

// Rule names a guarantee that Check verifies.
type Rule string

// The rules.
const (
	// RuleUniqueVersion means that no two transactions have the same commit version.
	RuleUniqueVersion Rule = "unique_version"
	// RuleDenseVersions means that, in an exclusive history, every version belongs to a transaction.
	RuleDenseVersions Rule = "dense_versions"
	// RuleSnapshotRead means that every get and listing equals the model at its snapshot.
	RuleSnapshotRead Rule = "snapshot_read"
	// RuleReadSet means that nothing that a commit read was written between its snapshot and its version.
	RuleReadSet Rule = "read_set"
	// RulePrecondition means that a commit's sources existed and its destinations were free.
	RulePrecondition Rule = "precondition"
	// RuleRealTime means that a transaction gets a version above all that were seen before it was sent.
	RuleRealTime Rule = "real_time"
	// RuleFreshSnapshot means that a fresh snapshot includes every version seen before it was requested.
	RuleFreshSnapshot Rule = "fresh_snapshot"
	// RuleCurrentReads means that Transact returns an error only from an attempt whose reads include every
	// write that was seen before the call.
	RuleCurrentReads Rule = "current_reads"
	// RuleOneOutcome means that every reply about an id has the same outcome, once one has any.
	RuleOneOutcome Rule = "one_outcome"
	// RuleIDReuse means that a resend gets id_reused exactly if its writes differ.
	RuleIDReuse Rule = "id_reuse"
	// RuleIdempotency means that at most one transaction commits under an idempotency key.
	RuleIdempotency Rule = "idempotency"
	// RuleNoEffect means that a refused request decides nothing.
	RuleNoEffect Rule = "no_effect"
	// RuleTrueRefusal means that not_found, already_exists and invalid_argument were true at the snapshot.
	RuleTrueRefusal Rule = "true_refusal"
	// RuleTrueConflict means that a transaction that was aborted for a conflict had one.
	RuleTrueConflict Rule = "true_conflict"
	// RuleSearchAnswer means that every page of a search equals a scan of the model at its version.
	RuleSearchAnswer Rule = "search_answer"
	// RuleSearchVersion means that all pages of a search have one version, at or above its minimum.
	RuleSearchVersion Rule = "search_version"
	// RuleWatchEvents means that a watch yields each transaction under its prefix once, whole and in order.
	RuleWatchEvents Rule = "watch_events"
	// RuleRetainedHistory means that no retained version is refused, and that versions, changes and times equal the model.
	RuleRetainedHistory Rule = "retained_history"
	// RuleExpiry means that no snapshot, outcome or journal entry expires before its window has passed.
	RuleExpiry Rule = "expiry"
	// RuleErrorCode means that a valid request fails only with a code that a fault can explain.
	RuleErrorCode Rule = "error_code"
	// RuleFinalState means that the last read of the whole store equals the model.
	RuleFinalState Rule = "final_state"
	// RuleCompleteHistory means that the history determines the effect of every request.
	RuleCompleteHistory Rule = "complete_history"
)

// Violation is one operation that breaks a Rule.
type Violation struct {
	Rule Rule `json:"rule"`
	// Line is the operation's line in the history file, and Time the end of the operation.
	Line    int           `json:"line"`
	Time    time.Duration `json:"time_ns"`
	Message string        `json:"message"`
}

func (v Violation) String() string {
	return fmt.Sprintf("%s: line %d at %v: %s", v.Rule, v.Line, v.Time.Round(time.Microsecond), v.Message)
}

// Report is the result of Check.
type Report struct {
	OperationCount int `json:"operation_count"`
	CommitCount    int `json:"commit_count"`
	// ReplyCounts counts the operations by kind and result, such as "commit aborted (conflict)".
	ReplyCounts map[string]int `json:"reply_counts"`
	// LongestStall is the longest interval in which no reply showed a new version.
	LongestStall   time.Duration `json:"longest_stall_ns"`
	ViolationCount int           `json:"violation_count"`
	// Violations holds the earliest violations, in order of time.
	Violations []Violation `json:"violations"`
}

func (r *Report) countOperation(operation *Operation) {
	result := cmp.Or(operation.Error, "ok")
	switch {
	case operation.Kind == KindEvent:
		return
	case operation.Error == "" && operation.IsCommitted():
		result = "committed"
	case operation.Error == "" && operation.Outcome != nil:
		result = operation.Outcome.String()
	}
	r.OperationCount++
	r.ReplyCounts[string(operation.Kind)+" "+result]++
}

func (r *Report) addViolation(rule Rule, operation *Operation, format string, arguments ...any) {
	r.ViolationCount++
	index, _ := slices.BinarySearchFunc(r.Violations, operation.End+1, func(v Violation, end time.Duration) int { return cmp.Compare(v.Time, end) })
	if index < maxReportedViolations {
		violation := Violation{Rule: rule, Line: operation.line, Time: operation.End, Message: fmt.Sprintf(format, arguments...)}
		r.Violations = slices.Insert(r.Violations, index, violation)
		r.Violations = r.Violations[:min(len(r.Violations), maxReportedViolations)]
	}
}

// String returns the report as lines of text.
func (r *Report) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "Checked %d operations and %d commits; the longest interval without a new version was %v.\n",
		r.OperationCount, r.CommitCount, r.LongestStall.Round(time.Millisecond))
	for _, reply := range slices.Sorted(maps.Keys(r.ReplyCounts)) {
		fmt.Fprintf(&text, "%10d  %s\n", r.ReplyCounts[reply], reply)
	}
	if r.ViolationCount == 0 {
		text.WriteString("No violations.\n")
		return text.String()
	}
	fmt.Fprintf(&text, "Violations: %d. The earliest:\n", r.ViolationCount)
	for _, violation := range r.Violations {
		fmt.Fprintf(&text, "  %v\n", violation)
	}
	return text.String()
}
