//go:build linux

package main

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/palisade-docs/quire"
)

// expiryMargin covers the granularity of log time, which an idle leader advances once per second.
const expiryMargin = 1300 * time.Millisecond

type commit struct {
	version     uint64
	record      *Record
	writtenKeys []string
}

// observation states that version was visible to some client at time.
type observation struct {
	time    time.Duration
	version uint64
}

type checker struct {
	historyState
	settings RunSettings
	model    model
	// commits is in version order. observations is in time order, with ascending versions.
	commits      []commit
	observations []observation
	partitions   []*Record
	versionGaps  []*Record
	violations   map[string][]string
	// evaluationCounts and skipReasons are indexed by rule.
	evaluationCounts map[string]int
	skipReasons      map[string]string
	// hasForcedRecovery means that `cluster recover` ran. The version gap of `cluster resume` drops no commit.
	hasForcedRecovery bool
	// unexplainedAbortCount counts the conflicts for which the model has no conflicting write.
	unexplainedAbortCount int
}

func (c *checker) addViolation(rule string, record *Record, format string, arguments ...any) {
	context := fmt.Sprintf("t=%.3f..%.3f %s/%s id=%q snapshot=%d: ", record.Start.Seconds(), record.End.Seconds(), record.Kind, record.Label, record.ID, record.Snapshot)
	c.violations[rule] = append(c.violations[rule], context+fmt.Sprintf(format, arguments...))
}

func checkHistory(records []*Record) *checker {
	c := &checker{
		settings: *records[0].Run, model: model{revisions: map[string][]revision{}},
		violations: map[string][]string{}, evaluationCounts: map[string]int{}, skipReasons: map[string]string{},
	}
	defer c.checkCoverage(records[0])
	records = removeDroppedHistory(records)
	inferredOutcomes := inferHTTPOutcomes(records)
	c.hasForcedRecovery = slices.ContainsFunc(records, func(record *Record) bool { return record.Kind == kindEvent && record.Label == "recover" })
	if c.hasForcedRecovery {
		inferredOutcomes = append(inferredOutcomes, inferHTTPOutcomesFromReads(records)...)
	}
	c.collectCommits(slices.Concat(records, inferredOutcomes))
	c.collectObservations(records)
	c.replayCommits()
	c.collectHistoryState(records)
	for _, record := range records {
		switch record.Kind {
		case kindViolation:
			c.addViolation(record.Label, record, "%s", record.Message)
		case kindTransaction, kindRead:
			c.checkReads(record)
			c.checkFailure(record)
		case kindSearch:
			c.checkSearch(record)
		case kindWatch:
			if c.checkWatch(record); record.History != nil {
				c.checkWatchOrigins(record)
			}
		case kindHistory:
			if c.checkHistoryCall(record); record.Label == "admin" && record.Status == statusOK {
				c.checkAdminLog(record, records)
			}
		case kindS3Burst:
			if record.Label == "order" {
				c.checkS3Burst(record, records)
			}
		case kindVersionGap:
			if c.hasForcedRecovery {
				c.skipReasons["version_gap"] = "a forced recovery may drop versions"
			} else if c.countEvaluation("version_gap"); record.Result != fmt.Sprint(record.Snapshot) {
				c.addViolation("version_gap", record, "last_assigned is %s, expected last_shared without `cluster recover`", record.Result)
			}
		case kindPurge:
			// A failed purge exempts its prefix from the retention rules for the rest of the run.
			if record.Status != statusOK {
				c.addViolation("purge_failed", record, "%q: %s", record.Key, record.Message)
			}
		case kindRestore:
			c.checkRestore(record)
		case kindResume:
			if !record.IsCurrent {
				c.addViolation("undocumented_resume", record, "no leader for %v: %.900s", resumeDelay, record.Result)
			}
		case kindEvent:
			if record.Label != "retired_key" {
				break
			}
			if c.countEvaluation("key_rotation"); record.Code != "unauthenticated" {
				c.addViolation("key_rotation", record, "the retired root token got %s %q, expected unauthenticated", record.Status, record.Code)
			}
		}
	}
	c.checkS3Registers(records)
	c.checkS3Versions(records)
	c.checkQuotas(records)
	c.checkCensuses(records)
	return c
}

