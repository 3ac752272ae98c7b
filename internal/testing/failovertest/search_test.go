package failovertest

import (
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestSearchesResumeSoonAfterTheirBuilderFails(t *testing.T) {
	checkSearchFailover(t, func(t *testing.T) (*loadedCluster, int) {
		c := startLoadedCluster(t, slices.Concat(slices.Repeat([]string{placement.RoleVoter}, 3), slices.Repeat([]string{placement.RoleStorage}, 3)))
		time.Sleep(5 * time.Second)
		nodes := c.WaitForStatus(time.Minute, func(status *quire.ClusterStatus) bool { return status.Healthy }).Nodes
		builder := nodes[slices.IndexFunc(nodes, func(node quire.NodeStatus) bool { return node.IndexPartitionCount > 0 })]
		return c, slices.Index(c.GetClientConfig().Endpoints, builder.Endpoint)
	})
}

func TestSearchesResumeSoonAfterABuilderThatIsAVoterFails(t *testing.T) {
	checkSearchFailover(t, func(t *testing.T) (*loadedCluster, int) {
		c := &loadedCluster{Cluster: testcluster.Start(t, testcluster.Options{NodeCount: 3, LogLevel: slog.LevelError})}
		time.Sleep(5 * time.Second)
		// Each of three nodes builds a partition.
		return c, (c.FindLeader() + 1) % 3
	})
}

// checkSearchFailover applies each fault to the node at builderIndex. The durations are of simulated time.
func checkSearchFailover(t *testing.T, startCluster func(*testing.T) (c *loadedCluster, builderIndex int)) {
	for _, fault := range []struct {
		name                        string
		beginFault                  func(*loadedCluster, int) (endFault func())
		maxLatency, maxStopDuration time.Duration
	}{
		{"killed", crashNode, 1200 * time.Millisecond, time.Second},
		{"silent", silenceNode, 3 * time.Second, 0},
		{"terminated", terminateNode, 300 * time.Millisecond, 1500 * time.Millisecond},
	} {
		t.Run(fault.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, builderIndex := startCluster(t)
				client := c.Connect()
				var running sync.WaitGroup
				latencies := make([]time.Duration, 16)
				for index := range latencies {
					running.Go(func() {
						time.Sleep(time.Duration(index) * 200 * time.Millisecond)
						startTime := time.Now()
						if _, err := client.Search(t.Context(), quire.MatchPrefix("")); err != nil {
							t.Errorf("search %d: %v", index, err)
						}
						latencies[index] = time.Since(startTime)
					})
				}
				startTime := time.Now()
				fault.beginFault(c, builderIndex)
				stopDuration := time.Since(startTime)
				running.Wait()
				t.Logf("the slowest search took %v, and the stop %v", slices.Max(latencies), stopDuration)
				if slices.Max(latencies) > fault.maxLatency || stopDuration > fault.maxStopDuration {
					t.Errorf("expected at most %v and %v", fault.maxLatency, fault.maxStopDuration)
				}
			})
		})
	}
}
