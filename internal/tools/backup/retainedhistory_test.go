package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/retention"
	"github.com/palisade-docs/quire/internal/testing/scenario"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// pastState is an instant of a source cluster.
type pastState struct {
	version quire.Version
	time    time.Time
}

func startShortWindowCluster(t *testing.T, nodeCount int) *testcluster.Cluster {
	return testcluster.Start(t, testcluster.Options{NodeCount: nodeCount, Seed: 1, HasInitialGap: true, Init: quire.InitOptions{
		ConflictWindow: scenario.ConflictWindow, ReadWindow: scenario.ReadWindow, UploadLease: scenario.UploadLease,
	}})
}

func setRetention(t *testing.T, client *quire.Client, prefix string) {
	requireNoError(t, discardResult(client.SetRetention(t.Context(), prefix, time.Hour)))
}

func commitPastStates(t *testing.T, client *quire.Client, random *rand.Rand) (states []pastState) {
	for step := range 30 {
		if version := commitRandomWrites(t, client, random); step%10 == 9 {
			states = append(states, pastState{version, time.Now()})
		}
		time.Sleep(50 * time.Millisecond)
	}
	return states
}

// describeWrites omits the writes without a principal, which precede a retention.
func describeWrites(t *testing.T, writes iter.Seq2[quire.ObjectVersion, error]) (descriptions []string) {
	for written, err := range writes {
		if requireNoError(t, err); written.Principal != "" {
			descriptions = append(descriptions, fmt.Sprintf("%+v", written))
		}
	}
	return descriptions
}

func describePast(t *testing.T, client *quire.Client, prefix string, version quire.Version) (descriptions []string) {
	snapshot, err := client.SnapshotAt(t.Context(), version, quire.PinOnlyPrefix(prefix))
	requireNoError(t, err)
	defer snapshot.Close()
	for item, err := range snapshot.Scan(t.Context(), prefix) {
		requireNoError(t, err)
		object, err := snapshot.Get(t.Context(), item.Key)
		requireNoError(t, err)
		descriptions = append(descriptions, fmt.Sprintf("%s %x", describeObject(object), sha256.Sum256(object.Body)))
	}
	return descriptions
}

// describeHistory reads both tenants at each of states, by version and by time.
func describeHistory(t *testing.T, client *quire.Client, states []pastState) (descriptions []string) {
	for _, prefix := range []string{"a/", "b/"} {
		for index := range 8 {
			descriptions = append(descriptions, describeWrites(t, client.ListVersions(t.Context(), fmt.Sprint(prefix, index)))...)
		}
		for _, state := range states {
			changes, err := client.ListChanges(t.Context(), prefix, state.version)
			resolved, timeErr := client.ResolveTime(t.Context(), prefix, state.time)
			if errors.Is(err, quire.ErrSnapshotTooOld) && errors.Is(timeErr, quire.ErrSnapshotTooOld) {
				descriptions = append(descriptions, fmt.Sprint(prefix, " is unreadable at ", state.version))
				continue
			}
			requireNoError(t, errors.Join(err, timeErr))
			descriptions = slices.Concat(descriptions, describeWrites(t, changes.Changes), describePast(t, client, prefix, state.version), describePast(t, client, prefix, resolved))
		}
	}
	return descriptions
}

func requireSameHistory(t *testing.T, destination, source *quire.Client, states []pastState) {
	t.Helper()
	requireSameObjects(t, destination, source)
	actual, expected := append(describeHistory(t, destination, states), "end"), append(describeHistory(t, source, states), "end")
	for index := range expected {
		if actual[index] != expected[index] {
			t.Fatalf("line %d of the history is\n%s, expected\n%s", index, actual[index], expected[index])
		}
	}
}

// interruptHistoryImport cancels a restore once it has staged the small bodies, and opens a large one.
func interruptHistoryImport(t *testing.T, client *quire.Client, options Options) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	options.FS = observeOperations(options.FS, func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen {
			if listing, err := client.List(ctx, stagingPrefix, quire.WithLimit(1)); err == nil && len(listing.Entries) > 0 {
				cancel()
			}
		}
		return nil
	})
	requireError(t, discardResult(Restore(ctx, client, options)), ErrUnfinished)
}

