package wal

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/storage/durable"
)

const (
	segmentSuffix = ".wal"
	spareSuffix   = ".spare"
	// maxSpareCount covers the segments that one advance of a reclamation watermark frees.
	maxSpareCount = 16
	// maxOpenFiles bounds the files that stay open while no read uses them.
	maxOpenFiles = 32
)

// segment is one file of the log. Log.mutex guards the fields from headerErr onward; the file is stable
// while a reference is held.
type segment struct {
	// header is as first read or written; its state and length are not kept current.
	header segmentHeader
	seed   uint32
	// replacedHeaderErr is the damage of the stored header, if header is its copy.
	replacedHeaderErr error
	// headerErr is set if the header is damaged, which makes every record unreadable.
	headerErr   error
	isTruncated bool
	// needsRecovery is set if EIO has determined headerErr or length.
	needsRecovery bool
	// isUnloaded is set, with needsRecovery and headerErr, until the first load of a segment that Open has skipped.
	isUnloaded bool

	length         uint32
	file           vfs.File
	referenceCount int
	isRemoved      bool
	// hasDamagedRecord excludes the file from recycling, since it may have an unreadable sector.
	hasDamagedRecord bool
}

func (s *segment) getInfo() SegmentInfo {
	return SegmentInfo{Number: s.header.number, Bytes: int64(s.length), IsDamaged: s.headerErr != nil || s.isTruncated}
}

// adoptRecovery takes the result of a later load of the file. The caller holds Log.mutex.
func (s *segment) adoptRecovery(loaded *segment) {
	s.needsRecovery = loaded.needsRecovery
	if loaded.headerErr != nil && !s.isUnloaded {
		return
	}
	if s.headerErr != nil {
		s.seed, s.headerErr = loaded.seed, loaded.headerErr
	}
	s.length, s.isTruncated, s.isUnloaded = loaded.length, loaded.isTruncated, false
}

func (l *Log) getPath(number uint64, suffix string) string {
	return l.options.FS.PathJoin(l.options.Directory, getFileName(number, suffix))
}

func getFileName(number uint64, suffix string) string { return fmt.Sprintf("%012d%s", number, suffix) }

// startSegment makes a new segment active. The file gets its name only after its header is durable,
// so an invalid header always means damage.
func (l *Log) startSegment(number uint64) error {
	var salt [4]byte
	rand.Read(salt[:])
	header := segmentHeader{number: number, salt: binary.LittleEndian.Uint32(salt[:])}
	if err := l.writeHeaderCopies(header); err != nil {
		return l.fail(err)
	}
	sparePath, isReused := l.getPath(number, spareSuffix), false
	l.mutex.Lock()
	if count := len(l.sparePaths); count > 0 {
		sparePath, l.sparePaths, isReused = l.sparePaths[count-1], l.sparePaths[:count-1], true
	}
	l.mutex.Unlock()

	describe := func(err error) error {
		return fmt.Errorf("create segment %d in %s: %w", number, l.options.Directory, err)
	}
	file, err := l.options.FS.OpenReadWrite(sparePath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return l.handleWriteError(describe(err))
	}
	if _, err := file.WriteAt(header.encode(), 0); err != nil {
		// A spare with an unreadable first sector would fail this write at every start.
		removalErr := errors.Join(file.Close(), l.options.FS.Remove(sparePath))
		if isReused && removalErr == nil && errors.Is(err, syscall.EIO) {
			return l.startSegment(number)
		}
		return l.handleWriteError(describe(errors.Join(err, removalErr)))
	}
	if err = file.SyncData(); err == nil {
		err = l.options.FS.Rename(sparePath, l.getPath(number, segmentSuffix))
	}
	if err == nil {
		err = durable.SyncDirectory(l.options.FS, l.options.Directory)
	}
	if err != nil {
		return l.fail(describe(errors.Join(err, file.Close())))
	}

	l.isActiveSealed, l.writebackOffset = false, 0
	l.mutex.Lock()
	if l.active != nil {
		l.active.referenceCount--
	}
	l.active = &segment{header: header, seed: header.getChecksumSeed(), length: segmentHeaderBytes, file: file, referenceCount: 1}
	l.segments = append(l.segments, l.active)
	l.openSegments = append(l.openSegments, l.active)
	l.syncedLength = segmentHeaderBytes
	files := l.detachIdleFiles()
	l.mutex.Unlock()
	closeFiles(files)
	return nil
}

