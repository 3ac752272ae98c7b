package pagestore

// maxRetiredMoveCount bounds the retired files that one checkpoint moves.
const maxRetiredMoveCount = 8

// RetireFiles implements store.RowStore.
func (s *Store) RetireFiles() (liveBytes int64, err error) {
	s.ioLock.acquire()
	s.files.mutex.Lock()
	s.files.active = [streamCount]*dataFile{}
	s.files.lastRetiredNumber.Store(s.files.lastNumber)
	spares := s.files.detachSparesLocked(0)
	s.files.mutex.Unlock()
	s.ioLock.release()
	s.hasGarbage.Store(true)
	return s.storedPageBytes.Load() + s.rowStore.RetireFiles(), s.files.removeFiles(spares)
}

func (f *fileSet) isRetired(number uint32) bool { return number <= f.lastRetiredNumber.Load() }
