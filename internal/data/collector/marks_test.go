package collector

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/data/collector/collectorpb"
	"github.com/palisade-docs/quire/internal/storage/disk"
)

func TestScanEndsWhenTheDiskStalls(t *testing.T) {
	for _, stallDuration := range []time.Duration{maxScanStall / 2, 2 * maxScanStall} {
		synctest.Test(t, func(t *testing.T) {
			guard := disk.NewGuard(disk.Config{Logger: slog.New(slog.DiscardHandler), FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpMkdirAll {
					time.Sleep(stallDuration)
				}
				return nil
			}))})
			guard.StartMonitoring()
			defer guard.Stop()
			c := &Collector{config: Config{Environment: environment.Environment{Disk: guard}}, tasks: lifetime.NewGroup()}
			defer c.Close()
			_, err := c.runUnlessStalled(t.Context(), func(context.Context) (*collectorpb.MarkResponse, error) {
				return nil, guard.MkdirAll("directory", 0o700)
			})
			if errcode.Has(err, errcode.Unavailable) != (stallDuration > maxScanStall) {
				t.Errorf("a scan with a stall of %v returned error %v", stallDuration, err)
			}
		})
	}
}
