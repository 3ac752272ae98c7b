package disktest

import (
	"errors"
	"fmt"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/ordering/consensus/logstore"
	"github.com/palisade-docs/quire/internal/testing/chaos"
	"github.com/palisade-docs/quire/internal/testing/faultfs"
	"github.com/palisade-docs/quire/internal/testing/history"
	"github.com/palisade-docs/quire/internal/testing/scenario"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// failReads fails the reads under prefix on every device, during trigger and the following 3 s. The identity
// stays readable, since no node starts without it.
func failReads(devices []faultfs.Device, prefix string, trigger func()) {
	for index := range devices {
		devices[index].FailReads(func(name string, _ int64) bool {
			return strings.HasPrefix(name, path.Join(testcluster.DataDirectory, prefix)) && !strings.HasPrefix(path.Base(name), "identity")
		})
		defer devices[index].FailReads(nil)
	}
	trigger()
	time.Sleep(3 * time.Second)
}

// Reads fail on every node at once while the nodes start, and no stored byte changes.
func TestTransientReadErrorsAtStartLoseNothing(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{1, 3} {
		for _, prefix := range []string{"voter/log/log", "voter/log/metadata", "voter/state", "shard", ""} {
			t.Run(fmt.Sprintf("nodes=%d,prefix=%s", nodeCount, prefix), func(t *testing.T) {
				// A node may refuse to start.
				options := scenario.Options{NodeCount: nodeCount, Seed: 24, OnNodeFailure: func(int, error) {}}
				devices := addDevices(&options)
				runScenario(t, options, func(_ *testing.T, f *fixture) {
					client, nodes := f.ConnectClient(), f.ListNodesExcept()
					objects := f.putObjects(client, 4, noteBytes)
					// By then the log has been compacted.
					time.Sleep(3 * scenario.ConflictWindow)
					f.Cluster.CutPower(false, nodes...)
					failReads(devices, prefix, func() { f.RestartNodes(nodes...) })
					if needsRestart := nodeCount == 1 || !strings.HasPrefix(prefix, "voter"); needsRestart {
						f.Cluster.CutPower(false, nodes...)
						f.RestartNodes(nodes...)
					}
					f.Cluster.WaitUntilHealthy(chaos.RecoveryTimeout)
					f.requireObjects(client, objects)
				})
			})
		}
	}
}

// A resend makes every voter read its outcome runs.
func TestTransientReadErrorOnEveryVoterKeepsTheOutcomes(t *testing.T) {
	options := scenario.Options{NodeCount: 3, Seed: 25}
	devices := addDevices(&options)
	runScenario(t, options, func(t *testing.T, f *fixture) {
		client, id := f.ConnectClient(), f.GenerateID()
		sendCommit := func() *history.Operation { return client.Begin(id, 0).Commit(t.Context(), chaos.NewPut(id, nil)) }
		commit := f.WaitForSuccess(scenario.FailoverTimeout, sendCommit)
		time.Sleep(4 * scenario.ConflictWindow)
		failReads(devices, "voter/state", func() {
			f.WaitUntil("two voters report damage", time.Minute, func() bool {
				sendCommit()
				damagedCount := 0
				for index := range devices {
					damagedCount += min(f.Cluster.GetLog(index).CountText(damageText), 1)
				}
				return damagedCount >= 2
			})
		})
		if resend := f.WaitForSuccess(chaos.RecoveryTimeout, sendCommit); *resend.Outcome != *commit.Outcome {
			t.Fatalf("the resend has outcome %v, expected %v", resend.Outcome, commit.Outcome)
		}
	})
}

func TestSoleNodeRefusesADamagedLastRaftRecord(t *testing.T) {
	var failures chan error
	runScenario(t, scenario.Options{NodeCount: 1, Seed: 26, OnNodeFailure: func(_ int, err error) { failures <- err }}, func(t *testing.T, f *fixture) {
		failures = make(chan error, 1)
		f.putObjects(f.ConnectClient(), 1, noteBytes)
		f.Cluster.CutPower(false, 0)
		backup := f.Cluster.CopyDisk(0)
		f.damageFiles(0, "voter/log/log", func(fs vfs.FS, name string, content []byte) error {
			file, err := fs.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
			if err != nil {
				return err
			}
			_, err = file.WriteAt([]byte{content[len(content)-1] ^ 1}, int64(len(content)-1))
			return errors.Join(err, file.Sync(), file.Close())
		})
		f.RestartNodes(0)
		f.WaitUntil("the node stops", scenario.FailoverTimeout, func() bool { return len(failures) > 0 })
		if err := <-failures; !errors.Is(err, logstore.ErrUnrepairable) {
			t.Errorf("the node stopped with %v, expected ErrUnrepairable", err)
		}
		f.Cluster.ReplaceDisk(0, backup)
		f.RestartNodes(0)
	})
}

// Only the voter's directory returns to an older state.
func TestSoleNodeRefusesALogBehindItsReplica(t *testing.T) {
	runScenario(t, scenario.Options{NodeCount: 1, Seed: 27}, func(t *testing.T, f *fixture) {
		client, directory := f.ConnectClient(), path.Join(testcluster.DataDirectory, "voter")
		f.putObjects(client, 1, noteBytes)
		oldImage := f.Cluster.CopyDisk(0)
		f.putObjects(client, 1, noteBytes)
		f.Cluster.Stop(0)
		backup, fs := f.Cluster.CopyDisk(0), f.Cluster.GetFS(0)
		if err := fs.RemoveAll(directory); err != nil {
			t.Fatal(err)
		}
		if _, err := vfs.Clone(oldImage, fs, directory, directory, vfs.CloneSync); err != nil {
			t.Fatal(err)
		}
		f.RestartNodes(0)
		time.Sleep(scenario.FailoverTimeout)
		if read := client.Read(t.Context(), history.Query{Key: "key"}); read.Error != history.ErrorUnavailable {
			t.Errorf("a read has snapshot %d and error %q, expected unavailable", read.Snapshot, read.Error)
		}
		f.Cluster.ReplaceDisk(0, backup)
		f.RestartNodes(0)
	})
}
