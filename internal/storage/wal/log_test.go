package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const testDirectory = "/data/log"

type failer interface {
	Helper()
	Fatal(...any)
}

func requireNoError(t failer, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireErrorIs(t failer, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatal(fmt.Sprintf("error is %v, expected %v", err, expected))
	}
}

func openLog(options Options) (log *Log, replayed []string, err error) {
	options.Directory = testDirectory
	log, err = Open(options, func(_ Position, payload []byte) error {
		replayed = append(replayed, string(payload))
		return nil
	})
	return log, replayed, err
}

func mustOpenLog(t failer, options Options) (*Log, []string) {
	t.Helper()
	log, replayed, err := openLog(options)
	requireNoError(t, err)
	return log, replayed
}

func mustAppend(t failer, log *Log, payload string) Position {
	t.Helper()
	position, err := log.Append([]byte(payload[:len(payload)/2]), []byte(payload[len(payload)/2:]))
	requireNoError(t, err)
	return position
}

func readFile(t failer, fs vfs.FS, path string) []byte {
	file, err := fs.Open(path)
	requireNoError(t, err)
	defer file.Close()
	content, err := io.ReadAll(file)
	requireNoError(t, err)
	return content
}

func replaceFile(t failer, fs vfs.FS, path string, content []byte) {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	_, err = file.Write(content)
	requireNoError(t, errors.Join(err, file.Close()))
}

func injectErrors(fs vfs.FS, inject func(errorfs.Op) error) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(inject))
}

func TestRecordsOfAnySizeAreReadScannedAndReplayed(t *testing.T) {
	options := Options{FS: vfs.Default, Directory: t.TempDir(), SegmentBytes: 3 << 20}
	log, err := Open(options, nil)
	requireNoError(t, err)
	var records [][][]byte
	var expected [][]byte
	for index, length := range []int{0, 1, 5000, directWriteBytes - 1, directWriteBytes - 1, 2 << 20, 4 << 20, 10} {
		body := bytes.Repeat([]byte{byte(index + 1)}, length)
		records, expected = append(records, [][]byte{body[:length/9], body[length/9:]}), append(expected, body)
	}
	positions, err := log.AppendRecords(records)
	requireNoError(t, err)
	var read, scanned, replayed [][]byte
	for _, position := range positions {
		payload, err := log.Read(position)
		requireNoError(t, err)
		read = append(read, payload)
	}
	collectInto := func(payloads *[][]byte) func(Position, []byte) error {
		return func(position Position, payload []byte) error {
			if position != positions[len(*payloads)] {
				t.Errorf("record %d is at %+v, expected %+v", len(*payloads), position, positions[len(*payloads)])
			}
			*payloads = append(*payloads, bytes.Clone(payload))
			return nil
		}
	}
	for _, segment := range log.ListSegments() {
		requireNoError(t, log.ScanSegment(segment.Number, collectInto(&scanned)))
	}
	requireNoError(t, log.Close())
	_, err = log.Append(nil)
	requireErrorIs(t, err, ErrClosed)
	log, err = Open(options, collectInto(&replayed))
	requireNoError(t, errors.Join(err, log.Close()))
	for _, payloads := range [][][]byte{read, scanned, replayed} {
		if !slices.EqualFunc(payloads, expected, bytes.Equal) {
			t.Fatal("payloads differ from those appended")
		}
	}
}

func TestReplayFromSkipsEarlierSegments(t *testing.T) {
	fs := vfs.NewMem()
	log, _ := mustOpenLog(t, Options{FS: fs})
	first := mustAppend(t, log, "first")
	segment, err := log.Rotate()
	requireNoError(t, err)
	mustAppend(t, log, "second")
	if err := log.RemoveSegment(segment); err == nil {
		t.Fatal("the active segment was removed")
	}
	requireNoError(t, log.Close())
	log, replayed := mustOpenLog(t, Options{FS: fs, ReplayFrom: segment})
	if payload, err := log.Read(first); string(payload) != "first" || !slices.Equal(replayed, []string{"second"}) {
		t.Fatalf("replayed %q, and read %q with error %v", replayed, payload, err)
	}
}

func TestConcurrentSyncsShareOneSystemCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isStalled atomic.Bool
		var syncCount atomic.Int32
		resume := make(chan struct{})
		log, _ := mustOpenLog(t, Options{FS: injectErrors(vfs.NewMem(), func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSyncData && isStalled.Load() {
				syncCount.Add(1)
				<-resume
			}
			return nil
		})})
		isStalled.Store(true)
		var writers sync.WaitGroup
		for range 20 {
			mustAppend(t, log, "record")
			writers.Go(func() { requireNoError(t, log.Sync()) })
			synctest.Wait()
		}
		close(resume)
		writers.Wait()
		if count := syncCount.Load(); count != 2 {
			t.Fatalf("20 writers made %d syncs, expected 2", count)
		}
	})
}

func TestFailedSyncIsStickyAndFullDiskIsNot(t *testing.T) {
	var failedKind errorfs.OpKind
	var failure error
	fs := vfs.NewMem()
	log, _ := mustOpenLog(t, Options{SegmentBytes: 100, FS: injectErrors(fs, func(operation errorfs.Op) error {
		if operation.Kind == failedKind {
			return failure
		}
		return nil
	})})
	mustAppend(t, log, "first")
	failedKind, failure = errorfs.OpFileWriteAt, syscall.ENOSPC
	for _, length := range []int{1, 200} {
		_, err := log.Append(make([]byte, length))
		requireErrorIs(t, err, syscall.ENOSPC)
	}
	failure = nil
	mustAppend(t, log, "second")

	failedKind, failure = errorfs.OpFileSyncData, syscall.EIO
	requireErrorIs(t, log.Sync(), syscall.EIO)
	failure = nil
	_, err := log.Append(nil)
	for _, err := range []error{err, log.Sync(), log.Close()} {
		requireErrorIs(t, err, syscall.EIO)
	}
	if _, replayed := mustOpenLog(t, Options{FS: fs}); !slices.Equal(replayed, []string{"first", "second"}) {
		t.Fatalf("replayed %q", replayed)
	}
}

