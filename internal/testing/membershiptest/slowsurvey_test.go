package membershiptest

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// A voter answers the other voters before it has opened its shard replica, and the survey of the members only afterward.
// A recovery that was planned without it would separate it from the voters that wait for it.
func TestAutomaticReturnWaitsForAVoterThatMissedTheSurvey(t *testing.T) {
	const slowIndex, openDelay = 3, 10 * time.Second
	var isOpenDelayed atomic.Bool
	configureNode := func(index int, config *node.Config) {
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if index == slowIndex && strings.Contains(operation.Path, "/shard") && isOpenDelayed.Swap(false) {
				time.Sleep(openDelay)
			}
			return nil
		}))
	}
	runClusterWithDiskFaults(t, 0, testcluster.Options{NodeCount: 5, ConfigureNode: configureNode}, func(t *testing.T, f *fixture) {
		f.CutPower(f.listIndexesExcept()...)
		f.WipeDisk(4)
		isOpenDelayed.Store(true)
		f.restartNodes(f.listIndexesExcept()...)
		time.Sleep(openDelay - time.Second)
		if count := f.faults.GetLog(0).CountText("adopted another set of forced recoveries"); count > 0 {
			t.Errorf("node 0 has adopted %d recoveries before node %d answered, expected none", count, slowIndex)
		}
		f.requireCommit(f.Connect(0))
		f.waitUntilSettled(5)
		f.requireObjects()
	})
}
