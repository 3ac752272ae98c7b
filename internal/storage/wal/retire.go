package wal

import (
	"errors"
	"io/fs"
	"slices"
)

// RetireFiles is Rotate after which no existing file is reused, so every earlier record leaves the disk with its segment.
func (l *Log) RetireFiles() error {
	l.appendLock <- struct{}{}
	defer func() { <-l.appendLock }()
	l.mutex.Lock()
	sparePaths := l.sparePaths
	l.sparePaths, l.lastRetiredSegment = nil, l.active.header.number
	l.mutex.Unlock()
	for _, path := range sparePaths {
		if err := l.options.FS.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return l.rotate()
}

// TrackRetiredFiles returns a function that reports whether the segments that are retired now, also pinned ones, have been removed.
func (l *Log) TrackRetiredFiles() (areRemoved func() bool) {
	l.mutex.Lock()
	lastSegment := l.lastRetiredSegment
	l.mutex.Unlock()
	isRetired := func(segment SegmentInfo) bool { return segment.Number <= lastSegment }
	// A segment is pinned before its removal, so the pins are listed last.
	return func() bool {
		return !slices.ContainsFunc(l.ListSegments(), isRetired) && !slices.ContainsFunc(l.ListPinnedSegments(), isRetired)
	}
}
