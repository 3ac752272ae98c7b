package pagestore

import (
	"cmp"
	"errors"
	"slices"

	"github.com/palisade-docs/quire/internal/base/heapsize"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard/store"
)

const (
	// minWorkerCommitCount is the number of commits that repays the start of a goroutine.
	minWorkerCommitCount = 24
	// Only a replay has batches above minReplayCommitCount. No read needs a processor then, so it uses
	// all of them, up to maxReplayWorkerCount, instead of WorkerCount.
	minReplayCommitCount = 1024
	maxReplayWorkerCount = 16
)

// worker changes pages on behalf of the writer. Concurrent workers have disjoint key ranges.
type worker struct {
	*Store
	groupUpdates, pageUpdates []update
	records                   recordBuilder
	rows                      rowBuffer
	// loadBuffer receives the content of an evicted page, and baseBuffer that of a basePage.
	loadBuffer, baseBuffer []byte
	// spareBuffer is the last replaced page buffer. It is in this core's cache, which makes it the
	// best target of the next edit.
	spareBuffer []byte
	err         error
	_           [64]byte // Separates the cache lines of two workers.
}

// Apply implements store.Writer. It skips the commits that the store has already.
func (s *Store) Apply(commits []object.Commit) (err error) {
	if len(commits) == 0 {
		return nil
	}
	s.writeLock.acquire()
	defer s.writeLock.release()
	s.applyCount.Add(1)
	lastVersion := commits[len(commits)-1].Version
	for len(commits) > 0 && commits[0].Version <= s.appliedVersion {
		commits = commits[1:]
	}
	workers := s.workers[:s.chooseWorkerCount(len(commits))]
	err = cmp.Or(s.applyCommits(commits, workers), s.writeRows(workers))
	s.appliedVersion = max(s.appliedVersion, lastVersion)
	if err != nil {
		// No checkpoint may contain a part of a commit.
		return s.files.fail(err)
	}
	return nil
}

func (s *Store) applyCommits(commits []object.Commit, workers []worker) (err error) {
	assignUpdates(s.directory.root.Load(), commits, workers)
	for index := range workers[1:] {
		s.runningWorkers.Go(workers[index+1].applyUpdates)
	}
	workers[0].applyUpdates()
	s.runningWorkers.Wait()
	for index := range workers {
		err = cmp.Or(err, workers[index].err)
	}
	return err
}

func (s *Store) chooseWorkerCount(commitCount int) int {
	if commitCount > minReplayCommitCount {
		return len(s.workers)
	}
	return max(min(commitCount/minWorkerCommitCount, s.options.WorkerCount), 1)
}

// applyUpdates empties groupUpdates and sets err.
func (w *worker) applyUpdates() {
	w.err = nil
	for planned := range slices.Chunk(w.groupUpdates, planUpdateCount) {
		w.pageUpdates = appendPageUpdates(w.pageUpdates[:0], planned)
		w.pageUpdates[0].page.prefetchContent()
		for index := 0; index < len(w.pageUpdates) && w.err == nil; index++ {
			if index+1 < len(w.pageUpdates) {
				w.pageUpdates[index+1].page.prefetchContent()
			}
			w.err = w.applyUpdate(w.pageUpdates[index])
		}
		clear(w.pageUpdates)
	}
	clear(w.groupUpdates)
	w.groupUpdates = w.groupUpdates[:0]
}

// applyUpdate applies an update whose page an earlier one may have split.
func (w *worker) applyUpdate(next update) error {
	if !next.page.isRetired {
		return w.applyToPage(next.page, next.commit, next.mutations)
	}
	for mutations := next.mutations; len(mutations) > 0; {
		p, count := w.directory.findPage(mutations[0].Key), 1
		for count < len(mutations) && mutations[count].Key < p.keyRange.End {
			count++
		}
		if err := w.applyToPage(p, next.commit, mutations[:count]); err != nil {
			return err
		}
		mutations = mutations[count:]
	}
	return nil
}

// growForMutations sizes output for a large edit of a page of pageBytes. Growth by append would allocate five times as much.
func growForMutations(output []byte, pageBytes int, mutations []object.Mutation) []byte {
	const maxEntryHeaderBytes = 24
	byteCount := pageBytes
	for _, mutation := range mutations {
		if !mutation.IsDelete() {
			byteCount += maxEntryHeaderBytes + len(mutation.Descriptor)
		}
	}
	if !heapsize.IsLargeAllocation(byteCount) {
		return output
	}
	previous := ""
	for _, mutation := range mutations {
		byteCount, previous = byteCount+len(mutation.Key)-keyspace.GetCommonPrefixLength(previous, mutation.Key), mutation.Key
	}
	heapsize.PrepareAllocation(byteCount)
	return slices.Grow(output, byteCount)
}