// collectCommits requires one outcome per id, and orders the committed transactions.
func (c *checker) collectCommits(records []*Record) {
	decisions := map[string]*Record{}
	for _, record := range records {
		if record.Kind == kindVersionGap {
			c.versionGaps = append(c.versionGaps, record)
		}
		if record.Status != statusCommitted && record.Status != statusAborted {
			continue
		}
		if record.Label == "id_reuse" {
			c.addViolation("id_reuse", record, "status is %s, expected id_reused", record.Status)
		} else if first := decisions[record.ID]; first == nil {
			decisions[record.ID] = record
		} else if c.countEvaluation("one_outcome"); first.Status != record.Status || first.Version != record.Version {
			c.addViolation("one_outcome", record, "%s at %d, earlier %s at %d", record.Status, record.Version, first.Status, first.Version)
		}
	}
	for _, record := range records {
		switch decision := decisions[record.ID]; {
		case record.Kind == kindPartition:
			c.partitions = append(c.partitions, record)
		case record.Kind == kindOutcome && record.Label == "final" && record.Status == statusRefused:
			c.addViolation("outcome_lookup", record, "%s", record.Message)
		case record.Kind == kindOutcome && record.Label == "final" && record.Status == statusUnknown && decision != nil:
			c.addViolation("one_outcome", record, "the id has no outcome, earlier %s", decision.Status)
		case record.Kind == kindOutcome && decision != nil && decision.End < record.Start && (record.Code == "not_found" || record.Code == "already_exists"):
			c.addViolation("one_outcome", record, "resend failed with %s, earlier %s", record.Code, decision.Status)
		case record.Kind != kindTransaction:
		case decision == nil && (record.Label == "http_put" && record.Code == "other" || c.isForeignVersion(record.Snapshot)):
			// A commit of this transaction would violate dense_versions.
		case decision == nil && record.Status == statusUnknown:
			c.addViolation("unresolved", record, "the outcome could not be resolved")
		case decision != nil && decision.Status == statusCommitted:
			if record.Status == statusRefused || record.Status == statusRetried {
				c.addViolation("no_effect", record, "%s (%s) but committed at %d", record.Status, record.Message, decision.Version)
			}
			c.commits = append(c.commits, commit{version: decision.Version, record: record})
		}
	}
	slices.SortStableFunc(c.commits, func(a, b commit) int { return cmp.Compare(a.version, b.version) })
}

func (c *checker) collectObservations(records []*Record) {
	for _, record := range records {
		switch {
		case record.Status == statusCommitted || record.Kind == kindWatch:
			c.observations = append(c.observations, observation{record.End, record.Version})
		case record.IsFresh && (record.History == nil || record.History.RestoredVersion == 0):
			c.observations = append(c.observations, observation{record.End, record.Snapshot})
		case record.Kind == kindSearch && len(record.Search.Pages) > 0:
			c.observations = append(c.observations, observation{record.End, record.Search.Pages[0].Version})
		}
	}
	c.observations = accumulateObservations(c.observations)
}

// accumulateObservations sorts observations by time, and raises each version to the maximum of the earlier ones.
func accumulateObservations(observations []observation) []observation {
	slices.SortFunc(observations, func(a, b observation) int { return cmp.Compare(a.time, b.time) })
	for index := 1; index < len(observations); index++ {
		observations[index].version = max(observations[index].version, observations[index-1].version)
	}
	return observations
}

func (c *checker) getVersionObservedBefore(limit time.Duration) uint64 {
	if index := sort.Search(len(c.observations), func(index int) bool { return c.observations[index].time >= limit }); index > 0 {
		return c.observations[index-1].version
	}
	return 0
}

// findCommitAfter returns the index of the first commit above version.
func (c *checker) findCommitAfter(version uint64) int {
	return sort.Search(len(c.commits), func(index int) bool { return c.commits[index].version > version })
}

