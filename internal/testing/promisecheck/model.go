//go:build linux

package main

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"strings"
)

// keyEnd is above every key, because UTF-8 lacks this byte.
const keyEnd = "\xff"

// revision is one write of a key. value is nil for a delete.
type revision struct {
	version uint64
	value   *Value
	// movedFrom is the key that the object had before the commit, if it was moved. isRecreation means that the commit
	// moved the previous object away, and wrote a new one.
	movedFrom, principal string
	isRecreation         bool
}

// model is a multiversion ordered map.
type model struct {
	sortedKeys []string
	revisions  map[string][]revision
}

func (m *model) getRevision(key string, version uint64) revision {
	revisions := m.revisions[key]
	if index := sort.Search(len(revisions), func(index int) bool { return revisions[index].version > version }); index > 0 {
		return revisions[index-1]
	}
	return revision{}
}

// getKeys returns the keys in [start, end) that were ever written.
func (m *model) getKeys(start, end string) []string {
	startIndex := sort.SearchStrings(m.sortedKeys, start)
	return m.sortedKeys[startIndex:max(startIndex, sort.SearchStrings(m.sortedKeys, end))]
}

func (m *model) applyWrites(version uint64, executed *execution, principal string) {
	maps.DeleteFunc(executed.moveSources, func(key, source string) bool { return key == source })
	isMovedAway := map[string]bool{}
	for _, source := range executed.moveSources {
		isMovedAway[source] = true
	}
	for key, value := range executed.writes {
		if len(m.revisions[key]) == 0 {
			m.sortedKeys = slices.Insert(m.sortedKeys, sort.SearchStrings(m.sortedKeys, key), key)
		}
		source := executed.moveSources[key]
		m.revisions[key] = append(m.revisions[key], revision{version, value, source, principal, value != nil && source == "" && isMovedAway[key]})
	}
}

// execution is the result of running steps against the model at one version.
type execution struct {
	model   *model
	version uint64
	writes  map[string]*Value
	// moveSources maps a written key to the key that its object has at version, which may be the same key.
	moveSources map[string]string
	// results holds the expected result of each step.
	results []string
	// readKeys holds the keys, absent ones included, whose later write must abort the transaction.
	readKeys []string
	// childPrefixes holds the listed child prefixes, under which a write may abort the transaction.
	childPrefixes []string
	// refusalCode is the error code of the first transfer whose precondition fails.
	refusalCode string
}

func (m *model) executeSteps(steps []Step, version uint64) *execution {
	e := &execution{model: m, version: version, writes: map[string]*Value{}, moveSources: map[string]string{}, results: make([]string, len(steps))}
	for index, step := range steps {
		switch step.Operation {
		case "get", "stat":
			found := e.readKey(step.Key)
			e.results[index] = formatItem(step.Key, found.version, found.value)
		case "condition":
			e.results[index] = formatItem(step.Key, 0, e.getVisibleRevision(step.Key).value)
		case "list", "scan":
			e.results[index] = e.listKeys(step)
		case "list_unversioned":
			var items []string
			for _, key := range e.readPrefix(step.Key) {
				items = append(items, formatItem(key, 0, e.getVisibleRevision(key).value))
			}
			e.results[index] = joinItems(items)
		case "put":
			value := *step.Value
			value.putVersion = version + 1
			e.writeKey(step.Key, &value, "")
		case "delete":
			e.writeKey(step.Key, nil, "")
		case "revert", "revert_prefix":
			e.results[index] = e.executeRevert(step)
		case "copy_version":
			old := m.getRevision(step.Key, step.PastVersion).value
			if e.writeKey(step.Destination, old, ""); old == nil {
				e.refusalCode = "not_found"
			}
		case "delete_prefix":
			for _, key := range e.readPrefix(step.Key) {
				e.writeKey(key, nil, "")
			}
		case "move", "copy":
			var sources []string
			if e.readKey(step.Key).value != nil {
				sources = []string{step.Key}
			}
			e.transferKeys(step, sources)
		case "move_prefix", "copy_prefix":
			e.transferKeys(step, e.readPrefix(step.Key))
		case "depend_key":
			e.readKeys = append(e.readKeys, step.Key)
		case "depend_prefix":
			e.readKeys = append(e.readKeys, m.getKeys(step.Key, step.Key+keyEnd)...)
		}
	}
	return e
}

