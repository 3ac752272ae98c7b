package formattest

import (
	"archive/zip"
	"errors"
	"math/rand/v2"
	"path"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/storage/durable"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// crashRecorder copies the disks of all nodes before writes, alternately as a kill and as a power loss leave them.
type crashRecorder struct {
	t           *testing.T
	isRecording atomic.Bool
	disks       [nodeCount]*vfs.MemFS

	mutex      sync.Mutex
	writeCount int
	images     [][nodeCount]*vfs.MemFS
}

func (r *crashRecorder) recordWrite(index int, operation errorfs.Op) {
	name := strings.TrimPrefix(operation.Path, testcluster.DataDirectory+"/")
	if !r.isRecording.Load() || operation.Kind.ReadOrWrite() != errorfs.OpIsWrite || path.IsAbs(name) {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if strings.Contains(name, "/") {
		_, _, err := durable.ReadFileSince(r.disks[index].CrashClone(vfs.CrashCloneCfg{}), testcluster.DataDirectory+"/identity", 1, uint32(release.Legacy.Max))
		if !errors.Is(err, durable.ErrNewerFormat) {
			r.t.Errorf("node %d writes %s while release 0.4.0 would read its identity with error %v", index, name, err)
		}
	}
	if r.writeCount++; r.writeCount%*crashInterval == 0 || index == 0 && strings.HasPrefix(name, "identity") && len(r.images) < 10 {
		var image [nodeCount]*vfs.MemFS
		for index, disk := range r.disks {
			image[index] = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100 * (len(r.images) % 2), RNG: rand.New(rand.NewPCG(1, 2))})
		}
		r.images = append(r.images, image)
	}
}

func TestMigrationSurvivesACrash(t *testing.T) {
	archive, err := zip.OpenReader("testdata/0.4.0.zip")
	requireNoError(t, err)
	defer archive.Close()
	versionOffset, err := strconv.ParseUint(archive.Comment, 10, 64)
	requireNoError(t, err)
	recorder := &crashRecorder{t: t}
	upgradeAndCheck := func(disks [nodeCount]*vfs.MemFS, shouldRecord bool) {
		synctest.Test(t, func(t *testing.T) {
			cluster := testcluster.Start(t, testcluster.Options{NodeCount: nodeCount, ConfigureNode: func(index int, config *node.Config) {
				failOnErrorLog(t, config)
				config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					recorder.recordWrite(index, operation)
					return nil
				}))
			}})
			for index, disk := range disks {
				cluster.ReplaceDisk(index, disk)
			}
			recorder.isRecording.Store(shouldRecord)
			for index := range disks {
				cluster.Restart(index)
			}
			cluster.WaitUntilHealthy(time.Minute)
			checkObjects(t, cluster.Connect())
			// The tokens have left the cluster map once they are listed.
			_, err := cluster.Connect().ListTokens(t.Context())
			requireNoError(t, err)
			recorder.isRecording.Store(false)
			checkExtendedContents(t, cluster.Connect(), versionOffset)
			checkHistory(t, cluster.Connect(), versionOffset, versionOffset+lastExtendedVersion)
		})
	}
	for index := range recorder.disks {
		recorder.disks[index] = extractDirectory(t, archive, strconv.Itoa(index), testcluster.DataDirectory)
	}
	upgradeAndCheck(recorder.disks, true)
	t.Logf("%d crashes in %d writes", len(recorder.images), recorder.writeCount)
	for _, image := range recorder.images {
		upgradeAndCheck(image, false)
	}
}

func TestClockStepDuringAnUpgradeRepeatsTimes(t *testing.T) {
	for _, clockStep := range []time.Duration{0, -time.Hour} {
		checkClockStepDuringUpgrade(t, clockStep, 0)
	}
}

func TestKnownIssueCopyWithoutFileTimesHidesAClockStepDuringAnUpgrade(t *testing.T) {
	knownissue.ExpectFailure(t, "the repeated times are []")
	checkClockStepDuringUpgrade(t, -time.Hour, time.Hour)
}

// checkClockStepDuringUpgrade starts data directories whose file times are fileAge before the last time of their cluster.
func checkClockStepDuringUpgrade(t *testing.T, clockStep, fileAge time.Duration) {
	archive, err := zip.OpenReader("testdata/0.4.0.zip")
	requireNoError(t, err)
	defer archive.Close()
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: nodeCount, ConfigureNode: func(_ int, config *node.Config) {
			config.Clock = func() time.Time { return time.Now().Add(clockStep) }
		}})
		for index := range nodeCount {
			cluster.ReplaceDisk(index, extractDirectory(t, archive, strconv.Itoa(index), testcluster.DataDirectory))
		}
		time.Sleep(fileAge)
		stopTime := time.Now()
		for index := range nodeCount {
			cluster.Restart(index)
		}
		client := cluster.Connect()
		first, err := client.Put(t.Context(), "first", nil)
		requireNoError(t, err)
		times, _, err := client.ListRepeatedTimes(t.Context())
		requireNoError(t, err)
		if clockStep == 0 && len(times) > 0 || clockStep != 0 && (len(times) != 1 ||
			times[0].LastVersion >= first.Version || times[0].Last.Before(stopTime) || times[0].First.After(time.Now().Add(clockStep))) {
			t.Errorf("the repeated times are %+v after a clock step of %v at %v, before version %d", times, clockStep, stopTime, first.Version)
		}
	})
}
