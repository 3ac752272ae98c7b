//go:build unix

package generationstore

import (
	"context"
	"io"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/storage/throttle"
)

func TestDiscardedFileShrinksGradually(t *testing.T) {
	const fileBytes = 8 * truncateStepBytes
	path := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		limiter := throttle.NewLimiter(truncateStepBytes / freeCostDivisor)
		store := &Store{path: path, env: environment.Environment{FS: vfs.Default, Logger: slog.Default(), Background: throttle.Budget{Maintenance: limiter}}}
		requireNoError := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		for dropID := range uint64(2) {
			directory := store.GetDirectory(Location{DropID: dropID})
			requireNoError(directory.EnsureExists())
			_, err := directory.WriteFile(t.Context(), nil, NewFileName("segment"), func(output io.Writer) error {
				_, err := output.Write(make([]byte, fileBytes))
				return err
			})
			requireNoError(err)
		}
		store.DiscardDirectories(func(location Location) bool { return location.DropID == 0 })
		if locations := store.ListLocations(); len(locations) != 1 || locations[0].DropID != 1 {
			t.Fatalf("the store has locations %v, expected only that of drop id 1", locations)
		}
		getDiscardedBytes := func() (byteCount int64) {
			names, err := vfs.Default.List(path)
			requireNoError(err)
			for _, name := range names {
				info, err := vfs.Default.Stat(vfs.Default.PathJoin(path, name))
				if requireNoError(err); !info.IsDir() {
					byteCount += 1 + info.Size()
				}
			}
			return byteCount
		}
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(1500*time.Millisecond, cancel)
		store.FreeDiscardedFiles(ctx)
		if byteCount := getDiscardedBytes(); byteCount < truncateStepBytes || byteCount >= fileBytes {
			t.Errorf("%d of %d bytes remain after an interrupted call, expected a part", byteCount, fileBytes)
		}
		store.FreeDiscardedFiles(t.Context())
		if byteCount := getDiscardedBytes(); byteCount != 0 {
			t.Errorf("%d bytes remain, expected no file", byteCount)
		}
	})
}
