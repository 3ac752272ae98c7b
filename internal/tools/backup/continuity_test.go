package backup

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestFollowerSavesTheHistoryOfAWholeRestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, firstFS, secondFS := startShortWindowCluster(t, 1).Connect(), vfs.NewMem(), vfs.NewMem()
		setRetention(t, first, "a/")
		draft, err := first.Put(t.Context(), "a/contract", []byte("draft"))
		requireNoError(t, errors.Join(err, discardResult(first.Put(t.Context(), "a/contract", []byte("signed")))))
		requireNoError(t, discardResult(Create(t.Context(), first, newOptions(firstFS))))

		second := startShortWindowCluster(t, 1)
		running := startFollower(t, second.Connect(), newOptions(secondFS))
		running.waitUntilCurrent()
		requireNoError(t, discardResult(Restore(t.Context(), second.Connect(), newOptions(firstFS))))
		requireNoError(t, running.stopFollowing())

		third := startShortWindowCluster(t, 1).Connect()
		requireNoError(t, discardResult(Restore(t.Context(), third, newOptions(secondFS))))
		if results, err := third.ReadAt(t.Context(), draft.Version, quire.Reads{Gets: []string{"a/contract"}}); err != nil || string(results.Gets[0].Body) != "draft" {
			t.Fatalf("the read of the retained version returned %+v with error %v, expected the draft", results, err)
		}
	})
}

func TestFollowerSavesAClusterWhoseRestoreHasStoppedAtAToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, firstFS, secondFS := testcluster.Start(t, testcluster.Options{NodeCount: 1}), vfs.NewMem(), vfs.NewMem()
		service, _ := connectWithTokenOptions(t, first, quire.TokenOptions{Prefix: "a/"})
		requireNoError(t, putWithID(t, service, "a/id"))
		requireNoError(t, putWithID(t, first.Connect(), "of-root"))
		requireNoError(t, discardResult(Create(t.Context(), first.Connect(), newOptions(firstFS))))

		second := testcluster.Start(t, testcluster.Options{NodeCount: 1})
		writer := second.Connect()
		unrelated, err := writer.CreateToken(t.Context(), quire.TokenOptions{Prefix: "a/"})
		requireNoError(t, err)
		running := startFollower(t, second.Connect(), newOptions(secondFS))
		running.waitUntilCurrent()
		requireError(t, discardResult(Restore(t.Context(), second.Connect(), newOptions(firstFS))), quire.ErrAlreadyExists)
		running.waitUntilCurrent()
		putNotes(t, writer, "new/", 1)
		running.waitUntilCurrent()
		third := startEmptyCluster(t, 1)
		requireNoError(t, discardResult(Restore(t.Context(), third, newOptions(secondFS))))
		requireNoError(t, CheckNoRestore(t.Context(), third))
		for _, prefix := range []string{"a/", "new/"} {
			requireTree(t, third, prefix, describeTree(t, writer, prefix))
		}
		requireError(t, putWithID(t, third, "unknown"), quire.ErrUnavailable)

		requireNoError(t, writer.RevokeToken(t.Context(), unrelated.AccessKeyID))
		requireNoError(t, discardResult(Restore(t.Context(), second.Connect(), newOptions(firstFS))))
		requireNoError(t, running.stopFollowing())
		fourth := startEmptyCluster(t, 1)
		requireNoError(t, discardResult(Restore(t.Context(), fourth, newOptions(secondFS))))
		requireSameObjects(t, fourth, writer)
		if outcome, err := fourth.GetOutcome(t.Context(), "of-root"); err != nil || !outcome.Committed {
			t.Errorf("the outcome is %+v with error %v, expected a commit", outcome, err)
		}
		requireNoError(t, putWithID(t, fourth, "later"))
	})
}

