package wal

import (
	"errors"
	"fmt"
	"math"
)

// errNotLoaded is the headerErr of a segment whose file has not been read yet.
var errNotLoaded = errors.New("the segment is not loaded")

func newUnloadedSegment(number uint64) *segment {
	return &segment{header: segmentHeader{number: number}, headerErr: errNotLoaded, needsRecovery: true, isUnloaded: true}
}

// LoadSegment reads the header and the size of a segment that Options.DeferLoads has skipped. An error that
// is no damage of the header, such as a missing file, leaves the segment unloaded, and each later use tries again.
func (l *Log) LoadSegment(number uint64) (SegmentInfo, error) {
	l.mutex.Lock()
	index, exists := l.findSegment(number)
	if !exists {
		l.mutex.Unlock()
		return SegmentInfo{}, fmt.Errorf("segment %d: %w", number, ErrSegmentRemoved)
	}
	target := l.segments[index]
	l.mutex.Unlock()
	err := l.loadDeferredSegment(target)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !target.isUnloaded {
		err = nil
	}
	return target.getInfo(), err
}

// loadDeferredSegment does nothing if target is loaded. A closed segment needs neither a write nor a lock.
func (l *Log) loadDeferredSegment(target *segment) error {
	l.mutex.Lock()
	isUnloaded := target.isUnloaded
	l.mutex.Unlock()
	if !isUnloaded {
		return nil
	}
	// OpenReadWrite would create a missing file.
	file, err := l.options.FS.Open(l.getPath(target.header.number, segmentSuffix))
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	header, err := readSegmentHeader(file, target.header.number)
	if err != nil || header.state == stateActive {
		return l.repeatRecovery(target)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if target.isUnloaded {
		target.adoptRecovery(&segment{seed: header.getChecksumSeed(), length: header.length, isTruncated: min(info.Size(), math.MaxInt32) < int64(header.length)})
	}
	return nil
}
