package wal

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/testing/faultfs"
)

// appendUntilFailure opens the log, appends and syncs pairs of records, and closes the log. It returns
// the records that were synced before the first error.
func appendUntilFailure(options Options) (synced []string, err error) {
	log, _, err := openLog(options)
	if err != nil {
		return nil, err
	}
	for index := 0; index < 6 && err == nil; index++ {
		payload := strings.Repeat(fmt.Sprint(index), 5000)
		if _, err = log.AppendRecords([][][]byte{{[]byte(payload)}, {[]byte(payload)}}); err != nil {
			break
		}
		if err = log.Sync(); err == nil {
			synced = append(synced, payload, payload)
		}
	}
	return synced, log.Close()
}

// Each sync of a run fails in turn: those of appends, of rotations and of Close. Unless
// recoverySyncNumber is 0, that sync of the following recovery fails too.
func TestRestartAfterFailedSyncMakesCachedRecordsDurable(t *testing.T) {
	for recoverySyncNumber := range 3 {
		for syncNumber := 1; ; syncNumber++ {
			device, memory := &faultfs.Device{}, vfs.NewCrashableMem()
			failSync := func(number int) { device.FailNextSync(func(string) bool { number--; return number == 0 }) }
			options := Options{FS: device.Mount(memory), SegmentBytes: 26000}
			failSync(syncNumber)
			synced, err := appendUntilFailure(options)
			if err == nil {
				if syncNumber < 10 {
					t.Fatalf("the run has only %d syncs", syncNumber-1)
				}
				break
			}
			requireErrorIs(t, err, syscall.EIO)
			if recoverySyncNumber > 0 {
				failSync(recoverySyncNumber)
				_, _, _ = openLog(options)
				device.FailNextSync(nil)
			}

			log, expected := mustOpenLog(t, options)
			if len(expected) < len(synced) || !slices.Equal(expected[:len(synced)], synced) {
				t.Fatalf("sync %d: the restart replayed %d records, expected the %d synced ones first", syncNumber, len(expected), len(synced))
			}
			mustAppend(t, log, "after the restart")
			requireNoError(t, log.Sync())
			expected = append(expected, "after the restart")

			options.FS = memory.CrashClone(vfs.CrashCloneCfg{})
			requireNoError(t, device.EvictFailedPages(options.FS))
			requireFinalLengths(t, options)
			if _, replayed, err := openLog(options); err != nil || !slices.Equal(replayed, expected) {
				t.Fatalf("sync %d: the reboot replayed %d records with error %v, expected %d", syncNumber, len(replayed), err, len(expected))
			}
		}
	}
}

// requireFinalLengths checks that no segment but the last is active. Open accepts such a segment, but cannot
// distinguish damage to its last records from a torn write.
func requireFinalLengths(t *testing.T, options Options) {
	t.Helper()
	options.Directory = testDirectory
	log := &Log{options: options}
	numbers, err := log.listFiles()
	requireNoError(t, err)
	for _, number := range numbers[:len(numbers)-1] {
		file, err := options.FS.Open(log.getPath(number, segmentSuffix))
		requireNoError(t, err)
		header, err := readSegmentHeader(file, number)
		requireNoError(t, err)
		requireNoError(t, file.Close())
		if header.state == stateActive {
			t.Fatalf("segment %d has a successor but no final length", number)
		}
	}
}

