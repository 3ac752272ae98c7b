package backup

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func startPreviousRelease(t *testing.T) *quire.Client {
	return testcluster.Start(t, testcluster.Options{NodeCount: 1, ConfigureNode: func(_ int, config *node.Config) {
		config.Support = release.Support{Release: "0.5.0", Min: release.BaseClusterVersion, Max: release.BaseClusterVersion}
	}}).Connect()
}

func TestBackupOfThePreviousReleaseSendsNoFieldThatItIgnores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := startPreviousRelease(t)
		requireNoError(t, discardResult(client.Put(t.Context(), "key", []byte("body"))))
		requireNoError(t, discardResult(Create(t.Context(), client, newOptions(vfs.NewMem()))))
		pin := pinOldestVersion(t.Context(), client)
		if pin == nil {
			t.Fatal("the follower has pinned no version")
		}
		requireNoError(t, pin.Close())
	})
}

func TestRestoreIntoThePreviousReleaseIsRefusedBeforeItsFirstChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, options := startPreviousRelease(t), newOptions(vfs.NewMem())
		requireNoError(t, discardResult(client.Put(t.Context(), "key", []byte("body"))))
		requireNoError(t, discardResult(Create(t.Context(), client, options)))
		requireNoError(t, discardResult(client.Delete(t.Context(), "key")))
		if _, err := Restore(t.Context(), client, options); !errors.Is(err, quire.ErrUnavailable) || errors.Is(err, ErrUnfinished) {
			t.Errorf("Restore returned %v, expected ErrUnavailable without ErrUnfinished", err)
		}
		listing, err := client.List(t.Context(), markerPrefix, quire.Recursive())
		if requireNoError(t, err); len(listing.Entries) > 0 {
			t.Errorf("the refused restore has written the marker %q", listing.Entries[0].Key)
		}
	})
}
