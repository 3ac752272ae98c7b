package blob

import (
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
	"github.com/palisade-docs/quire/internal/storage/disk"
)

func TestCopiedBatchesLeaveSpaceForTheLogs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const freeBytes = 6 << 20
		f, usageFS := newFixture(t, 1, newGroup(1, 1, 1)), vfs.NewMem()
		usageFS.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: freeBytes})
		f.stopNode(1)
		env := f.RestartNode(1, f.getFS(1))
		env.Disk = disk.NewGuard(disk.Config{FS: usageFS, Logger: slog.New(slog.DiscardHandler)})
		env.Disk.StartMonitoring()
		defer env.Disk.Stop()
		f.openNode(env)
		storeBatch := func(byteCount int) error {
			return f.holders[1].batches.storeItems(1, []*blobpb.Item{newItem(itemID{1, uint64(byteCount)}, make([]byte, byteCount))})
		}
		requireCode(t, storeBatch(freeBytes*2/3), errcode.NoSpace)
		requireNoError(t, storeBatch(freeBytes/6))
	})
}