// findSegment returns the index of the first segment whose number is at least number.
func (l *Log) findSegment(number uint64) (index int, exists bool) {
	return slices.BinarySearchFunc(l.segments, number, func(s *segment, number uint64) int {
		return cmp.Compare(s.header.number, number)
	})
}

// acquireSegment returns a segment with an open file, and its length. The caller releases it.
// Without needsExactLength, the length may include unreadable bytes beyond the last record.
func (l *Log) acquireSegment(number uint64, needsExactLength bool) (*segment, uint32, error) {
	l.mutex.Lock()
	index, exists := l.findSegment(number)
	if l.isClosed {
		l.mutex.Unlock()
		return nil, 0, ErrClosed
	}
	if !exists {
		l.mutex.Unlock()
		return nil, 0, fmt.Errorf("segment %d: %w", number, ErrSegmentRemoved)
	}
	target := l.segments[index]
	target.referenceCount++
	if target.needsRecovery && (needsExactLength || target.headerErr != nil) {
		load := l.repeatRecovery
		if target.isUnloaded {
			load = l.loadDeferredSegment
		}
		l.mutex.Unlock()
		if err := load(target); err != nil {
			return nil, 0, l.releaseSegment(target, durable.ClassifyReadError(err, ErrCorrupt))
		}
		l.mutex.Lock()
	}
	length, isOpen, headerErr := target.length, target.file != nil, target.headerErr
	l.mutex.Unlock()
	if headerErr != nil {
		return nil, 0, l.releaseSegment(target, headerErr)
	}
	if isOpen {
		return target, length, nil
	}

	file, err := l.options.FS.Open(l.getPath(number, segmentSuffix))
	if err != nil {
		return nil, 0, l.releaseSegment(target, err)
	}
	l.mutex.Lock()
	isDuplicate := target.file != nil
	if !isDuplicate {
		target.file = file
		l.openSegments = append(l.openSegments, target)
	}
	l.mutex.Unlock()
	if isDuplicate {
		closeFiles([]vfs.File{file})
	}
	return target, length, nil
}

// releaseSegment drops a reference. It returns readErr, or ErrSegmentRemoved if a removal explains it.
func (l *Log) releaseSegment(target *segment, readErr error) error {
	var files []vfs.File
	l.mutex.Lock()
	target.referenceCount--
	target.hasDamagedRecord = target.hasDamagedRecord || errors.Is(readErr, ErrCorrupt)
	isRemoved := target.isRemoved
	if isRemoved || l.isClosed || len(l.openSegments) > maxOpenFiles {
		files = l.detachIdleFiles()
	}
	l.mutex.Unlock()
	closeFiles(files)
	if readErr != nil && isRemoved {
		return fmt.Errorf("segment %d: %w", target.header.number, ErrSegmentRemoved)
	}
	return readErr
}

// detachIdleFiles returns the unreferenced files that should be closed. The caller holds l.mutex.
func (l *Log) detachIdleFiles() []vfs.File {
	var files []vfs.File
	openCount := len(l.openSegments)
	l.openSegments = slices.DeleteFunc(l.openSegments, func(s *segment) bool {
		if s.referenceCount > 0 || (!s.isRemoved && !l.isClosed && openCount-len(files) <= maxOpenFiles) {
			return false
		}
		files, s.file = append(files, s.file), nil
		return true
	})
	return files
}

