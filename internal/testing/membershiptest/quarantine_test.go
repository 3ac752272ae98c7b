package membershiptest

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/faultfs"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

var storageIndexes = []int{3, 4, 5}

// runQuarantineCluster starts test with journals that no longer begin at the first commit. setReadErrors fails or permits the reads of all shard stores.
func runQuarantineCluster(t *testing.T, test func(f *fixture, setReadErrors func(isFailing bool))) {
	options := newSeparatedOptions(6)
	options.Init.ConflictWindow, options.Init.ReadWindow, options.Init.JournalRetention = 10*time.Second, 10*time.Second, 10*time.Second
	devices, assignRole := make([]faultfs.Device, options.NodeCount), options.ConfigureNode
	options.ConfigureNode = func(index int, config *node.Config) {
		assignRole(index, config)
		config.FS = devices[index].Mount(config.FS)
	}
	runCluster(t, options, func(_ *testing.T, f *fixture) {
		for range 3 {
			time.Sleep(time.Minute)
			f.putObjects(2)
			for _, index := range storageIndexes {
				f.Restart(index)
			}
		}
		test(f, func(isFailing bool) {
			for _, index := range storageIndexes {
				devices[index].FailReads(func(name string, _ int64) bool { return isFailing && strings.Contains(name, "/shard/store") })
			}
		})
	})
}

func (f *fixture) restartStorageAfterPowerLoss() {
	f.CutPower(storageIndexes...)
	f.restartNodes(storageIndexes...)
	time.Sleep(returnTimeout)
}

// Every replica quarantines its store after a transient read error.
func TestQuarantinedStoreIsRestoredAfterAResumption(t *testing.T) {
	runQuarantineCluster(t, func(f *fixture, setReadErrors func(bool)) {
		f.putObjects(2)
		time.Sleep(time.Second)
		f.CutPower(f.listIndexesExcept()...)
		setReadErrors(true)
		f.restartNodes(f.listIndexesExcept(0)...)
		time.Sleep(returnTimeout)
		f.requireNoError(f.resumeCluster(1))
		time.Sleep(returnTimeout)
		// The stores must also outlast a start at which they are still unreadable.
		for range 2 {
			f.restartStorageAfterPowerLoss()
			setReadErrors(false)
		}
		f.requireObjects()
	})
}

// restartWithQuarantinedStores starts the storage nodes with unreadable stores, which are readable during runCommand and at the last start.
func (f *fixture) restartWithQuarantinedStores(setReadErrors func(bool), runCommand func()) {
	setReadErrors(true)
	f.restartNodes(storageIndexes...)
	time.Sleep(returnTimeout)
	setReadErrors(false)
	runCommand()
	time.Sleep(returnTimeout)
	for _, isFailing := range []bool{true, false} {
		setReadErrors(isFailing)
		f.restartStorageAfterPowerLoss()
	}
}

func TestQuarantinedStoreIsRestoredAfterARecovery(t *testing.T) {
	runQuarantineCluster(t, func(f *fixture, setReadErrors func(bool)) {
		time.Sleep(time.Second)
		f.CutPower(f.listIndexesExcept()...)
		f.restartNodes(1, 2)
		f.restartWithQuarantinedStores(setReadErrors, func() { f.forceRecovery(1) })
		f.requireObjects()
	})
}