func (w *worker) applyToPage(p *page, commit *object.Commit, mutations []object.Mutation) error {
	version, hasHistory, derivesRows, base := commit.Version, false, w.rows.isEnabled(), w.loadBase(p)
	basePosition := cursor{data: base.data}
	result, err := w.editPage(p, func(changes editor) editor {
		changes.output = growForMutations(changes.output, p.size, mutations)
		for _, mutation := range mutations {
			removed := changes.removeKey(mutation.Key)
			if derivesRows {
				w.rows.addRow(commit, mutation, removed)
			}
			if removed != nil || mutation.IsDelete() {
				if !hasHistory {
					hasHistory = true
					w.records.beginRecord(p, version)
				}
				value := oldValue{key: mutation.Key, start: version, end: version}
				if removed != nil {
					value.start, value.descriptor = removed.getVersion(), removed.getDescriptor()
					if base.data != nil && value.start < value.end && basePosition.seekEntry(mutation.Key, removed) {
						value.descriptor, value.source = nil, base.location
					}
				}
				w.records.addValue(value)
			}
			if !mutation.IsDelete() {
				changes.putEntry(version, mutation.Descriptor)
			}
		}
		return changes
	})
	if err != nil {
		return w.skipCommit(p, object.Commit{Version: version, TimeMs: commit.TimeMs, Fields: commit.Fields, Mutations: mutations}, err)
	}
	result.base, result.mutations = base, mutations
	if err := w.publishEdit(p, result, hasHistory); err != nil || len(w.rows.data) < maxBufferedRowBytes {
		return err
	}
	return w.flushRows()
}

// editResult is the next content of a page.
type editResult struct {
	content []byte
	// isAppend tells whether the last change was at the end of the page.
	isAppend bool
	// base and mutations are the arguments of attachPatch.
	base      basePage
	mutations []object.Mutation
}

// editPage returns the content of p after edit, without changing p.
func (w *worker) editPage(p *page, edit func(editor) editor) (result editResult, err error) {
	buffer := w.spareBuffer
	if w.spareBuffer = nil; cap(buffer) != w.options.PageBytes {
		buffer = w.buffers.acquireBuffer(0)
	}
	err = w.useContent(p, func(data []byte) {
		changes := edit(editor{cursor: cursor{data: data}, output: buffer[:0]})
		result = editResult{content: changes.finishPage(), isAppend: changes.offset == len(data)}
	})
	if len(result.content) == 0 {
		result.content = nil
	}
	if cap(result.content) != cap(buffer) {
		w.spareBuffer = buffer
	}
	return result, err
}

// appendRecord adds the record that is being built to the history, and returns the next head of p.
func (w *worker) appendRecord(p *page) link {
	head, isSealed := w.history.appendRecord(w.records.finishRecord(), w.records.version, w.records.referencedFile)
	if isSealed {
		w.flushSignal.Send()
	}
	if p.run.addRecord(p.head, head.address, w.records.minStart, w.records.maxEnd, len(w.records.buffer)) {
		w.history.addShortcut(head.address, p.run.buildShortcut(p.run.origin))
	}
	if cap(w.records.buffer) > maxPooledBytes {
		w.records = recordBuilder{}
	}
	return head
}

// publishEdit publishes the new content of p and, if hasHistory is set, the record that is being built.
func (w *worker) publishEdit(p *page, result editResult, hasHistory bool) error {
	image := pageImage{data: result.content, size: len(result.content), head: p.head}
	if hasHistory {
		image.head = w.appendRecord(p)
	}
	if bounds := w.chooseBounds(result); len(bounds) > 0 {
		w.replacePages(w.dividePage(p, image, bounds)...)
		return w.limitMemory()
	}
	w.attachPatch(&image, result.base, result.mutations)
	if old := w.replaceImage(p, image, false); old != nil {
		w.buffers.releaseBuffer(w.spareBuffer)
		w.spareBuffer = old
	}
	return w.limitMemory()
}

// DropRange implements store.Writer.
func (s *Store) DropRange(keyRange keyspace.Range) error {
	if keyRange = keyRange.Intersect(keyspace.FullRange); keyRange.IsEmpty() {
		return nil
	}
	s.writeLock.acquire()
	defer s.writeLock.release()
	if err := errors.Join(s.workers[0].splitAt(keyRange.Start), s.workers[0].splitAt(keyRange.End)); err != nil {
		return err
	}
	s.replacePages(s.newEmptyPage(keyRange))
	for _, open := range s.openCheckpoints {
		open.recordFloors()
	}
	floors := s.GetFloors().Set(keyRange, 0)
	s.floors.Store(&floors)
	if keyRange.Contains(s.lastImported.Key) {
		s.lastImported = store.Cursor{}
	}
	s.hasGarbage.Store(true)
	return nil
}