// replayCommits runs each transaction serially at the version before its commit.
func (c *checker) replayCommits() {
	previousVersion := uint64(1)
	for index := range c.commits {
		version, record := c.commits[index].version, c.commits[index].record
		if version == previousVersion {
			c.addViolation("unique_version", record, "version %d has two transactions", version)
		} else if c.settings.HasUnrecordedCommits {
			c.skipReasons["dense_versions"] = "-history, -s3 and -follow make unrecorded commits, so future_version also accepts unknown versions"
		} else if c.countEvaluation("dense_versions"); version != c.skipVersionGaps(previousVersion)+1 {
			c.addViolation("dense_versions", record, "no recorded transaction has a version in (%d, %d)", previousVersion, version)
		}
		previousVersion = version
		if observed := max(c.getVersionObservedBefore(record.CommitStart), record.Snapshot); version <= observed {
			c.addViolation("real_time", record, "committed at %d, but %d was observed before the commit was sent", version, observed)
		}
		for _, partition := range c.partitions {
			if record.Label == "minority" && record.Status == statusCommitted && record.Start > partition.Start && record.End < partition.End {
				c.addViolation("minority_commit", record, "acknowledged at version %d during the partition %v..%v", version, partition.Start, partition.End)
			}
		}
		serial := c.model.executeSteps(record.Steps, version-1)
		c.compareResults("serializable", record, serial)
		if serial.refusalCode != "" {
			c.addViolation("precondition", record, "committed at %d, expected %s", version, serial.refusalCode)
		}
		for _, key := range serial.readKeys {
			if written := c.model.getRevision(key, version-1).version; written > record.Snapshot {
				c.addViolation("read_set", record, "committed at %d, but %q was written at %d", version, key, written)
				break
			}
		}
		c.model.applyWrites(version, serial, cmp.Or(record.Principal, "root"))
		c.commits[index].writtenKeys = slices.Sorted(maps.Keys(serial.writes))
	}
}

func (c *checker) compareResults(rule string, record *Record, expected *execution) {
	if len(record.Steps) > 0 {
		c.countEvaluation(rule)
	}
	for index, step := range record.Steps {
		if step.Result != expected.results[index] {
			c.addViolation(rule, record, "step %d (%s %q start=%q limit=%d recursive=%t) at version %d\n      received %q\n      expected %q",
				index, step.Operation, step.Key, step.StartKey, step.Limit, step.IsRecursive, expected.version, step.Result, expected.results[index])
			return
		}
	}
}

// checkVersionExists requires that the commit of version was sent before record ended.
func (c *checker) checkVersionExists(record *Record, version uint64) {
	index := c.findCommitAfter(version) - 1
	if index >= 0 && (c.commits[index].record.CommitStart > record.End || c.commits[index].version != version && !c.isGapEnd(version) && !c.settings.HasUnrecordedCommits) {
		c.addViolation("future_version", record, "no commit with version %d had been sent", version)
	}
}

func (c *checker) checkReads(record *Record) {
	if rule := map[string]string{"minority": "minority_commit", "pinned": "pin_lost", "final": "pin_lost", "backup": "backup"}[record.Label]; rule != "" {
		c.countEvaluation(rule)
	}
	if record.IsCurrent {
		c.checkCurrentReads(record)
	}
	if record.Snapshot == 0 || record.Status == statusDropped || c.isForeignVersion(record.Snapshot) && record.Status != statusCommitted && !slices.ContainsFunc(record.Steps, func(step Step) bool { return step.Result != "" }) {
		return
	}
	c.checkVersionExists(record, record.Snapshot)
	if record.IsFresh {
		c.checkFreshness(record)
	}
	expected := c.model.executeSteps(record.Steps, record.Snapshot)
	c.compareResults("snapshot_read", record, expected)
	if (record.Code == "not_found" || record.Code == "already_exists") && record.Code != expected.refusalCode {
		c.addViolation("false_refusal", record, "%s; expected refusal %q", record.Message, expected.refusalCode)
	}
	if record.Kind == kindTransaction && record.Code == quire.ReasonConflict {
		keys, limit := expected.readKeys, c.getVersionObservedBefore(record.End+5*time.Second)
		for _, prefix := range expected.childPrefixes {
			keys = append(keys, c.model.getKeys(prefix, prefix+keyEnd)...)
		}
		keys = slices.AppendSeq(keys, maps.Keys(expected.writes))
		if !slices.ContainsFunc(keys, func(key string) bool { return c.model.getRevision(key, limit).version > record.Snapshot }) {
			c.unexplainedAbortCount++
		}
	}
}

