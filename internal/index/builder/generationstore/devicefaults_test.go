package generationstore

import (
	"errors"
	"io"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/index/builder/builderpb"
	"github.com/palisade-docs/quire/internal/storage/disk"
	"github.com/palisade-docs/quire/internal/testing/faultfs"
)

func TestFileOfAFailedSyncIsRewrittenAndAnUnreadableOneIsDamaged(t *testing.T) {
	requireErrorIs := func(err, expected error) {
		t.Helper()
		if !errors.Is(err, expected) {
			t.Fatalf("error is %v, expected %v", err, expected)
		}
	}
	device, memory, content := &faultfs.Device{}, vfs.NewMem(), strings.Repeat("content", 1000)
	file := &builderpb.File{Name: NewFileName("segment"), Size: uint64(len(content)), Checksum: codec.ComputeChecksum([]byte(content))}
	// After a failed sync, the guard keeps WriteFile from removing the file.
	guard := disk.NewGuard(disk.Config{FS: device.Mount(memory), OnFatal: func(error) {}})
	defer guard.Stop()
	directory := (&Store{path: "/index", env: environment.Environment{FS: guard}}).GetDirectory(Location{})
	requireErrorIs(directory.EnsureExists(), nil)
	device.FailNextSync(func(string) bool { return true })
	_, err := directory.WriteFile(t.Context(), nil, file.Name, func(output io.Writer) error {
		_, err := io.WriteString(output, content)
		return err
	})
	requireErrorIs(err, syscall.EIO)

	directory = (&Store{path: "/index", env: environment.Environment{FS: device.Mount(memory)}}).GetDirectory(Location{})
	requireErrorIs(directory.verifyAndSyncFile(t.Context(), nil, file), nil)
	requireErrorIs(device.EvictFailedPages(memory), nil)
	requireErrorIs(directory.ReadFile(t.Context(), nil, file, io.Discard), nil)

	device.SetUnreadable(directory.GetPath(file.Name), 10)
	requireErrorIs(directory.ReadFile(t.Context(), nil, file, io.Discard), ErrDamaged)
}
