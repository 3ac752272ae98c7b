package builder_test

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/blob"
	"github.com/palisade-docs/quire/internal/data/shard"
	"github.com/palisade-docs/quire/internal/index/bindings"
	"github.com/palisade-docs/quire/internal/index/builder"
	"github.com/palisade-docs/quire/internal/index/generation"
	"github.com/palisade-docs/quire/internal/ordering/sequencer"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	"github.com/palisade-docs/quire/internal/storage/throttle"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

const externalID = 99

// openExternalHost builds the whole key space outside the cluster, with the given throttle.
func (f *fixture) openExternalHost(env environment.Environment, limiter *throttle.Limiter) (host *builder.Host, catalog *generation.Catalog, closeHost func()) {
	clusterMap := env.View.GetState().Map.CloneVT()
	clusterMap.Epoch++
	clusterMap.IndexPartitions = []*topologypb.IndexPartition{newPartition(externalID, "", keyspace.MaxBound, externalID, 0)}
	env.View.SetMap(topology.NewMap(clusterMap))
	env.NodeID, env.FS, env.Background.Maintenance, env.Logger = externalID, vfs.NewMem(), limiter, slog.New(slog.NewTextHandler(f.t.Output(), nil))
	env.Server = transport.NewServer(env.Logger)
	catalog = generation.NewCatalog()
	blobs, leader := blob.NewClient(env, nil), sequencer.NewClient(env)
	host, err := builder.Open(builder.Config{
		Environment: env, Directory: "/index", Catalog: catalog, Shards: shard.NewRouter(env, nil), Blobs: blobs, Sequencer: leader,
	})
	f.requireNoError(err)
	return host, catalog, func() {
		f.requireNoError(host.Close())
		catalog.Close()
		blobs.Close()
		leader.Close()
		env.Server.Close()
	}
}

// TestScanOutlastsRetention throttles a scan until it takes longer than the journal's retention, the
// read window and the pin's lease, while directories move across its cursor in both directions.
func TestScanOutlastsRetention(t *testing.T) {
	runClusterTest(t, testcluster.Options{}, func(f *fixture) {
		metadata := quire.WithMetadata(map[string]string{"padding": strings.Repeat("x", 1900)})
		directories := make([]string, 100)
		for index := range directories {
			directories[index] = fmt.Sprintf("%s%03d/", tenants[index%len(tenants)], index)
			f.commit(func(tx *quire.Tx) {
				for number := range 20 {
					tx.Put(fmt.Sprint(directories[index], number), f.generateBody(), metadata, quire.WithContentType("text/plain"))
				}
			})
		}
		f.callAsPeer(func(ctx context.Context, env environment.Environment) error {
			limiter := throttle.NewLimiter(20 << 10)
			f.requireNoError(limiter.WaitForBytes(ctx, 4<<20))
			host, catalog, closeHost := f.openExternalHost(env, limiter)
			defer closeHost()
			acquire := func(kind generation.Kind) *generation.Generation {
				return catalog.Acquire(generation.Selector{PartitionID: externalID, Kind: kind, Range: keyspace.FullRange}, 0)
			}
			startTime, pinnedVersions := time.Now(), map[uint64]bool{}
			f.waitUntil("the path generation exists", func() bool {
				index := f.random.IntN(len(directories))
				destination := fmt.Sprintf("%s%x/", tenants[f.random.IntN(len(tenants))], f.random.Uint64())
				f.commit(func(tx *quire.Tx) { tx.MovePrefix(directories[index], destination) })
				directories[index] = destination
				time.Sleep(time.Second)
				watermarks := f.fetchWatermarks(env)
				env.View.SetWatermarks(watermarks)
				for _, pin := range watermarks.Pins {
					pinnedVersions[pin.Version] = true
				}
				return acquire(generation.KindPath) != nil
			})
			if elapsed := time.Since(startTime); elapsed < 2*time.Minute || len(pinnedVersions) < 3 || acquire(generation.KindText) != nil {
				f.t.Errorf("the scan took %v with pins at %v, or the path generation waited for text", elapsed, pinnedVersions)
			}
			var report topologypb.NodeReport
			f.waitUntil("the partition is current", func() bool {
				report.IndexPartitions = nil
				host.FillReport(&report)
				return report.IndexPartitions[0].IsCurrent && len(report.IndexPartitions[0].SplitKey) > 0
			})
			if report.IndexPartitions[0].ObjectCount != 2000 || len(f.fetchWatermarks(env).Pins) > 0 {
				f.t.Errorf("the report is %v, with pins %v", &report, f.fetchWatermarks(env).Pins)
			}
			text := acquire(generation.KindText)
			defer text.Release()
			f.checkGeneration(text)
			return nil
		})
	})
}

func (f *fixture) checkGeneration(text *generation.Generation) {
	var actual []string
	unindexed := text.Bindings.CollectDocuments()
	text.Bindings.Scan(text.Through, keyspace.FullRange, func(binding bindings.Binding) bool {
		actual = append(actual, fmt.Sprint(binding.Key, " ", binding.Size, " ", binding.Version))
		return true
	})
	for _, textSegment := range text.Segments {
		unindexed.AndNot(textSegment.GetDocuments())
	}
	if expected := f.scanStore(text.Through)[""]; !slices.Equal(actual, expected) || !unindexed.IsEmpty() {
		f.t.Errorf("the generation has %d keys and lacks documents %v; the store has %d keys", len(actual), unindexed, len(expected))
	}
}