func TestFollowerDoesNotJoinTheLogOfARevertedCluster(t *testing.T) {
	// A follower that runs or starts while the cluster is behind the log refuses it. Later it takes a snapshot.
	for _, test := range []struct {
		isRunning, hasLog bool
		newCommitCount    int
	}{{true, true, 2}, {false, true, 2}, {true, true, 9}, {false, true, 9}, {false, false, 9}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster, fs := testcluster.Start(t, testcluster.Options{NodeCount: 1, Seed: 1}), vfs.NewMem()
				source, config := cluster.Connect(), cluster.GetClientConfig()
				var isCutOff atomic.Bool
				dial := config.Dial
				config.Dial = newRefusingDial(dial, &isCutOff)
				client, err := quire.Connect(t.Context(), config)
				requireNoError(t, err)
				t.Cleanup(func() { _ = client.Close() })
				putNotes(t, source, "base/", 1)
				running := startFollower(t, client, newOptions(fs))
				running.waitUntilCurrent()
				disk := cluster.CopyDisk(0)
				putNotes(t, source, "old/", 5)
				if running.waitUntilCurrent(); !test.isRunning {
					requireNoError(t, running.stopFollowing())
				}
				if !test.hasLog {
					requireNoError(t, discardResult(Create(t.Context(), source, newUpdateOptions(fs))))
				}

				isCutOff.Store(true)
				cluster.Kill(0)
				cluster.ReplaceDisk(0, disk)
				cluster.Restart(0)
				source = cluster.Connect()
				putNotes(t, source, "new/", test.newCommitCount)
				if isCutOff.Store(false); !test.isRunning {
					running = startFollower(t, cluster.Connect(), newOptions(fs))
				}
				time.Sleep(5 * time.Second)
				if test.newCommitCount < 5 {
					requireError(t, running.stopFollowing(), ErrOtherCluster)
					requireError(t, discardResult(Create(t.Context(), source, newUpdateOptions(fs))), ErrOtherCluster)
					return
				}
				requireNoError(t, running.stopFollowing())
				requireRestoredCopy(t, fs, source)
			})
		})
	}
}

func TestFollowerDoesNotJoinARevertedClusterToASnapshotWithoutALog(t *testing.T) {
	for _, isRunning := range []bool{false, true} {
		t.Run(fmt.Sprint("running=", isRunning), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster, files := testcluster.Start(t, testcluster.Options{NodeCount: 1, Seed: 1}), newTestStore(vfs.NewMem())
				source, config := cluster.Connect(), cluster.GetClientConfig()
				var isCutOff atomic.Bool
				config.Dial = newRefusingDial(config.Dial, &isCutOff)
				client, err := quire.Connect(t.Context(), config)
				requireNoError(t, err)
				t.Cleanup(func() { _ = client.Close() })
				putNotes(t, source, "base/", 1)
				disk := cluster.CopyDisk(0)
				putNotes(t, source, "old/", 5)
				running := startFollower(t, client, newOptions(files.fs))
				if running.waitUntilCurrent(); !isRunning {
					requireNoError(t, running.stopFollowing())
					// Release 0.5.0 saves no mark.
					m, err := files.readLatestManifest()
					requireNoError(t, err)
					m.commitMark = unknownMark
					requireNoError(t, errors.Join(files.writeManifestFile(manifestName, m), files.writeManifestFile(formatEarlierManifestName(m.version), m)))
				}

				isCutOff.Store(true)
				cluster.Kill(0)
				cluster.ReplaceDisk(0, disk)
				cluster.Restart(0)
				source = cluster.Connect()
				putNotes(t, source, "new/", 9)
				if isCutOff.Store(false); !isRunning {
					running = startFollower(t, cluster.Connect(), newOptions(files.fs))
				}
				time.Sleep(5 * time.Second)
				requireNoError(t, running.stopFollowing())
				requireRestoredCopy(t, files.fs, source)
			})
		})
	}
}

func TestFollowerReportsAVersionThatItCanRestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, files, _ := createSmallBackup(t)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		options := newOptions(files.fs)
		options.OnSnapshot = func(Summary) {}
		go func() {
			defer cancel()
			time.Sleep(3 * segmentInterval)
			written, putErr := source.Put(ctx, "reverted/a", nil)
			time.Sleep(3 * segmentInterval)
			reverted, err := source.RevertPrefix(ctx, "reverted/", written.Version)
			if err = errors.Join(putErr, err); err != nil || reverted.Version <= written.Version {
				t.Errorf("the revert has version %d and error %v, expected a commit after version %d", reverted.Version, err, written.Version)
			}
		}()
		summary, err := Follow(ctx, source, options)
		requireNoError(t, err)
		requireNoError(t, verifyVersion(t, files.fs, summary.Version))
	})
}

// newRefusingDial returns a dial that fails while isCutOff is set.
func newRefusingDial[Connection any](dial func(context.Context, string) (Connection, error), isCutOff *atomic.Bool) func(context.Context, string) (Connection, error) {
	return func(ctx context.Context, address string) (connection Connection, err error) {
		if isCutOff.Load() {
			return connection, errors.New("connection refused")
		}
		return dial(ctx, address)
	}
}

func TestLogBehindASnapshotIsCompleted(t *testing.T) {
	for _, isKilled := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			source, _, _ := createSmallBackup(t)
			fs := vfs.NewCrashableMem()
			options := newOptions(observeOperations(fs, func(op errorfs.Op) error {
				if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, logBodiesName) {
					time.Sleep(8 * time.Second)
				}
				return nil
			}))
			options.SnapshotInterval = 3 * time.Second
			running := startFollower(t, source, options)
			running.waitUntilCurrent()
			transient := putNotes(t, source, "transient/", 1)
			requireNoError(t, discardResult(source.DeletePrefix(t.Context(), "transient/")))
			time.Sleep(5 * time.Second)
			image := fs.CrashClone(vfs.CrashCloneCfg{})
			if versions, err := ListVersions(t.Context(), newOptions(image)); err != nil || len(versions) != 2 {
				t.Fatalf("the backup has the snapshots %v with error %v, expected two", versions, err)
			}
			if requireNoError(t, running.stopFollowing()); isKilled {
				fs = image
				requireNoError(t, startFollower(t, source, newOptions(fs)).stopFollowing())
			}
			requireNoError(t, verifyVersion(t, fs, transient.Version))
		})
	}
}

func TestSlowStartOfAFollowerLosesNoInstant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, files, _ := createSmallBackup(t)
		replaced := putNotes(t, source, "notes/", 1)
		requireNoError(t, discardResult(source.Put(t.Context(), "notes/0", []byte("later"))))
		const listingDuration = 3 * time.Minute
		var hasListed atomic.Bool
		running := startFollower(t, source, newOptions(observeOperations(files.fs, func(op errorfs.Op) error {
			if op.Kind == errorfs.OpList && op.Path == files.getPath(logName) && !hasListed.Swap(true) {
				time.Sleep(listingDuration)
			}
			return nil
		})))
		time.Sleep(listingDuration)
		requireNoError(t, running.stopFollowing())
		requireNoError(t, verifyVersion(t, files.fs, replaced.Version))
	})
}

func TestFollowerConnectsAgainAfterAnOutageAndAFailedClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, options := testcluster.Start(t, testcluster.Options{NodeCount: 1, Seed: 1}), newOptions(vfs.NewMem())
		// Each client stops working for good, as one with a retired key does.
		var isRetired atomic.Pointer[atomic.Bool]
		options.Connect = func(ctx context.Context, _ []string) (*quire.Client, error) {
			config := cluster.GetClientConfig()
			isRetired.Store(new(atomic.Bool))
			config.Dial = newRefusingDial(config.Dial, isRetired.Load())
			return quire.Connect(ctx, config)
		}
		cluster.Kill(0)
		running := startFollower(t, nil, options)
		time.Sleep(25 * time.Second)
		cluster.Restart(0)
		running.waitUntilCurrent()
		isRetired.Load().Store(true)
		cluster.Kill(0)
		cluster.Restart(0)
		source := cluster.Connect()
		putNotes(t, source, "later/", 1)
		running.waitUntilCurrent()
		requireNoError(t, running.stopFollowing())
		requireRestoredCopy(t, options.FS, source)
	})
}
