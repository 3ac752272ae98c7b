package durable

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestFailedManifestSyncStopsPebbleWithoutPanic(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFailing atomic.Bool
		var failedSyncCount, fatalCount atomic.Int32
		fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFailing.Load() && operation.Kind == errorfs.OpFileSync && strings.Contains(operation.Path, "MANIFEST") {
				failedSyncCount.Add(1)
				return syscall.EIO
			}
			return nil
		}))
		options := NewPebbleOptions(fs, nil, func(error) { fatalCount.Add(1) })
		options.DisableWAL = true
		database, err := pebble.Open("store", options)
		if err != nil {
			t.Fatal(err)
		}
		isFailing.Store(true)
		if err := database.Set([]byte("key"), nil, pebble.NoSync); err != nil {
			t.Fatal(err)
		}
		// The caller disregards the result, since onFatal precedes it.
		if _ = database.Flush(); fatalCount.Load() == 0 {
			t.Error("the flush ended before the call of onFatal")
		}
		time.Sleep(10 * time.Second)
		if fatalCount.Load() != 1 || failedSyncCount.Load() != 1 {
			t.Errorf("got %d calls of onFatal and %d syncs, expected 1 of each", fatalCount.Load(), failedSyncCount.Load())
		}
		_ = database.Close() // It may report the failure again, but must return.
	})
}
