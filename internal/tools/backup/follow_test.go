package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	"github.com/palisade-docs/quire/internal/tools/backup/storage"
)

// runningFollower is a call of Follow.
type runningFollower struct {
	t       *testing.T
	metrics *prometheus.Registry
	// stopFollowing returns the error of Follow.
	stopFollowing func() error
}

func startFollower(t *testing.T, client *quire.Client, options Options) runningFollower {
	ctx, cancel := context.WithCancel(t.Context())
	metrics, result := prometheus.NewRegistry(), make(chan error, 1)
	options.Metrics, options.OnSnapshot, options.Warn = metrics, func(Summary) {}, func(message string) { t.Log(message) }
	go func() { result <- discardResult(Follow(ctx, client, options)) }()
	stopFollowing := sync.OnceValue(func() error {
		cancel()
		return <-result
	})
	t.Cleanup(func() { _ = stopFollowing() })
	return runningFollower{t, metrics, stopFollowing}
}

// getMetric returns the value of a gauge, or 0 before Follow has registered it.
func (f runningFollower) getMetric(name string) float64 {
	families, err := f.metrics.Gather()
	requireNoError(f.t, err)
	for _, family := range families {
		if family.GetName() == name {
			return family.Metric[0].GetGauge().GetValue()
		}
	}
	return 0
}

func (f runningFollower) getLag() time.Duration {
	return time.Duration(f.getMetric("quire_backup_lag_seconds") * float64(time.Second))
}

// waitUntilCurrent waits until the metric states that every earlier commit is saved.
func (f runningFollower) waitUntilCurrent() {
	f.t.Helper()
	for startTime := time.Now(); f.getLag() >= time.Since(startTime)-time.Millisecond; time.Sleep(100 * time.Millisecond) {
		if time.Since(startTime) > time.Minute {
			f.t.Fatalf("the lag is %v", f.getLag())
		}
	}
}

func newKeyedOptions(t *testing.T, fs vfs.FS) Options {
	options := newOptions(fs)
	content, err := storage.GenerateKeyFile()
	requireNoError(t, err)
	options.Key, err = storage.ParseKeyFile(content)
	requireNoError(t, err)
	return options
}

// describeTree returns the objects under prefix by relative key, with the SHA-256 of the bodies that reader returns.
func describeTree(t *testing.T, reader quire.Reader, prefix string) map[string]string {
	tree := map[string]string{}
	for _, object := range readAllObjects(t, reader) {
		if name, isUnder := strings.CutPrefix(object.Key, prefix); isUnder {
			tree[name] = fmt.Sprintf("%.8x %q %v", sha256.Sum256(object.Body), object.Metadata, object.WriteTime)
		}
	}
	return tree
}

func requireTree(t *testing.T, reader quire.Reader, prefix string, expected map[string]string) {
	t.Helper()
	if actual := describeTree(t, reader, prefix); !maps.Equal(actual, expected) {
		t.Fatalf("prefix %q has %.2000s, expected %.2000s", prefix, fmt.Sprint(actual), fmt.Sprint(expected))
	}
}

// commitRandomWrites puts, deletes, moves and copies keys of the tenants "a/" and "b/".
func commitRandomWrites(t *testing.T, client *quire.Client, random *rand.Rand) quire.Version {
	drawKey := func() string { return fmt.Sprintf("%c/%d", 'a'+random.IntN(2), random.IntN(8)) }
	for {
		result, err := client.Transact(t.Context(), func(tx *quire.Tx) error {
			for range 1 + random.IntN(3) {
				switch from, to, kind := drawKey(), drawKey(), random.IntN(8); {
				case kind < 3 || from == to:
					size := []int{0, 10, 10, 3000, 3000, maxPackedBodyBytes + 1}[random.IntN(6)]
					tx.Put(to, generateBody(random.IntN(1000), size), quire.WithMetadata(map[string]string{"from": from}))
				case kind == 3:
					tx.Delete(to)
				case kind == 4:
					tx.Copy(from, to, quire.Overwrite())
				default:
					tx.Move(from, to, quire.Overwrite())
				}
			}
			return nil
		})
		if !errors.Is(err, quire.ErrNotFound) {
			requireNoError(t, err)
			return result.Version
		}
	}
}