// Only one remaining voter has the last commit, without a commit index that includes it. No storage node answers the survey.
func TestQuarantinedStoreWithAnUnprovenVersionIsRewound(t *testing.T) {
	for name, runCommand := range map[string]func(*fixture){
		"resume":  func(f *fixture) { f.requireNoError(f.resumeCluster(revertedIndex)) },
		"recover": func(f *fixture) { f.forceRecovery(revertedIndex) },
	} {
		t.Run(name, func(t *testing.T) {
			runQuarantineCluster(t, func(f *fixture, setReadErrors func(bool)) {
				time.Sleep(5 * time.Second)
				f.CutPower(laggingIndex)
				time.Sleep(5 * time.Second)
				f.requireNoError(f.putObject(f.Connect(3)))
				f.CutPower(revertedIndex)
				time.Sleep(5 * time.Second)
				f.CutPower(f.listIndexesExcept()...)
				f.restartNodes(revertedIndex, laggingIndex)
				time.Sleep(returnTimeout)
				runCommand(f)
				f.restartWithQuarantinedStores(setReadErrors, func() {})
				f.requireObjects()
				f.putObjects(2)
				f.restartStorageAfterPowerLoss()
				f.requireObjects()
			})
		})
	}
}

// The stores are quarantined under a recovery that the return of the former leader cancels.
func TestQuarantinedStoreIsRestoredAfterACanceledRecovery(t *testing.T) {
	runQuarantineCluster(t, func(f *fixture, setReadErrors func(bool)) {
		time.Sleep(returnTimeout)
		leader := f.FindLeader()
		reverted, lagging := (leader+1)%3, (leader+2)%3
		f.CutPower(append([]int{lagging}, storageIndexes...)...)
		image := f.CopyDisk(reverted)
		time.Sleep(6 * time.Second)
		f.CutPower(leader, reverted)
		f.ReplaceDisk(reverted, image)
		f.restartNodes(f.listIndexesExcept(leader)...)
		time.Sleep(returnTimeout)
		admin := f.Connect(reverted)
		plan, err := admin.PlanRecovery(f.t.Context())
		f.requireNoError(err)
		ctx, cancel := context.WithTimeout(f.t.Context(), 2*time.Second)
		defer cancel()
		_ = admin.ForceRecovery(ctx, plan, plan.SilentEndpoints...) // The timeout interrupts it before it forces a voter.
		f.CutPower(f.listIndexesExcept()...)
		setReadErrors(true)
		f.restartNodes(f.listIndexesExcept()...)
		time.Sleep(time.Minute)
		if names, _ := f.GetFS(storageIndexes[0]).List(testcluster.DataDirectory + "/shard"); !strings.Contains(strings.Join(names, " "), "store.damaged-") {
			f.t.Fatalf("the replica has the files %v, expected a store that is quarantined under the recovery", names)
		}
		setReadErrors(false)
		f.restartStorageAfterPowerLoss()
		f.requireObjects()
	})
}

// The voters return on disks from before the interrupted command, so the storage nodes replace their set of recoveries without discarding one.
func TestKnownIssueStoreStaysQuarantinedAfterItsRecoveryIsReplaced(t *testing.T) {
	knownissue.ExpectFailure(t, "has a wrong body, or error unavailable")
	runQuarantineCluster(t, func(f *fixture, setReadErrors func(bool)) {
		time.Sleep(returnTimeout)
		f.CutPower(f.listIndexesExcept()...)
		firstImage, secondImage := f.CopyDisk(1), f.CopyDisk(2)
		f.restartNodes(f.listIndexesExcept(0)...)
		time.Sleep(returnTimeout)
		admin := f.Connect(1)
		plan, err := admin.PlanRecovery(f.t.Context())
		f.requireNoError(err)
		ctx, cancel := context.WithTimeout(f.t.Context(), 2*time.Second)
		defer cancel()
		_ = admin.ForceRecovery(ctx, plan, plan.SilentEndpoints...) // The timeout interrupts it before it forces a voter.
		f.CutPower(f.listIndexesExcept()...)
		f.ReplaceDisk(1, firstImage)
		f.ReplaceDisk(2, secondImage)
		f.restartNodes(0, 1, 2)
		time.Sleep(returnTimeout)
		setReadErrors(true)
		f.restartNodes(storageIndexes...)
		time.Sleep(time.Minute)
		setReadErrors(false)
		f.restartStorageAfterPowerLoss()
		f.requireObjects()
	})
}
