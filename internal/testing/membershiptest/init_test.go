package membershiptest

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// runAfterInterruptedInit restarts the nodes at emptyIndexes without an identity, and the others with only the initial map.
func runAfterInterruptedInit(t *testing.T, emptyIndexes []int, test func(*testing.T, *fixture)) {
	runCluster(t, testcluster.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
		for index := range 3 {
			f.WipeDisk(index)
		}
		clear(f.bodies)
		f.restartNodes(0, 1, 2)
		// The reply then precedes the first election.
		f.Network.SetDelay(10*time.Millisecond, 0)
		f.requireNoError(f.initCluster())
		f.CutPower(0, 1, 2)
		for _, index := range emptyIndexes {
			f.WipeDisk(index)
		}
		f.restartNodes(0, 1, 2)
		test(t, f)
	})
}

func (f *fixture) initCluster(indexes ...int) error {
	_, err := quire.InitCluster(f.t.Context(), f.GetClientConfig(indexes...), quire.InitOptions{})
	return err
}

func (f *fixture) requireInitRefusal(indexes ...int) {
	f.t.Helper()
	if err := f.initCluster(indexes...); !errors.Is(err, quire.ErrAlreadyExists) {
		f.t.Fatalf("InitCluster returned %v, expected already_exists", err)
	}
}

func TestRepeatedInitCompletesAnInterruptedOne(t *testing.T) {
	t.Parallel()
	for _, emptyIndexes := range [][]int{{1, 2}, {0, 1}, {2}} {
		t.Run(fmt.Sprint(emptyIndexes), func(t *testing.T) {
			runAfterInterruptedInit(t, emptyIndexes, func(_ *testing.T, f *fixture) {
				// The omitted node might have commits.
				f.requireInitRefusal(0, 2)
				f.requireNoError(f.initCluster())
				f.waitUntilSettled(3)
				f.requireCommit(f.Connect())
			})
		})
	}
}

func TestRepeatedInitCompletesAnInterruptedOneThatCountsFromOne(t *testing.T) {
	runCluster(t, testcluster.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
		initCluster := func() error {
			_, err := quire.InitCluster(t.Context(), f.GetClientConfig(), quire.InitOptions{CountFromOne: true})
			return err
		}
		restartWithEmptyDisks := func(indexes ...int) {
			f.CutPower(0, 1, 2)
			for _, index := range indexes {
				f.WipeDisk(index)
			}
			f.restartNodes(0, 1, 2)
			time.Sleep(time.Second)
		}
		restartWithEmptyDisks(0, 1, 2)
		// The reply then precedes the first election.
		f.Network.SetDelay(10*time.Millisecond, 0)
		f.requireNoError(initCluster())
		restartWithEmptyDisks(1, 2)
		f.requireNoError(initCluster())
		f.waitUntilSettled(3)
		f.requireCommit(f.Connect())
		time.Sleep(time.Second)
		restartWithEmptyDisks(1, 2)
		if err := initCluster(); !errors.Is(err, quire.ErrAlreadyExists) {
			t.Errorf("InitCluster beside a node with a commit returned %v, expected already_exists", err)
		}
	})
}

func TestRepeatedInitWaitsUntilANodeHasOpenedItsStorage(t *testing.T) {
	var isOpenDelayed atomic.Bool
	options := testcluster.Options{NodeCount: 3, ConfigureNode: func(index int, config *node.Config) {
		var isShardOpened atomic.Bool
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if index == 0 && isOpenDelayed.Load() && strings.Contains(operation.Path, "/shard/") && !isShardOpened.Swap(true) {
				time.Sleep(2 * time.Second)
			}
			return nil
		}))
	}}
	runCluster(t, options, func(t *testing.T, f *fixture) {
		f.Network.SetDelay(10*time.Millisecond, 0)
		for _, emptyIndexes := range [][]int{{0, 1, 2}, {1, 2}} {
			f.CutPower(0, 1, 2)
			for _, index := range emptyIndexes {
				f.WipeDisk(index)
			}
			isOpenDelayed.Store(len(emptyIndexes) == 2)
			var starts sync.WaitGroup
			f.restartNodes(1, 2)
			starts.Go(func() { f.Restart(0) })
			time.Sleep(time.Second)
			_, err := quire.InitCluster(t.Context(), f.GetClientConfig(), quire.InitOptions{CountFromOne: true})
			starts.Wait()
			f.requireNoError(err)
		}
		f.waitUntilSettled(3)
		f.requireCommit(f.Connect())
	})
}

func TestRepeatedInitDiscardsNoClusterThatHadALeader(t *testing.T) {
	for name, wipedIndex := range map[string]int{"first node survives": 2, "last node survives": 0} {
		t.Run(name, func(t *testing.T) {
			runAfterInterruptedInit(t, nil, func(_ *testing.T, f *fixture) {
				f.requireInitRefusal()
				f.requireCommit(f.Connect())
				f.CutPower(0, 1, 2)
				f.WipeDisk(1)
				f.WipeDisk(wipedIndex)
				f.restartNodes(0, 1, 2)
				f.requireInitRefusal()
			})
		})
	}
}
