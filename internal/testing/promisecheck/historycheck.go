//go:build linux

package main

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"strings"
	"time"
)

const (
	maxFollowedMoveCount = 16
	// commitTimeMargin is the accepted distance of a commit's time from the interval of its call.
	commitTimeMargin = 100 * time.Millisecond
)

// historyState holds what the rules of this file derive from all records.
type historyState struct {
	retentions, purges []*Record
	// latestSendTimes[i] is the maximum CommitStart of commits[:i+1], and so a lower bound of the time of commits[i].
	latestSendTimes []time.Duration
	timeByVersion   map[uint64]int64
}

func (c *checker) collectHistoryState(records []*Record) {
	c.timeByVersion = map[uint64]int64{}
	for _, record := range records {
		switch {
		case record.Kind == kindRetention:
			c.retentions = append(c.retentions, record)
		case record.Kind == kindPurge:
			c.purges = append(c.purges, record)
		case record.Kind == kindHistory && record.Label != "admin", record.Kind == kindWatch && record.History != nil:
			for _, item := range record.History.Items {
				if earlier, isKnown := c.timeByVersion[item.Version]; item.Principal != "" && !isKnown {
					c.timeByVersion[item.Version] = item.TimeMs
				} else if item.Principal != "" && earlier != item.TimeMs {
					c.addViolation("commit_time", record, "version %d has time %d, earlier %d", item.Version, item.TimeMs, earlier)
				}
			}
		}
	}
	var latestSendTime time.Duration
	var previousTimeMs int64
	for _, next := range c.commits {
		latestSendTime = max(latestSendTime, next.record.CommitStart)
		c.latestSendTimes = append(c.latestSendTimes, latestSendTime)
		timeMs, isKnown := c.timeByVersion[next.version]
		if !isKnown {
			continue
		}
		if c.countEvaluation("commit_time"); timeMs < previousTimeMs {
			c.addViolation("commit_time", next.record, "version %d has time %d, below %d of an earlier version", next.version, timeMs, previousTimeMs)
		}
		previousTimeMs = timeMs
		if offset := c.convertUnixTime(timeMs); offset < next.record.CommitStart-commitTimeMargin || next.record.Status == statusCommitted && offset > next.record.End+commitTimeMargin {
			c.addViolation("commit_time_interval", next.record, "version %d was sent at %.3f, and has the time %.3f", next.version, next.record.CommitStart.Seconds(), offset.Seconds())
		}
	}
}

func (c *checker) convertUnixTime(timeMs int64) time.Duration {
	return time.Duration(timeMs-c.settings.OriginMs) * time.Millisecond
}

// getOldestRequiredVersion returns the lowest version of prefix that a retention must keep until record ends, or math.MaxUint64.
func (c *checker) getOldestRequiredVersion(prefix string, record *Record) uint64 {
	oldest := uint64(math.MaxUint64)
	for _, rule := range c.retentions {
		if !strings.HasPrefix(prefix, rule.Key) || rule.CommitStart != 0 && rule.CommitStart < record.End {
			continue
		}
		duration, _ := time.ParseDuration(rule.Result)
		if horizon := record.End - duration + expiryMargin; horizon < 0 {
			oldest = min(oldest, rule.Version)
		} else if index, _ := slices.BinarySearch(c.latestSendTimes, horizon); index < len(c.commits) {
			oldest = min(oldest, max(rule.Version, c.commits[index].version))
		}
	}
	for _, purge := range c.purges {
		if purge.Start < record.End && (strings.HasPrefix(prefix, purge.Key) || strings.HasPrefix(purge.Key, prefix)) {
			oldest = max(oldest, purge.Version)
		}
	}
	return oldest
}

// hasRestoredRetention reports whether a retention of record.Key was set at or below record.History.RestoredVersion, and
// either has not changed since, or covered the key's last write and changed only above that version.
func (c *checker) hasRestoredRetention(record *Record) bool {
	restoredVersion := record.History.RestoredVersion
	writeVersion := c.model.getRevision(record.Key, restoredVersion).version
	return slices.ContainsFunc(c.retentions, func(rule *Record) bool {
		isUnchanged := rule.CommitStart == 0 || rule.CommitStart >= record.End
		isWriteRetained := rule.Version < writeVersion && restoredVersion <= c.getVersionObservedBefore(rule.CommitStart)
		return strings.HasPrefix(record.Key, rule.Key) && rule.Version <= restoredVersion && (isUnchanged || isWriteRetained)
	})
}

