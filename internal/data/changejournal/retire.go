package changejournal

// RetireFiles makes the commits so far leave the disk when Trim drops them. It is serialized with Flush and Sync.
func (j *Journal) RetireFiles() error {
	if bundleLog := j.shared.getBundleLog(); bundleLog != nil {
		j.shared.excludeSegmentsBelow(getActiveSegment(bundleLog.ListSegments()) + 1)
	}
	if err := j.log.RetireFiles(); err != nil {
		return err
	}
	// An empty block keeps the journal's version and the observed position after the removal of the earlier segments.
	j.mutex.Lock()
	if len(j.pending) == 0 {
		j.openBlock(j.through, j.ranges)
	}
	j.mutex.Unlock()
	_, err := j.Sync()
	return err
}

// TrackRetiredFiles is that method of wal.Log.
func (j *Journal) TrackRetiredFiles() (areRemoved func() bool) { return j.log.TrackRetiredFiles() }
