package workload

import (
	"testing"
	"time"
)

func TestCostsSurviveRestartsAndStaleReports(t *testing.T) {
	// Each row holds the CPU seconds of nodes 1 and 2; -1 is a node that is down.
	rows := [][2]float64{
		{100, 200},
		{101, -1},
		{100.5, 0}, // A new leader has an older report of node 1 and none of node 2.
		{103, 1},   // Node 2 restarted.
		{104, 2},
	}
	var monitor costMonitor
	for second, row := range rows {
		status := ServerStatus{Version: uint64(1000 * second)}
		for index, cpuSeconds := range row {
			if cpuSeconds >= 0 {
				status.Nodes = append(status.Nodes, NodeStatus{ID: uint64(index + 1), CPUSeconds: cpuSeconds, DiskBytes: uint64(cpuSeconds * 4000)})
			}
		}
		monitor.addStatus(status, time.Duration(second)*time.Second, int64(500*second))
	}
	var report Report
	if monitor.fillReport(&report, false); *report.ServerCPUMicrosecondsPerCommit != 3000 || *report.DiskBytesPerCommit != 12 {
		t.Errorf("a commit costs %g us and %g bytes, expected 3000 and 12", *report.ServerCPUMicrosecondsPerCommit, *report.DiskBytesPerCommit)
	}
	if monitor.fillReport(&report, true); *report.ServerCPUMicrosecondsPerCommit != 1500 {
		t.Errorf("in a split run a commit costs %g us, expected 1500", *report.ServerCPUMicrosecondsPerCommit)
	}
}

func TestGrowingLagIsDetected(t *testing.T) {
	for appliedPerSecond, isExpectedToGrow := range map[int]bool{1000: false, 900: true} {
		var monitor costMonitor
		for second := range 30 {
			node := NodeStatus{ID: 1, AppliedVersion: uint64(1 + appliedPerSecond*second)}
			monitor.addStatus(ServerStatus{Version: uint64(201 + 1000*second), Nodes: []NodeStatus{node}}, time.Duration(second)*time.Second, 0)
		}
		var report Report
		if monitor.fillReport(&report, false); report.IsLagGrowing != isExpectedToGrow || *report.ApplyLagP99 < 199 {
			t.Errorf("applying %d of 1000 commits per second gives lag_growing %t and p99 %v ms", appliedPerSecond, report.IsLagGrowing, *report.ApplyLagP99)
		}
	}
}