// getPurgedVersion returns a version through which the writes of key were purged before record began.
func (c *checker) getPurgedVersion(key string, record *Record) (version uint64) {
	for _, purge := range c.purges {
		isInBackup := record.History.RestoredVersion == 0 || purge.Version <= record.History.RestoredVersion
		if purge.Status == statusOK && purge.End < record.Start && isInBackup && strings.HasPrefix(key, purge.Key) && !c.isForeignVersion(purge.Version) {
			c.countEvaluation("purge")
			version = max(version, purge.Snapshot)
		}
	}
	return version
}

// findRefusingPurge returns the first purge that the message of record names, and that began before record ended, may follow its
// snapshot, and overlaps its key. A failed transaction has no key. The result is nil if there is none.
func (c *checker) findRefusingPurge(record *Record) *Record {
	for _, purge := range c.purges {
		isOverlapping := strings.HasPrefix(record.Key, purge.Key) || strings.HasPrefix(purge.Key, record.Key)
		if isOverlapping && purge.Start < record.End && purge.Version > record.Snapshot && strings.Contains(record.Message, fmt.Sprintf("the purge of prefix %q", purge.Key)) {
			return purge
		}
	}
	return nil
}

// checkRetainedRefusal reports a snapshot_too_old for a version of prefix that a retention covers.
func (c *checker) checkRetainedRefusal(record *Record, prefix string, version uint64) {
	c.countEvaluation("retention")
	if oldest := c.getOldestRequiredVersion(prefix, record); version >= oldest && !c.isForeignVersion(version) {
		c.addViolation("retention", record, "version %d of %q must be readable from version %d on: %s", version, prefix, oldest, record.Message)
	}
}

// expectedWrite is a write that a listing may have. One that is not required may have expired, or have been purged.
type expectedWrite struct {
	HistoryItem
	isRequired bool
	// isSourceOptional also accepts an empty MovedFrom.
	isSourceOptional bool
}

// visitWrites calls visit for the writes of key in (after, through], newest first, until it returns false. A delete of an absent key is no write.
func (m *model) visitWrites(key string, after, through uint64, visit func(written revision, previous *Value) bool) {
	revisions := m.revisions[key]
	for index := sort.Search(len(revisions), func(index int) bool { return revisions[index].version > through }) - 1; index >= 0 && revisions[index].version > after; index-- {
		var previous *Value
		if index > 0 {
			previous = revisions[index-1].value
		}
		if (revisions[index].value != nil || previous != nil) && !visit(revisions[index], previous) {
			return
		}
	}
}

func describeWrite(key string, written revision, request *HistoryRecord) HistoryItem {
	item := HistoryItem{Key: key, Version: written.version, Principal: written.principal, Content: formatItem(key, written.version, written.value)}
	if strings.HasPrefix(written.movedFrom, request.TokenPrefix) {
		item.MovedFrom = written.movedFrom
	}
	return item
}

func (c *checker) checkHistoryCall(record *Record) {
	request := record.History
	switch {
	case record.Code == "snapshot_too_old" && record.Label == "resolve_time":
		version := c.getVersionObservedBefore(c.convertUnixTime(request.TimeMs) - commitTimeMargin)
		c.checkRetainedRefusal(record, record.Key, min(version, cmp.Or(request.RestoredVersion, version)))
	case record.Code == "snapshot_too_old" && !c.isForeignVersion(record.Snapshot):
		c.checkRetainedRefusal(record, record.Key, cmp.Or(request.After, record.Snapshot))
	case slices.Contains([]string{"internal", "invalid_argument", "not_found", "checksum_mismatch", "permission_denied"}, record.Code):
		c.addViolation("unexpected_error", record, "%q: %s", record.Key, record.Message)
	}
	if record.Status != statusOK {
		return
	}
	if record.IsFresh && request.RestoredVersion == 0 {
		c.checkFreshness(record)
	}
	through := record.Snapshot
	if request.RestoredVersion != 0 {
		through = min(through, request.RestoredVersion)
	}
	switch record.Label {
	case "versions":
		c.checkVersions(record)
	case "changes":
		c.checkChanges(record, through)
	case "audit":
		c.checkAudit(record)
	case "resolve_time":
		c.checkResolvedTime(record, "resolve_time")
	case "usage":
		c.checkUsage(record, through)
	}
}

