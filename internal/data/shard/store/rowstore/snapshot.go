package rowstore

import (
	"slices"

	"github.com/palisade-docs/quire/internal/data/shard/versionmap"
)

// snapshot holds a reference to each of its runs.
type snapshot struct {
	runs []maskedRun
	// laterErasures are those that followed the snapshot. Store.mutex guards them.
	laterErasures versionmap.Map
	isClosed      bool
	// isCheckpoint lets a flush of some of runs replace them, under Store.flushLock.
	isCheckpoint bool
}

// acquireSnapshot calls selectRuns under mutex.
func (s *Store) acquireSnapshot(selectRuns func(runs []maskedRun) []maskedRun) *snapshot {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	acquired := &snapshot{runs: slices.Clone(selectRuns(s.runs)), isClosed: s.isClosed}
	for _, next := range acquired.runs {
		next.referenceCount++
	}
	s.snapshots[acquired] = true
	return acquired
}

// acquireAllRows includes the rows of the buffer.
func (s *Store) acquireAllRows() *snapshot {
	return s.acquireSnapshot(func([]maskedRun) []maskedRun {
		s.sealBufferLocked()
		return s.runs
	})
}

// acquireRun returns an empty snapshot if the store no longer has target.
func (s *Store) acquireRun(target *run) *snapshot {
	return s.acquireSnapshot(func(runs []maskedRun) []maskedRun {
		return filterRuns(runs, func(next maskedRun) bool { return next.run == target })
	})
}

func (s *Store) releaseSnapshot(released *snapshot) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.snapshots, released)
	s.releaseRunsLocked(released.runs)
	released.runs = nil
}

func (s *Store) releaseRunsLocked(runs []maskedRun) {
	for _, next := range runs {
		if next.referenceCount--; next.referenceCount == 0 && isInFile(next) {
			s.filesSignal.Send()
		}
	}
}

func (s *Store) readRuns(read func([]maskedRun) error) error {
	current := s.acquireAllRows()
	defer s.releaseSnapshot(current)
	if current.isClosed {
		return errClosed
	}
	return read(current.runs)
}

// hasRuns reports whether s has each of runs with the same mask.
func (s *snapshot) hasRuns(runs []maskedRun) bool {
	return len(filterRuns(s.runs, func(own maskedRun) bool {
		return slices.ContainsFunc(runs, func(other maskedRun) bool { return other.run == own.run && other.erased.Equal(own.erased) })
	})) == len(runs)
}

// replaceRuns replaces inputs by output, which may be nil, in source. It does the same in the store, and after a flush in
// each checkpoint, if that has all of them.
func (s *Store) replaceRuns(source *snapshot, inputs []maskedRun, output *run) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isInput := func(candidate maskedRun) bool {
		return slices.ContainsFunc(inputs, func(input maskedRun) bool { return input.run == candidate.run })
	}
	replaceInputs := func(runs []maskedRun, erased versionmap.Map) []maskedRun {
		index := slices.IndexFunc(runs, isInput)
		runs = slices.DeleteFunc(slices.Clone(runs), isInput)
		if s.releaseRunsLocked(inputs); output == nil {
			return runs
		}
		output.referenceCount++
		return slices.Insert(runs, index, maskedRun{run: output}.addErasure(erased))
	}
	if output != nil && output.file != nil {
		s.files[output] = true
		s.filesSignal.Send()
	}
	for open := range s.snapshots {
		if open == source || open.isCheckpoint && isInMemory(inputs[0]) && open.hasRuns(inputs) {
			open.runs = replaceInputs(open.runs, versionmap.Map{})
		}
	}
	if len(filterRuns(s.runs, isInput)) < len(inputs) {
		return
	}
	previousBytes := sumBytes(filterRuns(s.runs, isInMemory))
	s.runs = replaceInputs(s.runs, source.laterErasures)
	if s.addMemoryBytes(sumBytes(filterRuns(s.runs, isInMemory)) - previousBytes); isInFile(inputs[0]) {
		s.hasChanged.Store(true)
	}
}

func sumBytes(runs []maskedRun) (byteCount int64) {
	for _, next := range runs {
		byteCount += next.byteCount
	}
	return byteCount
}
