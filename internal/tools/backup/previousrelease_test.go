package backup

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestBackupOfThePreviousReleaseSendsNoFieldThatItIgnores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := testcluster.Start(t, testcluster.Options{NodeCount: 1, ConfigureNode: func(_ int, config *node.Config) {
			config.Support = release.Support{Release: "0.5.0", Min: release.BaseClusterVersion, Max: release.BaseClusterVersion}
		}}).Connect()
		requireNoError(t, discardResult(client.Put(t.Context(), "key", []byte("body"))))
		requireNoError(t, discardResult(Create(t.Context(), client, newOptions(vfs.NewMem()))))
		pin := pinOldestVersion(t.Context(), client)
		if pin == nil {
			t.Fatal("the follower has pinned no version")
		}
		requireNoError(t, pin.Close())
	})
}