// checkWatchOrigins compares the principal and the move sources of an event. A source outside the prefix is omitted.
func (c *checker) checkWatchOrigins(record *Record) {
	c.countEvaluation("watch_origin")
	for _, item := range record.History.Items {
		expected := describeWrite(item.Key, c.model.getRevision(item.Key, item.Version), &HistoryRecord{TokenPrefix: record.Key})
		if item.Principal != expected.Principal || item.MovedFrom != expected.MovedFrom {
			c.addViolation("watch_origin", record, "prefix %q: received %+v, expected %+v", record.Key, item, expected)
			return
		}
	}
}

// compareWrites requires that record has each required write once, and only writes of expected.
func (c *checker) compareWrites(rule string, record *Record, expected []expectedWrite) {
	c.countEvaluation(rule)
	type writeID struct {
		key     string
		version uint64
	}
	remaining := make(map[writeID]*expectedWrite, len(expected))
	for index := range expected {
		remaining[writeID{expected[index].Key, expected[index].Version}] = &expected[index]
	}
	for _, item := range record.History.Items {
		match := remaining[writeID{item.Key, item.Version}]
		if match == nil {
			c.addViolation(rule, record, "%q after %d: received %+v, which is repeated or no such write", record.Key, record.History.After, item)
			return
		}
		delete(remaining, writeID{item.Key, item.Version})
		received := item
		if received.TimeMs = 0; item.Principal == "" && !match.isRequired && rule == "versions" {
			// The oldest entry may precede the history, but the write that replaced it may not.
			received.Principal, received.MovedFrom = match.Principal, match.MovedFrom
			if purged := c.getPurgedVersion(item.Key, record); c.model.getRevision(item.Key, purged).version > item.Version {
				c.addViolation("purge", record, "%q: received %+v, which was replaced before the purge after version %d", record.Key, item, purged)
			}
		} else if purged := c.getPurgedVersion(item.Key, record); item.Version <= purged {
			c.addViolation("purge", record, "%q: received %+v, although it was purged after version %d", record.Key, item, purged)
			return
		}
		if match.isSourceOptional && received.MovedFrom == "" {
			received.MovedFrom = match.MovedFrom
		}
		if received != match.HistoryItem {
			c.addViolation(rule, record, "%q after %d, token prefix %q\n      received %+v\n      expected %+v", record.Key, record.History.After, record.History.TokenPrefix, item, match.HistoryItem)
			return
		}
	}
	for _, missing := range remaining {
		if missing.isRequired {
			c.addViolation(rule, record, "%q after %d: %d writes received, but not %+v", record.Key, record.History.After, len(record.History.Items), missing.HistoryItem)
			return
		}
	}
}

func (c *checker) checkVersions(record *Record) {
	request := record.History
	through, lowest := cmp.Or(request.RestoredVersion, c.getVersionObservedBefore(record.Start)), uint64(0)
	if !slices.IsSortedFunc(request.Items, func(a, b HistoryItem) int { return cmp.Compare(b.Version, a.Version) }) {
		c.addViolation("versions", record, "the writes of %q are not newest first", record.Key)
	}
	if len(request.Items) == 1 && request.RestoredVersion != 0 && request.Items[0].Version > request.RestoredVersion && !c.hasRestoredRetention(record) {
		// Without a retention, the only entry is the restored object with its new version.
		item := request.Items[0]
		if expected := formatItem(record.Key, item.Version, c.model.getRevision(record.Key, request.RestoredVersion).value); item.Content != expected {
			c.addViolation("versions", record, "restored version %d: received %+v, expected %q", request.RestoredVersion, item, expected)
		}
		return
	}
	if len(request.Items) > 0 {
		if through = max(through, request.Items[0].Version); request.IsTruncated {
			lowest = request.Items[len(request.Items)-1].Version
		}
	}
	var expected []expectedWrite
	var collectWrites func(key string, through uint64, isRequired bool)
	collectWrites = func(key string, through uint64, isRequired bool) {
		oldest := c.getOldestRequiredVersion(key, record)
		c.model.visitWrites(key, max(lowest, 1)-1, through, func(written revision, previous *Value) bool {
			item := describeWrite(key, written, request)
			isRequired = isRequired && written.version > max(oldest, lowest)
			if expected = append(expected, expectedWrite{HistoryItem: item, isRequired: isRequired}); item.MovedFrom != "" && item.MovedFrom != record.Key {
				collectWrites(item.MovedFrom, written.version-1, isRequired)
			}
			return key == record.Key || previous != nil && !written.isRecreation && written.movedFrom == ""
		})
	}
	collectWrites(record.Key, through, true)
	c.compareWrites("versions", record, expected)
}

