package storetest

import (
	"maps"
	"slices"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
)

// Model keeps every commit and answers reads by replaying them.
type Model struct {
	Commits []object.Commit
}

// List returns the entries of keyRange that exist at version, in key order.
func (m *Model) List(version keyspace.Version, keyRange keyspace.Range) []object.Entry {
	latest := map[string]object.Entry{}
	for _, commit := range m.GetChanges(keyRange, 0, version) {
		for _, mutation := range commit.Mutations {
			if mutation.IsDelete() {
				delete(latest, mutation.Key)
			} else {
				latest[mutation.Key] = object.Entry{Key: mutation.Key, Version: commit.Version, Descriptor: mutation.Descriptor}
			}
		}
	}
	var entries []object.Entry
	for _, key := range slices.Sorted(maps.Keys(latest)) {
		entries = append(entries, latest[key])
	}
	return entries
}

// Get returns the state of key at version.
func (m *Model) Get(version keyspace.Version, key string) object.Entry {
	if entries := m.List(version, keyspace.Range{Start: key, End: keyspace.GetSuccessor(key)}); len(entries) > 0 {
		return entries[0]
	}
	return object.Entry{Key: key}
}

// GetChanges returns the commits in (after, through] that write into keyRange, restricted to it.
func (m *Model) GetChanges(keyRange keyspace.Range, after, through keyspace.Version) []object.Commit {
	var commits []object.Commit
	ranges := keyspace.NewRangeSet(keyRange)
	for _, commit := range m.Commits {
		if commit.Version > after && commit.Version <= through {
			if commit = RestrictCommit(commit, ranges); len(commit.Mutations) > 0 {
				commits = append(commits, commit)
			}
		}
	}
	return commits
}

// RestrictCommit returns commit without the mutations outside ranges.
func RestrictCommit(commit object.Commit, ranges keyspace.RangeSet) object.Commit {
	restricted := object.Commit{Version: commit.Version, TimeMs: commit.TimeMs, Fields: commit.Fields}
	for _, mutation := range commit.Mutations {
		if ranges.Contains(mutation.Key) {
			restricted.Mutations = append(restricted.Mutations, mutation)
		}
	}
	return restricted
}

// AreEntriesEqual reports whether a and b have equal elements.
func AreEntriesEqual(a, b []object.Entry) bool {
	return slices.EqualFunc(a, b, func(a, b object.Entry) bool {
		return a.Key == b.Key && a.Version == b.Version && string(a.Descriptor) == string(b.Descriptor)
	})
}

// AreCommitsEqual reports whether a and b have equal elements.
func AreCommitsEqual(a, b []object.Commit) bool {
	return slices.EqualFunc(a, b, func(a, b object.Commit) bool {
		return a.Version == b.Version && a.TimeMs == b.TimeMs && string(a.Fields) == string(b.Fields) && slices.EqualFunc(a.Mutations, b.Mutations, func(a, b object.Mutation) bool {
			return a.Key == b.Key && string(a.Descriptor) == string(b.Descriptor)
		})
	})
}
