package retentiontest

import (
	"fmt"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
)

func TestNodeWithOldWatermarksRefusesOnlyFutureTimes(t *testing.T) {
	runFixture(t, 3, func(f *fixture) {
		f.setRetention("a/", time.Hour)
		version, leader := f.putText("a/key", ""), f.cluster.FindLeader()
		follower := (leader + 1) % 3
		caller := f.cluster.Connect(follower)
		f.client = f.cluster.Connect(leader)
		// The delay separates the entries that were in flight from those that the follower has to ask for.
		f.cluster.Network.SetSendDelay(f.cluster.GetAddress(follower), 50*time.Millisecond)
		f.cluster.Partition([]int{follower}, []int{leader, (leader + 2) % 3})
		for range 40 {
			f.putText("other", "")
			time.Sleep(100 * time.Millisecond)
		}
		time.AfterFunc(100*time.Millisecond, f.cluster.Heal)
		if resolved, err := caller.ResolveTime(f.Context(), "a/", time.Now()); err != nil || resolved < version {
			f.Fatalf("the current time has version %d (error %v), expected at least %d", resolved, err, version)
		}
		f.requireError(getError(caller.ResolveTime(f.Context(), "a/", time.Now().Add(time.Minute))), quire.ErrInvalidArgument, "future")
	})
}

func TestManyOutagesExpireNothing(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		f.setRetention("t/", 10*time.Minute)
		var version quire.Version
		for index := range 20 {
			f.cluster.CutPower(0)
			time.Sleep(time.Hour)
			f.cluster.Restart(0)
			f.cluster.WaitUntilHealthy(time.Minute)
			if written := f.putText("t/a", fmt.Sprint(index)); index == 0 {
				version = written
			}
		}
		f.passReadWindow()
		f.requireTree("t/", version, tree{"t/a": "0"})
	})
}

func TestTimeThatAReversedClockStepSkippedIsRefused(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		f.setRetention("t/", 48*time.Hour)
		putAndWait := func(text string) (quire.Version, time.Time) {
			version := f.putText("t/a", text)
			time.Sleep(time.Minute)
			return version, time.Now().Add(-30 * time.Second)
		}
		_, earlyTime := putAndWait("before")
		f.cluster.CutPower(0)
		time.Sleep(time.Hour)
		outageTime := time.Now().Add(-time.Minute)
		f.cluster.Restart(0)
		f.cluster.WaitUntilHealthy(time.Minute)
		for _, offset := range []time.Duration{24 * time.Hour, 0} {
			f.clockOffset.Store(int64(offset))
			time.Sleep(time.Minute)
		}
		version, skippedTime := putAndWait("after")
		putAndWait("last")
		f.requireError(getError(f.client.ResolveTime(f.Context(), "t/", skippedTime)), quire.ErrInvalidArgument, "and back")
		for _, instant := range []time.Time{earlyTime, outageTime} {
			f.requireTree("t/", requireValue(f.client.ResolveTime(f.Context(), "t/", instant)), tree{"t/a": "before"})
		}
		for written, err := range f.client.ListVersions(f.Context(), "t/a") {
			if requireValue(written, err).Version == version {
				f.requireTree("t/", requireValue(f.client.ResolveTime(f.Context(), "t/", written.Time)), tree{"t/a": "after"})
			}
		}
	})
}
