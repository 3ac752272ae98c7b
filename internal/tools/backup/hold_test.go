package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// observePackWrites calls observe before the creation of each pack file.
func observePackWrites(fs vfs.FS, observe func()) vfs.FS {
	return observeOperations(fs, func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, packsName) {
			observe()
		}
		return nil
	})
}

func TestSlowBackupPinsItsVersionOnlyBeforeFinalization(t *testing.T) {
	for _, clusterVersion := range []release.ClusterVersion{release.ClusterVersion6, release.ClusterVersion7} {
		synctest.Test(t, func(t *testing.T) {
			setVersion := func(_ int, config *node.Config) { config.InitialClusterVersion = clusterVersion }
			source, fs := testcluster.Start(t, testcluster.Options{NodeCount: 1, ConfigureNode: setVersion}).Connect(), vfs.NewMem()
			body := generateBody(1, largeBodyBytes)
			commit, err := source.Put(t.Context(), "video", body)
			requireNoError(t, err)
			var readErr error
			options := newOptions(observePackWrites(fs, sync.OnceFunc(func() {
				_, err = source.Delete(t.Context(), "video")
				time.Sleep(15 * time.Minute)
				_, readErr = source.ReadAt(t.Context(), commit.Version, quire.Reads{Stats: []string{"video"}})
			})))
			options.WorkerCount = 1
			summary, createErr := Create(t.Context(), source, options)
			requireNoError(t, errors.Join(err, createErr))
			if isPinned := readErr == nil; isPinned != (clusterVersion == release.ClusterVersion6) || summary.Version != commit.Version || summary.ByteCount != largeBodyBytes {
				t.Errorf("at cluster version %d, a read during the transfers returned %v, and the summary is %+v", clusterVersion, readErr, summary)
			}
			requireNoError(t, discardResult(Verify(t.Context(), newOptions(fs))))
		})
	}
}

// requireFailedUpdate requires that an update with KeepCount 1 fails with expected, and leaves the earlier version as the latest.
func requireFailedUpdate(t *testing.T, source *quire.Client, options Options, earlier Summary, expected error) error {
	t.Helper()
	options.CanReplace, options.KeepCount, options.WorkerCount = true, 1, 1
	_, updateErr := Create(t.Context(), source, options)
	requireError(t, updateErr, expected)
	if summary, err := Verify(t.Context(), options); err != nil || summary.Version != earlier.Version {
		t.Fatalf("the backup has version %d with error %v, expected version %d", summary.Version, err, earlier.Version)
	}
	return updateErr
}

func TestBackupWhoseHoldEndsPrunesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, fs := testcluster.Start(t, testcluster.Options{NodeCount: 1}), vfs.NewMem()
		source, writeCount := cluster.Connect(), 0
		replaceNote := func() {
			writeCount++
			if _, err := source.Put(t.Context(), "note", generateBody(writeCount, 200)); err != nil {
				t.Error(err)
			}
		}
		replaceNote()
		earlier, err := Create(t.Context(), source, newOptions(fs))
		requireNoError(t, err)
		replaceNote()
		// Each attempt has read all its bodies when its hold expires.
		_ = requireFailedUpdate(t, source, newOptions(observePackWrites(fs, func() {
			time.Sleep(time.Second)
			replaceNote()
			cluster.Network.SetBlocked(testcluster.ClientAddress, cluster.GetAddress(0), true)
			time.Sleep(70 * time.Second)
			cluster.Network.SetBlocked(testcluster.ClientAddress, cluster.GetAddress(0), false)
		})), earlier, quire.ErrSnapshotTooOld)
	})
}

func TestBackupThatMissesABodyPrunesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, fs := testcluster.Start(t, testcluster.Options{NodeCount: 1, OnNodeFailure: func(int, error) {}}), vfs.NewMem()
		source, body := cluster.Connect(), generateBody(1, maxPackedBodyBytes+1)
		earlier, err := Create(t.Context(), source, newOptions(fs))
		requireNoError(t, err)
		requireNoError(t, discardResult(source.Put(t.Context(), "video", body)))
		disk, directory := cluster.GetFS(0), testcluster.DataDirectory+"/blob/chunks/packs/"
		names, err := disk.List(directory)
		requireNoError(t, err)
		for _, name := range names {
			if offset := bytes.Index(readFile(t, disk, directory+name), body[:64]); offset >= 0 {
				file, err := disk.OpenReadWrite(directory+name, vfs.WriteCategoryUnspecified)
				requireNoError(t, err)
				_, err = file.WriteAt(make([]byte, 64), int64(offset))
				requireNoError(t, errors.Join(err, file.Close()))
			}
		}
		if err := requireFailedUpdate(t, source, newOptions(fs), earlier, quire.ErrUnavailable); !strings.Contains(err.Error(), `key "video"`) {
			t.Errorf("the error is %q, expected it to name the key", err)
		}
	})
}

func TestReferenceIsValidOnlyForItsHoldAndToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1})
		root, body := cluster.Connect(), generateBody(1, 2000)
		requireNoError(t, discardResult(root.Put(t.Context(), "a/note", body)))
		createHold := func(client *quire.Client) (*quire.BodyHold, error) {
			snapshot, err := client.Snapshot(t.Context())
			requireNoError(t, err)
			t.Cleanup(func() { _ = snapshot.Close() })
			return snapshot.HoldBodies(t.Context())
		}
		tenant, _ := connectWithTokenOptions(t, cluster, quire.TokenOptions{Prefix: "a/"})
		requireError(t, discardResult(createHold(tenant)), quire.ErrPermissionDenied)

		service, accessKeyID := connectWithTokenOptions(t, cluster, quire.TokenOptions{})
		var holds []*quire.BodyHold
		var references [][]quire.BodyReference
		for index, client := range []*quire.Client{service, service, root} {
			hold, err := createHold(client)
			requireNoError(t, err)
			defer hold.Close()
			issued, err := hold.GetReferences(t.Context(), []string{"a/note"})
			requireNoError(t, err)
			if bodies, err := hold.ReadBodies(t.Context(), issued); err != nil || !bytes.Equal(bodies[0], body) {
				t.Fatalf("the reference of hold %d does not return its body: %v", index, err)
			}
			holds, references = append(holds, hold), append(references, issued)
		}
		for _, other := range holds[1:] {
			requireError(t, discardResult(other.ReadBodies(t.Context(), references[0])), quire.ErrInvalidArgument)
		}
		requireError(t, discardResult(holds[0].GetReferences(t.Context(), []string{"absent"})), quire.ErrNotFound)

		holds[1].Close()
		time.Sleep(time.Second)
		requireError(t, discardResult(holds[1].ReadBodies(t.Context(), references[1])), quire.ErrSnapshotTooOld)
		requireNoError(t, root.RevokeToken(t.Context(), accessKeyID))
		requireError(t, discardResult(holds[0].ReadBodies(t.Context(), references[0])), quire.ErrUnauthenticated)
	})
}

func TestSpoolKeepsItsOrderBeyondItsMemory(t *testing.T) {
	jobs := newSpool(20)
	defer func() { jobs.db.removeFiles(func(message string) { t.Error(message) }) }()
	var expected, actual []string
	addItem := func() {
		expected = append(expected, fmt.Sprint("item ", len(expected)))
		requireNoError(t, jobs.addItem([]byte(expected[len(expected)-1])))
	}
	for range 10 {
		addItem()
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	err := jobs.visitItems(ctx, func(item []byte) error {
		if actual = append(actual, string(item)); len(expected) < 30 {
			addItem()
		} else if len(actual) == len(expected) {
			cancel()
		}
		return nil
	})
	// Without endInput, the listing may have failed.
	if requireError(t, err, context.Canceled); !slices.Equal(actual, expected) || jobs.db == nil {
		t.Errorf("the spool returned %q with database %v, expected %q and a database", actual, jobs.db, expected)
	}
}
