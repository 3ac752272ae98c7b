package pagestore

import (
	"cmp"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard/store"
)

const (
	arenaBlockBytes = 32 << 10
	// shortChainLength is the number of records per page that a range read visits without
	// remembering them for the following pages.
	shortChainLength = 16
	// maxPooledBytes bounds each buffer of a pooled reader.
	maxPooledBytes = 1 << 20
)

// arena allocates the keys and descriptors that reads return, from blocks that are never reused.
type arena struct{ free []byte }

func (a *arena) allocate(length int) []byte {
	if length > len(a.free) {
		if length > arenaBlockBytes/4 {
			return make([]byte, length)
		}
		a.free = make([]byte, arenaBlockBytes)
	}
	result := a.free[:length:length]
	a.free = a.free[length:]
	return result
}

func (a *arena) copyDescriptor(descriptor []byte) []byte {
	return append(a.allocate(len(descriptor))[:0], descriptor...)
}

func (a *arena) copyEntry(key string, version keyspace.Version, descriptor []byte) object.Entry {
	return object.Entry{Key: viewAsString(append(a.allocate(len(key))[:0], key...)), Version: version, Descriptor: a.copyDescriptor(descriptor)}
}

// reader is the scratch space of one read.
type reader struct {
	arena arena
	copy  pageCopy
	chain chainReader
	// key holds the key of the entry that a scan is visiting.
	key []byte
	// indexes orders the entries of a Get.
	indexes []int
	// prefetchedKeys is the argument of prefetchPages, which would escape from the stack.
	prefetchedKeys [maxPrefetchCount]object.Mutation
	// pending holds, in export order, the entries from history that a range read has not returned.
	pending []object.Entry
	// visited holds the addresses of records whose chain has been added to pending for all later
	// pages of generation. It keeps a range read from following a shared chain once per page.
	visited    map[uint64]struct{}
	generation uint64
}

var readerPool = sync.Pool{New: func() any { return &reader{chain: chainReader{blocks: blockReader{isAbandonable: true}}} }}

func acquireReader() *reader { return readerPool.Get().(*reader) }

func (r *reader) release() {
	r.copy.page, r.chain.blocks.source = nil, storedSegment{}
	r.forgetHistory()
	clear(r.prefetchedKeys[:])
	if max(cap(r.copy.data), cap(r.chain.blocks.block), 8*cap(r.indexes)) <= maxPooledBytes {
		readerPool.Put(r)
	}
}

func (r *reader) forgetHistory() { r.pending, r.visited = nil, nil }

// sortPending restores the export order of pending and removes duplicates. Of a put and a delete at
// the same version, the put remains.
func (r *reader) sortPending() {
	slices.SortFunc(r.pending, func(a, b object.Entry) int {
		return cmp.Or(strings.Compare(a.Key, b.Key), cmp.Compare(b.Version, a.Version), len(b.Descriptor)-len(a.Descriptor))
	})
	r.pending = slices.CompactFunc(r.pending, func(a, b object.Entry) bool { return a.Version == b.Version && a.Key == b.Key })
}

// readHistory calls visit for the old values in keyRange that end above version and that the copied
// page may need, except for those that it has visited for earlier pages. It may omit those that start above maxStart.
func (r *reader) readHistory(s *Store, version, maxStart keyspace.Version, keyRange keyspace.Range, visit func(oldValue)) (err error) {
	if r.generation != r.copy.page.generation {
		r.generation = r.copy.page.generation
		r.forgetHistory()
	}
	for position := (chainCursor{current: r.copy.head, maxStart: maxStart}); position.current.version > version && err == nil; {
		current := position.current
		if _, isVisited := r.visited[current.address]; isVisited {
			break
		}
		end := min(keyRange.End, r.copy.page.keyRange.End)
		if position.stepCount >= shortChainLength && end < keyRange.End {
			if r.visited == nil {
				r.visited = map[uint64]struct{}{}
			}
			r.visited[current.address], end = struct{}{}, keyRange.End
		}
		err = r.chain.advanceChain(s, &position, func(value oldValue) {
			if value.end > version && value.start < value.end && value.key >= keyRange.Start && value.key < end {
				visit(value)
			}
		})
	}
	return err
}

// Get implements store.Reader.
func (s *Store) Get(version keyspace.Version, entries []object.Entry) error {
	r := acquireReader()
	defer r.release()
	r.indexes = r.indexes[:0]
	for index := range entries {
		entries[index].Version, entries[index].Descriptor = 0, nil
		if entries[index].Key < keyspace.MaxBound {
			r.indexes = append(r.indexes, index)
		}
	}
	slices.SortFunc(r.indexes, func(a, b int) int { return strings.Compare(entries[a].Key, entries[b].Key) })
	if len(entries) > 1 {
		keys := r.prefetchedKeys[:min(len(r.indexes), maxPrefetchCount)]
		for position, index := range r.indexes[:len(keys)] {
			keys[position].Key = entries[index].Key
		}
		s.directory.prefetchPages(keys)
	}
	for indexes := r.indexes; len(indexes) > 0; {
		if err := s.copyPage(&r.copy, entries[indexes[0]].Key, true); err != nil {
			return err
		}
		position, unresolved := cursor{data: r.copy.data}, indexes[:0]
		for ; len(indexes) > 0 && entries[indexes[0]].Key < r.copy.page.keyRange.End; indexes = indexes[1:] {
			if target := &entries[indexes[0]]; position.seek(target.Key) && position.getEntry().getVersion() <= version {
				target.Version, target.Descriptor = position.getEntry().getVersion(), r.arena.copyDescriptor(position.getEntry().getDescriptor())
			} else {
				unresolved = append(unresolved, indexes[0])
			}
		}
		if err := r.getFromHistory(s, version, entries, unresolved); err != nil {
			return err
		}
	}
	return nil
}

