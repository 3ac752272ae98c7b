//go:build unix

package builder

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/index/bindings"
	"github.com/palisade-docs/quire/internal/index/builder/generationstore"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

// BenchmarkMove reports the CPU time to bind and apply a move, in a partition of 600,000 objects.
func BenchmarkMove(b *testing.B) {
	b.Run("text", func(b *testing.B) { measureMoves(b, object.Descriptor{ContentType: "text/plain; charset=utf-8"}) })
	b.Run("metadata", func(b *testing.B) {
		measureMoves(b, object.Descriptor{ContentType: "application/pdf", Metadata: map[string]string{"owner": "ann@example.com", "state": "draft"}})
	})
}

func measureMoves(b *testing.B, descriptor object.Descriptor) {
	const folderCount, roundCommitCount, movesPerCommit = 100_000, 2000, 6
	env := environment.Environment{
		FS: vfs.NewMem(), Logger: slog.Default(), Server: transport.NewServer(slog.Default()),
		View: topology.NewView(topology.NewMap(&topologypb.ClusterMap{Settings: topology.NewDefaultSettings()})),
	}
	defer env.Server.Close()
	host := &Host{config: Config{Environment: env}, store: generationstore.NewStore(env, b.TempDir())}
	host.openMemoryBudgets()
	owner := &partition{assignment: assignment{keyRange: keyspace.FullRange}, host: host, logger: env.Logger}
	l, set := newLineage(owner, owner.getDirectory(0)), bindings.NewLoader(host.pages, 1).Finish()
	random, renameCounts, version := rand.New(rand.NewPCG(1, 2)), make([]int, folderCount), uint64(1<<40)
	descriptor.WriteTimeMs, descriptor.ChangeTimeMs = 1.8e12, 1.8e12+1e6
	var changes []bindings.Change
	runRound := func(chooseFolder func(index int) int) (cpuTime time.Duration) {
		var mutations []object.Mutation
		for index := range roundCommitCount {
			folder := chooseFolder(index)
			renameCounts[folder]++
			for file := range movesPerCommit {
				stem := fmt.Sprintf("tenant-%04d/projects/quarterly-planning/folder-%07d/meeting-notes-%d-", folder/500, folder, file)
				descriptor.SHA256 = sha256.Sum256([]byte(stem))
				mutations = append(mutations, object.Mutation{Key: fmt.Sprint(stem, renameCounts[folder]-1, ".txt")},
					object.Mutation{Key: fmt.Sprint(stem, renameCounts[folder], ".txt"), Descriptor: descriptor.Append(nil)})
			}
		}
		startTime, binder := getProcessCPUTime(), changeBinder{lineage: l, changes: changes[:0]}
		version++
		for _, mutation := range mutations {
			binder.addChange(mutation.Key, version, mutation.Descriptor)
		}
		binder.bindPending()
		set, changes = set.Apply(binder.changes, version), binder.changes
		return getProcessCPUTime() - startTime
	}
	for start := 0; start < 3*folderCount; start += roundCommitCount {
		runRound(func(index int) int { return (start + index) % folderCount })
	}
	var cpuTime time.Duration
	for b.Loop() {
		cpuTime += runRound(func(int) int { return random.IntN(folderCount) })
	}
	b.ReportMetric(float64(cpuTime)/float64(b.N*roundCommitCount*movesPerCommit), "cpu-ns/move")
	b.ReportMetric(float64(set.GetTreeBytes())/float64(set.GetCount()), "B/object")
}