func (c *checker) checkFreshness(record *Record) {
	c.countEvaluation("fresh_snapshot")
	if observed := c.getVersionObservedBefore(record.Start); record.Snapshot < observed {
		c.addViolation("fresh_snapshot", record, "version %d was observed before the call", observed)
	}
}

// checkCurrentReads requires one version, current during the call, at which the model has the results and the refusal of record.
func (c *checker) checkCurrentReads(record *Record) {
	c.countEvaluation("current_reads")
	observed := c.getVersionObservedBefore(record.Start)
	for version := max(observed, record.Snapshot); ; {
		expected := c.model.executeSteps(record.Steps, version)
		isEqual := slices.EqualFunc(record.Steps, expected.results, func(step Step, result string) bool { return step.Result == result })
		if isEqual && (record.Code == "other" || record.Code == expected.refusalCode) || !isEqual && record.Code == "precondition_failed" {
			return
		}
		index := c.findCommitAfter(version)
		if index == len(c.commits) || c.commits[index].record.CommitStart > record.End {
			c.addViolation("current_reads", record, "%q holds at no version from %d on", record.Message, observed)
			return
		}
		version = c.commits[index].version
	}
}

// skipVersionGaps returns the end of the consecutive gaps that follow version, or version.
func (c *checker) skipVersionGaps(version uint64) uint64 {
	for _, gap := range c.versionGaps {
		if gap.Result == fmt.Sprint(version) {
			version = gap.Version
		}
	}
	return version
}

func (c *checker) isGapEnd(version uint64) bool {
	return slices.ContainsFunc(c.versionGaps, func(gap *Record) bool { return gap.Version == version })
}

// isForeignVersion reports whether a forced recovery may have dropped a commit with version.
func (c *checker) isForeignVersion(version uint64) bool {
	return slices.ContainsFunc(c.versionGaps, func(gap *Record) bool { return gap.Snapshot < version && version < gap.Version })
}

// checkExpiry requires that window can have passed since version was superseded.
func (c *checker) checkExpiry(record *Record, version uint64, window time.Duration) {
	if c.isForeignVersion(version) {
		return
	}
	// The commit of version+1 is not earlier than the send of any commit at or below it.
	if index := c.findCommitAfter(version+1) - 1; index >= 0 {
		c.countEvaluation("early_expiry")
		if maxAge := record.End - c.commits[index].record.CommitStart; maxAge < window-expiryMargin {
			c.addViolation("early_expiry", record, "version %d was superseded at most %v ago, window %v: %s", version, maxAge, window, record.Message)
		}
	}
}

func (c *checker) checkFailure(record *Record) {
	if record.Code == "snapshot_too_old" && record.Kind == kindRead && record.Key != "" {
		c.checkRetainedRefusal(record, record.Key, record.Snapshot)
	}
	// A reader that has taken its own snapshot ignores later purges during the read window.
	hasReadTicket := record.IsFresh || record.Label == "outside_pin"
	switch {
	case record.Code == "snapshot_too_old" && record.Label == "revert":
		if record.Status == statusRefused {
			c.checkRetainedRefusal(record, record.Key, record.Steps[0].PastVersion)
		}
	case record.Code == "snapshot_too_old" && record.Label == "restored_past":
	case (record.Code == "snapshot_too_old" || record.Code == "outcome_expired") && c.isForeignVersion(record.Snapshot):
	case record.Code == "invalid_argument" && len(c.versionGaps) > 0 && strings.Contains(record.Message, "predates a forced recovery"):
	case record.Code == "snapshot_too_old" && (record.Label == "pinned" || record.Label == "final"):
		c.addViolation("pin_lost", record, "%s", record.Message)
	case record.Code == "snapshot_too_old" && !hasReadTicket && c.findRefusingPurge(record) != nil:
	case record.Code == "snapshot_too_old" && record.CommitStart != 0:
		c.checkExpiry(record, record.Snapshot, c.settings.ConflictWindow)
	case record.Code == "snapshot_too_old":
		c.checkExpiry(record, record.Snapshot, c.settings.ReadWindow)
	case slices.Contains([]string{"checksum_mismatch", "internal", "invalid_argument", "outcome_expired", "unauthenticated"}, record.Code),
		record.Kind == kindRead && record.Code == "not_found":
		c.addViolation("unexpected_error", record, "%s", record.Message)
	}
}