// getFromHistory sets the entries at indexes, which are in key order, from the copied page's chain.
func (r *reader) getFromHistory(s *Store, version keyspace.Version, entries []object.Entry, indexes []int) (err error) {
	for chain := (chainCursor{current: r.copy.head, maxStart: version}); chain.current.version > version && len(indexes) > 0 && err == nil; {
		err = r.chain.advanceChain(s, &chain, func(value oldValue) {
			if value.start > version || value.end <= version {
				return
			}
			position := sort.Search(len(indexes), func(position int) bool { return entries[indexes[position]].Key >= value.key })
			for ; position < len(indexes) && entries[indexes[position]].Key == value.key; position++ {
				target := &entries[indexes[position]]
				target.Version, target.Descriptor = value.start, r.arena.copyDescriptor(value.descriptor)
			}
		})
	}
	return err
}

// Scan implements store.Reader.
func (s *Store) Scan(version keyspace.Version, keyRange keyspace.Range, visit store.Visitor) error {
	_, err := s.ScanUntil(version, keyRange, time.Time{}, visit)
	return err
}

// ScanUntil implements store.DeadlineScanner.
func (s *Store) ScanUntil(version keyspace.Version, keyRange keyspace.Range, deadline time.Time, visit store.Visitor) (nextStart string, err error) {
	r := acquireReader()
	defer r.release()
	if keyRange = keyRange.Intersect(keyspace.FullRange); !keyRange.IsEmpty() {
		// Most folders lie in one or two pages.
		r.prefetchedKeys[0].Key, r.prefetchedKeys[1].Key = keyRange.Start, keyRange.End
		s.directory.prefetchPages(r.prefetchedKeys[:2])
	}
	for !keyRange.IsEmpty() {
		if err := s.copyPage(&r.copy, keyRange.Start, true); err != nil {
			return "", err
		}
		isChanged := false
		err := r.readHistory(s, version, version, keyRange, func(value oldValue) {
			if value.start <= version {
				r.pending, isChanged = append(r.pending, r.arena.copyEntry(value.key, value.start, value.descriptor)), true
			}
		})
		if err != nil {
			return "", err
		}
		if isChanged {
			r.sortPending()
		}
		keyRange.Start = r.scanPage(version, keyRange, visit)
		if !deadline.IsZero() && !keyRange.IsEmpty() && time.Now().After(deadline) {
			return keyRange.Start, nil
		}
	}
	return "", nil
}

// scanPage visits the part of keyRange in the copied page, and returns the bound at which to continue.
func (r *reader) scanPage(version keyspace.Version, keyRange keyspace.Range, visit store.Visitor) string {
	position, end := cursor{data: r.copy.data}, r.copy.page.keyRange.End
	position.seek(keyRange.Start)
	if keyRange.End < end {
		limit := position
		limit.seek(keyRange.End)
		position.data, end = position.data[:limit.offset], keyRange.End
	}
	for start := keyRange.Start; ; position.seek(start) {
		for len(r.pending) > 0 && r.pending[0].Key < start {
			r.pending = r.pending[1:]
		}
		if start = r.visitRun(version, position.getEntry(), start, end, visit); start >= end {
			return start
		}
	}
}

// visitRun merges entries, which start at the bound start, with the pending ones below end. It
// returns the visitor's bound, or end.
func (r *reader) visitRun(version keyspace.Version, entries entry, start, end string, visit store.Visitor) string {
	// start has the prefix that the first entry omits.
	for r.key = append(r.key[:0], start...); ; entries = entries[entries.getSize():] {
		next := object.Entry{Key: end}
		if len(entries) > 0 {
			r.key = append(r.key[:entries.getSharedLength()], entries[entryHeaderBytes:][:entries.getSuffixLength()]...)
			next = object.Entry{Key: viewAsString(r.key), Version: entries.getVersion(), Descriptor: entries.getDescriptor()}
		}
		for len(r.pending) > 0 && r.pending[0].Key < next.Key {
			old := r.pending[0]
			r.pending = r.pending[1:]
			if resumeAt := visit(old); resumeAt != "" {
				return resumeAt
			}
		}
		if len(entries) == 0 {
			return end
		}
		if next.Version <= version {
			if resumeAt := visit(next); resumeAt != "" {
				return resumeAt
			}
		}
	}
}
