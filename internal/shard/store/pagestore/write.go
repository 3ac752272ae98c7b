package pagestore

import (
	"errors"

	"github.com/palisade-docs/quire/internal/keyspace"
	"github.com/palisade-docs/quire/internal/object"
	"github.com/palisade-docs/quire/internal/shard/store"
)

const cacheLineBytes = 64

// Apply implements store.Writer. It skips the commits that the store has already.
func (s *Store) Apply(commits []object.Commit) error {
	if len(commits) == 0 {
		return nil
	}
	s.writeLock.acquire()
	defer s.writeLock.release()
	s.applyCount.Add(1)
	for _, commit := range commits {
		if commit.Version <= s.appliedVersion {
			continue
		}
		for mutations := commit.Mutations; len(mutations) > 0; {
			p, count := s.directory.findPage(mutations[0].Key), 1
			for count < len(mutations) && mutations[count].Key < p.keyRange.End {
				count++
			}
			if err := s.applyToPage(p, commit.Version, mutations[:count]); err != nil {
				return err
			}
			mutations = mutations[count:]
		}
		s.appliedVersion = commit.Version
	}
	return nil
}

func (s *Store) applyToPage(p *page, version keyspace.Version, mutations []object.Mutation) error {
	data, err := s.getContent(p)
	if err != nil {
		return s.handleLoadError(p, err)
	}
	s.prefetchPage(data)
	changes, hasHistory := s.beginEdit(data), false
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
	return s.finishEdit(p, &changes, hasHistory)
}

// prefetchPage loads each cache line of data. These loads overlap, which those of a seek cannot.
func (s *Store) prefetchPage(data []byte) {
	var sum byte
	for offset := 0; offset < len(data); offset += cacheLineBytes {
		sum += data[offset]
	}
	s.prefetchSum = sum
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

func (s *Store) beginEdit(data []byte) editor {
	if s.spareBuffer == nil {
		s.spareBuffer = make([]byte, 0, s.options.PageBytes)
	}
	return editor{cursor: cursor{data: data}, output: s.spareBuffer}
}

// finishEdit publishes the new content of p and, if hasHistory is set, the record that is being built.
func (s *Store) finishEdit(p *page, changes *editor, hasHistory bool) error {
	content := changes.finishPage()
	image := pageImage{data: content, size: len(content), head: p.head}
	if hasHistory {
		var isSealed bool
		if image.head, isSealed = s.history.appendRecord(s.records.finishRecord(), s.records.version); isSealed {
			s.signalFlusher()
			s.records = recordBuilder{}
		}
	}
	switch {
	case len(content) == 0:
		image.data = nil
		s.replaceImage(p, image, false)
	case len(content) <= s.options.PageBytes:
		// The old buffer is in the CPU cache now, which makes it the best target of the next edit.
		if s.spareBuffer = nil; !s.replaceImage(p, image, false) && cap(changes.data) == s.options.PageBytes {
			s.spareBuffer = changes.data[:0]
		}
	default:
		if bounds := s.chooseBounds(content, changes.offset == len(changes.data)); len(bounds) > 0 {
			s.replacePages(s.dividePage(p, image, bounds)...)
		} else {
			s.replaceImage(p, image, false)
		}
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
