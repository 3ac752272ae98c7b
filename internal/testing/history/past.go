package history

import "slices"

// Past is the request and the answer of KindVersions or KindChanges.
type Past struct {
	// Key is a prefix for KindChanges, which covers the versions above After through Operation.Snapshot.
	Key    string      `json:"key"`
	After  uint64      `json:"after,omitempty"`
	Writes []PastWrite `json:"writes,omitempty"`
	// For KindVersions, unless they are 0: the versions of Header.Prefix at the time of the first write, and a millisecond earlier.
	VersionAtTime     uint64 `json:"version_at_time,omitempty"`
	VersionBeforeTime uint64 `json:"version_before_time,omitempty"`
}

// PastWrite is one write of one key. A delete has the zero Content.
type PastWrite struct {
	Object    Object `json:"object"`
	MovedFrom string `json:"moved_from,omitempty"`
}

// listEffectiveWrites returns the writes in (after, through] in ascending order, without the deletes of an absent key.
func (h *keyHistory) listEffectiveWrites(after, through uint64) (writes []Object) {
	for _, next := range h.revisions[h.countThrough(after):h.countThrough(max(after, through))] {
		if _, existed := h.getObject(next.version - 1); next.content != nil {
			writes = append(writes, Object{Key: h.key, Version: next.version, Content: *next.content})
		} else if existed {
			writes = append(writes, Object{Key: h.key, Version: next.version})
		}
	}
	return writes
}

// findObject returns the zero value for an absent key.
func (m *model) findObject(key string, version uint64) (object Object) {
	for history := range m.scanHistories(Query{Key: key}) {
		object, _ = history.getObject(version)
	}
	return object
}

func (c *checker) checkVersions(operation *Operation) {
	past, through := operation.Past, c.timeline.getNewestObservation(operation.Start).version
	var actual, expected []Object
	for index, write := range past.Writes {
		object := write.Object
		if through = max(through, object.Version); object.Key == past.Key {
			actual = append(actual, object)
		} else if object != c.model.findObject(object.Key, object.Version) {
			c.addViolation(RuleRetainedHistory, operation, "the versions of %q include %v, which no commit wrote", past.Key, object)
		}
		source := c.model.findObject(write.MovedFrom, object.Version-1)
		if write.MovedFrom != "" && (source.Hash != object.Hash || !slices.ContainsFunc(past.Writes[index+1:], func(older PastWrite) bool { return older.Object == source })) {
			c.addViolation(RuleRetainedHistory, operation, "%v was moved from %q, whose object %v differs or is not listed after it", object, write.MovedFrom, source)
		}
	}
	for history := range c.model.scanHistories(Query{Key: past.Key}) {
		expected = history.listEffectiveWrites(0, through)
	}
	slices.Reverse(expected)
	if difference := describeSliceDifference("version", actual, expected); difference != "" {
		c.addViolation(RuleRetainedHistory, operation, "the listing of the versions of %q %s", past.Key, difference)
	}
	if past.VersionAtTime != 0 && (past.VersionAtTime < past.Writes[0].Object.Version || past.VersionBeforeTime >= past.Writes[0].Object.Version) {
		c.addViolation(RuleRetainedHistory, operation, "the time of %v resolves to version %d, and the millisecond before to %d", past.Writes[0].Object, past.VersionAtTime, past.VersionBeforeTime)
	}
}

func (c *checker) checkChanges(operation *Operation) {
	past := operation.Past
	var actual, expected []Object
	for _, write := range past.Writes {
		if actual = append(actual, write.Object); write.MovedFrom != "" && c.model.findObject(write.MovedFrom, past.After) == (Object{}) {
			c.addViolation(RuleRetainedHistory, operation, "%v was moved from %q, which is absent at version %d", write.Object, write.MovedFrom, past.After)
		}
	}
	for history := range c.model.scanHistories(Query{Key: past.Key, IsListing: true}) {
		writes := history.listEffectiveWrites(past.After, operation.Snapshot)
		_, existed := history.getObject(past.After)
		if _, exists := history.getObject(operation.Snapshot); len(writes) > 0 && (existed || exists) {
			expected = append(expected, writes[len(writes)-1])
		}
	}
	if difference := describeSliceDifference("change", actual, expected); difference != "" {
		c.addViolation(RuleRetainedHistory, operation, "the listing of the changes of %q in (%d, %d] %s", past.Key, past.After, operation.Snapshot, difference)
	}
}
