package healtest

import (
	"bytes"
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/chaos"
	"github.com/palisade-docs/quire/internal/testing/history"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

const (
	// The windows are short, so that the log and the bundles are reclaimed before a repair needs them.
	conflictWindow   = 4 * time.Second
	readWindow       = 8 * time.Second
	journalRetention = 10 * time.Second
	repairDelay      = 8 * time.Second

	workerCount    = 4
	thinkTime      = 150 * time.Millisecond
	warmUpDuration = 4 * time.Second
	// failoverTimeout bounds the time until a majority commits again.
	failoverTimeout = 5 * time.Second
	// repairTimeout bounds the time until full redundancy, beyond the repair delay.
	repairTimeout = time.Minute
	// quietDuration is the time without a map change after which a cluster counts as settled.
	quietDuration = 5 * time.Second
)

// scenarioOptions describes the initial cluster. Above 9 nodes the fault tolerance is 2.
type scenarioOptions struct {
	nodeCount, zoneCount int
	// addedCount is the number of nodes beyond nodeCount whose addresses new recording clients know.
	addedCount int
	init       quire.InitOptions
	// prefix confines the recorded load, so that other clients may commit outside it.
	prefix string
	// seedlessIndexes are the nodes that run without seeds, except while a cluster of one node grows.
	seedlessIndexes []int
	// roles has the declared role of each node, unless it is nil.
	roles []string
}

// fixture is a simulated cluster under recorded load.
type fixture struct {
	*testcluster.Cluster
	t      *testing.T
	load   *chaos.Load
	output bytes.Buffer
	// admin records nothing. Both clients discover the nodes that a scenario adds.
	admin    *quire.Client
	client   *chaos.Client
	random   *rand.ChaCha8
	putCount int
	// hasRestoredImages is set by restartOnImages.
	hasRestoredImages bool

	mutex sync.Mutex
	// removedIndexes are the nodes that are expected to stop because they are no longer members.
	removedIndexes []int
	// forcedRecoveryCount is the expected number of version gaps.
	forcedRecoveryCount int
}

// runScenario runs scenario in a bubble, and checks the history afterward.
func runScenario(t *testing.T, options scenarioOptions, scenario func(*testing.T, *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, random: rand.NewChaCha8([32]byte{})}
		init := options.init
		init.ConflictWindow, init.ReadWindow, init.JournalRetention = conflictWindow, readWindow, cmp.Or(init.JournalRetention, journalRetention)
		if init.RepairDelay = cmp.Or(init.RepairDelay, repairDelay); options.nodeCount > 9 {
			init.FaultTolerance = new(2)
		}
		f.Cluster = testcluster.Start(t, testcluster.Options{
			NodeCount: options.nodeCount, HasInitialGap: true, Seed: 1, Init: init, LogLevel: slog.LevelInfo, OnNodeFailure: f.checkNodeFailure,
			ConfigureNode: func(index int, config *node.Config) {
				config.Zone = fmt.Sprint("zone", index%max(1, options.zoneCount))
				if slices.Contains(options.seedlessIndexes, index) && (options.nodeCount > 1 || f.hasRestoredImages) {
					config.Seeds = nil
				}
				if options.roles != nil {
					config.Role = options.roles[index]
				}
			},
		})
		f.Network.SetDelay(200*time.Microsecond, time.Millisecond)
		f.startLoad(options)
		time.Sleep(warmUpDuration)
		scenario(t, f)
		f.checkHistory()
	})
}

func (f *fixture) checkNodeFailure(index int, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !slices.Contains(f.removedIndexes, index) || !strings.Contains(err.Error(), "no longer a member") {
		f.t.Errorf("node %d failed: %v", index, err)
	}
}

func (f *fixture) startLoad(options scenarioOptions) {
	f.admin = f.Connect()
	config := f.GetClientConfig()
	for index := range options.addedCount {
		config.Endpoints = append(config.Endpoints, f.GetAddress(options.nodeCount+index))
	}
	config.PinDelay = conflictWindow / 2
	var err error
	f.load, err = chaos.StartLoad(f.t.Context(), &f.output, chaos.Options{
		Config: config, RunningNodeCount: options.nodeCount, WorkerCount: workerCount, Seed: 1, ThinkTime: thinkTime, SnapshotWindow: conflictWindow,
		Prefix: options.prefix, IsExclusive: options.prefix == "", JournalRetention: cmp.Or(options.init.JournalRetention, journalRetention),
	})
	f.requireNoError(err)
	f.t.Cleanup(f.load.Close)
	f.client = f.connectClient()
}

