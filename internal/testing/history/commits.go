package history

import (
	"cmp"
	"fmt"
	"slices"
)

// replayCommits builds the model and the upper bounds of the timeline.
func (c *checker) replayCommits() {
	commits := slices.DeleteFunc(slices.Clone(c.transactions), func(t *transaction) bool {
		return t.firstReport == nil || !t.firstReport.IsCommitted()
	})
	slices.SortStableFunc(commits, func(a, b *transaction) int {
		return cmp.Compare(a.firstReport.Outcome.Version, b.firstReport.Outcome.Version)
	})
	c.CommitCount = len(commits)
	previous := &Operation{Outcome: &Outcome{Version: c.header.StartVersion}, line: 1}
	reportByKey := map[string]*Operation{}
	for _, t := range commits {
		report := t.firstReport
		version := report.Outcome.Version
		if version <= previous.Outcome.Version {
			c.addViolation(RuleUniqueVersion, report, "id %q committed at version %d, but line %d has version %d", report.ID, version, previous.line, previous.Outcome.Version)
		} else if slices.Contains(c.actionVersions, version) {
			c.addViolation(RuleUniqueVersion, report, "id %q committed at version %d, which is that of an audit record", report.ID, version)
		}
		c.checkGap(report, previous.Outcome.Version, version-1)
		previous = report
		if len(t.causes) == 0 {
			continue
		}
		if key := t.causes[0].IdempotencyKey; reportByKey[key] != nil {
			c.addViolation(RuleIdempotency, report, "idempotency key %q committed as id %q, and as id %q at line %d", key, report.ID, reportByKey[key].ID, reportByKey[key].line)
		} else if key != "" {
			reportByKey[key] = report
		}
		c.writtenKeys = append(c.writtenKeys, c.model.applyChanges(version, c.executeCommit(t).changes))
		c.timeline.addRequest(version, t.causes[0])
		c.commitVersions = append(c.commitVersions, version)
	}
	newest := c.timeline.observations[len(c.timeline.observations)-1]
	c.checkGap(&Operation{End: newest.time, line: newest.line}, previous.Outcome.Version, newest.version)
}

// checkGap takes versions (after, through] that evidence proves to exist and that no commit has.
func (c *checker) checkGap(evidence *Operation, after, through uint64) {
	for after = c.skipVersionGaps(after); slices.Contains(c.actionVersions, after+1); {
		after = c.skipVersionGaps(after + 1)
	}
	if c.header.IsExclusive && through > after {
		c.addViolation(RuleDenseVersions, evidence, "versions %d to %d belong to no transaction that is known to have committed", after+1, through)
	}
}

// executeCommit returns the execution of a request that was entitled to commit. If there is none,
// it reports the earliest request and returns its execution.
func (c *checker) executeCommit(t *transaction) *execution {
	version := t.firstReport.Outcome.Version
	var first *execution
	var firstRule Rule
	var firstProblem string
	for _, request := range t.causes {
		// A request without conflicts has the same effect at its snapshot as just before its commit.
		result := c.model.executeRequest(request, cmp.Or(request.Snapshot, version-1))
		rule, problem := findCommitProblem(result, version)
		if problem == "" {
			return result
		}
		if first == nil {
			first, firstRule, firstProblem = result, rule, problem
		}
	}
	c.addViolation(firstRule, t.causes[0], "id %q with snapshot %d committed at version %d, but %s", t.firstReport.ID, first.snapshot, version, firstProblem)
	return first
}

func findCommitProblem(result *execution, version uint64) (Rule, string) {
	if result.snapshot >= version {
		return RuleReadSet, "a snapshot must precede its commit"
	}
	if result.refusal != "" {
		// The keys that were written before the refusal depend on the order of a map.
		clear(result.changes)
		return RulePrecondition, "its writes fail with " + result.refusal
	}
	if overwrites := result.findOverwrites(version-1, selectFinalDeletion); len(overwrites) > 0 {
		first := overwrites[0]
		return RuleReadSet, fmt.Sprintf("version %d wrote key %q, on which its %v depends", first.version, first.key, first.query)
	}
	return "", ""
}

// checkAbort checks that the reason of an abort holds for a request that can have caused it.
func (c *checker) checkAbort(t *transaction) {
	if len(t.causes) == 0 {
		return
	}
	report := t.firstReport
	switch report.Outcome.Reason {
	case ReasonConflict:
		if !slices.ContainsFunc(t.causes, func(request *Operation) bool { return len(c.findConflicts(request, report)) > 0 }) {
			c.addViolation(RuleTrueConflict, report, "id %q was aborted for a conflict, but no commit that was sent before this reply wrote what the request at line %d read at snapshot %d",
				report.ID, t.causes[0].line, t.causes[0].Snapshot)
		}
	case ReasonSnapshotTooOld:
		if !slices.ContainsFunc(t.causes, func(request *Operation) bool { return c.mayHaveExpired(request, report.End, c.header.SnapshotWindow) }) {
			c.addViolation(RuleExpiry, report, "id %q was aborted because snapshot %d was too old, within the window of %v", report.ID, t.causes[0].Snapshot, c.header.SnapshotWindow)
		}
	}
}

// findConflicts returns the writes that can have aborted request by the end of report.
func (c *checker) findConflicts(request, report *Operation) []overwrite {
	through := c.timeline.getFirstUnsent(report.End).version - 1
	selectWrites := selectAllWrites
	if c.header.IgnoresWitnessOverwrites {
		selectWrites = selectDeletions
	}
	for _, snapshot := range c.listPossibleSnapshots(request, report.End) {
		if result := c.model.executeRequest(request, snapshot); result.refusal == "" {
			if overwrites := result.findOverwrites(through, selectWrites); len(overwrites) > 0 {
				return overwrites
			}
		}
	}
	return nil
}

// checkConflictKey checks the key that an abort names. checkAbort reports one without any conflict.
func (c *checker) checkConflictKey(request *Operation) {
	if request.ConflictKey == "" {
		return
	}
	conflicts := c.findConflicts(request, request)
	if len(conflicts) > 0 && !slices.ContainsFunc(conflicts, func(conflict overwrite) bool { return conflict.key == request.ConflictKey }) {
		c.addViolation(RuleTrueConflict, request, "the abort of id %q names key %q, which was not both read and overwritten; key %q was",
			request.ID, request.ConflictKey, conflicts[0].key)
	}
}

// checkRefusal checks a refusal of the content of request.
func (c *checker) checkRefusal(request *Operation) {
	snapshots := c.listPossibleSnapshots(request, request.End)
	var expected string
	for _, snapshot := range snapshots {
		if expected = c.model.executeRequest(request, snapshot).refusal; expected == request.Error {
			return
		}
	}
	c.addViolation(RuleTrueRefusal, request, "id %q was refused with %s (%s), but at snapshot %d the expected result is %s",
		request.ID, request.Error, request.Message, snapshots[len(snapshots)-1], cmp.Or(expected, "success"))
}

// checkRollback checks that the last attempt of a call of Transact read nothing that was overwritten before the call.
func (c *checker) checkRollback(call *Operation) {
	newest := c.timeline.getNewestObservation(call.Start)
	if overwrites := c.model.executeRequest(call, call.Snapshot).findOverwrites(newest.version, selectAllWrites); len(overwrites) > 0 {
		first := overwrites[0]
		c.addViolation(RuleCurrentReads, call, "Transact returned %q from snapshot %d, but version %d wrote key %q, on which its %v depends, and line %d had shown version %d before the call",
			call.Message, call.Snapshot, first.version, first.key, first.query, newest.line, newest.version)
	}
}
