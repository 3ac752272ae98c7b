package costtest

import (
	"log/slog"
	"path"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	"github.com/palisade-docs/quire/internal/tools/workload"
	"github.com/palisade-docs/quire/internal/tools/workload/namespace"
	"github.com/palisade-docs/quire/internal/tools/workload/quirebackend"
)

const (
	commitsPerSecond = 2000
	warmup           = 1500 * time.Millisecond
	countedDuration  = time.Second
	// A message takes one to two times minDelay, and a sync takes minDelay.
	minDelay = 700 * time.Microsecond
)

// readCounters returns the totals "messages", "bytes", "syncs", "log bytes", "journal bytes" and "allocations", and the
// messages and bytes of each method.
func readCounters(disks *diskCounters) map[string]float64 {
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	counters := map[string]float64{
		"syncs": float64(disks.syncCount.Load()), "allocations": float64(memory.Mallocs),
		"log bytes": float64(disks.logBytes.Load()), "journal bytes": float64(disks.journalBytes.Load()),
	}
	for _, traffic := range transport.GetTraffic().Messages {
		counters[traffic.Method] += float64(traffic.MessageCount)
		counters[traffic.Method+" bytes"] += float64(traffic.ByteCount)
		counters["messages"] += float64(traffic.MessageCount)
		counters["bytes"] += float64(traffic.ByteCount)
	}
	return counters
}

// measureCosts returns the increase of readCounters for each commit of the standard workload, the client's part included.
func measureCosts(t *testing.T, roles []string, faultTolerance int) map[string]float64 {
	var disks diskCounters
	countSync := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if extension := path.Ext(operation.Path); operation.Kind == errorfs.OpFileSyncData && (extension == ".wal" || extension == ".spare") {
			disks.syncCount.Add(1)
			time.Sleep(minDelay)
		}
		return nil
	})
	cluster := testcluster.Start(t, testcluster.Options{
		NodeCount: len(roles), Seed: 1, Init: quire.InitOptions{FaultTolerance: &faultTolerance}, LogLevel: slog.LevelError,
		ConfigureNode: func(index int, config *node.Config) {
			config.Role, config.FS = roles[index], errorfs.Wrap(countingFS{vfs.NewMem(), &disks}, countSync)
		},
	})
	cluster.Network.SetDelay(minDelay, minDelay)
	backend := quirebackend.New(cluster.Connect())
	parameters := namespace.Parameters{FormatVersion: namespace.FormatVersion, ObjectCount: 50_000, Seed: 1, ObjectBytes: 128, ManifestBytes: namespace.DefaultManifestBytes}
	if _, err := workload.Load(t.Context(), backend, workload.LoadOptions{Parameters: parameters, Part: workload.Part{Count: 1}, Concurrency: 16}); err != nil {
		t.Fatal(err)
	}
	options := workload.GetDefaultRunOptions()
	options.Seed, options.Rate, options.Warmup, options.Duration, options.Sleep = 1, commitsPerSecond, warmup, 2*countedDuration, time.Sleep
	costs := make(chan map[string]float64, 1)
	go func() {
		time.Sleep(warmup + countedDuration/2)
		before := readCounters(&disks)
		time.Sleep(countedDuration)
		after := readCounters(&disks)
		for name := range after {
			after[name] = (after[name] - before[name]) / commitsPerSecond / countedDuration.Seconds()
		}
		costs <- after
	}()
	report, err := workload.Run(t.Context(), backend, options)
	result := <-costs
	if err != nil || !report.AuditOK || report.FailedCount > 0 {
		t.Fatalf("the run returned error %v and the report %+v", err, report)
	}
	return result
}

func TestCommitCostsStayBounded(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates 14,000 transactions")
	}
	const commitMethod, readMethod = "quire.v1.StoreService/Commit", "quire.v1.StoreService/Read"
	for name, layout := range map[string]struct {
		roles          []string
		faultTolerance int
		limits         map[string]float64
	}{
		"three nodes": {make([]string, 3), 1, map[string]float64{
			"messages": 9, "bytes": 12_000, "syncs": 1, readMethod: 2.4, "sequencer.AwaitFolder": 0.15, "sequencer.AwaitRecord": 0.15,
			"allocations": 500, "log bytes": 7000, "journal bytes": 400,
		}},
		"separate roles": {
			slices.Concat(slices.Repeat([]string{placement.RoleVoter}, 5), slices.Repeat([]string{placement.RoleGateway}, 4), slices.Repeat([]string{placement.RoleStorage}, 9)),
			2, map[string]float64{
				"messages": 26, "bytes": 27_000, "syncs": 4.6, readMethod: 2.4, "sequencer.AwaitFolder": 0.15, "sequencer.AwaitRecord": 0.15, "sequencer.ReadPosition": 1.1, "consensus.Raft.v1": 4.8,
				"allocations": 1050, "feed.Frame bytes": 5000, "blob.Push bytes": 4600, "feed.Subscribe bytes": 150,
				"log bytes": 17_500, "journal bytes": 3200,
				"statistics.Report": 0.045, "feed.Fetch": 0.02,
			},
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				costs := measureCosts(t, layout.roles, layout.faultTolerance)
				if costs[commitMethod] < 1.8 {
					t.Fatalf("counted %.2f commit messages per expected commit, expected about 2", costs[commitMethod])
				}
				for counter, limit := range layout.limits {
					t.Logf("%s: %.3f per commit", counter, costs[counter])
					if costs[counter] > limit {
						t.Errorf("%s exceeds its limit of %v per commit", counter, limit)
					}
				}
			})
		})
	}
}
