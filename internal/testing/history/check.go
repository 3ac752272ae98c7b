package history

import (
	"io"
	"slices"
	"strings"
	"time"
)

// logTimeSlack is the most that log time can run ahead of real time: one increment.
const logTimeSlack = 2 * time.Second

// checker is the state of one call of Check.
type checker struct {
	*Report
	versionGaps []VersionGap
	header      Header
	model       *model
	timeline    timeline
	// transactions is in order of first appearance, so that reports are reproducible.
	transactions    []*transaction
	transactionByID map[string]*transaction
	// commitVersions holds the versions of the recorded commits in ascending order.
	commitVersions []uint64
	// actionVersions holds those of Operation.ActionVersions.
	actionVersions []uint64
	// writtenKeys holds the keys of each commit of commitVersions.
	writtenKeys [][]*keyHistory
	// termsByHash holds the terms of each text body.
	termsByHash map[string][]string
	// lastOperation is the one that ended last.
	lastOperation *Operation
	// finalVersion is the newest version at which the whole store was read, or 0.
	finalVersion uint64
}

// Check verifies the history in source. It returns an error only if source is unreadable or malformed.
// versionGaps are those of the forced recoveries during the history that no event has recorded, oldest first.
func Check(source io.ReadSeeker, versionGaps ...VersionGap) (*Report, error) {
	c := &checker{
		Report: &Report{ReplyCounts: map[string]int{}, Violations: []Violation{}}, versionGaps: versionGaps,
		model: newModel(), transactionByID: map[string]*transaction{}, termsByHash: map[string][]string{}, lastOperation: &Operation{line: 1},
	}
	var err error
	if c.header, err = scanFile(source, c.collectOperation); err != nil {
		return nil, err
	}
	c.timeline.finishObservations(c.header.StartVersion)
	c.LongestStall = c.timeline.getLongestStall()
	for _, transaction := range c.transactions {
		c.determineOutcome(transaction)
	}
	c.replayCommits()
	for _, transaction := range c.transactions {
		c.checkAbort(transaction)
	}
	if _, err := scanFile(source, c.checkOperation); err != nil {
		return nil, err
	}
	lastVersion := c.header.StartVersion
	if count := len(c.commitVersions); count > 0 {
		lastVersion = c.commitVersions[count-1]
	}
	if c.finalVersion < max(lastVersion, 1) {
		c.addViolation(RuleFinalState, c.lastOperation, "the history has no successful final read that includes the last commit, version %d", lastVersion)
	}
	return c.Report, nil
}

func (c *checker) collectOperation(operation *Operation) {
	c.countOperation(operation)
	c.timeline.addObservation(operation)
	c.actionVersions = append(c.actionVersions, operation.ActionVersions...)
	c.versionGaps = append(c.versionGaps, operation.VersionGaps...)
	if operation.End > c.lastOperation.End {
		c.lastOperation = operation
	}
	for _, write := range operation.Writes {
		if write.IsText {
			c.termsByHash[write.Hash] = strings.Fields(write.Terms)
		}
	}
	if operation.ID == "" {
		return
	}
	found := c.transactionByID[operation.ID]
	if found == nil {
		found = &transaction{}
		c.transactions, c.transactionByID[operation.ID] = append(c.transactions, found), found
	}
	found.operations = append(found.operations, operation)
}

// checkOperation checks one reply against the complete model.
func (c *checker) checkOperation(operation *Operation) {
	c.checkRealTime(operation)
	switch operation.Kind {
	case KindSearch:
		c.checkSearch(operation)
	case KindWatch:
		c.checkWatch(operation)
	}
	if operation.Error != "" {
		c.checkError(operation)
		return
	}
	switch operation.Kind {
	case KindRead:
		c.checkReads(RuleSnapshotRead, operation)
	case KindFinalRead:
		c.checkFinalRead(operation)
	case KindCommit:
		c.checkConflictKey(operation)
	case KindVersions:
		c.checkVersions(operation)
	case KindChanges:
		c.checkChanges(operation)
	case KindRollback:
		c.checkRollback(operation)
	}
}

