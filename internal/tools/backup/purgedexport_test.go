package backup

import (
	"errors"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/data/retention"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestBackupOutlastsAPurgeBetweenItsSnapshotAndItsExport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, fs, hasPurged := startShortWindowCluster(t, 1).Connect(), vfs.NewMem(), false
		setRetention(t, source, "a/")
		requireNoError(t, discardResult(source.Put(t.Context(), "a/key", []byte("body"))))
		purgeKey := sync.OnceValue(func() error {
			hasPurged = true
			return errors.Join(discardResult(source.Delete(t.Context(), "a/key")), discardResult(source.Purge(t.Context(), "a/")))
		})
		requireNoError(t, discardResult(Create(t.Context(), source, newOptions(observeOperations(fs, func(op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, checkpointName) {
				return purgeKey()
			}
			return nil
		})))))
		destination := startShortWindowCluster(t, 1).Connect()
		requireNoError(t, discardResult(Restore(t.Context(), destination, newOptions(fs))))
		// A refused export would restart the backup at a snapshot without the key.
		if _, err := destination.Stat(t.Context(), "a/key"); err != nil || !hasPurged {
			t.Errorf("the restored key has the error %v with hasPurged=%t, expected the object of the snapshot after a purge", err, hasPurged)
		}
	})
}

func TestRestoredVersioningWithoutAStartTimeKeepsOnlyItsOwnHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, options := t.Context(), newOptions(vfs.NewMem())
		source := testcluster.Start(t, testcluster.Options{NodeCount: 1, HasInitialGap: true, ConfigureNode: func(_ int, config *node.Config) {
			config.InitialClusterVersion = release.ClusterVersion6
		}}).Connect()
		putKey := func(key string, options ...quire.PutOption) quire.Version {
			time.Sleep(time.Second)
			written, err := source.Put(ctx, key, nil, options...)
			requireNoError(t, err)
			return written.Version
		}
		requireNoError(t, discardResult(source.SetRetention(ctx, "a/", 5*time.Minute)))
		earlier, versioned := putKey("a/key"), putKey("a/key")
		putKey(keyspace.VersioningRulePrefix+"a/", quire.WithMetadata(retention.FormatRuleMetadata(3_600_000)))
		putKey("a/key")
		requireNoError(t, discardResult(Create(ctx, source, options)))
		destination := startShortWindowCluster(t, 1).Connect()
		requireNoError(t, discardResult(Restore(ctx, destination, options)))
		readKey := func(version quire.Version) error {
			return discardResult(destination.ReadAt(ctx, version, quire.Reads{Stats: []string{"a/key"}}))
		}
		requireNoError(t, readKey(earlier))
		time.Sleep(11 * time.Minute)
		requireError(t, readKey(earlier), quire.ErrSnapshotTooOld)
		requireNoError(t, readKey(versioned))
	})
}
