package backup

import (
	"crypto/sha256"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/testing/faultfs"
)

func TestBackupResumedAfterAFailedSyncSurvivesPowerLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, device, memory := startLoadedCluster(t), &faultfs.Device{}, vfs.NewMem()
		bodyPath := newTestStore(memory).getFilePath(bodiesName, sha256.Sum256(generateBody(3, largeBodyBytes)))
		device.FailNextSync(func(path string) bool { return path == bodyPath+temporarySuffix })
		_, err := Create(t.Context(), source, newOptions(device.Mount(memory)))
		requireError(t, err, syscall.EIO)
		_, err = Create(t.Context(), source, newOptions(device.Mount(memory)))
		requireNoError(t, err)
		requireNoError(t, device.EvictFailedPages(memory))
		_, err = Verify(t.Context(), newOptions(memory))
		requireNoError(t, err)
	})
}