func TestHistorySurvivesTwoGenerationsOfBackups(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		source, random := startShortWindowCluster(t, 1).Connect(), rand.New(rand.NewPCG(1, 2))
		states := commitPastStates(t, source, random)[:2]
		setRetention(t, source, "a/")
		states = append(states, commitPastStates(t, source, random)...)
		for _, addedPrefix := range []string{"b/", ""} {
			options := newKeyedOptions(t, vfs.NewMem())
			running := startFollower(t, source, options)
			running.waitUntilCurrent()
			setRetention(t, source, addedPrefix)
			states = append(states, commitPastStates(t, source, random)...)
			requireNoError(t, running.stopFollowing())
			requireNoError(t, discardResult(Prune(t.Context(), options)))
			requireNoError(t, discardResult(Verify(t.Context(), options)))
			destination := startShortWindowCluster(t, 1).Connect()
			requireNoError(t, discardResult(Restore(t.Context(), destination, options)))
			requireSameHistory(t, destination, source, states)
			lostVersion := commitRandomWrites(t, source, random)
			requireError(t, discardResult(destination.SnapshotAt(t.Context(), lostVersion)), quire.ErrSnapshotTooOld)
			source = destination
		}
		var methods []string
		for action, err := range source.ListAdminActions(t.Context(), quire.ActionFilter{}) {
			requireNoError(t, err)
			methods = append(methods, action.Method)
		}
		if expected := strings.Fields("SetRetention" + strings.Repeat(" SetRetention ImportHistory SetRestoreFence ImportOutcomes", 2)); !slices.Equal(methods, expected) {
			t.Errorf("the audit log has %q, expected %q", methods, expected)
		}
	})
}

func TestResumedImportSurvivesRestartsCopiesAndCollection(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		source, cluster, options := startShortWindowCluster(t, 1).Connect(), startShortWindowCluster(t, 3), newOptions(vfs.NewMem())
		setRetention(t, source, "")
		states, destination := commitPastStates(t, source, rand.New(rand.NewPCG(3, 4))), cluster.Connect()
		requireNoError(t, discardResult(Create(t.Context(), source, options)))
		interruptHistoryImport(t, destination, options)
		for index := range 3 {
			// Each delay includes a sweep, which must not take imported rows for expired ones.
			if time.Sleep(150 * time.Second); index == 1 {
				requireNoError(t, discardResult(Restore(t.Context(), destination, options)))
				cluster.CutPower(0, 1, 2)
				for index := range 3 {
					cluster.Restart(index)
				}
			}
			cluster.WaitForStatus(time.Minute, func(status *quire.ClusterStatus) bool {
				return status.Healthy || len(status.Problems) == 1 && strings.Contains(status.Problems[0], "restore")
			})
			cluster.Kill(index)
			cluster.WipeDisk(index)
			cluster.Restart(index)
		}
		cluster.WaitUntilHealthy(time.Minute)
		requireSameHistory(t, destination, source, states)
		for _, client := range []*quire.Client{source, destination} {
			requireNoError(t, discardResult(client.RevertPrefix(t.Context(), "a/", states[0].version)))
		}
		requireTree(t, destination, "a/", describeTree(t, source, "a/"))
	})
}