// One byte of a log with two segments is unreadable, after a crash. Every record is synced, so each one is
// replayed unless damage is reported.
func TestUnreadableByteIsDamage(t *testing.T) {
	const recordCount, payloadBytes = 8, 2*sectorBytes + 100
	for _, isSalvaged := range []bool{false, true} {
		for offset := int64(0); offset < recordCount*payloadBytes; offset += 997 {
			device, memory := &faultfs.Device{}, vfs.NewCrashableMem()
			damageCount := 0
			options := Options{
				FS: device.Mount(memory), SegmentBytes: recordCount / 2 * (payloadBytes + 100), Recycle: true, Salvage: isSalvaged,
				OnDamage: func(uint64, error) { damageCount++ },
			}
			log, _ := mustOpenLog(t, options)
			var appended []string
			var positions []Position
			for index := range recordCount {
				appended = append(appended, strings.Repeat(fmt.Sprint(index), payloadBytes))
				positions = append(positions, mustAppend(t, log, appended[index]))
			}
			requireNoError(t, log.Sync())
			damaged := positions[offset/payloadBytes]
			device.SetUnreadable(log.getPath(damaged.Segment, segmentSuffix), int64(damaged.Offset)+offset%payloadBytes)
			_, err := log.Read(damaged)
			requireErrorIs(t, err, ErrCorrupt)

			options.FS = device.Mount(memory.CrashClone(vfs.CrashCloneCfg{}))
			// One sector overlaps at most two records, but the first also has the segment's header.
			minCount := int(offset/payloadBytes) - 1
			if isSalvaged && int64(damaged.Offset)+offset%payloadBytes >= sectorBytes {
				minCount = recordCount - 2
			}
			for openCount := 1; openCount <= 2; openCount++ {
				var replayed []string
				log, replayed = mustOpenLog(t, options)
				isForeign := func(payload string) bool { return !slices.Contains(appended, payload) }
				if damageCount != openCount || len(replayed) < minCount || slices.ContainsFunc(replayed, isForeign) {
					t.Fatalf("offset %d: %d opens reported damage %d times, and replayed %d records, expected at least %d", offset, openCount, damageCount, len(replayed), minCount)
				}
			}

			requireNoError(t, log.RemoveSegment(damaged.Segment))
			if len(log.sparePaths) > 0 {
				t.Fatalf("offset %d: the unreadable file is kept as a spare", offset)
			}
		}
	}
}

// A sole node has no peer to repair from, so an unreadable sector that holds no record must not stop it.
func TestUnreadableByteBeyondTheLastRecordIsNoDamage(t *testing.T) {
	device, memory := &faultfs.Device{}, vfs.NewMem()
	options := Options{FS: device.Mount(memory)}
	log, _ := mustOpenLog(t, options)
	mustAppend(t, log, "record")
	path := log.getPath(1, segmentSuffix)
	replaceFile(t, memory, path, append(readFile(t, memory, path), make([]byte, 4*sectorBytes)...))
	device.SetUnreadable(path, 2*sectorBytes)
	if _, replayed := mustOpenLog(t, options); !slices.Equal(replayed, []string{"record"}) {
		t.Fatalf("replayed %q, expected the one record", replayed)
	}
}

// Reads fail while a log with a torn tail is opened, from the header or from the first record onward.
func TestTransientReadErrorInOpenLosesNoRecord(t *testing.T) {
	for _, startOffset := range []int64{0, segmentHeaderBytes} {
		for _, isReopened := range []bool{false, true} {
			device, memory := &faultfs.Device{}, vfs.NewMem()
			options := Options{FS: device.Mount(memory), OnDamage: func(uint64, error) {}}
			writeThreeRecords(t, options.FS)
			replaceFile(t, memory, firstSegmentPath, append(readFile(t, memory, firstSegmentPath), make([]byte, 2*sectorBytes)...))
			device.FailReads(func(_ string, offset int64) bool { return offset >= startOffset })
			log, replayed := mustOpenLog(t, options)
			device.FailReads(nil)
			if isReopened {
				_, replayed = mustOpenLog(t, Options{FS: options.FS})
			} else {
				requireNoError(t, log.ScanSegment(1, func(_ Position, payload []byte) error {
					replayed = append(replayed, string(payload))
					return nil
				}))
			}
			if expected := []string{"first", "second", "third"}; !slices.Equal(replayed, expected) {
				t.Errorf("startOffset %d, isReopened %v: replayed %q, expected %q", startOffset, isReopened, replayed, expected)
			}
		}
	}
}