// closeFiles ignores errors: every write to these files was synced, or its failure was reported.
func closeFiles(files []vfs.File) {
	for _, file := range files {
		_ = file.Close()
	}
}

// RemoveSegment durably removes a segment other than the active one. An absent segment is no error.
func (l *Log) RemoveSegment(segment uint64) error {
	l.mutex.Lock()
	isActive := segment == l.active.header.number
	l.mutex.Unlock()
	if isActive {
		return fmt.Errorf("segment %d in %s is active and cannot be removed", segment, l.options.Directory)
	}
	return l.removeSegments(segment, segment+1)
}

// RemoveSegmentsBefore durably removes the segments below the given number, except the active one.
// A crash during the call leaves a suffix of them.
func (l *Log) RemoveSegmentsBefore(segment uint64) error { return l.removeSegments(0, segment) }

func (l *Log) removeSegments(start, end uint64) error {
	for {
		l.mutex.Lock()
		if l.isClosed {
			l.mutex.Unlock()
			return ErrClosed
		}
		index, _ := l.findSegment(start)
		if index >= len(l.segments)-1 || l.segments[index].header.number >= end {
			l.mutex.Unlock()
			return nil
		}
		target := l.segments[index]
		target.isRemoved = true
		l.segments = slices.Delete(l.segments, index, index+1)
		isRecyclable := target.headerErr == nil && target.replacedHeaderErr == nil && !target.hasDamagedRecord && int(target.length) <= 2*l.options.SegmentBytes
		removed := segmentPin{fileBytes: int64(target.length), isRecyclable: isRecyclable}
		files := l.detachIdleFiles()
		l.mutex.Unlock()
		closeFiles(files)
		if err := l.removeSegmentFile(target.header.number, removed); err != nil {
			return l.fail(fmt.Errorf("remove segment %d in %s: %w", target.header.number, l.options.Directory, err))
		}
	}
}

// needsSpare reports whether the file of a segment should be reused. The caller holds l.mutex.
func (l *Log) needsSpare(number uint64) bool {
	return l.options.Recycle && number > l.lastRetiredSegment && len(l.sparePaths) < maxSpareCount
}

// removeSegmentFile removes or recycles the file of a segment, or renames it over its pin, which removed then describes.
func (l *Log) removeSegmentFile(number uint64, removed segmentPin) error {
	l.recoveryLock <- struct{}{}
	defer func() { <-l.recoveryLock }()
	l.mutex.Lock()
	_, isPinned := l.pins[number]
	if isPinned {
		l.pins[number] = removed
	}
	isRecycled := removed.isRecyclable && l.needsSpare(number)
	l.mutex.Unlock()
	if !isPinned {
		return l.removeFile(number, segmentSuffix, isRecycled)
	}
	if err := l.options.FS.Rename(l.getPath(number, segmentSuffix), l.getPath(number, pinSuffix)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return durable.SyncDirectory(l.options.FS, l.options.Directory)
}

// removeFile makes the removal durable before the file can be overwritten under another number. The caller holds l.recoveryLock.
func (l *Log) removeFile(number uint64, suffix string, isRecycled bool) error {
	path, sparePath := l.getPath(number, suffix), l.getPath(number, spareSuffix)
	if isRecycled {
		// A spare much smaller than a segment would displace one that has allocated blocks.
		info, err := l.options.FS.Stat(path)
		isRecycled = err == nil && info.Size() >= int64(l.options.SegmentBytes/4)
	}
	var err error
	if isRecycled {
		err = l.options.FS.Rename(path, sparePath)
	} else {
		err = l.options.FS.Remove(path)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := durable.SyncDirectory(l.options.FS, l.options.Directory); err != nil {
		return err
	}
	if isRecycled {
		l.mutex.Lock()
		if !slices.Contains(l.sparePaths, sparePath) {
			l.sparePaths = append(l.sparePaths, sparePath)
		}
		l.mutex.Unlock()
	}
	return nil
}
