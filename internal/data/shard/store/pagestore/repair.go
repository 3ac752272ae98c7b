package pagestore

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
)

// skippedItemBytes approximates the memory of a skipped page or mutation, besides its key and descriptor.
const skippedItemBytes = 96

var errPageInRepair = errors.New("the page is being repaired")

// readError is a failed read of the bytes at source.
type readError struct {
	error
	source location
}

func (e readError) Unwrap() error { return e.error }

// skippedPage is what rebuilds a page that has damagedLocation.
type skippedPage struct {
	// source has the entries before commits. After a split it also has those of other pages.
	source    pageSource
	commits   []object.Commit
	byteCount int64
}

// skippedWrites holds the writes to damaged pages. mutex separates concurrent workers.
type skippedWrites struct {
	mutex     sync.Mutex
	pages     map[*page]*skippedPage
	byteCount atomic.Int64
	// repairedRange, unless it is nil, has readable pages that still lack writes.
	repairedRange atomic.Pointer[keyspace.Range]
}

// addCommits appends the mutations of commits in the range of p. source is used only for a new page. It is
// damagedLocation if a checkpoint has discarded the page.
func (w *skippedWrites) addCommits(p *page, source pageSource, commits ...object.Commit) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	skipped := w.pages[p]
	if skipped == nil {
		if source.location == damagedLocation {
			return
		}
		skipped = &skippedPage{source: source}
		w.pages[p] = skipped
	}
	byteCount := skippedItemBytes
	for _, commit := range commits {
		copied := object.Commit{Version: commit.Version, TimeMs: commit.TimeMs, Fields: slices.Clone(commit.Fields)}
		byteCount += len(commit.Fields)
		for _, mutation := range commit.Mutations {
			if p.keyRange.Contains(mutation.Key) {
				copied.Mutations = append(copied.Mutations, object.Mutation{Key: strings.Clone(mutation.Key), Descriptor: slices.Clone(mutation.Descriptor)})
				byteCount += skippedItemBytes + len(mutation.Key) + len(mutation.Descriptor)
			}
		}
		skipped.commits = append(skipped.commits, copied)
	}
	skipped.byteCount += int64(byteCount)
	w.byteCount.Add(int64(byteCount))
}

func (w *skippedWrites) removePage(p *page) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if skipped := w.pages[p]; skipped != nil {
		delete(w.pages, p)
		w.byteCount.Add(-skipped.byteCount)
	}
}

// pageSource has those fields of a pageImage.
type pageSource struct {
	location location
	patch    string
}

func (p *page) getSource() pageSource {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return pageSource{location: p.location, patch: p.patch}
}

func (p *page) getLocation() location { return p.getSource().location }

// skipCommit lets commit skip p, whose load failed with loadErr, so that the other pages stay current.
func (s *Store) skipCommit(p *page, commit object.Commit, loadErr error) error {
	if err := s.reportCorruption(loadErr); err != nil {
		return err
	}
	s.skipped.addCommits(p, p.getSource(), commit)
	s.buffers.releaseBuffer(s.replaceImage(p, pageImage{size: max(p.size, 1), head: p.head, location: damagedLocation}, false))
	return nil
}

// divideDamagedPage is dividePage for a page that cannot be loaded.
func (s *Store) divideDamagedPage(p *page, bounds []string) []*page {
	skipped := s.skipped.pages[p]
	if skipped == nil {
		skipped = &skippedPage{source: p.getSource()}
	}
	parts := s.dividePage(p, pageImage{size: p.size, head: p.head, location: damagedLocation}, bounds)
	for _, part := range parts {
		s.skipped.addCommits(part, skipped.source, skipped.commits...)
	}
	return parts
}

// GetSkippedBytes implements store.RepairingStore.
func (s *Store) GetSkippedBytes() int64 { return s.skipped.byteCount.Load() }

// RepairDamage implements store.RepairingStore.
func (s *Store) RepairDamage(damage error) error {
	s.writeLock.acquire()
	defer s.writeLock.release()
	for p, skipped := range maps.Clone(s.skipped.pages) {
		if err := s.repairPage(p, skipped); err != nil {
			return err
		}
	}
	failed, isReadError := errors.AsType[readError](damage)
	switch {
	case s.GetSkippedBytes() == 0 && s.rowStore.IsRepaired(damage):
		return nil
	case !isReadError || s.GetSkippedBytes() > 0:
		return damage
	case failed.source == damagedLocation:
		for _, next := range s.directory.listGroups() {
			if slices.ContainsFunc(next.pages, func(p *page) bool { return p.getLocation() == damagedLocation }) {
				return damage
			}
		}
		return nil
	}
	_, err := s.files.read(failed.source, nil)
	if errors.Is(damage, syscall.EIO) && !errors.Is(err, syscall.EIO) {
		// The bytes may have become garbage, and their file may have been reused.
		return nil
	}
	return err
}

// repairPage restores the entries of p from their source, and applies the skipped commits.
func (s *Store) repairPage(p *page, skipped *skippedPage) error {
	data, err := s.files.read(skipped.source.location, nil)
	if err != nil {
		return err
	}
	data, isValid := applyPatch(data, skipped.source.patch)
	if !isValid {
		return newMalformedPageError(p)
	}
	var restored editor
	visitEntries(data, func(_ int, key []byte, current entry) {
		if p.keyRange.Contains(string(key)) {
			restored.replaceEntry(string(key), current)
		}
	})
	image := pageImage{size: len(restored.output), head: p.head}
	if image.size > 0 {
		image.data = append(s.buffers.acquireBuffer(image.size), restored.output...)
	}
	s.skipped.repairedRange.Store(&p.keyRange)
	s.skipped.removePage(p)
	s.buffers.releaseBuffer(s.replaceImage(p, image, false))
	for _, commit := range skipped.commits {
		if err := errors.Join(s.workers[0].applyUpdate(update{page: p, commit: &commit, mutations: commit.Mutations}), s.writeRows(s.workers[:1])); err != nil {
			// repairedRange stays unreadable, and no checkpoint may contain it.
			s.config.OnFatal(s.files.fail(err))
			return err
		}
	}
	s.skipped.repairedRange.Store(nil)
	return nil
}
