package gateway_test

import (
	"flag"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	"github.com/palisade-docs/quire/internal/tools/workload"
)

var (
	fleetStorageNodeCount = flag.Int("fleet-storage-nodes", 0, "run TestSimulatedFleetTraffic with this many storage nodes")
	fleetCommitRate       = flag.Float64("fleet-rate", 4000, "commits per second in TestSimulatedFleetTraffic")
	fleetGatewayCount     = flag.Int("fleet-gateways", 3, "gateways in TestSimulatedFleetTraffic")
	fleetFaultTolerance   = flag.Int("fleet-fault-tolerance", 1, "fault tolerance in TestSimulatedFleetTraffic")
	fleetOneWayDelay      = flag.Duration("fleet-delay", 600*time.Microsecond, "least one-way delay in TestSimulatedFleetTraffic")
	fleetObjectCount      = flag.Int("fleet-objects", 300_000, "objects in TestSimulatedFleetTraffic")
)

// measureTraffic returns what the process sends during duration, by method and kind.
func measureTraffic(duration time.Duration) map[string]transport.MessageTraffic {
	before, traffic := transport.GetTraffic(), map[string]transport.MessageTraffic{}
	time.Sleep(duration)
	for _, counts := range transport.GetTraffic().Messages {
		traffic[counts.Method+" "+counts.Kind] = counts
	}
	for _, earlier := range before.Messages {
		name := earlier.Method + " " + earlier.Kind
		traffic[name] = transport.MessageTraffic{MessageCount: traffic[name].MessageCount - earlier.MessageCount, ByteCount: traffic[name].ByteCount - earlier.ByteCount}
	}
	return traffic
}

// TestSimulatedFleetTraffic prints the messages and bytes per commit. In simulated time they do not depend on the machine's load.
func TestSimulatedFleetTraffic(t *testing.T) {
	if *fleetStorageNodeCount == 0 {
		t.Skip("needs -fleet-storage-nodes")
	}
	const warmup, measuredDuration = 2 * time.Second, 3 * time.Second
	hardware := simulatedHardware{
		minOneWayDelay: *fleetOneWayDelay, minSyncDelay: time.Millisecond, faultTolerance: *fleetFaultTolerance,
		roles: slices.Concat(
			slices.Repeat([]string{placement.RoleVoter}, 2**fleetFaultTolerance+1), slices.Repeat([]string{placement.RoleGateway}, *fleetGatewayCount),
			slices.Repeat([]string{placement.RoleStorage}, *fleetStorageNodeCount),
		),
	}
	synctest.Test(t, func(t *testing.T) {
		measured := make(chan map[string]transport.MessageTraffic, 1)
		report := runSimulatedWorkload(t, hardware, *fleetObjectCount, func(options *workload.RunOptions) {
			// Shards and index partitions spread over the nodes meanwhile.
			time.Sleep(40 * time.Second)
			options.Rate, options.Warmup, options.Duration = *fleetCommitRate, warmup, measuredDuration
			time.AfterFunc(warmup, func() { measured <- measureTraffic(measuredDuration) })
		})
		traffic, commitCount := <-measured, *fleetCommitRate*measuredDuration.Seconds()
		var totalMessages, totalBytes float64
		for _, name := range slices.Sorted(maps.Keys(traffic)) {
			messageCount, byteCount := float64(traffic[name].MessageCount)/commitCount, float64(traffic[name].ByteCount)/commitCount
			if totalMessages, totalBytes = totalMessages+messageCount, totalBytes+byteCount; messageCount >= 0.005 || byteCount >= 50 {
				t.Logf("%6.3f %6.0f %s", messageCount, byteCount, name)
			}
		}
		t.Logf("%6.3f %6.0f in all; p50 %v ms, p99 %v ms, %.2f%% aborts, %d failed", totalMessages, totalBytes, report.P50, report.P99, 100*report.AbortRate, report.FailedCount)
	})
}
