package membershiptest

import (
	"strings"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/faultfs"
)

// Every replica quarantines its store after a transient read error, and the journal no longer begins at the first commit.
func TestQuarantinedStoreIsRestoredAfterAResumption(t *testing.T) {
	options := newSeparatedOptions(6)
	options.Init.ConflictWindow, options.Init.ReadWindow, options.Init.JournalRetention = 10*time.Second, 10*time.Second, 10*time.Second
	devices, assignRole := make([]faultfs.Device, options.NodeCount), options.ConfigureNode
	options.ConfigureNode = func(index int, config *node.Config) {
		assignRole(index, config)
		config.FS = devices[index].Mount(config.FS)
	}
	runCluster(t, options, func(_ *testing.T, f *fixture) {
		storageIndexes := []int{3, 4, 5}
		for range 3 {
			time.Sleep(time.Minute)
			f.putObjects(2)
			for _, index := range storageIndexes {
				f.Restart(index)
			}
		}
		f.putObjects(2)
		time.Sleep(time.Second)
		f.CutPower(f.listIndexesExcept()...)
		for _, index := range storageIndexes {
			devices[index].FailReads(func(name string, _ int64) bool { return strings.Contains(name, "/shard/store") })
		}
		f.restartNodes(f.listIndexesExcept(0)...)
		time.Sleep(returnTimeout)
		f.requireNoError(f.resumeCluster(1))
		time.Sleep(returnTimeout)
		// The stores must also outlast a start at which they are still unreadable.
		for range 2 {
			f.CutPower(storageIndexes...)
			f.restartNodes(storageIndexes...)
			time.Sleep(returnTimeout)
			for _, index := range storageIndexes {
				devices[index].FailReads(nil)
			}
		}
		f.requireObjects()
	})
}
