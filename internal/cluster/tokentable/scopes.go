package tokentable

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// Scopes holds the token prefixes that are longer than their keyspace.GetTombstoneScope. The recursive deletes of
// such a token write the folder tombstone of its prefix. The set only grows. It has one writer and any readers.
type Scopes struct {
	revision atomic.Uint64
	scopes   sync.Map
	// lengths holds the distinct lengths of the scopes.
	lengths atomic.Pointer[[]int]
}

// GetRevision returns the table revision through which s has the prefixes.
func (s *Scopes) GetRevision() uint64 { return s.revision.Load() }

// SetRevision follows the calls of AddPrefix for the rows through revision.
func (s *Scopes) SetRevision(revision uint64) { s.revision.Store(revision) }

func (s *Scopes) getLengths() []int {
	if lengths := s.lengths.Load(); lengths != nil {
		return *lengths
	}
	return nil
}

// AddPrefix adds the scope of a token with prefix, if it has one of its own.
func (s *Scopes) AddPrefix(prefix string) {
	scope := keyspace.TruncateTombstoneScope(prefix)
	if scope == keyspace.GetTombstoneScope(scope) {
		return
	}
	s.scopes.Store(scope, true)
	if lengths := s.getLengths(); !slices.Contains(lengths, len(scope)) {
		lengths = append(slices.Clip(lengths), len(scope))
		s.lengths.Store(&lengths)
	}
}

// AddTombstones adds the folder tombstones of the scopes around key to tombstones.
func (s *Scopes) AddTombstones(tombstones map[string]bool, key string) {
	for _, length := range s.getLengths() {
		if length > len(key) {
			continue
		}
		if _, isScope := s.scopes.Load(key[:length]); isScope {
			tombstones[keyspace.FolderTombstonePrefix+key[:length]] = true
		}
	}
}
