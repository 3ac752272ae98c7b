package wal

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"
)

const firstSegmentPath = testDirectory + "/000000000001.wal"

// crashModel runs operations on a log and checks crash images taken between file system writes.
type crashModel struct {
	defersHeaders bool
	t             *rapid.T
	random        *rand.Rand
	memory        *vfs.MemFS
	log           *Log
	records       []string
	// segments has the segment of each record whose Append has returned.
	segments []uint64
	// A recovered log has records[start:end], with start in [removedCount, removingCount] and end at
	// least syncedCount.
	removedCount, removingCount, syncedCount int
}

func (m *crashModel) newOptions(fs vfs.FS) Options {
	return Options{FS: fs, SegmentBytes: 30000, Recycle: true, DeferHeaders: m.defersHeaders}
}

func (m *crashModel) takeImage() *vfs.MemFS {
	return m.memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: []int{0, 20, 50, 80, 100}[m.random.IntN(5)], RNG: m.random})
}

// checkReplay returns the end of the replayed records.
func (m *crashModel) checkReplay(replayed []string) int {
	start := m.removingCount
	if len(replayed) > 0 {
		start = slices.Index(m.records, replayed[0])
	}
	end := start + len(replayed)
	if start < m.removedCount || start > m.removingCount || end < m.syncedCount || end > len(m.records) || !slices.Equal(replayed, m.records[start:end]) {
		m.t.Fatalf("replayed records [%d, %d) of %d; %d are removed and %d synced", start, end, len(m.records), m.removedCount, m.syncedCount)
	}
	return end
}

func (m *crashModel) reopen(memory *vfs.MemFS) {
	m.memory = memory
	var replayed []string
	m.log, replayed = mustOpenLog(m.t, m.newOptions(injectErrors(memory, func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && m.random.IntN(4) == 0 {
			_, replayed := mustOpenLog(m.t, m.newOptions(m.takeImage()))
			m.checkReplay(replayed)
		}
		return nil
	})))
	m.syncedCount = m.checkReplay(replayed)
	m.records, m.segments = m.records[:m.syncedCount], m.segments[:m.syncedCount]
}

func TestCrashAtAnyPointReplaysAPrefixWithEverySyncedRecord(t *testing.T) {
	for _, defersHeaders := range []bool{false, true} {
		t.Run(fmt.Sprint("defersHeaders=", defersHeaders), func(t *testing.T) { checkCrashAtAnyPoint(t, defersHeaders) })
	}
}

func checkCrashAtAnyPoint(t *testing.T, defersHeaders bool) {
	rapid.Check(t, func(t *rapid.T) {
		m := &crashModel{t: t, random: rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))}
		m.defersHeaders = defersHeaders
		m.reopen(vfs.NewCrashableMem())
		sequence := 0
		appendRecord := func(t *rapid.T) {
			// Equal lengths align new records with the stale ones of a recycled file.
			sequence++
			m.records = append(m.records, fmt.Sprintf("%06d", sequence)+strings.Repeat("x", rapid.SampledFrom([]int{10, 4074, 4074, 9000}).Draw(t, "length")))
			m.segments = append(m.segments, mustAppend(t, m.log, m.records[len(m.records)-1]).Segment)
		}
		t.Repeat(map[string]func(*rapid.T){
			"append": appendRecord,
			"append several": func(t *rapid.T) {
				for range 4 {
					appendRecord(t)
				}
			},
			"sync": func(t *rapid.T) {
				requireNoError(t, m.log.Sync())
				m.syncedCount = len(m.records)
			},
			"remove": func(t *rapid.T) {
				segment := rapid.SampledFrom(m.log.ListSegments()).Draw(t, "segment").Number
				m.removingCount, _ = slices.BinarySearch(m.segments, segment)
				requireNoError(t, m.log.RemoveSegmentsBefore(segment))
				m.removedCount = m.removingCount
			},
			"power loss": func(*rapid.T) { m.reopen(m.takeImage()) },
			"kill":       func(*rapid.T) { m.reopen(m.memory) },
			"close": func(t *rapid.T) {
				requireNoError(t, m.log.Close())
				m.syncedCount = len(m.records)
				m.reopen(m.takeImage())
			},
		})
	})
}

// writeThreeRecords syncs each record, and returns the log and their positions.
func writeThreeRecords(t failer, fs vfs.FS) (log *Log, positions []Position) {
	log, _ = mustOpenLog(t, Options{FS: fs})
	for _, payload := range []string{"first", "second", "third"} {
		positions = append(positions, mustAppend(t, log, payload))
		requireNoError(t, log.Sync())
	}
	return log, positions
}