func (e *execution) writeKey(key string, value *Value, moveSource string) {
	if e.writes[key] = value; moveSource == "" {
		delete(e.moveSources, key)
	} else {
		e.moveSources[key] = moveSource
	}
}

func (e *execution) getVisibleRevision(key string) revision {
	if value, isWritten := e.writes[key]; isWritten {
		return revision{value: value}
	}
	return e.model.getRevision(key, e.version)
}

func (e *execution) readKey(key string) revision {
	if _, isWritten := e.writes[key]; !isWritten {
		e.readKeys = append(e.readKeys, key)
	}
	return e.getVisibleRevision(key)
}

func (e *execution) getCandidateKeys(start, end string) []string {
	keys := e.model.getKeys(start, end)
	var newKeys []string
	for key := range maps.Keys(e.writes) {
		if key >= start && key < end && len(e.model.revisions[key]) == 0 {
			newKeys = append(newKeys, key)
		}
	}
	if len(newKeys) > 0 {
		keys = append(newKeys, keys...)
		slices.Sort(keys)
	}
	return keys
}

func (e *execution) readPrefix(prefix string) (presentKeys []string) {
	for _, key := range e.getCandidateKeys(prefix, prefix+keyEnd) {
		if e.readKey(key).value != nil {
			presentKeys = append(presentKeys, key)
		}
	}
	return presentKeys
}

func (e *execution) listKeys(step Step) string {
	var entries, prefixes []string
	previousReadCount := len(e.readKeys)
	for _, key := range e.getCandidateKeys(max(step.Key, step.StartKey), step.Key+keyEnd) {
		if step.Limit > 0 && len(entries)+len(prefixes) == step.Limit {
			break
		}
		if len(prefixes) > 0 && strings.HasPrefix(key, prefixes[len(prefixes)-1]) {
			continue
		}
		delimiterIndex := strings.IndexByte(key[len(step.Key):], '/')
		if !step.IsRecursive && delimiterIndex >= 0 && e.getVisibleRevision(key).value != nil {
			childPrefix := key[:len(step.Key)+delimiterIndex+1]
			prefixes = append(prefixes, childPrefix)
			// The absent keys under a child prefix are no dependency of the listing.
			for len(e.readKeys) > previousReadCount && strings.HasPrefix(e.readKeys[len(e.readKeys)-1], childPrefix) {
				e.readKeys = e.readKeys[:len(e.readKeys)-1]
			}
		} else if found := e.readKey(key); found.value != nil {
			entries = append(entries, formatItem(key, found.version, found.value))
		}
	}
	e.childPrefixes = append(e.childPrefixes, prefixes...)
	return joinItems(append(entries, prefixes...))
}

func (e *execution) transferKeys(step Step, sources []string) {
	if len(sources) == 0 {
		e.refusalCode = cmp.Or(e.refusalCode, "not_found")
	}
	values, origins := make([]*Value, len(sources)), make([]string, len(sources))
	for index, source := range sources {
		if values[index] = e.getVisibleRevision(source).value; step.NewTag != "" {
			replaced := *values[index]
			replaced.Tag, values[index] = step.NewTag, &replaced
		}
		// A copy in place keeps the object's origin, as a move does.
		isMove := strings.HasPrefix(step.Operation, "move")
		if isMove || step.Destination == step.Key {
			if _, isWritten := e.writes[source]; isWritten {
				origins[index] = e.moveSources[source]
			} else {
				origins[index] = source
			}
		}
		if isMove {
			e.writeKey(source, nil, "")
		}
	}
	for index, source := range sources {
		destination := step.Destination + source[len(step.Key):]
		if !step.IsOverwrite && e.readKey(destination).value != nil {
			e.refusalCode = cmp.Or(e.refusalCode, "already_exists")
		}
		e.writeKey(destination, values[index], origins[index])
	}
}
