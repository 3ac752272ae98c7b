package membershiptest

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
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
