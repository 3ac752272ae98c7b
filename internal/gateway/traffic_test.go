package gateway_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	"github.com/palisade-docs/quire/internal/tools/workload"
	"github.com/palisade-docs/quire/internal/tools/workload/namespace"
	"github.com/palisade-docs/quire/internal/tools/workload/quirebackend"
)

// trafficCounter sums the writes of a simulated network by the roles of their two ends.
type trafficCounter struct {
	rolesByAddress map[string]string
	from, until    time.Time
	// remainingBytes is the unsent part of the current frame of each direction of a connection.
	remainingBytes map[string]int
	links          map[string]*linkTraffic
}

type linkTraffic struct{ frameCount, writeCount, byteCount int }

func (c *trafficCounter) countWrite(from, to string, connectionID uint64, data []byte) {
	const frameHeaderBytes = 24
	direction, frameCount := fmt.Sprint(from, connectionID), 0
	offset, isUpgraded := c.remainingBytes[direction]
	if !isUpgraded && (bytes.HasPrefix(data, []byte("GET ")) || bytes.HasPrefix(data, []byte("HTTP/"))) {
		return
	}
	for ; offset < len(data); frameCount++ {
		offset += frameHeaderBytes + int(binary.LittleEndian.Uint32(data[offset:]))
	}
	c.remainingBytes[direction] = offset - len(data)
	if now := time.Now(); now.Before(c.from) || now.After(c.until) {
		return
	}
	ends := []string{c.rolesByAddress[from], c.rolesByAddress[to]}
	slices.Sort(ends)
	name := fmt.Sprint(ends)
	if c.links[name] == nil {
		c.links[name] = &linkTraffic{}
	}
	link := c.links[name]
	link.frameCount, link.writeCount, link.byteCount = link.frameCount+frameCount, link.writeCount+1, link.byteCount+len(data)
}

// TestSimulatedPeakTraffic prints the figures of journal/read-batches.md. Each storage node has the load
// of one among 48 at 15,000 commits/s.
func TestSimulatedPeakTraffic(t *testing.T) {
	if !*isSimulationEnabled {
		t.Skip("needs -simulate")
	}
	const rate, warmup, duration = 3750, 3 * time.Second, 2 * time.Second
	roles := slices.Concat(
		slices.Repeat([]string{placement.RoleVoter}, 3), slices.Repeat([]string{placement.RoleGateway}, 3), slices.Repeat([]string{placement.RoleStorage}, 12))
	for _, name := range []string{workload.MixTransactions, workload.MixPeak} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster := testcluster.Start(t, testcluster.Options{
					NodeCount: len(roles), Seed: *simulationSeed, LogLevel: slog.LevelError, Init: quire.InitOptions{FaultTolerance: new(1)},
					ConfigureNode: func(index int, config *node.Config) { config.Role, config.FS = roles[index], vfs.NewMem() },
				})
				counter := &trafficCounter{rolesByAddress: map[string]string{testcluster.ClientAddress: "client"}, remainingBytes: map[string]int{}, links: map[string]*linkTraffic{}}
				for index, role := range roles {
					counter.rolesByAddress[cluster.GetAddress(index)] = role
				}
				cluster.Network.SetDelay(2*time.Millisecond, 2*time.Millisecond)
				backend := quirebackend.New(cluster.Connect())
				parameters := namespace.Parameters{
					FormatVersion: namespace.FormatVersion, ObjectCount: 500_000, Seed: *simulationSeed, ObjectBytes: 256, ManifestBytes: namespace.DefaultManifestBytes,
				}
				if _, err := workload.Load(t.Context(), backend, workload.LoadOptions{Parameters: parameters, Part: workload.Part{Count: 1}, Concurrency: 16}); err != nil {
					t.Fatal(err)
				}
				time.Sleep(time.Minute)

				options := workload.GetDefaultRunOptions()
				options.Seed, options.Rate, options.Warmup, options.Duration, options.Sleep = *simulationSeed, rate, warmup, duration, time.Sleep
				options.StartAt, options.Mix = time.Now().Add(time.Second), name
				counter.from, counter.until = options.StartAt.Add(warmup), options.StartAt.Add(warmup+duration)
				cluster.Network.SetTap(counter.countWrite)
				report, err := workload.Run(t.Context(), backend, options)
				cluster.Network.SetTap(nil)
				if err != nil || !report.AuditOK {
					t.Fatalf("the run returned %+v and error %v", report, err)
				}
				for _, operation := range []string{"get", "stat", "list"} {
					if result, hasRun := report.Operations[operation]; hasRun {
						t.Logf("%s: %s p50 %v ms, p99 %v ms", name, operation, result.P50, result.P99)
					}
				}
				for _, ends := range slices.Sorted(maps.Keys(counter.links)) {
					link, count := counter.links[ends], rate*duration.Seconds()
					t.Logf("%s: %s per transaction: %.2f messages, %.2f writes, %.0f bytes", name, ends,
						float64(link.frameCount)/count, float64(link.writeCount)/count, float64(link.byteCount)/count)
				}
			})
		})
	}
}
