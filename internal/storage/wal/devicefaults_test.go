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
			if _, replayed, err := openLog(options); err != nil || !slices.Equal(replayed, expected) {
				t.Fatalf("sync %d: the reboot replayed %d records with error %v, expected %d", syncNumber, len(replayed), err, len(expected))
			}
		}
	}
}
