package faulttest

import (
	"bytes"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/chaos"
	"github.com/palisade-docs/quire/internal/history"
	"github.com/palisade-docs/quire/internal/testcluster"
)

const (
	// The windows are short, so that snapshots expire and history is reclaimed during a test.
	conflictWindow   = 4 * time.Second
	readWindow       = 8 * time.Second
	journalRetention = 10 * time.Second
	outcomeRetention = 3 * time.Minute
	pinDelay         = 2 * time.Second

	workerCount = 8
	thinkTime   = 40 * time.Millisecond
	// warmUpDuration lets the load fill the key space before the first fault.
	warmUpDuration = 2 * time.Second
	// failoverTimeout bounds the time until a majority commits again.
	failoverTimeout = 5 * time.Second
	// maxShortNodeCount keeps -short usable with the race detector, which slows a bubble over tenfold.
	maxShortNodeCount = 3
)

// recording is a load and its history.
type recording struct {
	t       *testing.T
	load    *chaos.Load
	output  bytes.Buffer
	config  quire.Config
	random  *rand.ChaCha8
	idCount int
}

func startRecording(t *testing.T, options chaos.Options) *recording {
	r := &recording{t: t, config: options.Config, random: rand.NewChaCha8([32]byte{})}
	options.IsExclusive = true
	var err error
	if r.load, err = chaos.StartLoad(t.Context(), &r.output, options); err != nil {
		t.Fatalf("start the load: %v", err)
	}
	t.Cleanup(func() {
		r.load.Close()
		if t.Failed() {
			r.saveHistory()
		}
	})
	return r
}

func (r *recording) saveHistory() {
	file, err := os.CreateTemp("", "quire-history-*.jsonl")
	if err != nil {
		r.t.Errorf("save the history: %v", err)
		return
	}
	defer file.Close()
	_, err = file.Write(r.output.Bytes())
	r.t.Logf("the history is in %s (write error: %v)", file.Name(), err)
}

// checkHistory finishes the load, with every node up, and checks its history.
func (r *recording) checkHistory() *history.Report {
	if err := r.load.Finish(r.t.Context(), r.config.Endpoints...); err != nil {
		r.t.Errorf("finish the load: %v", err)
	}
	report, err := history.Check(bytes.NewReader(r.output.Bytes()))
	if err != nil {
		r.t.Fatalf("check the history: %v", err)
	}
	if r.t.Log(report); report.ViolationCount > 0 {
		r.t.Errorf("the history has %d violations", report.ViolationCount)
	}
	return report
}

// connectClient returns a recording client of the given nodes, or of all.
func (r *recording) connectClient(indexes ...int) *chaos.Client {
	r.t.Helper()
	var addresses []string
	for _, index := range indexes {
		addresses = append(addresses, r.config.Endpoints[index])
	}
	client, err := r.load.Connect(r.t.Context(), "scenario", addresses...)
	if err != nil {
		r.t.Fatalf("connect to nodes %v: %v", indexes, err)
	}
	return client
}

func (r *recording) generateBody(size int) []byte {
	body := make([]byte, size)
	_, _ = r.random.Read(body)
	return body
}

// generateID returns a new transaction id. It is also a key that no worker writes, and successive
// ones fall into different shards.
func (r *recording) generateID() string {
	r.idCount++
	return fmt.Sprintf("%c-scenario-%d", 'a'+r.idCount*7%26, r.idCount)
}

// waitForSuccess returns the first operation of attempt that has no error.
func (r *recording) waitForSuccess(timeout time.Duration, attempt func() *history.Operation) *history.Operation {
	r.t.Helper()
	for deadline := time.Now().Add(timeout); ; time.Sleep(10 * time.Millisecond) {
		operation := attempt()
		if operation.Error == "" && !time.Now().After(deadline) {
			return operation
		}
		if time.Now().After(deadline) {
			r.t.Fatalf("no successful %s within %v; the last has error %q (%s)", operation.Kind, timeout, operation.Error, operation.Message)
		}
	}
}

// commitPut commits put through client within timeout, and returns its version.
func (r *recording) commitPut(client *chaos.Client, timeout time.Duration, put chaos.Write) uint64 {
	r.t.Helper()
	commit := r.waitForSuccess(timeout, func() *history.Operation { return client.Begin("", 0).Commit(r.t.Context(), put) })
	if !commit.IsCommitted() {
		r.t.Fatalf("the put of %q is %v, expected a commit", put.Key, commit.Outcome)
	}
	return commit.Outcome.Version
}

// requireObject reads the key of put through client, and requires its body and the given version.
func (r *recording) requireObject(client *chaos.Client, timeout time.Duration, put chaos.Write, version uint64) {
	r.t.Helper()
	read := r.waitForSuccess(timeout, func() *history.Operation {
		return client.Read(r.t.Context(), history.Query{Key: put.Key, WithBody: true})
	}).Reads[0]
	expected := history.Object{Key: put.Key, Version: version, Content: put.Content}
	if !slices.Equal(read.Objects, []history.Object{expected}) || read.BodyHash != put.Hash {
		r.t.Fatalf("read %v with body hash %q, expected %v", read.Objects, read.BodyHash, expected)
	}
}

// fixture is a simulated cluster under recorded load.
type fixture struct {
	*recording
	cluster *simulatedCluster
}

// runScenario runs scenario in a bubble, in parallel with other tests. scenario must heal its faults.
func runScenario(t *testing.T, nodeCount int, seed uint64, scenario func(*testing.T, *fixture)) {
	if testing.Short() && nodeCount > maxShortNodeCount {
		t.Skipf("-short skips clusters of more than %d nodes", maxShortNodeCount)
	}
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startSimulatedCluster(t, testcluster.Options{NodeCount: nodeCount, Seed: seed, LogLevel: slog.LevelInfo, Init: quire.InitOptions{
			ConflictWindow: conflictWindow, ReadWindow: readWindow, JournalRetention: journalRetention, OutcomeRetention: outcomeRetention,
		}})
		config := cluster.GetClientConfig()
		config.PinDelay = pinDelay
		f := &fixture{cluster: cluster, recording: startRecording(t, chaos.Options{
			Config: config, WorkerCount: workerCount, Seed: seed, ThinkTime: thinkTime, SnapshotWindow: conflictWindow, OutcomeRetention: outcomeRetention,
			JournalRetention: journalRetention,
		})}
		time.Sleep(warmUpDuration)
		scenario(t, f)
		if report := f.checkHistory(); report.ReplyCounts["commit aborted (conflict)"] == 0 {
			t.Error("the load had no conflict, so it did not test certification")
		}
		cluster.WaitUntilHealthy(chaos.RecoveryTimeout)
	})
}

// listNodesExcept returns the indexes of all other nodes.
func (r *recording) listNodesExcept(excluded ...int) []int {
	var indexes []int
	for index := range r.config.Endpoints {
		if !slices.Contains(excluded, index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (f *fixture) restartNodes(indexes ...int) {
	for _, index := range indexes {
		f.cluster.Cluster.Restart(index)
	}
}
