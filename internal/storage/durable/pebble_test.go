package durable

import (
	"log/slog"
	"os"
	"os/exec"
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

// Pebble reports a failed commit only through Fatalf, and returns nil if that call returns.
func TestFailedPebbleCommitExitsTheProcess(t *testing.T) {
	const childVariable = "QUIRE_TEST_FAILED_PEBBLE_COMMIT"
	if os.Getenv(childVariable) != "" {
		var isFailing atomic.Bool
		fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFailing.Load() && strings.HasSuffix(operation.Path, ".log") {
				return syscall.EIO
			}
			return nil
		}))
		database, err := pebble.Open("store", NewPebbleOptions(fs, slog.Default(), nil))
		if err != nil {
			t.Fatal(err)
		}
		isFailing.Store(true)
		t.Logf("Set returned %v", database.Set([]byte("key"), nil, pebble.Sync))
		return
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), childVariable+"=1")
	output, err := command.CombinedOutput()
	if command.ProcessState.ExitCode() != 1 || !strings.Contains(string(output), "fatal commit error") || strings.Contains(string(output), "Set returned") {
		t.Errorf("the child process ended with %v, expected exit code 1 inside Set and a log of the cause; output:\n%s", err, output)
	}
}
