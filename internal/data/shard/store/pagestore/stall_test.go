package pagestore

import (
	"errors"
	"log/slog"
	"reflect"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard/store"
	"github.com/palisade-docs/quire/internal/storage/disk"
)

func TestReadOfEvictedDataIsAbandonedWhenTheDiskStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isStallDue atomic.Bool
		guard := disk.NewGuard(disk.Config{Logger: slog.New(slog.DiscardHandler), FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && isStallDue.Swap(false) {
				time.Sleep(time.Minute)
			}
			return nil
		}))})
		guard.StartMonitoring()
		defer guard.Stop()
		subject := openStore(t, func(config store.Config) (store.Store, error) {
			config.Disk = guard
			return smallOptions.Open(config)
		}, guard, "store")
		defer subject.Close()
		version := newFolderWorkload(t, 10_000, subject.Apply).version
		settleStore(t, subject)
		expected := scanRange(t, subject, version, keyspace.FullRange)
		synctest.Wait()

		isStallDue.Store(true)
		if err := subject.Scan(version, keyspace.FullRange, func(object.Entry) string { return "" }); !errors.Is(err, disk.ErrStalled) || !guard.IsStalled() {
			t.Errorf("the scan returned %v, expected disk.ErrStalled during the stall", err)
		}
		time.Sleep(time.Minute)
		if !reflect.DeepEqual(scanRange(t, subject, version, keyspace.FullRange), expected) {
			t.Error("a scan after the stall differs from one before it")
		}
	})
}
