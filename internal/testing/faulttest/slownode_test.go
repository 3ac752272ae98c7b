package faulttest

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/testing/chaos"
	"github.com/palisade-docs/quire/internal/testing/scenario"
)

func listSlowEndpoints(status *quire.ClusterStatus) (endpoints []string) {
	for _, node := range status.Nodes {
		if node.SlowReason != "" {
			endpoints = append(endpoints, node.Endpoint)
		}
	}
	return endpoints
}

// isOnlySlowNode reports whether status marks endpoint alone, with a notice that contains reason, and names another leader.
func isOnlySlowNode(status *quire.ClusterStatus, endpoint, reason string) bool {
	isLeader := slices.ContainsFunc(status.Nodes, func(node quire.NodeStatus) bool { return node.ID == status.Leader && node.Endpoint == endpoint })
	hasNotice := slices.ContainsFunc(status.Notices, func(notice string) bool {
		return strings.Contains(notice, endpoint) && strings.Contains(notice, reason)
	})
	return hasNotice && !isLeader && slices.Equal(listSlowEndpoints(status), []string{endpoint})
}

// requireConstantVerdict requires the leader and the slow nodes of expected throughout duration.
func (f *fixture) requireConstantVerdict(expected *quire.ClusterStatus, duration time.Duration) {
	f.T.Helper()
	client := f.Cluster.Connect()
	for start := time.Now(); time.Since(start) < duration; time.Sleep(100 * time.Millisecond) {
		status, err := client.GetClusterStatus(f.T.Context())
		if err != nil || status.Leader != expected.Leader || !slices.Equal(listSlowEndpoints(status), listSlowEndpoints(expected)) {
			f.T.Fatalf("after %v the status is %+v with error %v, expected leader %d and slow nodes %v", time.Since(start), status, err, expected.Leader, listSlowEndpoints(expected))
		}
	}
}

func TestSlowNodeIsMarkedAndDoesNotLead(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		nodeCount            int
		isLeader             bool
		sendDelay, syncDelay time.Duration
		reason               string
	}{
		{3, true, 40 * time.Millisecond, 0, "round trips"},
		{3, false, 40 * time.Millisecond, 0, "round trips"},
		{3, true, 0, 40 * time.Millisecond, "disk syncs"},
		{3, false, 0, 400 * time.Millisecond, "disk syncs"},
		{10, false, 40 * time.Millisecond, 0, "round trips"},
	} {
		t.Run(fmt.Sprintf("nodes=%d,leader=%t,send=%v,sync=%v", test.nodeCount, test.isLeader, test.sendDelay, test.syncDelay), func(t *testing.T) {
			runScenario(t, test.nodeCount, 23, func(t *testing.T, f *fixture) {
				hasNoSlowNode := func(status *quire.ClusterStatus) bool { return len(listSlowEndpoints(status)) == 0 }
				f.requireConstantVerdict(f.Cluster.WaitForStatus(time.Second, hasNoSlowNode), 2*time.Second)
				index := f.Cluster.FindLeader()
				if !test.isLeader {
					index = slices.Max(f.ListNodesExcept(index))
				}
				address, start := f.Cluster.GetAddress(index), time.Now()
				f.Cluster.Network.SetSendDelay(address, test.sendDelay)
				f.Cluster.GetDisk(index).SetSyncDelay(test.syncDelay)
				status := f.Cluster.WaitForStatus(2*time.Second, func(status *quire.ClusterStatus) bool { return isOnlySlowNode(status, address, test.reason) })
				t.Logf("after %v: %v", time.Since(start), status.Notices)
				f.requireConstantVerdict(status, 5*time.Second)
				f.Load.StopWorkers()
				f.requireConstantVerdict(status, 40*time.Second)

				f.Cluster.Network.SetSendDelay(address, 0)
				f.Cluster.GetDisk(index).SetSyncDelay(0)
				f.requireConstantVerdict(status, 9*time.Second)
				f.requireConstantVerdict(f.Cluster.WaitForStatus(4*time.Second, hasNoSlowNode), 5*time.Second)
			})
		})
	}
}

// A synctest bubble has one clock, so this test stops a real process.
func TestLeaderThatIsStoppedHalfTheTimeIsMarkedAndReplaced(t *testing.T) {
	cluster := startProcesses(t, 3)
	recording := scenario.StartRecording(t, chaos.Options{Config: cluster.GetClientConfig(), Seed: 23, WorkerCount: 2, ThinkTime: scenario.ThinkTime})
	client, err := quire.Connect(t.Context(), recording.Config)
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	leader, isPaused, tasks := findLeader(recording, cluster), false, lifetime.NewGroup()
	setPaused := func(value bool) {
		isPaused = value
		if err := cluster.SetPaused(leader, value); err != nil {
			t.Error(err)
		}
	}
	endFault := func() {
		tasks.Stop()
		setPaused(false)
	}
	defer endFault()
	start := time.Now()
	tasks.StartPeriodic(50*time.Millisecond, func(context.Context) { setPaused(!isPaused) })
	recording.WaitUntil("the stopped node is marked and does not lead", chaos.RecoveryTimeout, func() bool {
		status, err := client.GetClusterStatus(t.Context())
		return err == nil && isOnlySlowNode(status, recording.Config.Endpoints[leader], "paused")
	})
	t.Logf("marked and replaced after %v", time.Since(start))
	endFault()
	recording.CheckHistory()
}
