package healtest

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// startWithWallClocks starts a cluster whose wall clocks can step. A forward step is all that a suspend leaves behind.
func startWithWallClocks(t *testing.T, nodeCount int) (f *unrecordedFixture, stepWallClock func(index int, step time.Duration)) {
	offsets := make([]atomic.Int64, nodeCount)
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: nodeCount, HasInitialGap: true, ConfigureNode: func(index int, config *node.Config) {
		config.Clock = func() time.Time { return time.Now().Add(time.Duration(offsets[index].Load())) }
	}})
	return &unrecordedFixture{Cluster: cluster, t: t}, func(index int, step time.Duration) { offsets[index].Add(int64(step)) }
}

// A forced recovery during the suspend may have given the version to another commit.
func TestSuspendEndsTheConfirmationOfVersions(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, stepWallClock := startWithWallClocks(t, 3)
		index := (f.FindLeader() + 1) % 3
		version := f.putValues(f.Connect(index), "value")
		time.Sleep(time.Second)
		f.Partition([]int{index}, []int{(index + 1) % 3, (index + 2) % 3})
		if !f.requireValuesOrRefusal(index, version, "value") {
			t.Fatalf("node %d refused version %d within its lease", index, version)
		}
		if stepWallClock(index, time.Minute); f.requireValuesOrRefusal(index, version, "value") {
			t.Errorf("node %d served version %d after a suspend that outlasted its lease", index, version)
		}
	})
}

func TestWallClockStepsCauseNoError(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{1, 3} {
		synctest.Test(t, func(t *testing.T) {
			f, stepWallClock := startWithWallClocks(t, nodeCount)
			stopClients := startPlainClients(t, f.Connect(), 2, 50*time.Millisecond, func(client, _ int) string { return spreadKeys[client] })
			for _, step := range []time.Duration{3 * time.Hour, -6 * time.Hour} {
				for index := range nodeCount {
					stepWallClock(index, step)
					time.Sleep(3 * time.Second)
				}
				for index := range nodeCount {
					stepWallClock(index, step)
				}
				time.Sleep(3 * time.Second)
			}
			t.Logf("the slowest request took %v", stopClients())
		})
	}
}

// A holder that was reverted to a machine snapshot lacks chunks, and must not count as a complete source.
func TestSuspendedHolderComparesItsGroupsAgain(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, stepWallClock := startWithWallClocks(t, 3)
		leader := f.FindLeader()
		suspended, unreachable := (leader+1)%3, (leader+2)%3
		f.Partition([]int{suspended}, []int{unreachable})
		stepWallClock(suspended, time.Minute)
		time.Sleep(2 * failoverTimeout)
		if status, err := f.Connect(leader).GetClusterStatus(t.Context()); err != nil || !strings.Contains(fmt.Sprint(status.Problems), "blob groups") {
			t.Errorf("got status %+v and error %v, expected blob groups that await a comparison", status, err)
		}
		f.Heal()
		f.WaitUntilHealthy(repairTimeout)
	})
}
