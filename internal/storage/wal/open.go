package wal

import (
	"errors"
	"fmt"
	"io"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/storage/disk"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

// Open opens or creates the log in options.Directory, calls replay for each record in order, and
// starts a new segment. The payload is valid only during the call. replay may be nil.
func Open(options Options, replay func(position Position, payload []byte) error) (*Log, error) {
	if options.SegmentBytes <= 0 {
		options.SegmentBytes = defaultSegmentBytes
	}
	if replay == nil {
		replay = func(Position, []byte) error { return nil }
	}
	l := &Log{options: options, appendLock: make(chan struct{}, 1), recoveryLock: make(chan struct{}, 1), pins: map[uint64]segmentPin{}}
	l.syncFinished.L = &l.mutex
	numbers, err := l.listFiles()
	if err != nil {
		return nil, fmt.Errorf("open log %s: %w", options.Directory, err)
	}
	l.options.SegmentBytes = disk.LimitSegmentBytes(options.FS, options.Directory, min(options.SegmentBytes, maxSegmentBytes))
	headerCopies, err := l.readHeaderCopies()
	if err != nil {
		return nil, fmt.Errorf("open log %s: %w", options.Directory, err)
	}
	nextNumber := max(options.ReplayFrom, 1)
	for index, number := range numbers {
		if isLast := index == len(numbers)-1; options.DeferLoads && number < options.ReplayFrom && !isLast {
			l.segments = append(l.segments, newUnloadedSegment(number))
		} else if err := l.recoverSegment(number, isLast, headerCopies[number], replay); err != nil {
			return nil, fmt.Errorf("open log %s: %w", options.Directory, err)
		}
		nextNumber = max(nextNumber, number+1)
	}
	for number := range l.pins {
		nextNumber = max(nextNumber, number+1)
	}
	if err := l.startSegment(nextNumber); err != nil {
		return nil, err
	}
	if options.DeferHeaders {
		// Without the file, each sync writes the header.
		if file, err := options.FS.OpenReadWrite(l.getSyncProofPath(), vfs.WriteCategoryUnspecified); err == nil {
			l.syncProof = file
		}
	}
	return l, nil
}

// IsSegmentFile reports whether path, in the directory of a log, is a segment.
func IsSegmentFile(path string) bool { return strings.HasSuffix(path, segmentSuffix) }

// listFiles collects the spare files and the pins, and returns the segment numbers in ascending order.
func (l *Log) listFiles() ([]uint64, error) {
	fs, directory := l.options.FS, l.options.Directory
	if err := durable.MakeDirectory(fs, directory); err != nil {
		return nil, err
	}
	// A process that crashed may have left renames that are visible but not durable.
	if err := durable.SyncDirectory(fs, directory); err != nil {
		return nil, err
	}
	names, err := fs.List(directory)
	if err != nil {
		return nil, err
	}
	var numbers []uint64
	for _, name := range names {
		suffix := path.Ext(name)
		number, err := strconv.ParseUint(strings.TrimSuffix(name, suffix), 10, 64)
		switch {
		case suffix == spareSuffix:
			l.sparePaths = append(l.sparePaths, fs.PathJoin(directory, name))
		case suffix != segmentSuffix && suffix != pinSuffix:
		case err != nil:
			return nil, fmt.Errorf("segment file name %q: %w", name, err)
		case suffix == segmentSuffix:
			numbers = append(numbers, number)
		default:
			l.pins[number] = segmentPin{}
			if info, err := fs.Stat(fs.PathJoin(directory, name)); err == nil {
				l.pins[number] = segmentPin{fileBytes: info.Size(), isRecyclable: true}
			}
		}
	}
	slices.Sort(numbers)
	slices.Sort(l.sparePaths)
	return numbers, nil
}

func (l *Log) recoverSegment(number uint64, isLast bool, headerCopy *segmentHeader, replay func(Position, []byte) error) error {
	file, err := l.options.FS.OpenReadWrite(l.getPath(number, segmentSuffix), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	// The last process may have deferred headers even if this one does not.
	if isLast {
		if err := l.restoreDeferredHeader(file, number); err != nil {
			return fmt.Errorf("recover segment %d: %w", number, err)
		}
	}
	recovered, err := loadSegment(file, number, isLast, headerCopy)
	if err != nil {
		return err
	}
	l.segments = append(l.segments, recovered)
	if l.options.SkipReplay || number < l.options.ReplayFrom {
		return nil
	}
	damage := recovered.headerErr
	if damage == nil {
		scanner := &scanner{file: file, number: number, seed: recovered.seed, end: recovered.length, acceptDamagedRecord: l.options.AcceptDamagedRecord}
		scanner.onSkippedRecord = l.options.OnSkippedRecord
		if damage, err = scanner.visitRecords(l.options.Salvage && l.options.OnDamage != nil, replay); err != nil {
			return err
		}
	}
	if recovered.replacedHeaderErr != nil {
		l.options.OnHeaderReplaced(recovered.replacedHeaderErr)
	}
	recovered.hasDamagedRecord = damage != nil
	if damage != nil && l.options.OnDamage != nil {
		l.options.OnDamage(number, damage)
		return nil
	}
	return damage
}

func readSegmentHeader(file vfs.File, number uint64) (segmentHeader, error) {
	encoded := make([]byte, segmentHeaderBytes)
	byteCount, err := file.ReadAt(encoded, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return segmentHeader{}, fmt.Errorf("read the header of segment %d: %w", number, durable.ClassifyReadError(err, ErrCorrupt))
	}
	return decodeSegmentHeader(encoded[:byteCount], number)
}

// loadSegment reads the header of a segment. It closes the segment if a crash left it open. headerCopy may be nil.
func loadSegment(file vfs.File, number uint64, isLast bool, headerCopy *segmentHeader) (*segment, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	fileLength := uint32(min(info.Size(), math.MaxInt32))
	header, err := readSegmentHeader(file, number)
	if errors.Is(err, ErrCorrupt) && headerCopy != nil {
		// The stored header is not overwritten, because the damage may be transient.
		loaded := &segment{header: *headerCopy, seed: headerCopy.getChecksumSeed(), replacedHeaderErr: err, length: headerCopy.length, isTruncated: fileLength < headerCopy.length}
		if headerCopy.state == stateClosed {
			return loaded, nil
		}
		loaded.length, _, err = syncTail(file, *headerCopy, fileLength)
		return loaded, err
	}
	if errors.Is(err, ErrCorrupt) {
		return &segment{header: segmentHeader{number: number}, headerErr: err, length: fileLength, needsRecovery: errors.Is(err, syscall.EIO)}, nil
	}
	if err != nil {
		return nil, err
	}
	hasReadError := false
	if isLast || header.state == stateActive {
		if header.length, hasReadError, err = closeSegment(file, header, fileLength); err != nil {
			return nil, fmt.Errorf("recover segment %d: %w", number, err)
		}
	}
	return &segment{
		header: header, seed: header.getChecksumSeed(), length: header.length, isTruncated: fileLength < header.length, needsRecovery: hasReadError,
	}, nil
}

// repeatRecovery loads target again if its last load met EIO.
func (l *Log) repeatRecovery(target *segment) error {
	l.recoveryLock <- struct{}{}
	defer func() { <-l.recoveryLock }()
	l.mutex.Lock()
	isNeeded := target.needsRecovery && !target.isRemoved && !l.isClosed
	l.mutex.Unlock()
	if !isNeeded {
		return nil
	}
	file, err := l.options.FS.OpenReadWrite(l.getPath(target.header.number, segmentSuffix), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	loaded, err := loadSegment(file, target.header.number, false, nil)
	if err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// loadDeferredSegment may have succeeded meanwhile.
	if !target.needsRecovery {
		return nil
	}
	target.adoptRecovery(loaded)
	return loaded.headerErr
}

// closeSegment makes the records of a segment durable, and then its final length, unless a read returned
// EIO. It writes the header even if that is closed already, because the sync of that header may have failed.
func closeSegment(file vfs.File, header segmentHeader, fileLength uint32) (length uint32, hasReadError bool, err error) {
	if header.state != stateClosed {
		if header.length, hasReadError, err = syncTail(file, header, fileLength); err != nil || hasReadError {
			return header.length, hasReadError, err
		}
		header.state = stateClosed
	}
	if _, err := file.WriteAt(header.encode(), 0); err != nil {
		return 0, false, err
	}
	return header.length, false, file.SyncData()
}

// syncTail rewrites and syncs the records above the last proven sync, and returns the segment's length.
// With hasReadError, length includes unreadable bytes that may be no records.
func syncTail(file vfs.File, header segmentHeader, fileLength uint32) (length uint32, hasReadError bool, err error) {
	start := uint32(segmentHeaderBytes)
	if header.state != stateRotated {
		start = max(start, header.length)
	}
	cached := &scanner{file: file, number: header.number, seed: header.getChecksumSeed(), end: fileLength}
	length, syncedLength, err := cached.findLength(start)
	if err == nil {
		err = durable.RewriteRange(file, int64(syncedLength), int64(length))
	}
	if err == nil {
		err = file.SyncData()
	}
	if err != nil {
		return 0, false, err
	}
	// A page that was evicted between the scan and the rewrite has its old content again.
	rewritten := &scanner{file: file, number: header.number, seed: cached.seed, end: length}
	length, _, err = rewritten.findLength(syncedLength)
	return length, cached.hasUnreadableRecord || rewritten.hasUnreadableRecord, err
}
