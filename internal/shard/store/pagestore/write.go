package pagestore

import (
	"errors"
	"slices"

	"github.com/palisade-docs/quire/internal/keyspace"
	"github.com/palisade-docs/quire/internal/object"
	"github.com/palisade-docs/quire/internal/shard/store"
)

// Apply implements store.Writer. It skips the commits that the store has already.
func (s *Store) Apply(commits []object.Commit) error {
	if len(commits) == 0 {
		return nil
	}
	s.writeLock.acquire()
	defer s.writeLock.release()
	s.applyCount.Add(1)
	for len(commits) > 0 && commits[0].Version <= s.appliedVersion {
		commits = commits[1:]
	}
	for planned := range slices.Chunk(commits, planCommitCount) {
		updates := s.planner.planUpdates(s.directory.root.Load(), planned)
		for index, next := range updates {
			if index == 0 {
				next.page.prefetchContent()
			}
			if index+1 < len(updates) {
				updates[index+1].page.prefetchContent()
			}
			if err := s.applyUpdate(next); err != nil {
				return err
			}
		}
		clear(updates)
		s.appliedVersion = planned[len(planned)-1].Version
	}
	return nil
}

// applyUpdate applies an update whose page an earlier one may have split.
func (s *Store) applyUpdate(next update) error {
	if !next.page.isRetired {
		return s.applyToPage(next.page, next.version, next.mutations)
	}
	for mutations := next.mutations; len(mutations) > 0; {
		p, count := s.directory.findPage(mutations[0].Key), 1
		for count < len(mutations) && mutations[count].Key < p.keyRange.End {
			count++
		}
		if err := s.applyToPage(p, next.version, mutations[:count]); err != nil {
			return err
		}
		mutations = mutations[count:]
	}
	return nil
}

func (s *Store) applyToPage(p *page, version keyspace.Version, mutations []object.Mutation) error {
	hasHistory := false
	result, err := s.editPage(p, func(changes editor) editor {
		for _, mutation := range mutations {
			removed := changes.removeKey(mutation.Key)
			if removed != nil || mutation.IsDelete() {
				if !hasHistory {
					hasHistory = true
					s.records.beginRecord(p, version)
				}
				value := oldValue{key: mutation.Key, start: version, end: version}
				if removed != nil {
					value.start, value.descriptor = removed.getVersion(), removed.getDescriptor()
				}
				s.records.addValue(value)
			}
			if !mutation.IsDelete() {
				changes.putEntry(version, mutation.Descriptor)
			}
		}
		return changes
	})
	if err != nil {
		return s.handleLoadError(p, err)
	}
	return s.publishEdit(p, result, hasHistory)
}

// handleLoadError lets a write skip a damaged page, so that the other ranges stay current.
func (s *Store) handleLoadError(p *page, err error) error {
	if !errors.Is(err, store.ErrCorrupt) {
		return err
	}
	s.replaceImage(p, pageImage{size: max(p.size, 1), head: p.head, location: damagedLocation}, false)
	s.config.OnCorruption(err)
	return nil
}

// editResult is the next content of a page.
type editResult struct {
	content []byte
	// isAppend tells whether the last change was at the end of the page.
	isAppend bool
}

// editPage returns the content of p after edit, without changing p.
func (s *Store) editPage(p *page, edit func(editor) editor) (result editResult, err error) {
	buffer := s.buffers.acquireBuffer(0)
	err = s.useContent(p, func(data []byte) {
		changes := edit(editor{cursor: cursor{data: data}, output: buffer})
		result = editResult{content: changes.finishPage(), isAppend: changes.offset == len(data)}
	})
	if len(result.content) == 0 {
		result.content = nil
	}
	if cap(result.content) != cap(buffer) {
		s.buffers.releaseBuffer(buffer)
	}
	return result, err
}

// publishEdit publishes the new content of p and, if hasHistory is set, the record that is being built.
func (s *Store) publishEdit(p *page, result editResult, hasHistory bool) error {
	image := pageImage{data: result.content, size: len(result.content), head: p.head}
	if hasHistory {
		var isSealed bool
		if image.head, isSealed = s.history.appendRecord(s.records.finishRecord(), s.records.version); isSealed {
			s.signalFlusher()
			s.records = recordBuilder{}
		}
	}
	if bounds := s.chooseBounds(result); len(bounds) > 0 {
		s.replacePages(s.dividePage(p, image, bounds)...)
	} else {
		s.replaceImage(p, image, false)
	}
	return s.limitMemory()
}

// DropRange implements store.Writer.
func (s *Store) DropRange(keyRange keyspace.Range) error {
	if keyRange = keyRange.Intersect(keyspace.FullRange); keyRange.IsEmpty() {
		return nil
	}
	s.writeLock.acquire()
	defer s.writeLock.release()
	if err := errors.Join(s.splitAt(keyRange.Start), s.splitAt(keyRange.End)); err != nil {
		return err
	}
	s.replacePages(s.newEmptyPage(keyRange))
	floors := s.GetFloors().Set(keyRange, 0)
	s.floors.Store(&floors)
	if keyRange.Contains(s.lastImported.Key) {
		s.lastImported = store.Cursor{}
	}
	s.hasGarbage.Store(true)
	return nil
}
