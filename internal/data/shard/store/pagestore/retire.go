package pagestore

import "slices"

// maxRetiredMoveCount bounds the retired files that one checkpoint moves.
const maxRetiredMoveCount = 8

// RetireFiles implements store.RowStore.
func (s *Store) RetireFiles() (liveBytes int64, areRemoved func() bool, err error) {
	s.ioLock.acquire()
	s.files.mutex.Lock()
	lastNumber := s.files.lastNumber
	s.files.active = [streamCount]*dataFile{}
	s.files.lastRetiredNumber.Store(lastNumber)
	spares := s.files.detachSparesLocked(0)
	s.files.mutex.Unlock()
	s.ioLock.release()
	s.hasGarbage.Store(true)
	rowBytes, areRowsRemoved := s.rowStore.RetireFiles()
	areRemoved = func() bool {
		return areRowsRemoved() && !slices.ContainsFunc(s.files.listFullFiles(), func(number uint32) bool { return number <= lastNumber })
	}
	return s.storedPageBytes.Load() + rowBytes, areRemoved, s.files.removeFiles(spares)
}

func (f *fileSet) isRetired(number uint32) bool { return number <= f.lastRetiredNumber.Load() }

// TrackHistory implements store.RowStore.
func (s *Store) TrackHistory() (isReclaimed func() bool) {
	s.writeLock.acquire()
	defer s.writeLock.release()
	s.history.sealSegment()
	lastNumber := s.history.sealedNumber.Load()
	return func() bool { return len(s.history.listSegments(0, lastNumber)) == 0 }
}