func TestFollowedBackupRestoresEachInstantDespiteFailures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, options, random := startEmptyCluster(t, 1), newKeyedOptions(t, vfs.NewMem()), rand.New(rand.NewPCG(1, 2))
		requireNoError(t, discardResult(source.Put(t.Context(), "a/constant", []byte("body"))))
		var isFailing atomic.Bool
		followOptions := options
		followOptions.SnapshotInterval, followOptions.FS = 12*time.Second, observeOperations(options.FS, func(op errorfs.Op) error {
			if op.Kind == errorfs.OpRename && isFailing.Swap(false) {
				return errorfs.ErrInjected
			}
			return nil
		})
		running := startFollower(t, source, followOptions)
		running.waitUntilCurrent()
		type state struct {
			version quire.Version
			time    time.Time
			tree    map[string]string
		}
		var states []state
		for step := range 300 {
			if version := commitRandomWrites(t, source, random); step%23 == 0 {
				states = append(states, state{version, time.Now(), describeTree(t, source, "a/")})
			}
			if time.Sleep(100 * time.Millisecond); step%70 == 30 {
				isFailing.Store(true)
			}
		}
		requireNoError(t, running.stopFollowing())
		requireNoError(t, discardResult(Prune(t.Context(), options)))
		requireNoError(t, discardResult(Verify(t.Context(), options)))

		destination := startEmptyCluster(t, 1)
		requireNoError(t, discardResult(Restore(t.Context(), destination, options)))
		requireSameObjects(t, destination, source)
		for index, expected := range states {
			partial := options
			if partial.Prefix, partial.Into, partial.CanOverwrite, partial.Time = "a/", "restored/", true, expected.time; index%2 == 1 {
				partial.Version = expected.version
			}
			if summary, err := Restore(t.Context(), destination, partial); summary.BackupVersion != expected.version {
				t.Fatalf("state %d was restored as %+v with error %v, expected version %d", index, summary, err, expected.version)
			}
			requireTree(t, destination, "restored/", expected.tree)
		}
		requireTree(t, destination, "b/", describeTree(t, source, "b/"))
	})
}

func TestFollowedBackupResumesAfterAPowerLossAtAnyStep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, fs, random := startEmptyCluster(t, 1), vfs.NewCrashableMem(), rand.New(rand.NewPCG(3, 4))
		var mutex sync.Mutex
		var images []*vfs.MemFS
		options := newOptions(observeOperations(fs, func(op errorfs.Op) error {
			mutex.Lock()
			defer mutex.Unlock()
			if op.Kind == errorfs.OpRename || op.Kind == errorfs.OpRemove {
				images = append(images, fs.CrashClone(vfs.CrashCloneCfg{}))
			}
			return nil
		}))
		options.SnapshotInterval, options.KeepCount = 2*time.Second, 1
		running := startFollower(t, source, options)
		for range 15 {
			commitRandomWrites(t, source, random)
			time.Sleep(200 * time.Millisecond)
		}
		requireNoError(t, running.stopFollowing())
		expected, err := Verify(t.Context(), newOptions(fs))
		requireNoError(t, err)
		for index, image := range images {
			if _, err := Verify(t.Context(), newOptions(image)); !errors.Is(err, ErrIncomplete) && !errors.Is(err, ErrNotBackup) {
				requireNoError(t, err)
			}
			requireNoError(t, startFollower(t, source, newOptions(image)).stopFollowing())
			if summary, err := Verify(t.Context(), newOptions(image)); summary.Version != expected.Version || summary.ByteCount != expected.ByteCount {
				t.Fatalf("image %d has %+v with error %v, expected %+v", index, summary, err, expected)
			}
		}
		requireRestoredCopy(t, images[len(images)/2], source)
	})
}

func TestLagGrowsDuringAnOutageAndASnapshotClosesTheGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, files, firstVersion := createSmallBackup(t)
		var isDown atomic.Bool
		running := startFollower(t, source, newOptions(observeOperations(files.fs, func(errorfs.Op) error {
			if isDown.Load() {
				return errorfs.ErrInjected
			}
			return nil
		})))
		running.waitUntilCurrent()
		isDown.Store(true)
		expired, err := source.Put(t.Context(), "common", []byte("expires"))
		requireNoError(t, errors.Join(err, discardResult(source.Put(t.Context(), "common", []byte("latest")))))
		const outage = 5 * time.Minute
		if time.Sleep(outage); running.getLag() < outage {
			t.Fatalf("the lag is %v, expected at least %v", running.getLag(), outage)
		}
		isDown.Store(false)
		running.waitUntilCurrent()
		requireRestoredCopy(t, files.fs, source)
		requireVersions(t, files.fs, firstVersion, expired.Version+1)
		options := newOptions(files.fs)
		options.Version = expired.Version
		requireError(t, discardResult(Verify(t.Context(), options)), ErrVersionNotRetained)
	})
}

func TestLogContinuesWhileSnapshotsFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, files, version := createSmallBackup(t)
		options := newOptions(observeOperations(files.fs, func(op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, checkpointName) {
				return errorfs.ErrInjected
			}
			return nil
		}))
		options.SnapshotInterval = time.Second
		running := startFollower(t, source, options)
		time.Sleep(10 * options.SnapshotInterval)
		requireNoError(t, discardResult(source.Put(t.Context(), "later", generateBody(1, largeBodyBytes))))
		requireNoError(t, running.stopFollowing())
		if running.getMetric("quire_backup_failed_snapshots") == 0 {
			t.Error("the metrics show no failed snapshot")
		}
		requireVersions(t, files.fs, version)
		requireRestoredCopy(t, files.fs, source)
	})
}

func TestFollowerSurvivesARestoreInPlaceAndNodeFailures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, options := testcluster.Start(t, testcluster.Options{NodeCount: 3, Seed: 1}), newOptions(vfs.NewMem())
		options.KeepCount = 1
		source, running, random := cluster.Connect(), startFollower(t, cluster.Connect(), options), rand.New(rand.NewPCG(5, 6))
		running.waitUntilCurrent()
		for index := range cluster.GetNodeCount() {
			cluster.Kill(index)
			for range 10 {
				options.Version = commitRandomWrites(t, source, random)
			}
			cluster.Restart(index)
			cluster.WaitUntilHealthy(time.Minute)
		}
		expected := describeTree(t, source, "")
		requireNoError(t, discardResult(source.DeletePrefix(t.Context(), "", quire.AllowWholeStore())))
		running.waitUntilCurrent()
		requireNoError(t, discardResult(Restore(t.Context(), cluster.Connect(), options)))
		requireTree(t, source, "", expected)
		commitRandomWrites(t, source, random)
		requireNoError(t, running.stopFollowing())
		requireRestoredCopy(t, options.FS, source)
		requireNoError(t, discardResult(Verify(t.Context(), options)))
	})
}

func TestWatchNamesOnlyMoveSourcesUnderItsPrefix(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, _, version := createSmallBackup(t)
		requireNoError(t, discardResult(client.Move(t.Context(), "common", "tenant/moved")))
		for prefix, expected := range map[string]string{"": "common", "tenant/": ""} {
			for event, err := range client.Watch(t.Context(), prefix, quire.AfterVersion(version)) {
				if requireNoError(t, err); event.Changes[len(event.Changes)-1].MovedFrom != expected {
					t.Errorf("the watch of %q has %+v, expected the source %q", prefix, event.Changes, expected)
				}
				break
			}
		}
	})
}

func TestLogHasHiddenRecordsAndNoMovedBodyAndShowsDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, files, _ := createSmallBackup(t)
		running, recordKey := startFollower(t, source, newOptions(files.fs)), keyspace.HiddenPrefix+"bucket/record"
		requireNoError(t, discardResult(source.Move(t.Context(), "common", "moved")))
		requireNoError(t, discardResult(source.Put(t.Context(), recordKey, nil)))
		running.waitUntilCurrent()
		if names, err := files.List(logBodiesName); err != nil || len(names) > 0 {
			t.Fatalf("the log has the bodies %q with error %v, expected none", names, err)
		}
		requireNoError(t, discardResult(source.Put(t.Context(), "new", []byte("new body"))))
		requireNoError(t, running.stopFollowing())

		segments, err := files.listSegments()
		parts, listErr := files.List(logBodiesName)
		requireNoError(t, errors.Join(err, listErr))
		for _, path := range []string{files.getPath(segments[0].formatName()), files.getPath(logBodiesName + "/" + parts[0])} {
			content := readFile(t, files.fs, path)
			writeFile(t, files.fs, path, content[1:])
			requireError(t, discardResult(Verify(t.Context(), newOptions(files.fs))), ErrDamaged)
			requireNoError(t, files.fs.Remove(path))
			requireError(t, discardResult(Verify(t.Context(), newOptions(files.fs))), ErrDamaged)
			writeFile(t, files.fs, path, content)
		}
		destination := startEmptyCluster(t, 1)
		requireNoError(t, discardResult(Restore(t.Context(), destination, newOptions(files.fs))))
		requireSameObjects(t, destination, source)
		requireNoError(t, discardResult(destination.Stat(t.Context(), recordKey)))
		_, err = destination.Transact(t.Context(), func(tx *quire.Tx) error {
			tx.Put("resent", nil)
			return nil
		}, quire.WithIdempotencyKey("after the snapshot"))
		requireNoError(t, err)
	})
}