func (c *checker) checkWatch(record *Record) {
	switch record.Code {
	case "journal_truncated":
		if purge := c.findRefusingPurge(record); purge != nil {
			// An open watch ignores later purges while the read window has its position.
			if record.FirstEventTime != 0 && record.FirstEventTime < purge.Start {
				c.checkExpiry(record, record.Snapshot, c.settings.ReadWindow)
			}
			break
		}
		// The client advances its position without an event, so only the message has the refused version.
		position := record.Snapshot
		_, _ = fmt.Sscanf(record.Message, "journal_truncated: version %d may belong to another history", &position)
		c.checkExpiry(record, position, c.settings.JournalRetention)
	case "invalid_argument", "internal":
		c.addViolation("unexpected_error", record, "%s", record.Message)
	}
	if record.Status != statusOK {
		return
	}
	c.countEvaluation("watch")
	c.checkVersionExists(record, record.Version)
	var items []string
	for index := c.findCommitAfter(record.Snapshot); index < len(c.commits) && c.commits[index].version <= record.Version; index++ {
		version := c.commits[index].version
		for _, key := range c.commits[index].writtenKeys {
			if !strings.HasPrefix(key, record.Key) {
				continue
			}
			if version < record.Version {
				c.addViolation("watch", record, "prefix %q advanced to %d without the write of %q at %d", record.Key, record.Version, key, version)
				return
			}
			if purged := c.getPurgedVersion(key, &Record{Start: record.WatchStart, History: &HistoryRecord{}}); version <= purged {
				c.addViolation("purge", record, "a watch that began at %v has the write of %q at %d, which was purged after version %d", record.WatchStart, key, version, purged)
			}
			items = append(items, formatItem(key, version, c.model.getRevision(key, version).value))
		}
	}
	if expected := joinItems(items); record.Result != expected || record.Version < record.Snapshot {
		c.addViolation("watch", record, "prefix %q at version %d: received %q, expected %q", record.Key, record.Version, record.Result, expected)
	}
}

func (c *checker) checkSearch(record *Record) {
	search := record.Search
	if record.Code == "invalid_argument" || record.Code == "internal" {
		c.addViolation("unexpected_error", record, "%s", record.Message)
	}
	if len(search.Pages) == 0 {
		return
	}
	c.countEvaluation("search_answer")
	version := search.Pages[0].Version
	if c.checkVersionExists(record, version); record.Code == "snapshot_too_old" {
		c.checkExpiry(record, version, c.settings.ReadWindow)
	}
	expected := c.model.evaluateSearch(search, version)
	var expectedBytes int64
	for _, hit := range expected {
		expectedBytes += hit.Size
	}
	description := fmt.Sprintf("terms %q in scope %q at version %d", search.Terms, search.Scope, version)
	var hits []quire.SearchHit
	for index, page := range search.Pages {
		if page.Version != version || version < search.MinVersion {
			c.addViolation("search_version", record, "%s: page %d has version %d, min_version %d", description, index, page.Version, search.MinVersion)
		}
		if page.Total != int64(len(expected)) || page.TotalBytes != expectedBytes {
			c.addViolation("search_answer", record, "%s: page %d has totals %d and %d, expected %d and %d", description, index, page.Total, page.TotalBytes, len(expected), expectedBytes)
		}
		hits = append(hits, page.Hits...)
	}
	if !slices.IsSortedFunc(hits, func(a, b quire.SearchHit) int {
		return cmp.Or(cmp.Compare(b.Score, a.Score), cmp.Compare(a.Key, b.Key))
	}) {
		c.addViolation("search_order", record, "%s: hits are not ordered by score and key", description)
	}
	for _, hit := range hits {
		match, isExpected := expected[hit.Key]
		if !isExpected || hit.Size != match.Size || hit.Version != match.Version || math.Abs(hit.Score-match.Score) > 1e-4 {
			c.addViolation("search_answer", record, "%s: received %+v, expected %+v", description, hit, match)
			return
		}
		delete(expected, hit.Key)
	}
	if record.Status == statusOK && len(expected) > 0 {
		c.addViolation("search_answer", record, "%s: %d hits are missing", description, len(expected))
	}
}

