package wal

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/storage/disk"
)

const (
	defaultSegmentBytes = 64 << 20
	maxSegmentBytes     = 1 << 30
	// Parts of at least directWriteBytes are written from the caller's memory; smaller ones are
	// gathered into one write.
	directWriteBytes = 128 << 10
	// writebackBytes of unsynced data start an asynchronous writeback, which bounds the dirty pages
	// that a later sync has to wait for, also a sync of another file on the same device.
	writebackBytes = 128 << 10
	// pacedWriteBytes is the most that a paced append keeps in the device's queue.
	pacedWriteBytes = 256 << 10
)

var (
	// ErrCorrupt reports stored bytes that fail their checksum, are unreadable or are missing.
	ErrCorrupt = errors.New("corrupt log segment")
	// ErrSegmentRemoved reports a segment that does not exist or no longer exists.
	ErrSegmentRemoved = errors.New("log segment was removed")
	// ErrClosed reports the use of a Log after Close.
	ErrClosed = errors.New("log is closed")
)

// Position locates a record.
type Position struct {
	Segment uint64
	Offset  uint32
	// Length is the length of the payload.
	Length uint32
}

// SegmentInfo describes a segment. Bytes includes all headers.
type SegmentInfo struct {
	Number uint64
	Bytes  int64
	// IsDamaged says that Open found an invalid header, or a file shorter than Bytes. Open checks
	// these even in a segment that it does not replay, unless Options.DeferLoads is set.
	IsDamaged bool
}

// Options configure a Log.
type Options struct {
	FS        vfs.FS
	Directory string
	// SegmentBytes is the target size of a segment (default 64 MiB, at most 1 GiB, and less on a small
	// disk). A larger record gets a segment to itself.
	SegmentBytes int
	// Recycle reuses a bounded number of removed segments, so that syncs hit allocated blocks.
	Recycle bool
	// ReplayFrom makes Open replay only the segments with at least this number.
	ReplayFrom uint64
	// DeferLoads makes Open skip the files below ReplayFrom, except the last. Each is loaded by its first read or by LoadSegment,
	// and until then is listed as damaged and without bytes. It excludes HeaderCopyPath.
	DeferLoads bool
	// SkipReplay makes Open replay no segment, for a caller that uses ScanSegment instead.
	SkipReplay bool
	// OnDamage is called when Open finds corruption other than a torn tail; the rest of that segment
	// is skipped. Every Open that replays the segment reports it again. If OnDamage is nil, Open fails
	// with ErrCorrupt.
	OnDamage func(segment uint64, err error)
	// Salvage makes replay and ScanSegment continue at the next intact record after damage, which they
	// still report. It suits logs whose records are independent of each other.
	Salvage bool
	// AcceptDamagedRecord, if set, is called by Open for each record with a valid header and a payload that
	// fails expectedChecksum. If it returns true, the replay skips the record and does not count it as damage.
	AcceptDamagedRecord func(position Position, payload []byte, expectedChecksum uint32) bool
	// OnSkippedRecord, if set, is called by Open for each damaged range that Salvage skips, before OnDamage.
	OnSkippedRecord func(SkippedRecord)
	// HeaderCopyPath, if set, names a file with copies of the segment headers. Open replays a segment with a damaged
	// header through its copy, and then calls OnHeaderReplaced. The copy for the last segment has no synced length, so
	// the caller must detect a loss of its last records, and remove the segment before it relies on later records.
	HeaderCopyPath   string
	OnHeaderReplaced func(err error)
	// ShouldPace, if set, is called for each append. While it returns true, the append reaches the
	// device in small writes, one at a time, so that the syncs of other files wait for little of it.
	ShouldPace func() bool
	// IsSoleCopy, if set, is called for each sync. If it returns true, Sync also syncs the header with the
	// new durable length. Otherwise a power loss may erase the proof that the last records were synced.
	IsSoleCopy func() bool
	// DeferHeaders saves the header's page in most syncs. After a power loss, a loss of the last 256 KiB as a whole
	// may then pass for a torn tail, so it suits only a log that has another proof of its length.
	DeferHeaders bool
	// NeedsHeader, if set, is called for each sync. If it returns true, that sync defers no header.
	NeedsHeader func() bool
}

// Log is a segmented append-only log. It is safe for concurrent use.
type Log struct {
	options Options
	// syncProof is nil unless headers are deferred.
	syncProof vfs.File

	// appendLock is a semaphore that serializes appends, rotation and Close. It guards the fields in
	// this block.
	appendLock      chan struct{}
	writeBuffer     []byte
	writebackOffset uint32
	isActiveSealed  bool

	// recoveryLock is a semaphore that serializes the removals of files and repeated recoveries.
	recoveryLock chan struct{}

	mutex sync.Mutex
	// segments are in ascending order, and the last is active.
	segments []*segment
	// active is written under both appendLock and mutex. It holds one reference to its file.
	active *segment
	// openSegments have an open file, least recently opened first.
	openSegments []*segment
	sparePaths   []string
	pins         map[uint64]segmentPin
	// The segments through lastRetiredSegment are not recycled.
	lastRetiredSegment uint64
	// syncedLength is the durable length of the active segment.
	syncedLength          uint32
	writeCount, syncCount uint64
	isSyncing             bool
	syncFinished          sync.Cond
	failure               error
	isClosed              bool
}

