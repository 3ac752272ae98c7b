package disk

import (
	"log/slog"
	"os"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestBallastFollowsFreeSpace(t *testing.T) {
	guard := NewGuard(Config{FS: vfs.Default, Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)})
	defer guard.Stop()
	for _, step := range []struct{ freeMiB, expectedMiB uint64 }{{100, 0}, {1024, 8}, {100, 8}, {1, 6}, {0, 6}, {65, 6}, {128, 8}} {
		guard.adjustBallast(vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: step.freeMiB << 20})
		if byteCount := guard.measureBallast(); byteCount != int64(step.expectedMiB<<20) {
			t.Errorf("with %d MiB free the ballast has %d bytes, expected %d MiB", step.freeMiB, byteCount, step.expectedMiB)
		}
	}
}

func TestWritesTakeOnlyTheBallastThatTheyNeed(t *testing.T) {
	guard := NewGuard(Config{FS: vfs.Default, Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)})
	guard.Stop()
	for _, neededBytes := range []int64{minBallastStepBytes, 1 << 20, minBallastBytes} {
		guard.adjustBallast(vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 30})
		err := guard.runWrite("file", func() error {
			if minBallastBytes-guard.measureBallast() < neededBytes {
				return syscall.ENOSPC
			}
			return nil
		})
		if releasedBytes := minBallastBytes - guard.measureBallast(); err != nil || releasedBytes > 2*neededBytes {
			t.Errorf("a write of %d bytes returned error %v and released %d bytes", neededBytes, err, releasedBytes)
		}
	}
}

func TestBallastOfAnEarlierReleaseIsRemovedOnAFullDisk(t *testing.T) {
	guard := NewGuard(Config{FS: vfs.Default, Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)})
	defer guard.Stop()
	if err := os.WriteFile(guard.getBallastPath(), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	guard.adjustBallast(vfs.DiskUsage{TotalBytes: 1 << 40})
	if _, err := os.Stat(guard.getBallastPath()); !os.IsNotExist(err) {
		t.Errorf("Stat of the ballast returned error %v, expected that it does not exist", err)
	}
}

func TestRestartsOnAFullDiskReleaseNoFurtherBallast(t *testing.T) {
	directory := t.TempDir()
	for _, step := range []struct{ freeMiB, expectedMiB uint64 }{{1024, 8}, {0, 6}, {0, 6}} {
		guard := NewGuard(Config{FS: vfs.Default, Directory: directory, Logger: slog.New(slog.DiscardHandler)})
		guard.Stop()
		guard.adjustBallast(vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: step.freeMiB << 20})
		if byteCount := guard.measureBallast(); byteCount != int64(step.expectedMiB<<20) {
			t.Errorf("after a start with %d MiB free the ballast has %d bytes, expected %d MiB", step.freeMiB, byteCount, step.expectedMiB)
		}
	}
}
