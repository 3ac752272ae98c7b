package pagestore

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	weighted "golang.org/x/sync/semaphore"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/data/shard/store"
	"github.com/palisade-docs/quire/internal/storage/disk"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

const (
	dataSuffix = ".data"
	// writebackBytes of new data in a file start a writeback and wait for the previous one, so that
	// no sync of another file queues behind a burst.
	writebackBytes = 128 << 10
)

// location identifies and authenticates stored bytes.
type location struct{ file, offset, length, checksum uint32 }

// locatePart returns the location of part, which is stored at offset within l.
func (l location) locatePart(offset int, part []byte) location {
	return location{file: l.file, offset: l.offset + uint32(offset), length: uint32(len(part)), checksum: codec.ComputeChecksum(part)}
}

func appendLocation(buffer []byte, l location) []byte {
	for _, field := range [...]uint32{l.file, l.offset, l.length} {
		buffer = binary.AppendUvarint(buffer, uint64(field))
	}
	return binary.LittleEndian.AppendUint32(buffer, l.checksum)
}

func readLocation(reader *codec.Reader) location {
	return location{file: uint32(reader.ReadUvarint()), offset: uint32(reader.ReadUvarint()), length: uint32(reader.ReadUvarint()), checksum: reader.ReadUint32()}
}

// stream separates data of different lifetimes, so that most files become garbage as a whole.
type stream int

const (
	// pageStream holds pages, directory groups and pinned history.
	pageStream stream = iota
	historyStream
	// groupStream holds the directory groups while space is short. Each compaction replaces some, which would
	// otherwise make further files of pages sparse.
	groupStream
	streamCount
)

type dataFile struct {
	number uint32
	handle vfs.File
	// referenceCount counts the reads in progress, plus 1 while the file is in the set.
	referenceCount int
	// length and writebackLength describe the current use of the file, under the store's ioLock.
	length, writebackLength int
	isUnsynced              bool
	// hasFailedOpen excludes the file from reuse.
	hasFailedOpen bool
	// referenceEpoch is the last argument of markReferenced.
	referenceEpoch uint64
}

// fileSet appends to numbered files and reuses those that have become garbage. The callers of write
// and detachFiles hold the store's ioLock.
type fileSet struct {
	// largeBlockBudget has largeBlockBudgetBytes.
	largeBlockBudget *weighted.Weighted
	lastLargeBlock   blockCache

	fs        vfs.FS
	disk      *disk.Guard
	directory string
	fileBytes int
	// The files through lastRetiredNumber are emptied by checkpoints, and are not reused.
	lastRetiredNumber atomic.Uint32

	// mutex guards the fields below, and referenceCount and isUnsynced of each file.
	mutex      sync.Mutex
	files      map[uint32]*dataFile
	active     [streamCount]*dataFile
	spares     []*dataFile
	lastNumber uint32
	// startedCount is the number of files that streams have started since the last releaseFiles.
	startedCount int
	// failure is the first error of a sync, or of a write other than for lack of space.
	failure error
}

func (f *fileSet) getPath(number uint32) string {
	return f.fs.PathJoin(f.directory, fmt.Sprintf("%08d%s", number, dataSuffix))
}

// openFiles opens every existing file.
func (f *fileSet) openFiles() error {
	f.files = map[uint32]*dataFile{}
	names, err := f.fs.List(f.directory)
	for _, name := range names {
		digits, isData := strings.CutSuffix(name, dataSuffix)
		if number, parseErr := strconv.ParseUint(digits, 10, 32); err == nil && isData && parseErr == nil {
			_, err = f.addFile(uint32(number))
		}
	}
	return err
}