func (f *fixture) requireNoError(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

// checkHistory reads the whole store, also through the first and the last member that is up.
func (f *fixture) checkHistory() {
	var addresses []string
	for _, member := range f.getStatus().Nodes {
		if member.State == "up" {
			addresses = append(addresses[:min(1, len(addresses))], member.Endpoint)
		}
	}
	f.requireNoError(f.load.Finish(f.t.Context(), addresses...))
	var versionGaps []history.VersionGap
	// The gap of cluster init precedes the history.
	for _, gap := range f.getStatus().VersionGaps[1:] {
		versionGaps = append(versionGaps, history.VersionGap{LastShared: gap.LastShared, LastAssigned: gap.LastAssigned, End: gap.End})
	}
	if len(versionGaps) != f.forcedRecoveryCount {
		f.t.Errorf("the cluster has the version gaps %+v after %d forced recoveries", versionGaps, f.forcedRecoveryCount)
	}
	report, err := history.Check(bytes.NewReader(f.output.Bytes()), versionGaps...)
	f.requireNoError(err)
	if f.t.Log(report); report.ViolationCount > 0 {
		f.t.Errorf("the history has %d violations", report.ViolationCount)
	}
}

// connectClient returns a recording client of the given nodes, or of all.
func (f *fixture) connectClient(indexes ...int) *chaos.Client {
	f.t.Helper()
	var addresses []string
	for _, index := range indexes {
		addresses = append(addresses, f.GetAddress(index))
	}
	client, err := f.load.Connect(f.t.Context(), "scenario", addresses...)
	f.requireNoError(err)
	return client
}

// marker is an acknowledged put of a key that no worker writes.
type marker struct {
	chaos.Write
	version uint64
}

// newPut returns a put of random bytes. Successive keys fall into different shards.
func (f *fixture) newPut(size int) chaos.Write {
	body := make([]byte, size)
	_, _ = f.random.Read(body)
	f.putCount++
	return chaos.NewPut(fmt.Sprintf("%c-scenario-%d", 'a'+f.putCount*7%26, f.putCount), body)
}

// waitForSuccess returns the first operation of attempt that has no error.
func (f *fixture) waitForSuccess(timeout time.Duration, attempt func() *history.Operation) *history.Operation {
	f.t.Helper()
	for deadline := time.Now().Add(timeout); ; time.Sleep(10 * time.Millisecond) {
		operation := attempt()
		if time.Now().After(deadline) {
			f.t.Fatalf("no successful %s within %v; the last has error %q (%s)", operation.Kind, timeout, operation.Error, operation.Message)
		}
		if operation.Error == "" {
			return operation
		}
	}
}

func (f *fixture) commitMarker(client *chaos.Client, timeout time.Duration, size int) marker {
	f.t.Helper()
	put := f.newPut(size)
	commit := f.waitForSuccess(timeout, func() *history.Operation { return client.Begin("", 0).Commit(f.t.Context(), put) })
	if !commit.IsCommitted() {
		f.t.Fatalf("the put of %q is %v, expected a commit", put.Key, commit.Outcome)
	}
	return marker{put, commit.Outcome.Version}
}

func (f *fixture) requireMarker(timeout time.Duration, m marker) {
	f.t.Helper()
	read := f.waitForSuccess(timeout, func() *history.Operation {
		return f.client.Read(f.t.Context(), history.Query{Key: m.Key, WithBody: true})
	}).Reads[0]
	if expected := (history.Object{Key: m.Key, Version: m.version, Content: m.Content}); !slices.Equal(read.Objects, []history.Object{expected}) || read.BodyHash != m.Hash {
		f.t.Fatalf("read %v with body hash %q, expected %v", read.Objects, read.BodyHash, expected)
	}
}

// requireService requires that a note commits and reads back, and that every object is readable.
func (f *fixture) requireService(timeout time.Duration) {
	f.t.Helper()
	f.requireMarker(timeout, f.commitMarker(f.client, timeout, noteSize))
	f.requireNoError(f.load.ReadAllObjects(f.t.Context()))
}

// requireRefusal requires that the given nodes acknowledge no commit for duration.
func (f *fixture) requireRefusal(duration time.Duration, indexes ...int) {
	f.t.Helper()
	client := f.connectClient(indexes...)
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if commit := client.Begin("", 0).Commit(f.t.Context(), f.newPut(32)); commit.IsCommitted() {
			f.t.Fatalf("nodes %v acknowledged version %d", indexes, commit.Outcome.Version)
		}
	}
}