func TestImportReplacesTheHistoryOfItsClusterUnlessItIsAbandoned(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster, options, random := startShortWindowCluster(t, 1), newOptions(vfs.NewMem()), rand.New(rand.NewPCG(5, 6))
		client := cluster.Connect()
		setRetention(t, client, "")
		states := commitPastStates(t, client, random)
		expected := describeHistory(t, client, states)
		requireNoError(t, discardResult(Create(t.Context(), client, options)))
		commitPastStates(t, client, random)
		for _, prefix := range []string{"a/", "b/"} {
			requireNoError(t, (&restorer{client: client}).deleteKeys(t.Context(), prefix, nil))
		}
		service, _ := connectWithTokenOptions(t, cluster, quire.TokenOptions{})
		requireError(t, service.ImportHistory(t.Context(), nil), quire.ErrPermissionDenied)
		requireError(t, client.ImportHistory(t.Context(), nil), quire.ErrPreconditionFailed)
		administrator, _ := connectWithTokenOptions(t, cluster, quire.TokenOptions{Rights: []quire.Right{quire.RightRead, quire.RightWrite, quire.RightAdmin}})
		options.CanErase = true
		requireNoError(t, discardResult(Restore(t.Context(), administrator, options)))
		if actual := describeHistory(t, client, states); !slices.Equal(actual, expected) {
			t.Fatalf("the history has %d lines, and differs from the %d in the backup", len(actual), len(expected))
		}

		// A cluster without a history needs no admin right for the import.
		emptyCluster := startShortWindowCluster(t, 1)
		service, _ = connectWithTokenOptions(t, emptyCluster, quire.TokenOptions{})
		options.CanErase = false
		requireNoError(t, discardResult(Restore(t.Context(), service, options)))
		if actual := describeHistory(t, emptyCluster.Connect(), states); !slices.Equal(actual, expected) {
			t.Fatalf("the history that a token without admin imported has %d lines, and differs from the %d in the backup", len(actual), len(expected))
		}

		abandoned := startShortWindowCluster(t, 1).Connect()
		interruptHistoryImport(t, abandoned, options)
		requireNoError(t, discardResult(AbandonRestore(t.Context(), abandoned, "")))
		setRetention(t, abandoned, "")
		requireError(t, discardResult(abandoned.ResolveTime(t.Context(), "a/", states[0].time)), quire.ErrSnapshotTooOld)
		for item, err := range abandoned.Scan(t.Context(), keyspace.HiddenPrefix, quire.Recursive()) {
			if err != nil || item.Key == keyspace.HistoryImportKey || strings.HasPrefix(item.Key, stagingPrefix) {
				t.Errorf("the abandoned import left key %q (error %v)", item.Key, err)
			}
		}
	})
}

func TestPurgeReachesLaterBackups(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		source, fs := startShortWindowCluster(t, 1).Connect(), vfs.NewMem()
		options, versions := newUpdateOptions(fs), map[string]quire.Version{}
		options.KeepCount = 1
		setRetention(t, source, "a/")
		bodies := map[string][]byte{"a/kept": generateBody(1, 3000), "a/in-log": generateBody(2, 3000), "a/in-snapshot": generateBody(3, maxPackedBodyBytes+1)}
		replaceBody := func(key string) {
			result, err := source.Put(t.Context(), key, bodies[key])
			requireNoError(t, errors.Join(err, discardResult(source.Put(t.Context(), key, nil))))
			versions[key] = result.Version
		}
		requireRestored := func(expectedKeys ...string) {
			t.Helper()
			destination := startShortWindowCluster(t, 1).Connect()
			requireNoError(t, discardResult(Restore(t.Context(), destination, options)))
			for key, version := range versions {
				results, err := destination.ReadAt(t.Context(), version, quire.Reads{Gets: []string{key}})
				if !slices.Contains(expectedKeys, key) {
					requireError(t, err, quire.ErrSnapshotTooOld)
				} else if err != nil || !bytes.Equal(results.Gets[0].Body, bodies[key]) {
					t.Fatalf("key %q lacks its replaced body (error %v)", key, err)
				}
			}
		}
		replaceBody("a/kept")
		replaceBody("a/in-log")
		running := startFollower(t, source, options)
		running.waitUntilCurrent()
		requireRestored("a/kept", "a/in-log")
		requireNoError(t, errors.Join(discardResult(source.Purge(t.Context(), "a/in-log", quire.AllowPartialName())), running.stopFollowing()))
		requireRestored("a/kept")

		// This purge follows the export of the row, and precedes the read of its body.
		replaceBody("a/in-snapshot")
		time.Sleep(2 * scenario.ReadWindow)
		purgingOptions := options
		purgeOnce := sync.OnceValue(func() error {
			return discardResult(source.Purge(t.Context(), "a/in-snapshot", quire.AllowPartialName()))
		})
		purgingOptions.FS = observeOperations(fs, func(op errorfs.Op) (err error) {
			if strings.Contains(op.Path, formatFileName(bodiesName, sha256.Sum256(bodies["a/in-snapshot"]))) {
				err = purgeOnce()
				time.Sleep(time.Second)
			}
			return err
		})
		requireNoError(t, discardResult(Create(t.Context(), source, purgingOptions)))
		requireRestored("a/kept")
		for key, body := range bodies {
			isSaved := slices.ContainsFunc(listDataFiles(t, fs), func(path string) bool { return bytes.Contains(readFile(t, fs, path), body) })
			if isSaved != (key == "a/kept") {
				t.Errorf("the presence of the replaced body of key %q is %t", key, isSaved)
			}
		}
		if summary, err := Create(t.Context(), source, options); err != nil || summary.TransferredByteCount != 0 {
			t.Errorf("an update without a change transferred %d bytes (error %v)", summary.TransferredByteCount, err)
		}
		m, err := newTestStore(fs).readManifest(nil)
		requireNoError(t, err)
		writeFile(t, fs, newTestStore(fs).getFilePath(packsName, m.history.packs[0]), nil)
		requireError(t, discardResult(Verify(t.Context(), options)), ErrDamaged)
		requireNoError(t, discardResult(Create(t.Context(), source, options)))
		requireNoError(t, discardResult(Verify(t.Context(), options)))
	})
}

