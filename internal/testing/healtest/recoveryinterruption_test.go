package healtest

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
)

// startRecovery requests a forced recovery through the node at index, and returns the channel of its result.
func (f *unrecordedFixture) startRecovery(ctx context.Context, index int) <-chan error {
	f.t.Helper()
	admin := f.Connect(index)
	plan, err := admin.PlanRecovery(ctx)
	if err != nil || plan.Obstacle != "" {
		f.t.Fatalf("node %d returned the recovery plan %+v and the error %v, expected no obstacle", index, plan, err)
	}
	result := make(chan error, 1)
	go func() { result <- admin.ForceRecovery(ctx, plan, plan.SilentEndpoints...) }()
	return result
}

// isolateNodes partitions the nodes at indexes from all others.
func (f *unrecordedFixture) isolateNodes(indexes ...int) {
	var others []int
	for index := range f.GetNodeCount() {
		if !slices.Contains(indexes, index) {
			others = append(others, index)
		}
	}
	f.Partition(indexes, others)
}

func (f *unrecordedFixture) requireNoFailure() {
	f.t.Helper()
	for index, failure := range f.failures.Range {
		f.t.Errorf("node %d stopped: %v", index, failure)
	}
	if f.t.Failed() {
		f.t.FailNow()
	}
}

// Only the coordinator stores the recovery. The missing voter then returns, and the cluster commits again.
func TestInterruptedRecoveryStopsNoNode(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startUnrecorded(t, 5, 1)
		voters, others := f.splitByRole()
		coordinator := others[0]
		f.isolateNodes(voters[0])
		f.CutPower(voters[1])
		f.Restart(voters[1])
		time.Sleep(failoverTimeout)
		result := f.startRecovery(t.Context(), coordinator)
		// The coordinator waits 1 s for the isolated voter before it stores the recovery.
		time.Sleep(500 * time.Millisecond)
		f.isolateNodes(coordinator)
		time.Sleep(time.Second)
		f.Kill(coordinator)
		if err := <-result; err == nil {
			t.Fatal("the recovery succeeded, although its coordinator was killed")
		}
		f.Heal()
		time.Sleep(failoverTimeout)
		version := f.putValues(f.Connect(voters...), "later")
		f.Restart(coordinator)
		time.Sleep(4 * failoverTimeout)
		f.requireNoFailure()
		if !f.requireValuesOrRefusal(coordinator, version, "later") {
			t.Errorf("node %d did not rejoin", coordinator)
		}
	})
}

// The only reachable voter with a commit crashes between the fence and the forced admission of the other.
func TestRecoveryDropsNothingThatItsPlanRetains(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startUnrecorded(t, 5, 1)
		voters, others := f.splitByRole()
		upToDate, reverted, lagging := voters[0], voters[1], voters[2]
		f.isolateNodes(lagging)
		time.Sleep(failoverTimeout)
		oldDisk := f.CopyDisk(reverted)
		version := f.putValues(f.Connect(upToDate), "retained")
		time.Sleep(2 * time.Second)
		f.ReplaceDisk(reverted, oldDisk)
		f.Restart(reverted)
		time.Sleep(failoverTimeout)
		result := f.startRecovery(t.Context(), others[0])
		time.Sleep(3 * time.Second)
		f.Kill(upToDate)
		if err := <-result; err == nil {
			t.Fatal("the recovery succeeded, although one of its voters was killed")
		}
		f.Heal()
		time.Sleep(2 * failoverTimeout)
		if result, err := f.Connect(lagging).Put(t.Context(), "next", nil); err == nil && result.Version <= version {
			t.Fatalf("a commit has version %d, although the recovery retained version %d", result.Version, version)
		}
		f.Restart(upToDate)
		f.WaitUntilHealthy(repairTimeout)
		f.requireNoFailure()
		for index := range f.GetNodeCount() {
			if !f.requireValuesOrRefusal(index, version, "retained") {
				t.Errorf("node %d does not answer at version %d", index, version)
			}
		}
	})
}

// The second recovery runs on disk images that precede the first, so it retains the same log and knows nothing of it.
func TestSecondRecoveryFromOlderDiskImagesFencesTheFirst(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startUnrecorded(t, 3, 1)
		const divergent, reverted, missing = 0, 1, 2
		f.putValues(f.Connect(), "old")
		time.Sleep(2 * time.Second)
		f.CutPower(divergent, reverted, missing)
		oldDisk := f.CopyDisk(reverted)
		f.Restart(divergent)
		f.Restart(reverted)
		f.forceRecovery(divergent, reverted)
		lostVersion := f.putValues(f.Connect(divergent), "lost")
		time.Sleep(2 * time.Second)

		f.ReplaceDisk(reverted, oldDisk)
		f.isolateNodes(divergent)
		f.Restart(reverted)
		f.Restart(missing)
		f.forceRecovery(reverted, missing)
		f.WaitForStatus(failoverTimeout, func(*quire.ClusterStatus) bool { return true })
		newVersion := f.putValues(f.Connect(reverted), "new")
		f.Heal()
		for range 40 {
			for index := range f.GetNodeCount() {
				f.requireVersionRefusal(index, lostVersion)
				f.requireValuesOrRefusal(index, newVersion, "new")
			}
			time.Sleep(100 * time.Millisecond)
		}
		f.requireNoFailure()
		if !f.requireValuesOrRefusal(divergent, newVersion, "new") {
			t.Errorf("node %d did not rejoin", divergent)
		}
	})
}