func TestKeepDurationRetainsEachInstantOfItsPeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, files, _ := createSmallBackup(t)
		options := newOptions(files.fs)
		options.SnapshotInterval, options.KeepDuration = 5*time.Second, 12*time.Second
		running, versionsByTime := startFollower(t, source, options), map[time.Time]quire.Version{}
		for seed := range 20 {
			result, err := source.Put(t.Context(), "large", generateBody(seed, maxPackedBodyBytes+1))
			requireNoError(t, err)
			versionsByTime[time.Now()] = result.Version
			time.Sleep(2 * time.Second)
		}
		requireNoError(t, running.stopFollowing())
		retainedCount := 0
		for instant, version := range versionsByTime {
			options.Time = instant
			summary, err := Verify(t.Context(), options)
			if summary.Version == version {
				retainedCount++
			} else if time.Since(instant) <= options.KeepDuration || !errors.Is(err, ErrVersionNotRetained) {
				t.Errorf("the state of %v ago is %+v with error %v, expected version %d", time.Since(instant), summary, err, version)
			}
		}
		bodies, err := files.listBodyFiles()
		if err != nil || retainedCount > 12 || len(bodies) > retainedCount+2 {
			t.Errorf("the backup retains %d versions and %d bodies with error %v, expected the old ones to be removed", retainedCount, len(bodies), err)
		}
		// Each retained snapshot has one page of versions, and the oldest precedes the period.
		maxPageCount := int(options.KeepDuration/options.SnapshotInterval) + 2
		// A snapshot that the stop has interrupted keeps its checkpoint and its page until the next prune.
		isInterrupted, err := files.Exists(checkpointName)
		requireNoError(t, err)
		if isInterrupted {
			requireMaxPageCount(t, files, maxPageCount+1)
			requireNoError(t, discardResult(Prune(t.Context(), options)))
		}
		requireMaxPageCount(t, files, maxPageCount)
	})
}

func requireMaxPageCount(t *testing.T, files testStore, maxPageCount int) {
	t.Helper()
	bodies, err := files.listBodyFiles()
	names, listErr := files.List(bodiesName)
	requireNoError(t, errors.Join(err, listErr))
	if pageCount := len(names) - len(bodies); pageCount > maxPageCount {
		t.Errorf("the backup retains %d pages, expected at most %d", pageCount, maxPageCount)
	}
}

func FuzzDecodeSegment(f *testing.F) {
	name, object := segment{after: 1, through: 2}, &quire.ObjectInfo{Key: "b", Size: 3, Metadata: map[string]string{"name": "value"}}
	commit := quire.WatchEvent{Version: 2, Principal: "root", Changes: []quire.Change{{Key: "a"}, {Key: "b", Object: object, MovedFrom: "a"}}}
	f.Add((&segmentContent{parts: []digest{{1}}, commits: []quire.WatchEvent{commit}}).encodeSegment(name))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		_, _ = decodeManifestFile(encoded, manifestFormat)
		content, err := decodeSegment(name, encoded)
		if err != nil {
			return
		}
		decoded, err := decodeSegment(name, content.encodeSegment(name))
		if err != nil || !bytes.Equal(decoded.encodeSegment(name), content.encodeSegment(name)) {
			t.Fatalf("decoded %+v with error %v, expected %+v", decoded, err, content)
		}
	})
}

func TestPurgeOfUnsavedBodiesLeavesNoGapInTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, files, firstVersion := createSmallBackup(t)
		running := startFollower(t, source, newOptions(files.fs))
		// The later pins take over the ticket of the first.
		for range 3 {
			requireNoError(t, discardResult(source.Put(t.Context(), "clock", nil)))
			time.Sleep(repinInterval)
		}
		// The writer pauses after this segment.
		requireNoError(t, discardResult(source.Put(t.Context(), "clock", nil)))
		time.Sleep(segmentInterval / 10)
		for _, body := range []string{"purged", "current"} {
			requireNoError(t, discardResult(source.Put(t.Context(), "tenant/a", []byte(body))))
		}
		requireNoError(t, discardResult(source.Purge(t.Context(), "tenant/")))
		running.waitUntilCurrent()
		requireRestoredCopy(t, files.fs, source)
		requireVersions(t, files.fs, firstVersion)
	})
}