// Append adds one record, the concatenation of parts. The record is readable at once, and durable
// after the next Sync. An error that wraps syscall.ENOSPC leaves the log usable; any other I/O error
// is sticky.
func (l *Log) Append(parts ...[]byte) (Position, error) {
	var positions [1]Position
	var headers [1]recordHeader
	err := l.appendRecords([][][]byte{parts}, headers[:], positions[:])
	return positions[0], err
}

// AppendRecords is Append for several records, each given as its parts, with few system calls.
// After an error, a later Open or ScanSegment may still find any of them.
func (l *Log) AppendRecords(records [][][]byte) ([]Position, error) {
	positions := make([]Position, len(records))
	return positions, l.appendRecords(records, make([]recordHeader, len(records)), positions)
}

func (l *Log) appendRecords(records [][][]byte, headers []recordHeader, positions []Position) error {
	updateChecksum := codec.UpdateChecksum
	if l.options.ShouldPace != nil {
		updateChecksum = codec.UpdateChecksumInSteps
	}
	for index, parts := range records {
		length := 0
		for _, part := range parts {
			length += len(part)
			headers[index].payloadChecksum = updateChecksum(headers[index].payloadChecksum, part)
		}
		if length > MaxRecordBytes {
			return fmt.Errorf("record of %d bytes exceeds the limit of %d", length, MaxRecordBytes)
		}
		headers[index].length = uint32(length)
	}
	l.appendLock <- struct{}{}
	defer func() { <-l.appendLock }()
	for len(records) > 0 {
		count := l.countFittingRecords(headers)
		if count == 0 {
			if err := l.rotate(); err != nil {
				return err
			}
			continue
		}
		if err := l.writeRecords(records[:count], headers[:count], positions[:count]); err != nil {
			return err
		}
		records, headers, positions = records[count:], headers[count:], positions[count:]
	}
	return nil
}

// WouldAppendTo reports whether the next record would join segment if it had payloadBytes.
func (l *Log) WouldAppendTo(segment uint64, payloadBytes int) bool {
	l.appendLock <- struct{}{}
	defer func() { <-l.appendLock }()
	return l.active.header.number == segment && l.countFittingRecords([]recordHeader{{length: uint32(payloadBytes)}}) == 1
}

// countFittingRecords returns how many leading records fit the active segment.
func (l *Log) countFittingRecords(headers []recordHeader) int {
	if l.isActiveSealed {
		return 0
	}
	end := int(l.active.length)
	for index, header := range headers {
		isEmpty := end == segmentHeaderBytes
		end += RecordOverheadBytes + int(header.length)
		if end > l.options.SegmentBytes && !isEmpty {
			return index
		}
	}
	return len(headers)
}

func (l *Log) writeRecords(records [][][]byte, headers []recordHeader, positions []Position) error {
	l.mutex.Lock()
	active, syncedLength, err := l.active, l.syncedLength, l.failure
	l.mutex.Unlock()
	if err != nil {
		return err
	}
	offset, buffer := active.length, l.writeBuffer[:0]
	pieceBytes, writebackStart := math.MaxInt, max(l.writebackOffset, syncedLength)
	if l.options.ShouldPace != nil && l.options.ShouldPace() {
		pieceBytes = pacedWriteBytes
	}
	var writebackErr error
	write := func(data []byte) {
		for piece := range slices.Chunk(data, pieceBytes) {
			if err == nil && writebackErr == nil {
				_, err = active.file.WriteAt(piece, int64(offset))
			}
			if offset += uint32(len(piece)); err == nil && writebackErr == nil && int(offset-writebackStart) >= pieceBytes {
				writebackErr, writebackStart = disk.ContinueWriteback(active.file.Fd(), int64(offset)), offset
			}
		}
	}
	for index, parts := range records {
		recordOffset := offset + uint32(len(buffer))
		positions[index] = Position{Segment: active.header.number, Offset: recordOffset, Length: headers[index].length}
		headers[index].syncedLength = syncedLength
		buffer = append(buffer, make([]byte, RecordOverheadBytes)...)
		headers[index].put(buffer[len(buffer)-RecordOverheadBytes:], active.seed, recordOffset)
		for _, part := range parts {
			if len(part) >= directWriteBytes || len(buffer) >= directWriteBytes {
				write(buffer)
				buffer = buffer[:0]
			}
			if len(part) >= directWriteBytes {
				write(part)
			} else {
				buffer = append(buffer, part...)
			}
		}
	}
	write(buffer)
	l.writeBuffer = buffer
	if writebackErr != nil {
		// The next sync would not report this error again.
		return l.fail(fmt.Errorf("write back segment %d in %s: %w", active.header.number, l.options.Directory, writebackErr))
	}
	if err != nil {
		return l.handleWriteError(fmt.Errorf("append to segment %d in %s: %w", active.header.number, l.options.Directory, err))
	}
	l.mutex.Lock()
	active.length = offset
	l.writeCount++
	l.mutex.Unlock()
	if l.writebackOffset = writebackStart; offset-writebackStart >= writebackBytes {
		startWriteback(active.file, int64(writebackStart), int64(offset-writebackStart))
		l.writebackOffset = offset
	}
	return nil
}

