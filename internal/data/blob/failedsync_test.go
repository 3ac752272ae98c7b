package blob

import (
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/storage/disk"
	"github.com/palisade-docs/quire/internal/storage/durable"
	"github.com/palisade-docs/quire/internal/testing/faultfs"
)

func TestFailedSyncOfAnotherFileIsNoIndexDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, device := newFixture(t, 1, newGroup(1, 1, 1)), &faultfs.Device{}
		f.putChunks(1, 1, 5, 1000)
		f.stopNode(1)
		guard := disk.NewGuard(disk.Config{FS: device.Mount(f.getFS(1)), Logger: slog.New(slog.DiscardHandler), OnFatal: func(error) {}})
		var log strings.Builder
		env := f.RestartNode(1, guard)
		env.Disk, env.OnFatal, env.Logger = guard, func(error) {}, slog.New(slog.NewTextHandler(&log, nil))
		holder, err := OpenHolder(env, testDirectory)
		requireNoError(t, err)
		synctest.Wait()
		device.FailNextSync(func(string) bool { return true })
		if durable.WriteFile(guard, "/data/other", 1, nil) == nil || holder.Sweep(t.Context(), 1, 3, func(object.ChunkID) bool { return false }) == nil {
			t.Error("a write succeeded despite the failed sync")
		}
		f.StopNode(1)
		_ = holder.Close() // It may repeat the error of the sync.
		if strings.Contains(log.String(), "damaged") {
			t.Errorf("the holder reported damage:\n%s", log.String())
		}
	})
}