func (c *checker) checkRealTime(operation *Operation) {
	if newest := c.timeline.getNewestObservation(operation.Start); operation.IsFresh && operation.Snapshot != 0 && operation.Snapshot < newest.version {
		c.addViolation(RuleFreshSnapshot, operation, "fresh snapshot is %d, but line %d had shown version %d before the request",
			operation.Snapshot, newest.line, newest.version)
	}
	version := operation.getObservedVersion()
	if unsent := c.timeline.getFirstUnsent(operation.End); version >= unsent.version {
		c.addViolation(RuleRealTime, operation, "the reply shows version %d, but the transaction with version %d was first sent later, at line %d",
			version, unsent.version, unsent.line)
	}
}

// checkError checks that a failure is true, or is one that a fault can cause.
func (c *checker) checkError(operation *Operation) {
	isExplained := false
	switch operation.Error {
	case ErrorUnavailable, ErrorOverloaded:
		isExplained = true
	case ErrorNoSpace, ErrorUploadExpired:
		isExplained = operation.Kind == KindCommit || operation.Kind == KindUpload
	case ErrorOutcomeUnknown:
		if isExplained = operation.ID != ""; operation.Kind == KindLookup {
			c.checkUndecided(operation)
		}
	case ErrorIDReused, ErrorRetried:
		isExplained = operation.Kind == KindCommit
	case ErrorIndexUnavailable:
		isExplained = operation.Kind == KindSearch
	case ErrorJournalTruncated:
		if isExplained = operation.Kind == KindWatch; isExplained {
			c.checkTruncation(operation)
		}
	case ErrorSnapshotTooOld:
		if isExplained = operation.Kind == KindSearch && len(operation.Search.Pages) > 0; isExplained {
			c.checkTokenExpiry(operation)
		} else if operation.Kind == KindSearch || operation.Kind == KindWatch {
			isExplained = operation.Kind == KindSearch && c.isForeignVersion(operation.Search.MinVersion)
		} else if isExplained = true; c.header.IsRetained && (operation.Kind == KindRead || operation.Past != nil) && !c.isForeignVersion(operation.Snapshot) {
			c.addViolation(RuleRetainedHistory, operation, "a retained version was refused: %s", operation.Message)
		} else if !c.mayHaveExpired(operation, operation.End, c.header.SnapshotWindow) {
			c.addViolation(RuleExpiry, operation, "snapshot %d was refused as too old within the window of %v", operation.Snapshot, c.header.SnapshotWindow)
		}
	case ErrorOutcomeExpired:
		if isExplained = operation.ID != ""; isExplained && !c.mayBeForgotten(operation) && !c.isRefusedAsForeign(operation) {
			c.addViolation(RuleExpiry, operation, "the outcome of id %q expired within the retention of %v", operation.ID, c.header.OutcomeRetention)
		}
	case ErrorNotFound, ErrorAlreadyExists, ErrorInvalidArgument:
		if isExplained = operation.Kind == KindCommit; isExplained {
			c.checkRefusal(operation)
			c.checkUndecided(operation)
		}
	}
	if !isExplained {
		c.addViolation(RuleErrorCode, operation, "%s failed with %s: %s", operation.Kind, operation.Error, operation.Message)
	}
}

// getOldestSnapshot returns the snapshot of operation, or a lower bound if it is unknown.
func (c *checker) getOldestSnapshot(operation *Operation) uint64 {
	if operation.Snapshot != 0 {
		return operation.Snapshot
	}
	return c.timeline.getNewestObservation(operation.Start).version
}

// listPossibleSnapshots returns one version for each state of the model that request may have read
// before the given time.
func (c *checker) listPossibleSnapshots(request *Operation, before time.Duration) []uint64 {
	snapshots := []uint64{c.getOldestSnapshot(request)}
	if request.Snapshot != 0 {
		return snapshots
	}
	first, _ := slices.BinarySearch(c.commitVersions, snapshots[0]+1)
	end, _ := slices.BinarySearch(c.commitVersions, c.timeline.getFirstUnsent(before).version)
	return append(snapshots, c.commitVersions[first:max(first, end)]...)
}

// mayHaveExpired reports whether the snapshot of operation can have left window by the given time.
func (c *checker) mayHaveExpired(operation *Operation, by, window time.Duration) bool {
	if c.isForeignVersion(operation.Snapshot) {
		return true
	}
	return by-c.timeline.getEarliestSupersession(c.getOldestSnapshot(operation))+logTimeSlack >= window
}
