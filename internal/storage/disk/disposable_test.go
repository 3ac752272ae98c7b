package disk

import (
	"errors"
	"log/slog"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestRetriesOfARefusedDisposableWriteLeaveTheReserveFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMem()
		guard := NewGuard(Config{FS: fs, Logger: slog.New(slog.DiscardHandler)})
		defer guard.Stop()
		// The reserve is 20 MiB.
		setFreeMiB := func(freeMiB uint64) {
			fs.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 200 << 20, AvailBytes: freeMiB << 20})
		}
		checkWrite := func(sizeMiB int, expected error) {
			t.Helper()
			file, err := DisposableFS{guard}.Create("index", vfs.WriteCategoryUnspecified)
			if err != nil {
				t.Fatal(err)
			}
			_, err = file.Write(make([]byte, sizeMiB<<20))
			if err = errors.Join(err, file.Close()); !errors.Is(err, expected) {
				t.Fatalf("a write of %d MiB returned error %v, expected %v", sizeMiB, err, expected)
			}
		}
		setFreeMiB(24)
		guard.pollUsage()
		guard.pollUsage()
		checkWrite(6, nil)
		checkWrite(9, syscall.ENOSPC)
		// The free space is 24 MiB, as after the removal of the files, but no poll has measured it.
		checkWrite(6, syscall.ENOSPC)
		checkWrite(1, nil)

		setFreeMiB(18)
		guard.pollUsage()
		checkWrite(6, nil)

		setFreeMiB(24)
		guard.pollUsage()
		time.Sleep(time.Minute)
		checkWrite(6, nil)
	})
}
