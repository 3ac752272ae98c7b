package membershiptest

import (
	"errors"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// The voters of leaveCommitOnOneVoter.
const (
	holderIndex = iota
	revertedIndex
	laggingIndex
)

// leaveCommitOnOneVoter commits an object that only the voter holderIndex has afterward, stops that voter, and restarts the others.
func (f *fixture) leaveCommitOnOneVoter() {
	time.Sleep(2 * time.Second)
	f.CutPower(laggingIndex)
	image := f.CopyDisk(revertedIndex)
	f.putObjects(1)
	time.Sleep(2 * time.Second)
	f.CutPower(holderIndex)
	f.ReplaceDisk(revertedIndex, image)
	f.Restart(revertedIndex)
	f.Restart(laggingIndex)
}

func TestEmptyDiskAndOldImageElectNoLeader(t *testing.T) {
	runCluster(t, testcluster.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
		f.leaveCommitOnOneVoter()
		f.WipeDisk(holderIndex)
		f.Restart(holderIndex)
		time.Sleep(20 * time.Second)
		if _, err := f.Connect(laggingIndex).Stat(t.Context(), "absent"); !errors.Is(err, quire.ErrUnavailable) {
			t.Errorf("a read returned %v, expected unavailable", err)
		}
	})
}

func TestSoleVoterNeedsSeedBeforeGrowth(t *testing.T) {
	isSeedless := true
	configureNode := func(index int, config *node.Config) {
		if index == 0 && isSeedless {
			config.Seeds = nil
		}
	}
	runCluster(t, testcluster.Options{NodeCount: 1, ConfigureNode: configureNode}, func(t *testing.T, f *fixture) {
		image := f.CopyDisk(0)
		f.AddNode()
		f.AddNode()
		time.Sleep(20 * time.Second)
		if status := f.getStatus(); len(status.Nodes) != 2 {
			t.Fatalf("the cluster has %d members, expected that the third is refused", len(status.Nodes))
		}
		isSeedless = false
		f.Restart(0)
		f.waitUntilSettled(3)

		f.CutPower(0, 1, 2)
		f.ReplaceDisk(0, image)
		f.Restart(0)
		time.Sleep(20 * time.Second)
		if err := f.putObject(f.Connect(0)); err == nil {
			t.Fatal("the old image acknowledged a put by itself")
		}
		f.Restart(1)
		f.Restart(2)
		f.waitUntilSettled(3)
		f.requireObjects()
	})
}