func (f *fixture) getStatus() *quire.ClusterStatus {
	f.t.Helper()
	return f.WaitForStatus(time.Minute, func(*quire.ClusterStatus) bool { return true })
}

// findMember returns the status of the member at the address of a node, or the zero value.
func (f *fixture) findMember(status *quire.ClusterStatus, index int) quire.NodeStatus {
	for _, member := range status.Nodes {
		if member.Endpoint == f.GetAddress(index) {
			return member
		}
	}
	return quire.NodeStatus{}
}

// listNodes returns the indexes of the nodes for which isListed is true.
func (f *fixture) listNodes(isListed func(index int) bool) (indexes []int) {
	for index := range f.GetNodeCount() {
		if isListed(index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (f *fixture) listNodesExcept(excluded ...int) []int {
	return f.listNodes(func(index int) bool { return !slices.Contains(excluded, index) })
}

// destroyNodes stops nodes at one instant and empties their disks. Restart then adds a replacement.
func (f *fixture) destroyNodes(indexes ...int) {
	f.CutPower(indexes...)
	for _, index := range indexes {
		f.WipeDisk(index)
	}
	f.load.RecordEvent(fmt.Sprintf("destroy nodes %v", indexes))
}

func (f *fixture) restartNodes(indexes ...int) {
	for _, index := range indexes {
		f.Restart(index)
	}
}

// replaceNodes starts destroyed nodes on their empty disks, and waits for full redundancy.
func (f *fixture) replaceNodes(indexes ...int) {
	f.t.Helper()
	before := f.getStatus()
	f.restartNodes(indexes...)
	f.waitForRedundancy(fmt.Sprintf("replacing nodes %v", indexes), func(status *quire.ClusterStatus) bool {
		return !slices.ContainsFunc(indexes, func(index int) bool {
			member := f.findMember(status, index)
			return member.ID == f.findMember(before, index).ID || member.State != "up"
		})
	})
}

// waitForRedundancy waits for a healthy status that isExpected accepts, and logs how long that took.
func (f *fixture) waitForRedundancy(cause string, isExpected func(*quire.ClusterStatus) bool) *quire.ClusterStatus {
	f.t.Helper()
	startTime := time.Now()
	status := f.WaitForStatus(repairDelay+repairTimeout, func(status *quire.ClusterStatus) bool { return status.Healthy && isExpected(status) })
	f.t.Logf("full redundancy %v after %s: %d nodes, %d shards, %d blob groups", time.Since(startTime).Round(100*time.Millisecond), cause,
		len(status.Nodes), status.ShardCount, status.BlobGroupCount)
	if status.ToleratedFailures < status.FaultTolerance {
		f.t.Errorf("a healthy cluster of fault tolerance %d tolerates %d failures", status.FaultTolerance, status.ToleratedFailures)
	}
	return status
}

// waitUntilSettled waits for a healthy cluster whose map has not changed for quietDuration.
func (f *fixture) waitUntilSettled() *quire.ClusterStatus {
	f.t.Helper()
	epoch, changeTime := uint64(0), time.Now()
	return f.WaitForStatus(3*repairTimeout, func(status *quire.ClusterStatus) bool {
		if status.MapEpoch != epoch {
			epoch, changeTime = status.MapEpoch, time.Now()
		}
		return status.Healthy && status.Repair.MoveCount == 0 && time.Since(changeTime) >= quietDuration
	})
}

// removeNode removes the member at the address of a node, and expects its process to stop.
func (f *fixture) removeNode(index int) error {
	f.mutex.Lock()
	f.removedIndexes = append(f.removedIndexes, index)
	f.mutex.Unlock()
	return f.admin.RemoveNode(f.t.Context(), f.findMember(f.getStatus(), index).ID, quire.RemoveOptions{})
}

func countDownNodes(status *quire.ClusterStatus) (count int) {
	for _, member := range status.Nodes {
		if member.State == "down" {
			count++
		}
	}
	return count
}