// handleWriteError makes err sticky unless it reports a full disk.
func (l *Log) handleWriteError(err error) error {
	if errors.Is(err, syscall.ENOSPC) {
		return err
	}
	return l.fail(err)
}

func (l *Log) fail(err error) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.failure == nil {
		l.failure = err
	}
	return err
}

// Err returns the sticky error, or nil while the log accepts appends.
func (l *Log) Err() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.failure
}

// Sync makes every earlier Append durable. Concurrent calls share one fdatasync, and appends proceed
// meanwhile. Errors are sticky, except a lack of space for the write of the header.
func (l *Log) Sync() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for target := l.writeCount; l.failure == nil && l.syncCount < target; {
		if l.isSyncing {
			l.syncFinished.Wait()
			continue
		}
		// Rotation and Close wait for this sync, so the active segment cannot change under it.
		l.isSyncing = true
		active, length, writeCount := l.active, l.active.length, l.writeCount
		previousLength := l.syncedLength
		l.mutex.Unlock()
		err := l.syncFile(active)
		if err == nil && length > previousLength {
			err = l.writeSyncedLength(active, previousLength, length)
		}
		l.mutex.Lock()
		l.isSyncing = false
		l.syncFinished.Broadcast()
		if err != nil {
			return err
		}
		l.syncedLength, l.syncCount = length, writeCount
	}
	return l.failure
}

func (l *Log) syncFile(target *segment) error {
	if err := target.file.SyncData(); err != nil {
		return l.fail(fmt.Errorf("sync segment %d in %s: %w", target.header.number, l.options.Directory, err))
	}
	return nil
}

func (l *Log) writeHeader(target *segment, state segmentState, length uint32) error {
	header := target.header
	header.state, header.length = state, length
	if _, err := target.file.WriteAt(header.encode(), 0); err != nil {
		return l.handleWriteError(fmt.Errorf("write the header of segment %d in %s: %w", header.number, l.options.Directory, err))
	}
	return nil
}

// writeSyncedLength stores the proof that the records of active below length are no torn tail.
func (l *Log) writeSyncedLength(active *segment, previousLength, length uint32) error {
	isSoleCopy := l.options.IsSoleCopy != nil && l.options.IsSoleCopy()
	if !isSoleCopy && l.deferHeader(active, previousLength, length) {
		return nil
	}
	if err := l.writeHeader(active, stateActive, length); err != nil || !isSoleCopy {
		return err
	}
	return l.syncFile(active)
}

// Rotate syncs the active segment and starts a new one, which receives all later appends.
func (l *Log) Rotate() (newSegment uint64, err error) {
	l.appendLock <- struct{}{}
	defer func() { <-l.appendLock }()
	if err := l.rotate(); err != nil {
		return 0, err
	}
	return l.active.header.number, nil
}

func (l *Log) rotate() error {
	if err := l.sealActive(); err != nil {
		return err
	}
	return l.startSegment(l.active.header.number + 1)
}

// sealActive syncs the records of the active segment, and then its header with the final length.
func (l *Log) sealActive() error {
	if err := l.Sync(); err != nil {
		return err
	}
	l.isActiveSealed = true
	if err := l.writeHeader(l.active, stateClosed, l.active.length); err != nil {
		return err
	}
	l.mutex.Lock()
	l.writeCount++
	l.mutex.Unlock()
	return l.Sync()
}

// ListSegments returns the segments in ascending order. The last is active.
func (l *Log) ListSegments() []SegmentInfo {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	infos := make([]SegmentInfo, len(l.segments))
	for index, segment := range l.segments {
		infos[index] = segment.getInfo()
	}
	return infos
}

// HasTornTail reports whether the file of a segment that is not active has bytes after its records, as a crash or a failed append leaves.
func (l *Log) HasTornTail(segment SegmentInfo) (bool, error) {
	info, err := l.options.FS.Stat(l.getPath(segment.Number, segmentSuffix))
	return err == nil && info.Size() > segment.Bytes, err
}

// Close syncs the log and records its length, so that any later loss of its tail is detected.
func (l *Log) Close() error {
	l.appendLock <- struct{}{}
	defer func() { <-l.appendLock }()
	if l.isClosed {
		return nil
	}
	err := l.sealActive()
	l.mutex.Lock()
	for l.isSyncing {
		l.syncFinished.Wait()
	}
	l.isClosed = true
	if l.failure == nil {
		l.failure = ErrClosed
	}
	l.active.referenceCount--
	files := l.detachIdleFiles()
	l.mutex.Unlock()
	if l.syncProof != nil {
		files = append(files, l.syncProof)
	}
	closeFiles(files)
	return err
}
