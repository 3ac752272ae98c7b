package history

import (
	"slices"
	"strings"
)

// Watch is the events that one watch yielded, in order. It started after Operation.Snapshot.
type Watch struct {
	Prefix string       `json:"prefix"`
	Events []WatchEvent `json:"events,omitempty"`
}

// WatchEvent is a transaction. Without Changes, it states only that the watch is complete through Version.
type WatchEvent struct {
	Version uint64 `json:"version"`
	// Changes has only the Key of a delete.
	Changes []Object `json:"changes,omitempty"`
}

// getWatchPosition returns the version through which the watch of o is complete.
func (o *Operation) getWatchPosition() uint64 {
	if events := o.Watch.Events; len(events) > 0 {
		return events[len(events)-1].Version
	}
	return o.Snapshot
}

// checkWatch checks every event that was received, also if the watch then failed.
func (c *checker) checkWatch(operation *Operation) {
	prefix, position := operation.Watch.Prefix, operation.Snapshot
	for index, event := range operation.Watch.Events {
		// The first event may repeat the start, as a progress event.
		if event.Version < position || event.Version == position && (index > 0 || len(event.Changes) > 0) {
			c.addViolation(RuleWatchEvents, operation, "watch of %q yielded version %d after version %d", prefix, event.Version, position)
			return
		}
		var expected []Object
		commitIndex, _ := slices.BinarySearch(c.commitVersions, position+1)
		for ; commitIndex < len(c.commitVersions) && c.commitVersions[commitIndex] <= event.Version; commitIndex++ {
			version := c.commitVersions[commitIndex]
			if expected = c.listChanges(commitIndex, prefix); version < event.Version && len(expected) > 0 {
				c.addViolation(RuleWatchEvents, operation, "watch of %q went from version %d to %d, but version %d wrote key %q", prefix, position, event.Version, version, expected[0].Key)
				return
			}
		}
		if difference := describeSliceDifference("change", event.Changes, expected); difference != "" {
			c.addViolation(RuleWatchEvents, operation, "watch of %q at version %d %s", prefix, event.Version, difference)
			return
		}
		position = event.Version
	}
}

// listChanges returns what the commit at commitIndex wrote under prefix, in key order.
func (c *checker) listChanges(commitIndex int, prefix string) (changes []Object) {
	for _, history := range c.writtenKeys[commitIndex] {
		if strings.HasPrefix(history.key, prefix) {
			object, _ := history.getObject(c.commitVersions[commitIndex])
			object.Key = history.key
			changes = append(changes, object)
		}
	}
	slices.SortFunc(changes, func(a, b Object) int { return strings.Compare(a.Key, b.Key) })
	return changes
}

// checkTruncation checks that the position of a watch can have been past the journal's retention.
func (c *checker) checkTruncation(operation *Operation) {
	position := operation.getWatchPosition()
	if !c.mayHaveExpired(&Operation{Start: operation.Start, Snapshot: position}, operation.End, c.header.JournalRetention) {
		c.addViolation(RuleExpiry, operation, "watch of %q after version %d was refused within the retention of %v: %s",
			operation.Watch.Prefix, position, c.header.JournalRetention, operation.Message)
	}
}
