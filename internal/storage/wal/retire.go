package wal

import (
	"errors"
	"io/fs"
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
