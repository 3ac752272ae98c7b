package costtest

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

var isSimulationEnabled = flag.Bool("simulate", false, "run TestSimulatedReadAfterWrite, which only prints figures")

// TestSimulatedReadAfterWrite prints the figures of journal/waiting-readers.md. Each client reads the key that it has just written.
func TestSimulatedReadAfterWrite(t *testing.T) {
	if !*isSimulationEnabled {
		t.Skip("needs -simulate")
	}
	const voterCount, gatewayCount, storageCount, clientCount, duration = 5, 3, 12, 8, 10 * time.Second
	const oneWayDelay, stallDuration, stallPeriod = time.Millisecond, 40 * time.Millisecond, 200 * time.Millisecond
	roles := slices.Concat(slices.Repeat([]string{placement.RoleVoter}, voterCount), slices.Repeat([]string{placement.RoleGateway}, gatewayCount), slices.Repeat([]string{placement.RoleStorage}, storageCount))
	for _, stalledCount := range []int{0, 1, 3} {
		synctest.Test(t, func(t *testing.T) {
			cluster := testcluster.Start(t, testcluster.Options{
				NodeCount: len(roles), Seed: 1, Init: quire.InitOptions{FaultTolerance: new(2)}, LogLevel: slog.LevelError,
				ConfigureNode: func(index int, config *node.Config) { config.Role, config.FS = roles[index], vfs.NewMem() },
			})
			cluster.Network.SetDelay(oneWayDelay, oneWayDelay)
			client, leaderIndex, tasks := cluster.Connect(), cluster.FindLeader(), lifetime.NewGroup()
			defer tasks.Stop()
			tasks.StartPeriodic(stallPeriod, func(ctx context.Context) {
				for _, isBlocked := range []bool{true, false} {
					for offset := range stalledCount {
						for index := voterCount + gatewayCount; index < len(roles); index++ {
							cluster.Network.SetBlocked(cluster.GetAddress((leaderIndex+1+offset)%voterCount), cluster.GetAddress(index), isBlocked)
						}
					}
					lifetime.Sleep(ctx, stallDuration)
				}
			})
			before, startTime, durations := readCounters(new(diskCounters)), time.Now(), make([][]time.Duration, clientCount)
			var clients sync.WaitGroup
			for index := range clientCount {
				clients.Go(func() {
					for key := fmt.Sprintf("tenant-%d/folder/file", index); time.Since(startTime) < duration; {
						_, putErr := client.Put(t.Context(), key, []byte("body"))
						readTime := time.Now()
						if _, err := client.Stat(t.Context(), key); err != nil || putErr != nil {
							t.Errorf("the put returned error %v, and the read %v", putErr, err)
						}
						durations[index] = append(durations[index], time.Since(readTime))
					}
				})
			}
			clients.Wait()
			sorted, after := slices.Sorted(slices.Values(slices.Concat(durations...))), readCounters(new(diskCounters))
			getRatio := func(name string) float64 { return (after[name] - before[name]) / float64(len(sorted)) }
			t.Logf("%d stalled relays: %d reads, p50 %v, p90 %v, p99 %v; for each: %.2f demands, %.2f frames, %.2f messages of fetches", stalledCount, len(sorted),
				sorted[len(sorted)/2], sorted[len(sorted)*9/10], sorted[len(sorted)*99/100], getRatio("feed.Subscribe"), getRatio("feed.Frame"), getRatio("feed.Fetch"))
		})
	}
}