func (c *checker) checkChanges(record *Record, through uint64) {
	var expected []expectedWrite
	after := record.History.After
	for _, key := range c.model.getKeys(record.Key, record.Key+keyEnd) {
		c.model.visitWrites(key, after, through, func(written revision, _ *Value) bool {
			if written.value != nil || c.model.getRevision(key, after).value != nil {
				next := expectedWrite{HistoryItem: describeWrite(key, written, record.History), isRequired: true}
				if next.MovedFrom = ""; written.value != nil {
					next.MovedFrom, next.isSourceOptional = c.findOrigin(record, key, through)
				}
				expected = append(expected, next)
			}
			return false
		})
	}
	c.compareWrites("changes", record, expected)
}

// findOrigin returns the other key that the object of key had at record.History.After, or "".
func (c *checker) findOrigin(record *Record, key string, through uint64) (origin string, isOptional bool) {
	origin = key
	for moveCount := 0; ; moveCount++ {
		var first revision
		c.model.visitWrites(origin, record.History.After, through, func(written revision, previous *Value) bool {
			if previous == nil || written.isRecreation || written.movedFrom != "" {
				first = written
			}
			return first.version == 0
		})
		switch {
		case first.version == 0 && origin != key:
			return origin, isOptional || moveCount > maxFollowedMoveCount
		case first.movedFrom == "" || !strings.HasPrefix(first.movedFrom, record.History.TokenPrefix):
			return "", false
		}
		origin, through = first.movedFrom, first.version-1
		isOptional = isOptional || record.History.After < c.getOldestRequiredVersion(origin, record)
	}
}

func (c *checker) checkAudit(record *Record) {
	request := record.History
	if !slices.IsSortedFunc(request.Items, func(a, b HistoryItem) int {
		return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.Key, b.Key))
	}) {
		c.addViolation("audit", record, "the writes under %q are not in commit order", record.Key)
	}
	var expected []expectedWrite
	for _, key := range c.model.getKeys(record.Key, record.Key+keyEnd) {
		oldest := c.getOldestRequiredVersion(key, record)
		c.model.visitWrites(key, request.After, record.Snapshot, func(written revision, previous *Value) bool {
			item := describeWrite(key, written, request)
			switch item.Content = "overwrite"; {
			case written.value == nil:
				item.Content = "delete"
			case previous == nil || written.isRecreation:
				item.Content = "create"
			}
			if request.PrincipalFilter == "" || request.PrincipalFilter == item.Principal {
				expected = append(expected, expectedWrite{HistoryItem: item, isRequired: request.After != 0 || written.version > oldest})
			}
			return true
		})
	}
	c.compareWrites("audit", record, expected)
}

// checkResolvedTime requires that record.Version separates the writes under record.Key through the time from the later ones.
func (c *checker) checkResolvedTime(record *Record, rule string) {
	c.countEvaluation(rule)
	for _, key := range c.model.getKeys(record.Key, record.Key+keyEnd) {
		revisions := c.model.revisions[key]
		index := sort.Search(len(revisions), func(index int) bool { return revisions[index].version > record.Version })
		for _, neighbor := range []int{index - 1, index} {
			if neighbor < 0 || neighbor == len(revisions) || revisions[neighbor].value == nil && (neighbor == 0 || revisions[neighbor-1].value == nil) {
				continue
			}
			version := revisions[neighbor].version
			if restored := record.History.RestoredVersion; restored != 0 && version > restored {
				continue
			}
			if timeMs, isKnown := c.timeByVersion[version]; isKnown && (timeMs <= record.History.TimeMs) != (version <= record.Version) {
				c.addViolation(rule, record, "time %d of %q resolved to version %d, but %q was written at version %d with time %d", record.History.TimeMs, record.Key, record.Version, key, version, timeMs)
				return
			}
		}
	}
}