func TestRestoredVersionsAreErasedOrReadableAtTheirLastVersion(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		source, destination, options := startShortWindowCluster(t, 1).Connect(), startShortWindowCluster(t, 1).Connect(), newOptions(vfs.NewMem())
		erased, err := source.Put(t.Context(), "a/0", []byte("older than the history"))
		requireNoError(t, err)
		requireNoError(t, discardResult(source.Put(t.Context(), keyspace.VersioningRulePrefix+"a/", nil, quire.WithMetadata(retention.FormatRuleMetadata(3_600_000)))))
		running := startFollower(t, source, options)
		running.waitUntilCurrent()
		requireNoError(t, discardResult(source.Transact(t.Context(), func(tx *quire.Tx) error {
			tx.Put("a/0", []byte("kept"))
			tx.EraseVersion("a/0", erased.Version)
			return nil
		})))
		requireNoError(t, running.stopFollowing())
		requireNoError(t, discardResult(Restore(t.Context(), destination, options)))
		var bodies []string
		for written, err := range destination.ScanVersions(t.Context(), quire.VersionScan{Prefix: "a/"}) {
			if requireNoError(t, err); written.IsErased {
				continue
			}
			results, err := destination.ReadAt(t.Context(), written.LastVersion, quire.Reads{Gets: []string{written.Key}})
			requireNoError(t, err)
			bodies = append(bodies, string(results.Gets[0].Body))
		}
		if expected := []string{"kept"}; !slices.Equal(bodies, expected) {
			t.Fatalf("the versions have the bodies %q, expected %q", bodies, expected)
		}
	})
}