func TestDamageToProvablySyncedBytesIsReported(t *testing.T) {
	for name, finish := range map[string]func(*Log) error{
		"closed":  (*Log).Close,
		"rotated": func(log *Log) error { _, err := log.Rotate(); return err },
		"crashed": func(log *Log) error { _, err := log.Append(nil); return errors.Join(err, log.Sync()) },
	} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewCrashableMem()
			log, positions := writeThreeRecords(t, fs)
			requireNoError(t, finish(log))
			for offset := range positions[2].Offset + RecordOverheadBytes + positions[2].Length {
				flipped := readFile(t, fs, firstSegmentPath)
				flipped[offset] ^= 1
				contents := [][]byte{flipped}
				if name != "crashed" {
					contents = append(contents, flipped[:offset])
				}
				for _, content := range contents {
					image := fs.CrashClone(vfs.CrashCloneCfg{})
					replaceFile(t, image, firstSegmentPath, content)
					_, _, err := openLog(Options{FS: image})
					requireErrorIs(t, err, ErrCorrupt)
					for range 2 {
						var damage error
						mustOpenLog(t, Options{FS: image, OnDamage: func(_ uint64, err error) { damage = err }})
						requireErrorIs(t, damage, ErrCorrupt)
					}
				}
			}
		})
	}
}

func TestSalvageContinuesAfterDamage(t *testing.T) {
	fs := vfs.NewMem()
	log, positions := writeThreeRecords(t, fs)
	requireNoError(t, log.Close())
	content := readFile(t, fs, firstSegmentPath)
	content[positions[1].Offset] ^= 1
	replaceFile(t, fs, firstSegmentPath, content)
	for salvage, expected := range map[bool][]string{false: {"first"}, true: {"first", "third"}} {
		log, replayed := mustOpenLog(t, Options{FS: fs, Salvage: salvage, OnDamage: func(uint64, error) {}})
		if !slices.Equal(replayed, expected) {
			t.Errorf("replayed %q with Salvage %v, expected %q", replayed, salvage, expected)
		}
		_, err := log.Read(positions[1])
		requireErrorIs(t, err, ErrCorrupt)
		requireErrorIs(t, log.ScanSegment(1, func(Position, []byte) error { return nil }), ErrCorrupt)
	}
}

func FuzzOpen(f *testing.F) {
	fs := vfs.NewMem()
	writeThreeRecords(f, fs)
	f.Add(readFile(f, fs, firstSegmentPath))
	f.Add(bytes.Repeat([]byte{0xff}, 100))
	f.Fuzz(func(t *testing.T, content []byte) {
		fs := vfs.NewMem()
		requireNoError(t, fs.MkdirAll(testDirectory, 0o700))
		replaceFile(t, fs, firstSegmentPath, content)
		_, replayed, _ := openLog(Options{FS: fs, Salvage: true, OnDamage: func(uint64, error) {}})
		for _, payload := range replayed {
			if !slices.Contains([]string{"first", "second", "third"}, payload) {
				t.Fatalf("replayed %q, which was never appended", payload)
			}
		}
	})
}

// No record follows the last sync. A kill keeps the unsynced header, and a sole copy has synced it.
func TestDamageToTheLastSyncedRecordIsReported(t *testing.T) {
	for _, defersHeaders := range []bool{false, true} {
		checkDamageToTheLastSyncedRecord(t, defersHeaders)
	}
}

func checkDamageToTheLastSyncedRecord(t *testing.T, defersHeaders bool) {
	for isSoleCopy, unsyncedPercent := range map[bool]int{false: 100, true: 0} {
		fs := vfs.NewCrashableMem()
		log, _ := mustOpenLog(t, Options{FS: fs, DeferHeaders: defersHeaders, IsSoleCopy: func() bool { return isSoleCopy }})
		position := mustAppend(t, log, "acknowledged")
		requireNoError(t, log.Sync())
		for offset := position.Offset; offset < position.Offset+RecordOverheadBytes+position.Length; offset++ {
			flipped, zeroed := readFile(t, fs, firstSegmentPath), readFile(t, fs, firstSegmentPath)
			flipped[offset] ^= 1
			clear(zeroed[offset:])
			for _, content := range [][]byte{flipped, zeroed, flipped[:offset]} {
				// The first Open can restore the header, so each value of DeferHeaders needs its own image.
				for _, firstDefersHeaders := range slices.Compact([]bool{false, defersHeaders}) {
					image := fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: rand.New(rand.NewPCG(1, 1))})
					replaceFile(t, image, firstSegmentPath, content)
					for _, nextDefersHeaders := range []bool{firstDefersHeaders, defersHeaders} {
						_, _, err := openLog(Options{FS: image, DeferHeaders: nextDefersHeaders})
						requireErrorIs(t, err, ErrCorrupt)
					}
				}
			}
		}
	}
}
