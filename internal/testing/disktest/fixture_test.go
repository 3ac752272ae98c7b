package disktest

import (
	"fmt"
	"path"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/testing/chaos"
	"github.com/palisade-docs/quire/internal/testing/history"
	"github.com/palisade-docs/quire/internal/testing/scenario"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

const (
	noteBytes = 2000
	// collectionTimeout bounds the time from a delete or an abandoned upload to its collection.
	collectionTimeout = 4 * (scenario.ReadWindow + scenario.UploadLease)

	cyclesMetric       = "quire_collector_cycles_total"
	failedCyclesMetric = "quire_collector_failed_cycles_total"
	scannedMetric      = "quire_collector_scanned_descriptors_total"
	sweptMetric        = "quire_blob_swept_chunks_total"

	packDirectory = "blob/chunks/packs"
)

// fixture carries the steps that several tests of this package share.
type fixture struct{ *scenario.Fixture }

func runScenario(t *testing.T, options scenario.Options, run func(*testing.T, *fixture)) {
	options.IsLight = true
	scenario.Run(t, options, func(t *testing.T, f *scenario.Fixture) { run(t, &fixture{f}) })
}

// storedObject is a put and the version at which its key was last written.
type storedObject struct {
	put     chaos.Write
	version uint64
}

func (f *fixture) putObjects(client *chaos.Client, count, size int) []storedObject {
	f.T.Helper()
	objects := make([]storedObject, count)
	for index := range objects {
		put := chaos.NewPut(f.GenerateID(), f.GenerateBody(size))
		objects[index] = storedObject{put, f.CommitPut(client, scenario.FailoverTimeout, put)}
	}
	return objects
}

func (f *fixture) requireObjects(client *chaos.Client, objects []storedObject) {
	f.T.Helper()
	for _, object := range objects {
		f.RequireObject(client, scenario.FailoverTimeout, object.put, object.version)
	}
}

func (f *fixture) deleteObjects(client *chaos.Client, objects []storedObject) {
	f.T.Helper()
	for _, object := range objects {
		f.CommitPut(client, scenario.FailoverTimeout, chaos.Write{Write: history.Write{Kind: history.WriteDelete, Key: object.put.Key}})
	}
}

// probeService commits and reads a new note through client.
func (f *fixture) probeService(client *chaos.Client) {
	f.T.Helper()
	f.requireObjects(client, f.putObjects(client, 1, noteBytes))
}

// probeServiceFor repeats probeService, and requires that the load commits too.
func (f *fixture) probeServiceFor(duration time.Duration, client *chaos.Client) {
	f.T.Helper()
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); {
		commitCount := f.Load.GetCommitCount()
		f.probeService(client)
		probedCount := f.Load.GetCommitCount() - commitCount
		f.WaitUntil("the load commits", scenario.FailoverTimeout, func() bool { return f.Load.GetCommitCount() > commitCount+probedCount })
		time.Sleep(500 * time.Millisecond)
	}
}

func (f *fixture) sumOverCluster(series string) float64 {
	f.T.Helper()
	return f.SumMetric(series, f.ListNodesExcept()...)
}

// waitForCollections returns once the windows have passed, and two cycles have run after that.
func (f *fixture) waitForCollections() {
	f.T.Helper()
	time.Sleep(max(scenario.ReadWindow, scenario.UploadLease) + 2*time.Second)
	cycleCount := f.sumOverCluster(cyclesMetric)
	f.WaitUntil("two collection cycles have run", collectionTimeout, func() bool { return f.sumOverCluster(cyclesMetric) >= cycleCount+2 })
}

// measureBytes returns the size of a directory of the data directory, summed over all nodes.
func (f *fixture) measureBytes(directory string) (byteCount int64) {
	for index := range f.Cluster.GetNodeCount() {
		scenario.VisitFiles(f.Cluster.GetFS(index), path.Join(testcluster.DataDirectory, directory), func(_ string, size int64) { byteCount += size })
	}
	return byteCount
}

func (f *fixture) recordEvent(format string, arguments ...any) {
	message := fmt.Sprintf(format, arguments...)
	f.T.Log(message)
	f.Load.RecordEvent(message)
}