func (f *fileSet) addFile(number uint32) (*dataFile, error) {
	handle, err := f.fs.OpenReadWrite(f.getPath(number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	// disk.Guard reports EIO of the open at the first read.
	_, err = handle.ReadAt(nil, 0)
	added := &dataFile{number: number, handle: handle, referenceCount: 1, hasFailedOpen: errors.Is(err, syscall.EIO)}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.files[number], f.lastNumber = added, max(f.lastNumber, number)
	return added, nil
}

func (f *fileSet) dropReference(file *dataFile) {
	f.mutex.Lock()
	file.referenceCount--
	isUnused := file.referenceCount == 0
	f.mutex.Unlock()
	if isUnused {
		_ = file.handle.Close() // Whatever a checkpoint needs has been synced.
	}
}

// read returns the verified bytes at source, in buffer if that is large enough.
func (f *fileSet) read(source location, buffer []byte) (_ []byte, err error) {
	defer func() {
		if err != nil {
			err = readError{err, source}
		}
	}()
	f.mutex.Lock()
	file, failure := f.files[source.file], f.failure
	if file != nil {
		file.referenceCount++
	}
	f.mutex.Unlock()
	if file == nil && failure != nil {
		return nil, failure
	} else if file == nil {
		return nil, fmt.Errorf("%w: data in %s is missing or was damaged", store.ErrCorrupt, f.directory)
	}
	defer f.dropReference(file)
	buffer = slices.Grow(buffer[:0], int(source.length))[:source.length]
	byteCount, err := file.handle.ReadAt(buffer, int64(source.offset))
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("read %s at offset %d: %w", f.getPath(source.file), source.offset, durable.ClassifyReadError(err, store.ErrCorrupt))
	}
	if byteCount < len(buffer) || codec.ComputeChecksum(buffer) != source.checksum {
		return nil, fmt.Errorf("%w: %d bytes at offset %d of %s fail their checksum", store.ErrCorrupt, source.length, source.offset, f.getPath(source.file))
	}
	return buffer, nil
}

// readUnlessStalled is read that, if isAbandonable, fails when the disk stalls. The caller must not
// use buffer after an error.
func (f *fileSet) readUnlessStalled(source location, buffer []byte, isAbandonable bool) ([]byte, error) {
	if !isAbandonable {
		return f.read(source, buffer)
	}
	return disk.RunRead(f.disk, func() ([]byte, error) { return f.read(source, buffer) })
}

// write appends data to a stream without a sync. The result has no checksum; see locatePart.
func (f *fileSet) write(target stream, data []byte) (location, error) {
	file, err := f.getActiveFile(target)
	if err == nil {
		_, err = file.handle.WriteAt(data, int64(file.length))
	}
	if errors.Is(err, syscall.ENOSPC) {
		return location{}, err
	} else if err != nil {
		return location{}, f.fail(err)
	}
	written := location{file: file.number, offset: uint32(file.length)}
	file.length += len(data)
	f.mutex.Lock()
	file.isUnsynced = true
	f.mutex.Unlock()
	if file.length-file.writebackLength >= writebackBytes {
		file.writebackLength = file.length
		if _, err := file.handle.SyncTo(int64(file.length)); err != nil {
			return location{}, f.fail(err)
		}
	}
	return written, nil
}

func (f *fileSet) getActiveFile(target stream) (file *dataFile, err error) {
	f.mutex.Lock()
	if file, err = f.active[target], f.failure; err != nil || file != nil && file.length < f.fileBytes {
		f.mutex.Unlock()
		return file, err
	}
	f.startedCount++
	if count := len(f.spares); count > 0 {
		file, f.spares = f.spares[count-1], f.spares[:count-1]
		file.length, file.writebackLength, f.active[target] = 0, 0, file
		f.mutex.Unlock()
		return file, nil
	}
	f.mutex.Unlock()
	handle, err := f.fs.Create(f.getPath(f.lastNumber+1), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.lastNumber++
	file = &dataFile{number: f.lastNumber, handle: handle, referenceCount: 1}
	f.files[file.number], f.active[target] = file, file
	return file, nil
}

// fail makes err permanent, and returns the first such error. It never wraps ENOSPC, which callers retry.
func (f *fileSet) fail(err error) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.failure == nil {
		f.failure = errors.New("shard store " + f.directory + ": " + err.Error())
	}
	return f.failure
}

// syncFiles makes all earlier writes durable. It does not run concurrently with a removal.
func (f *fileSet) syncFiles() error {
	f.mutex.Lock()
	var unsynced []*dataFile
	for _, file := range f.files {
		if file.isUnsynced {
			file.isUnsynced, unsynced = false, append(unsynced, file)
		}
	}
	f.mutex.Unlock()
	for _, file := range unsynced {
		if err := file.handle.SyncData(); err != nil {
			return f.fail(err)
		}
	}
	if err := durable.SyncDirectory(f.fs, f.directory); err != nil {
		return f.fail(err)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.failure
}

// listFullFiles returns the files that are neither active nor spare, in ascending order.
func (f *fileSet) listFullFiles() []uint32 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(f.files)), func(number uint32) bool {
		return slices.Contains(f.active[:], f.files[number]) || slices.Contains(f.spares, f.files[number])
	})
}

// releaseFiles makes the given files spares, and returns the surplus spares for removeFiles. It
// keeps twice as many as were started since the last call.
func (f *fileSet) releaseFiles(numbers []uint32) (surplus []*dataFile) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, number := range numbers {
		if file := f.files[number]; f.isRetired(number) || file.hasFailedOpen {
			surplus = append(surplus, file)
			delete(f.files, number)
		} else {
			f.spares = append(f.spares, file)
		}
	}
	keptCount := min(2*f.startedCount, len(f.spares))
	f.startedCount = 0
	return append(surplus, f.detachSparesLocked(keptCount)...)
}

// removeSparesIfFull does not wait for the next checkpoint, which may lack the free space to begin.
func (f *fileSet) removeSparesIfFull() error {
	if !isSpaceShort(f.disk) {
		return nil
	}
	f.mutex.Lock()
	spares := f.detachSparesLocked(0)
	f.mutex.Unlock()
	return f.removeFiles(spares)
}

func (f *fileSet) detachSparesLocked(keptCount int) (surplus []*dataFile) {
	surplus, f.spares = slices.Clone(f.spares[keptCount:]), f.spares[:keptCount]
	for _, file := range surplus {
		delete(f.files, file.number)
	}
	return surplus
}

func (f *fileSet) getSpareCount() int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return len(f.spares)
}

// detachFiles empties the set and returns its files. If failure is not nil, later calls return it.
func (f *fileSet) detachFiles(failure error) []*dataFile {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.failure = cmp.Or(failure, f.failure)
	detached := slices.Collect(maps.Values(f.files))
	f.files, f.active, f.spares = map[uint32]*dataFile{}, [streamCount]*dataFile{}, nil
	return detached
}

// removeFiles closes and deletes files that are no longer in the set.
func (f *fileSet) removeFiles(files []*dataFile) (err error) {
	for _, file := range files {
		f.dropReference(file)
		err = errors.Join(err, f.fs.Remove(f.getPath(file.number)))
	}
	return err
}
