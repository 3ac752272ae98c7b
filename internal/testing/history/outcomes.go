package history

import (
	"cmp"
	"regexp"
	"slices"
)

var generatedIDPattern = regexp.MustCompile(`^v[0-9]+\.[0-9a-f]{24}$`)

// transaction holds all operations about one id.
type transaction struct {
	operations []*Operation
	// firstReport is the earliest reply with an outcome, or nil.
	firstReport *Operation
	// causes holds the commit requests that can have led to that outcome, earliest first.
	causes []*Operation
}

// isDecisionOfWrites reports whether the reply states that the id was decided for these writes.
func (o *Operation) isDecisionOfWrites() bool {
	return o.Kind == KindCommit && o.Error == "" && o.Outcome != nil && o.Outcome.Reason != ReasonResolved
}

func (o *Operation) hasUnknownEffect() bool {
	return o.Kind == KindCommit && (o.Error == ErrorOutcomeUnknown || o.Error == ErrorOutcomeExpired)
}

// determineOutcome sets t.firstReport and t.causes, and checks that the replies about the id agree.
func (c *checker) determineOutcome(t *transaction) {
	slices.SortFunc(t.operations, func(a, b *Operation) int { return cmp.Compare(a.End, b.End) })
	for _, operation := range t.operations {
		if operation.Outcome == nil {
			continue
		}
		if t.firstReport == nil {
			t.firstReport = operation
		} else if *operation.Outcome != *t.firstReport.Outcome {
			c.addViolation(RuleOneOutcome, operation, "id %q is %v, but at line %d it was %v",
				operation.ID, operation.Outcome, t.firstReport.line, t.firstReport.Outcome)
		}
	}
	if t.firstReport == nil {
		if index := slices.IndexFunc(t.operations, (*Operation).hasUnknownEffect); index >= 0 && !slices.ContainsFunc(t.operations, c.isRefusedAsForeign) {
			c.addViolation(RuleCompleteHistory, t.operations[index], "id %q has an unknown outcome and was never resolved", t.operations[index].ID)
		}
		return
	}
	if t.firstReport.Outcome.Reason == ReasonResolved {
		return
	}
	for _, operation := range t.operations {
		isAbortedAttempt := operation.Error == ErrorRetried && !t.firstReport.IsCommitted()
		if operation.Start < t.firstReport.End && (operation.isDecisionOfWrites() || operation.hasUnknownEffect() || isAbortedAttempt) {
			t.causes = append(t.causes, operation)
		}
	}
	if len(t.causes) == 0 {
		c.addViolation(RuleNoEffect, t.firstReport, "id %q is %v, but every earlier request with that id was refused, or there was none",
			t.firstReport.ID, t.firstReport.Outcome)
		return
	}
	slices.SortFunc(t.causes, func(a, b *Operation) int { return cmp.Compare(a.Start, b.Start) })
	c.filterCausesByWrites(t)
}

// filterCausesByWrites applies what each reply says about the writes for which the id was decided.
func (c *checker) filterCausesByWrites(t *transaction) {
	for _, operation := range t.operations {
		isReused := operation.Error == ErrorIDReused
		if !isReused && !operation.isDecisionOfWrites() {
			continue
		}
		remaining := slices.DeleteFunc(slices.Clone(t.causes), func(cause *Operation) bool {
			return slices.Equal(cause.Writes, operation.Writes) == isReused
		})
		switch {
		case len(remaining) > 0:
			t.causes = remaining
		case isReused:
			c.addViolation(RuleIDReuse, operation, "id %q got id_reused, but the deciding request at line %d had the same writes", operation.ID, t.causes[0].line)
		default:
			c.addViolation(RuleIDReuse, operation, "id %q did not get id_reused, but the deciding request at line %d had other writes", operation.ID, t.causes[0].line)
		}
	}
	for _, cause := range t.causes {
		if t.firstReport.IsCommitted() && !slices.Equal(cause.Writes, t.causes[0].Writes) {
			c.addViolation(RuleCompleteHistory, cause, "no reply tells whether id %q committed these writes or those at line %d", cause.ID, t.causes[0].line)
		}
	}
}

// checkUndecided checks a reply which implies that its id had no outcome when it was requested.
func (c *checker) checkUndecided(operation *Operation) {
	report := c.transactionByID[operation.ID].firstReport
	// The Go client returns a refusal together with the abort that its own resolve obtained.
	if report != nil && report.End < operation.Start && operation.Outcome == nil && !c.mayBeForgotten(operation) {
		c.addViolation(RuleOneOutcome, operation, "%s of id %q failed with %s, but line %d had shown it %v",
			operation.Kind, operation.ID, operation.Error, report.line, report.Outcome)
	}
}

// mayBeForgotten reports whether the id of operation can have been past retention when it ended.
// Only generated ids expire.
func (c *checker) mayBeForgotten(operation *Operation) bool {
	return generatedIDPattern.MatchString(operation.ID) && slices.ContainsFunc(c.transactionByID[operation.ID].operations, func(request *Operation) bool {
		return c.mayHaveExpired(request, operation.End, c.header.OutcomeRetention)
	})
}
