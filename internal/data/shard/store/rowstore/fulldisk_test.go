package rowstore

import (
	"log/slog"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/shard/versionmap"
	"github.com/palisade-docs/quire/internal/storage/disk"
)

// fixedUsageFS reports availableBytes of 16 GiB.
type fixedUsageFS struct {
	vfs.FS
	availableBytes uint64
}

func (f fixedUsageFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: f.availableBytes, TotalBytes: 16 << 30, UsedBytes: 16<<30 - f.availableBytes}, nil
}

func (f *fixture) reopenWithAvailableBytes(availableBytes uint64) {
	f.Close()
	config := f.config
	config.Disk = disk.NewGuard(disk.Config{FS: fixedUsageFS{vfs.NewMem(), availableBytes}, Logger: slog.New(slog.DiscardHandler)})
	config.Disk.StartMonitoring()
	config.Disk.Stop()
	f.openStore(config, f.options)
}

// eraseOneTenant erases a quarter of the rows of addCommits.
func (f *fixture) eraseOneTenant() {
	f.EraseRows(versionmap.Map{}.Set(keyspace.NewPrefixRange("tenant0/"), math.MaxUint64))
	time.Sleep(2 * noSpaceRetryDelay)
}

func TestErasureOnAFullDiskFreesTheRowsInMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, vfs.NewMem(), Options{FlushBytes: 256 << 10})
		f.reopenWithAvailableBytes(0)
		f.addCommits(1000, 40, synctest.Wait)
		initialBytes := f.config.Disk.GetPendingBytes()
		f.eraseOneTenant()
		rowCount, err := f.countRows(allRows)
		if byteCount := f.config.Disk.GetPendingBytes(); err != nil || byteCount > initialBytes*8/10 || rowCount < 9000 {
			t.Errorf("%d of %d bytes are pending for %d rows, expected three quarters (error %v)", byteCount, initialBytes, rowCount, err)
		}
	})
}

func TestFileWithFewErasedRowsIsRewrittenOnlyOnAFullDisk(t *testing.T) {
	for availableBytes, expectsRewrite := range map[uint64]bool{500 << 20: true, 8 << 30: false} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, vfs.NewMem(), Options{SectionBlockCount: 2})
			f.addCommits(1000, 40, func() {})
			f.finishCheckpoint(f.OpenCheckpoint())
			f.reopenWithAvailableBytes(availableBytes)
			initialBytes := f.sumFileBytes()
			f.eraseOneTenant()
			f.finishCheckpoint(f.OpenCheckpoint())
			time.Sleep(2 * noSpaceRetryDelay)
			if byteCount := f.sumFileBytes(); (byteCount < initialBytes*8/10) != expectsRewrite {
				t.Errorf("with %d bytes available, the files have %d of %d bytes", availableBytes, byteCount, initialBytes)
			}
		})
	}
}