func TestReadRacingWithRecyclingNeverReturnsOtherBytes(t *testing.T) {
	log, _ := mustOpenLog(t, Options{FS: vfs.NewMem(), SegmentBytes: 100, Recycle: true})
	getPayload := func(segment uint64) string { return fmt.Sprintf("%050d", segment) }
	var latest atomic.Pointer[Position]
	latest.Store(new(mustAppend(t, log, getPayload(1))))
	var isDone atomic.Bool
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			for !isDone.Load() {
				for position := *latest.Load(); !isDone.Load(); {
					payload, err := log.Read(position)
					if errors.Is(err, ErrSegmentRemoved) {
						break
					}
					if string(payload) != getPayload(position.Segment) {
						t.Errorf("read %q with error %v at %+v", payload, err, position)
						return
					}
				}
			}
		})
	}
	for segment := uint64(2); segment < 2000; segment++ {
		latest.Store(new(mustAppend(t, log, getPayload(segment))))
		requireNoError(t, log.RemoveSegmentsBefore(segment))
	}
	isDone.Store(true)
	readers.Wait()
}

func TestOpenFilesAndSparesAreBounded(t *testing.T) {
	memory := vfs.NewMem()
	openCount := 0
	log, _ := mustOpenLog(t, Options{SegmentBytes: 100, Recycle: true, FS: &countingFS{memory, &openCount}})
	var positions []Position
	for range 3 * maxOpenFiles {
		positions = append(positions, mustAppend(t, log, strings.Repeat("x", 50)))
	}
	for _, position := range positions {
		_, err := log.Read(position)
		requireNoError(t, err)
		if openCount > maxOpenFiles {
			t.Fatalf("%d files are open, limit %d", openCount, maxOpenFiles)
		}
	}
	requireNoError(t, errors.Join(log.RemoveSegmentsBefore(1000), log.Close()))
	if names, _ := memory.List(testDirectory); len(names) != maxSpareCount+1 || openCount != 0 {
		t.Fatalf("%d files are open, and the directory has %v", openCount, names)
	}
}

// countingFS counts the open regular files.
type countingFS struct {
	vfs.FS
	openCount *int
}

type countedFile struct {
	vfs.File
	openCount *int
}

func (fs *countingFS) countFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	*fs.openCount++
	return countedFile{file, fs.openCount}, nil
}

func (fs *countingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.countFile(fs.FS.Open(name, options...))
}

func (fs *countingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return fs.countFile(fs.FS.OpenReadWrite(name, category, options...))
}

func (f countedFile) Close() error {
	*f.openCount--
	return f.File.Close()
}

// BenchmarkAppendAndSync compares syncs into a growing file with syncs into recycled segments.
func BenchmarkAppendAndSync(b *testing.B) {
	for _, recycle := range []bool{false, true} {
		b.Run(fmt.Sprintf("recycle=%v", recycle), func(b *testing.B) {
			log, err := Open(Options{FS: vfs.Default, Directory: b.TempDir(), SegmentBytes: 4 << 20, Recycle: recycle}, nil)
			requireNoError(b, err)
			defer log.Close()
			appendRecord := func(payload []byte) {
				position, err := log.Append(payload)
				requireNoError(b, errors.Join(err, log.Sync(), log.RemoveSegmentsBefore(position.Segment)))
			}
			for range 3 {
				appendRecord(make([]byte, 4<<20))
			}
			payload := make([]byte, 4096)
			for b.Loop() {
				appendRecord(payload)
			}
		})
	}
}

func TestPacedAppendsAreWrittenInPiecesAndReplayed(t *testing.T) {
	var writeCount atomic.Int64
	options := Options{ShouldPace: func() bool { return true }, FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWriteAt {
			writeCount.Add(1)
		}
		return nil
	}))}
	log, _ := mustOpenLog(t, options)
	expected := []string{"small", strings.Repeat("0123456", 2*pacedWriteBytes), "small"}
	for _, payload := range expected {
		mustAppend(t, log, payload)
	}
	if count, minCount := writeCount.Load(), len(expected[1])/pacedWriteBytes; count < int64(minCount) {
		t.Errorf("the log made %d writes, expected at least %d", count, minCount)
	}
	requireNoError(t, log.Close())
	log, replayed := mustOpenLog(t, options)
	if requireNoError(t, log.Close()); !slices.Equal(replayed, expected) {
		t.Errorf("the %d replayed records differ from the %d appended ones", len(replayed), len(expected))
	}
}

func TestDeferredHeadersAreWrittenOncePerInterval(t *testing.T) {
	const intervalCount, recordsPerInterval = 3, 32
	headerWriteCount := 0
	log, _ := mustOpenLog(t, Options{DeferHeaders: true, FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWriteAt && operation.Offset == 0 && !strings.HasSuffix(operation.Path, syncProofName) {
			headerWriteCount++
		}
		return nil
	}))})
	defer log.Close()
	for range intervalCount * recordsPerInterval {
		mustAppend(t, log, strings.Repeat("x", maxDeferredHeaderBytes/recordsPerInterval))
		requireNoError(t, log.Sync())
	}
	if expected := 1 + intervalCount; headerWriteCount != expected {
		t.Errorf("the log wrote its header %d times, expected %d", headerWriteCount, expected)
	}
}
