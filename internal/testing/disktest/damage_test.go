package disktest

import (
	"errors"
	"io"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/ordering/consensus/logstore"
	"github.com/palisade-docs/quire/internal/testing/chaos"
	"github.com/palisade-docs/quire/internal/testing/history"
	"github.com/palisade-docs/quire/internal/testing/scenario"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// damageText is in every report of damage.
const damageText = "damaged"

// damageFunction changes one file, which has the given content.
type damageFunction func(fs vfs.FS, name string, content []byte) error

// flipBits flips one bit in each KiB of the file in place, so that it hits live data too.
func flipBits(fs vfs.FS, name string, content []byte) error {
	file, err := fs.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	for offset := min(len(content)/2, 100); offset < len(content) && err == nil; offset += 1024 {
		_, err = file.WriteAt([]byte{content[offset] ^ 4}, int64(offset))
	}
	return errors.Join(err, file.Sync(), file.Close())
}

func cutTail(fs vfs.FS, name string, content []byte) error {
	file, err := fs.Create(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(content[:len(content)/2])
	return errors.Join(err, file.Sync(), file.Close())
}

// damageFiles damages the files of a node that match pattern, or lie in a directory that does.
func (f *fixture) damageFiles(index int, pattern string, damage damageFunction) {
	f.T.Helper()
	fs, damagedCount := f.Cluster.GetFS(index), 0
	scenario.VisitFiles(fs, testcluster.DataDirectory, func(name string, size int64) {
		relative := strings.TrimPrefix(name, testcluster.DataDirectory+"/")
		if isMatch, _ := path.Match(pattern, relative); size == 0 || !isMatch && !strings.HasPrefix(relative, pattern+"/") {
			return
		}
		file, err := fs.Open(name)
		if err != nil {
			return // A running node has removed it.
		}
		content, err := io.ReadAll(file)
		if err := errors.Join(err, file.Close(), damage(fs, name, content)); err != nil {
			f.T.Fatal(err)
		}
		damagedCount++
	})
	if damagedCount == 0 {
		f.T.Fatalf("node %d has no file that matches %s", index, pattern)
	}
	f.recordEvent("damage %d files of node %d that match %s", damagedCount, index, pattern)
}

// filePatterns has a pattern for each kind of file.
var filePatterns = map[string]string{
	"identity":             "identity",
	"identity_copy":        "identity.copy",
	"raft_log":             "voter/log/log",
	"raft_metadata":        "voter/log/metadata",
	"raft_metadata_copies": "voter/log/metadata*",
	"certifier_checkpoint": "voter/state/checkpoint",
	"outcomes":             "voter/state/*.outcomes",
	"bundle_log":           "blob/batches",
	"chunk_packs":          packDirectory,
	"chunk_index_tables":   "blob/chunks/index/*.sst",
	"chunk_index_manifest": "blob/chunks/index/MANIFEST*",
	"change_journal":       "shard/journal",
	"shard_store":          "shard/store",
}

// damageNodesInTurn stops, damages and restarts each node twice, and requires a report and a repair each time.
func (f *fixture) damageNodesInTurn(pattern string, getDamage func(round, victim int) damageFunction) {
	t := f.T
	client, id := f.ConnectClient(), f.GenerateID()
	put := chaos.NewPut(id, f.GenerateBody(noteBytes))
	commit := client.Begin(id, 0).Commit(t.Context(), put)
	if !commit.IsCommitted() {
		t.Fatalf("the commit has outcome %v and error %q", commit.Outcome, commit.Message)
	}
	// By then the outcome is in a run, and the log has been compacted.
	time.Sleep(3 * scenario.ConflictWindow)
	for round := range 2 * f.Cluster.GetNodeCount() {
		victim := round % f.Cluster.GetNodeCount()
		f.Cluster.Stop(victim)
		log := f.Cluster.GetLog(victim)
		reportCount := log.CountText(damageText)
		f.damageFiles(victim, pattern, getDamage(round, victim))
		f.RestartNodes(victim)
		if err := f.Load.ReadAllObjects(t.Context(), f.Config.Endpoints[victim]); err != nil {
			t.Fatal(err)
		}
		// A voter reads its outcome runs to certify a resend.
		resend := f.WaitForSuccess(scenario.FailoverTimeout, func() *history.Operation { return client.Begin(id, 0).Commit(t.Context(), put) })
		if *resend.Outcome != *commit.Outcome {
			t.Fatalf("the resend has outcome %v, expected %v", resend.Outcome, commit.Outcome)
		}
		f.WaitUntil("the node reports the damage", 10*time.Second, func() bool { return log.CountText(damageText) > reportCount })
		time.Sleep(time.Second)
		f.Cluster.WaitUntilHealthy(chaos.RecoveryTimeout)
	}
	f.requireObjects(client, []storedObject{{put, commit.Outcome.Version}})
}

// Each kind of file is damaged on every node in turn, so data survives only if each is repaired
// before the next.
func TestDamagedFiles(t *testing.T) {
	t.Parallel()
	for name, pattern := range filePatterns {
		t.Run(name, func(t *testing.T) {
			runScenario(t, scenario.Options{NodeCount: 3, Seed: 13}, func(_ *testing.T, f *fixture) {
				f.damageNodesInTurn(pattern, func(round, _ int) damageFunction { return []damageFunction{flipBits, cutTail}[round%2] })
			})
		})
	}
}

// A leader that finds damaged outcomes while it runs rebuilds them from a peer, and stays up.
func TestOutcomesDamagedWhileRunning(t *testing.T) {
	runScenario(t, scenario.Options{NodeCount: 3, Seed: 14}, func(t *testing.T, f *fixture) {
		client, id := f.ConnectClient(), f.GenerateID()
		commit := client.Begin(id, 0).Commit(t.Context(), chaos.NewPut(id, nil))
		time.Sleep(4 * scenario.ConflictWindow)
		for range f.Cluster.GetNodeCount() {
			leader := f.Cluster.FindLeader()
			log := f.Cluster.GetLog(leader)
			reportCount := log.CountText(damageText)
			f.damageFiles(leader, "voter/state/*.outcomes", flipBits)
			lookup := f.WaitForSuccess(scenario.FailoverTimeout, func() *history.Operation { return client.LookupOutcome(t.Context(), id) })
			if *lookup.Outcome != *commit.Outcome || log.CountText(damageText) == reportCount {
				t.Fatalf("the lookup has outcome %v, expected %v and a report of the damage", lookup.Outcome, commit.Outcome)
			}
			f.probeServiceFor(3*time.Second, client)
		}
	})
}

// The only node has no peer to repair its certifier from. It refuses to start, rather than start empty.
func TestSoleNodeRefusesDamagedCertifier(t *testing.T) {
	var failures chan error
	runScenario(t, scenario.Options{NodeCount: 1, Seed: 15, OnNodeFailure: func(_ int, err error) { failures <- err }}, func(t *testing.T, f *fixture) {
		failures = make(chan error, 1)
		time.Sleep(4 * scenario.ConflictWindow)
		f.Cluster.Stop(0)
		backup := f.Cluster.CopyDisk(0)
		f.damageFiles(0, "voter/state/checkpoint", flipBits)
		for range 2 {
			f.RestartNodes(0)
			select {
			case err := <-failures:
				if !errors.Is(err, logstore.ErrUnrepairable) {
					t.Errorf("the node stopped with %v, expected ErrUnrepairable", err)
				}
			case <-time.After(scenario.FailoverTimeout):
				t.Fatal("the node has started")
			}
		}
		f.Cluster.ReplaceDisk(0, backup)
		f.RestartNodes(0)
	})
}

// Voters that have all lost their state wait for an operator, rather than start an empty history.
func TestDamagedMajorityRefuses(t *testing.T) {
	runScenario(t, scenario.Options{NodeCount: 3, Seed: 16}, func(t *testing.T, f *fixture) {
		client, nodes := f.ConnectClient(), f.ListNodesExcept()
		time.Sleep(4 * scenario.ConflictWindow)
		_ = f.Cluster.Kill(nodes...)
		var backups []*vfs.MemFS
		for _, index := range nodes {
			backups = append(backups, f.Cluster.CopyDisk(index))
			f.damageFiles(index, "voter/state/checkpoint", flipBits)
		}
		f.RestartNodes(nodes...)
		time.Sleep(10 * time.Second)
		if read := client.Read(t.Context(), history.Query{Key: "key"}); read.Error != history.ErrorUnavailable {
			t.Errorf("a read has snapshot %d and error %q, expected unavailable", read.Snapshot, read.Error)
		}
		for _, index := range nodes {
			f.Cluster.ReplaceDisk(index, backups[index])
		}
		f.RestartNodes(nodes...)
	})
}
