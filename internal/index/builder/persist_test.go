package builder

import (
	"crypto/sha256"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/shard"
	"github.com/palisade-docs/quire/internal/index/bindings"
	"github.com/palisade-docs/quire/internal/index/builder/generationstore"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

func TestPersistedPastCheckpointLoadsWithNewerSegments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		requireNoError := func(err error) {
			if t.Helper(); err != nil {
				t.Fatal(err)
			}
		}
		env := environment.Environment{
			FS: vfs.NewMem(), Logger: slog.Default(), Server: transport.NewServer(slog.Default()),
			View: topology.NewView(topology.NewMap(&topologypb.ClusterMap{Settings: topology.NewDefaultSettings()})),
		}
		defer env.Server.Close()
		host := &Host{config: Config{Environment: env}, store: generationstore.NewStore(env, "index"), backfillSlots: make(semaphore, 2)}
		host.openMemoryBudgets()
		host.metrics = newMetrics(prometheus.NewRegistry(), host)
		owner := &partition{assignment: assignment{keyRange: keyspace.FullRange}, host: host, logger: env.Logger}
		l := newLineage(owner, owner.getDirectory(0))
		defer l.close(false)
		l.tracker.FinishRound(bindings.NewLoader(nil, 1).Finish(), nil)
		applyCommit := func(keys ...string) {
			commit := object.Commit{Version: l.getThrough() + 1}
			for _, key := range keys {
				descriptor := object.Descriptor{Size: uint64(len(key)), SHA256: sha256.Sum256([]byte(key)), IsText: true, Inline: []byte(key)}
				commit.Mutations = append(commit.Mutations, object.Mutation{Key: key, Descriptor: descriptor.Append(nil)})
			}
			_, err := l.applyPage(nil, l.getCheckpoint().Bindings, shard.Changes{Commits: []object.Commit{commit}, Through: commit.Version})
			requireNoError(err)
			synctest.Wait()
		}
		applyCommit("first")
		requireNoError(l.persistGeneration(t.Context(), nil, false))
		applyCommit()
		l.lastSweep = sweepBase{Checkpoint: l.getCheckpoint(), changeCount: l.changeCount}
		applyCommit("second")
		requireNoError(l.flushSegments(t.Context(), nil, l.tracker.GetNewestCheckpoint))
		requireNoError(l.persistGeneration(t.Context(), nil, true))

		loaded := newLineage(owner, owner.getDirectory(0))
		defer loaded.close(false)
		requireNoError(loaded.loadGeneration(t.Context(), l.getManifest(), false))
	})
}