var globTranslator = strings.NewReplacer("**/", "(?:.*/)?", "**", ".*", "*", "[^/]*", "?", "[^/]", ".", `\.`)

// evaluateSearch scans the model, and scores text hits with the BM25 formula of docs/text-search.md.
func (m *model) evaluateSearch(search *SearchRecord, version uint64) map[string]quire.SearchHit {
	type document struct {
		hit         quire.SearchHit
		length      float64
		frequencies [2]float64
	}
	var (
		pattern             *regexp.Regexp
		documents           []document
		totalLength         float64
		documentFrequencies [2]float64
	)
	if search.Form == "path" {
		pattern = regexp.MustCompile("(?s)^" + globTranslator.Replace(search.Terms[0]) + "$")
	}
	hits := map[string]quire.SearchHit{}
	for _, key := range m.getKeys(search.Scope, search.Scope+keyEnd) {
		found := m.getRevision(key, version)
		if found.value == nil {
			continue
		}
		hit := quire.SearchHit{Key: key, Size: found.value.Size, Version: found.version}
		if search.Form == "prefix" || pattern != nil && pattern.MatchString(key) {
			hits[key] = hit
		} else if pattern == nil && found.value.ContentType == "text/plain" {
			words := strings.Fields(found.value.Text)
			next := document{hit: hit, length: float64(len(words))}
			for index, word := range words {
				if word == search.Terms[0] && (search.Form != "phrase" || index+1 < len(words) && words[index+1] == search.Terms[1]) {
					next.frequencies[0]++
				} else if search.Form != "word" && search.Form != "phrase" && word == search.Terms[1] {
					next.frequencies[1]++
				}
			}
			for index, frequency := range next.frequencies {
				documentFrequencies[index] += min(frequency, 1)
			}
			documents, totalLength = append(documents, next), totalLength+next.length
		}
	}
	documentCount := float64(len(documents))
	for _, candidate := range documents {
		hasFirst, hasSecond := candidate.frequencies[0] > 0, candidate.frequencies[1] > 0
		if !hasFirst && !hasSecond || search.Form == "and" && hasFirst != hasSecond || search.Form == "not" && hasSecond {
			continue
		}
		for index, frequency := range candidate.frequencies {
			weight := math.Log(1 + (documentCount-documentFrequencies[index]+0.5)/(documentFrequencies[index]+0.5))
			candidate.hit.Score += weight * frequency * 2.2 / (frequency + 1.2*(0.25+0.75*candidate.length*documentCount/totalLength))
		}
		hits[candidate.hit.Key] = candidate.hit
	}
	return hits
}

// checkS3Registers treats each S3 key as a register with one sequential client. A write with an
// unknown result may take effect at any later time, but only once.
func (c *checker) checkS3Registers(records []*Record) {
	currentHashes, isPending := map[string]string{}, map[string]bool{}
	for _, record := range records {
		writeID := record.Key + record.Result
		switch {
		case record.Kind != kindS3Write && record.Kind != kindS3Read:
		case record.Status == statusUnknown:
			isPending[writeID] = true
		case record.Status == statusOK:
			c.countEvaluation("s3_register")
			if record.Kind == kindS3Read && record.Result != currentHashes[record.Key] && !isPending[writeID] {
				c.addViolation("s3_register", record, "%s has hash %q, expected %q", record.Key, record.Result, currentHashes[record.Key])
			}
			currentHashes[record.Key], isPending[writeID] = record.Result, false
		}
	}
}
