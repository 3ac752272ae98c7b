package sequencer_test

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/heapsize"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/environment/environmenttest"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifiertest"
	"github.com/palisade-docs/quire/internal/ordering/consensus"
	"github.com/palisade-docs/quire/internal/ordering/feed"
	"github.com/palisade-docs/quire/internal/ordering/sequencer"
)

const (
	voterCount   = 3
	gatewayCount = 4
	// The gateways together send at most 5,000 batches a second, so 300,000 records/s need this size.
	batchSize = 64
	// warmupRecordCount fills the conflict window and lets the log recycle its segments.
	warmupRecordCount = 2_000_000
	feedFloorInterval = 100 * time.Millisecond
	// readInterval separates the snapshot requests of one gateway.
	readInterval = 500 * time.Microsecond
)

// logCluster is the voters, and gateways that store no bundles.
type logCluster struct {
	generator *certifiertest.RecordGenerator
	gateways  []*sequencer.Client
	// machines belong to the voters.
	machines []*certifier.Machine
}

func startVoter(b testing.TB, env environment.Environment, fs vfs.FS, clusterMap *topologypb.ClusterMap) *certifier.Machine {
	env.FS, env.Logger = fs, slog.New(slog.DiscardHandler)
	feedServer := feed.NewServer()
	machine, err := certifier.Open(certifier.Config{FS: env.FS, Directory: b.TempDir(), InitialMap: clusterMap, Listener: feedServer})
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = machine.Close() })
	log, err := consensus.Open(consensus.Config{
		Environment: env, Directory: b.TempDir(), Machine: machine, InitialVoters: topology.NewMap(clusterMap).GetVoterIDs(), IsFirstStart: true,
	})
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = log.Close() })
	server := sequencer.NewServer(env, log, machine, feedServer, func() error { return nil }, func() error { return nil })
	b.Cleanup(server.Close)
	// This stands for shards that are durable through every commit.
	tasks := lifetime.NewGroup()
	b.Cleanup(tasks.Stop)
	tasks.StartPeriodic(feedFloorInterval, func(ctx context.Context) {
		feedServer.Trim(machine.GetWatermarks().FeedFloor)
		if log.GetStatus().IsLeader {
			floor := &certifierpb.Command_SetFeedFloor{SetFeedFloor: &certifierpb.SetFeedFloor{Version: machine.GetVersion()}}
			_ = server.ApplyCommand(ctx, &certifierpb.Command{Kind: floor})
		}
	})
	return machine
}

func startLogCluster(b *testing.B, objectCount int) *logCluster {
	c := &logCluster{generator: certifiertest.NewRecordGenerator(b, certifiertest.Options{ObjectCount: objectCount})}
	clusterMap := &topologypb.ClusterMap{ClusterId: "benchmark", Epoch: 1}
	for id := uint64(1); id <= voterCount+gatewayCount; id++ {
		clusterMap.Nodes = append(clusterMap.Nodes, &topologypb.Node{Id: id, IsVoter: id <= voterCount, IsCommitGateway: id > voterCount})
	}
	environments := environmenttest.NewLoopbackCluster(b, clusterMap).Environments
	for _, node := range clusterMap.Nodes {
		if node.IsVoter {
			c.machines = append(c.machines, startVoter(b, environments[node.Id], vfs.Default, clusterMap))
			continue
		}
		client := sequencer.NewClient(environments[node.Id])
		b.Cleanup(client.Close)
		readers := lifetime.NewGroup()
		b.Cleanup(readers.Stop)
		readers.StartPeriodic(readInterval, func(ctx context.Context) { _, _ = client.ReadVersion(ctx) })
		c.gateways = append(c.gateways, client)
	}
	return c
}

// certifyBatch returns the latency of one batch and its number of aborts.
func (c *logCluster) certifyBatch(ctx context.Context, gateway *sequencer.Client, records [][]byte) (latency time.Duration, abortCount int, err error) {
	snapshot := max(gateway.GetKnownVersion(), keyspace.InitialVersion)
	for index := range records {
		records[index] = c.generator.AppendRecord(records[index][:0], snapshot)
	}
	startTime := time.Now()
	decision := gateway.Certify(ctx, []sequencer.Item{{Run: certifier.Run{Ref: object.BatchRef{GroupID: 1, BatchID: 1}, Records: records}}}, time.Time{})[0]
	for _, outcome := range decision.Outcomes {
		if outcome.Reason == certifier.ReasonConflict {
			abortCount++
		} else if outcome.Status != certifier.StatusCommitted {
			return 0, 0, fmt.Errorf("outcome is %+v, expected a commit or a conflict", outcome)
		}
	}
	return time.Since(startTime), abortCount, decision.Err
}

// certifyRecords keeps pipelineDepth batches in flight until recordCount records are decided. It
// returns the sorted latencies of the batches once every voter has applied them.
func (c *logCluster) certifyRecords(b *testing.B, recordCount, pipelineDepth int) (latencies []time.Duration, abortCount int64) {
	latencies = make([]time.Duration, (recordCount+batchSize-1)/batchSize)
	var startedCount, totalAbortCount atomic.Int64
	var senders sync.WaitGroup
	for sender := range pipelineDepth {
		senders.Go(func() {
			records := make([][]byte, batchSize)
			for index := int(startedCount.Add(1)) - 1; index < len(latencies); index = int(startedCount.Add(1)) - 1 {
				latency, count, err := c.certifyBatch(b.Context(), c.gateways[sender%gatewayCount], records)
				if err != nil {
					b.Error(err)
					return
				}
				latencies[index] = latency
				totalAbortCount.Add(int64(count))
			}
		})
	}
	senders.Wait()
	for _, machine := range c.machines {
		for _, gateway := range c.gateways {
			for machine.GetVersion() < gateway.GetKnownVersion() {
				time.Sleep(time.Millisecond)
			}
		}
	}
	slices.Sort(latencies)
	return latencies, totalAbortCount.Load()
}

// BenchmarkLog times the log alone: the sequencer, Raft on real files over loopback TCP, the
// certifier, and snapshot requests with the feed's summaries, with all nodes in this process. One
// iteration is one record; use -benchtime 2000000x. TMPDIR selects the disk, which needs 4 GB.
func BenchmarkLog(b *testing.B) {
	defer heapsize.StartTuning()()
	for _, objectCount := range []int{2_000_000, 60_000_000} {
		b.Run(fmt.Sprint("objects=", objectCount), func(b *testing.B) {
			cluster := startLogCluster(b, objectCount)
			cluster.certifyRecords(b, warmupRecordCount, 32)
			for _, pipelineDepth := range []int{8, 32} {
				b.Run(fmt.Sprint("depth=", pipelineDepth), func(b *testing.B) {
					b.ReportAllocs()
					latencies, abortCount := cluster.certifyRecords(b, b.N, pipelineDepth)
					recordCount := float64(len(latencies) * batchSize)
					b.ReportMetric(recordCount/b.Elapsed().Seconds(), "records/s")
					b.ReportMetric(1000*latencies[len(latencies)/2].Seconds(), "p50-ms")
					b.ReportMetric(1000*latencies[len(latencies)*99/100].Seconds(), "p99-ms")
					b.ReportMetric(100*float64(abortCount)/recordCount, "abort-%")
				})
			}
		})
	}
}