func (m *model) sumUsage(prefix string, version uint64) (byteCount, objectCount int64) {
	for _, key := range m.getKeys(prefix, prefix+keyEnd) {
		if value := m.getRevision(key, version).value; value != nil {
			byteCount, objectCount = byteCount+value.Size, objectCount+1
		}
	}
	return byteCount, objectCount
}

func (c *checker) checkUsage(record *Record, version uint64) {
	c.countEvaluation("usage")
	received := record.History
	if byteCount, objectCount := c.model.sumUsage(record.Key, version); byteCount != received.Bytes || objectCount != received.ObjectCount {
		c.addViolation("usage", record, "%q has %d bytes in %d objects, expected %d in %d", record.Key, received.Bytes, received.ObjectCount, byteCount, objectCount)
	}
	var minBytes, maxBytes int64
	for _, key := range c.model.getKeys(record.Key, record.Key+keyEnd) {
		oldest := c.getOldestRequiredVersion(key, record)
		if !slices.ContainsFunc(c.retentions, func(rule *Record) bool { return strings.HasPrefix(key, rule.Key) }) {
			continue
		}
		c.model.visitWrites(key, c.getPurgedVersion(key, record), version, func(written revision, previous *Value) bool {
			if previous != nil {
				if maxBytes += previous.Size; written.version > oldest {
					minBytes += previous.Size
				}
			}
			return true
		})
	}
	if received.HistoryBytes < minBytes || received.HistoryBytes > maxBytes {
		c.addViolation("history_bytes", record, "%q has %d, expected %d to %d", record.Key, received.HistoryBytes, minBytes, maxBytes)
	}
}

// checkAdminLog requires, for each acknowledged administrative call, an action of its method with a time near the call.
func (c *checker) checkAdminLog(log *Record, records []*Record) {
	if len(c.versionGaps) > 1 && c.hasForcedRecovery {
		c.skipReasons["admin_log"] = "a forced recovery may have dropped its records"
		return
	}
	c.countEvaluation("admin_log")
	methodByLabel := map[string]string{"create_token": "CreateToken", "revoke_token": "RevokeToken", "drop_indexes": "DropIndexes", "set_quota": "SetQuota", "set_retention": "SetRetention"}
	missingCounts := map[string]int{}
	for _, record := range records {
		method := methodByLabel[record.Label]
		if record.Kind == kindPurge {
			method = "PurgeHistory"
		}
		if method == "" || record.Status != statusOK || record.End > log.Start {
			continue
		}
		missingCounts[method]++
	}
	for _, item := range log.History.Items {
		missingCounts[item.Key[strings.LastIndexAny(item.Key, "./")+1:]]--
	}
	if maps.DeleteFunc(missingCounts, func(_ string, count int) bool { return count <= 0 }); len(missingCounts) > 0 {
		c.addViolation("admin_log", log, "acknowledged calls without an action: %s", fmt.Sprint(missingCounts))
	}
}

// executeRevert makes the keys of step.Destination equal to those of step.Key at step.PastVersion.
func (e *execution) executeRevert(step Step) string {
	suffixes := map[string]bool{"": true}
	if step.Operation == "revert_prefix" {
		for _, prefix := range []string{step.Key, step.Destination} {
			for _, key := range e.model.getKeys(prefix, prefix+keyEnd) {
				suffixes[key[len(prefix):]] = true
			}
		}
	}
	var objectCount, writtenCount, deletedCount int64
	for suffix := range suffixes {
		old, current := e.model.getRevision(step.Key+suffix, step.PastVersion).value, e.model.getRevision(step.Destination+suffix, e.version).value
		if old != nil {
			objectCount++
		}
		switch {
		case old == nil && current != nil && step.Key == step.Destination:
			e.writes[step.Destination+suffix] = nil
			deletedCount++
		case old == nil || current != nil && *old == *current:
		case current != nil && step.Key != step.Destination:
			e.refusalCode = "already_exists"
		default:
			e.writes[step.Destination+suffix] = old
			writtenCount++
		}
	}
	if objectCount+deletedCount == 0 {
		e.refusalCode = "not_found"
	}
	if step.Result == "" {
		return ""
	}
	return formatRevertCounts(objectCount, writtenCount, deletedCount)
}