func TestEachListedVersionIsReadableAfterARestore(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ctx := t.Context()
		source, cluster, options := startShortWindowCluster(t, 1).Connect(), startShortWindowCluster(t, 1), newOptions(vfs.NewMem())
		oldest, err := source.Put(ctx, "a/0", []byte("before the retention"))
		requireNoError(t, err)
		setRetention(t, source, "a/")
		for _, body := range []string{"first", "second"} {
			requireNoError(t, discardResult(source.Put(ctx, "a/0", []byte(body))))
		}
		requireNoError(t, discardResult(Create(ctx, source, options)))
		requireNoError(t, discardResult(Restore(ctx, cluster.Connect(), options)))
		destination := cluster.Connect() // The client of a restore ignores fences.
		restored, err := destination.Stat(ctx, "a/0")
		requireNoError(t, err)
		requireBodies := func(expected ...string) {
			var bodies []string
			for written, err := range destination.ListVersions(ctx, "a/0") {
				requireNoError(t, err)
				snapshot, err := destination.SnapshotAt(ctx, written.Version, quire.PinOnlyPrefix("a/0"))
				requireNoError(t, err)
				requireNoError(t, discardResult(snapshot.Get(ctx, "a/0")))
				reader, err := snapshot.OpenRange(ctx, "a/0", 0, -1)
				requireNoError(t, err)
				var body strings.Builder
				requireNoError(t, errors.Join(discardResult(reader.WriteTo(&body)), reader.Close(), snapshot.Close()))
				bodies = append(bodies, body.String())
			}
			if !slices.Equal(bodies, expected) {
				t.Fatalf("the versions have the bodies %q, expected %q", bodies, expected)
			}
			for _, err := range destination.ScanVersions(ctx, quire.VersionScan{Key: "a/0", Snapshot: restored.Version}) {
				requireNoError(t, err)
			}
			requireError(t, discardResult(destination.ReadAt(ctx, restored.Version, quire.Reads{Gets: []string{"a/0", "a/absent"}})), quire.ErrSnapshotTooOld)
			requireError(t, discardResult(destination.Revert(ctx, "a/absent", restored.Version)), quire.ErrSnapshotTooOld)
			requireError(t, discardResult(destination.RevertPrefix(ctx, "a/", restored.Version)), quire.ErrSnapshotTooOld)
		}
		requireBodies("second", "first", "before the retention")
		requireNoError(t, discardResult(destination.Put(ctx, "a/0", []byte("third"))))
		time.Sleep(3 * scenario.ReadWindow)
		requireNoError(t, discardResult(destination.Revert(ctx, "a/0", restored.Version)))
		requireNoError(t, discardResult(destination.Revert(ctx, "a/0", oldest.Version)))
		requireBodies("before the retention", "second", "third", "second", "first", "before the retention")
		requireError(t, discardResult(destination.RevertPrefix(ctx, "a/", oldest.Version)), quire.ErrSnapshotTooOld)
		requireNoError(t, discardResult(destination.Purge(ctx, "a/")))
		requireError(t, discardResult(destination.ReadAt(ctx, oldest.Version, quire.Reads{Gets: []string{"a/0"}})), quire.ErrSnapshotTooOld)
	})
}

func TestVersionsThatARestoreReplacedStayReadableAndAreBackedUp(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		ctx := t.Context()
		cluster, destination, options := startShortWindowCluster(t, 1), startShortWindowCluster(t, 1).Connect(), newOptions(vfs.NewMem())
		source, restoring := cluster.Connect(), cluster.Connect()
		restoring.IgnoreRestoreFences()
		setRetention(t, source, "a/")
		requireNoError(t, discardResult(source.Put(ctx, "a/replaced", []byte("backed up"))))
		bodies, versions := map[string]string{"a/replaced": "newer", "a/deleted": strings.Repeat("large", 1<<20)}, map[string]quire.Version{}
		for key, body := range bodies {
			result, err := source.Put(ctx, key, []byte(body))
			requireNoError(t, err)
			versions[key] = result.Version
		}
		time.Sleep(time.Second)
		instant := time.Now()
		time.Sleep(time.Second)
		// A commit of another tenant lies between the start of the fence and the first write of the restore.
		requireNoError(t, discardResult(restoring.BeginRestoreFence(ctx, "a/", "backup")))
		requireNoError(t, discardResult(source.Put(ctx, "b/0", nil)))
		requireNoError(t, discardResult(restoring.Put(ctx, "a/replaced", []byte("backed up"))))
		requireNoError(t, discardResult(restoring.Delete(ctx, "a/deleted")))
		requireNoError(t, discardResult(restoring.EndRestoreFence(ctx, "a/", "backup")))

		requireNoError(t, discardResult(Create(ctx, source, options)))
		requireNoError(t, discardResult(Restore(ctx, destination, options)))
		for key, body := range bodies {
			if results, err := destination.ReadAt(ctx, versions[key], quire.Reads{Gets: []string{key}}); err != nil || string(results.Gets[0].Body) != body {
				t.Errorf("the backup lacks the replaced body of key %q: %v", key, err)
			}
		}
		version, err := source.ResolveTime(ctx, "a/", instant)
		requireNoError(t, err)
		if result, err := source.RevertPrefix(ctx, "a/", version); err != nil || result.WrittenCount != 2 {
			t.Errorf("RevertPrefix returned %+v with error %v, expected 2 written objects", result, err)
		}
	})
}
