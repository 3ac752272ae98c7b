//go:build unix

package builder

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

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
	"github.com/palisade-docs/quire/internal/index/generation"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

func getProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func encodeTextDescriptor(body []byte) []byte {
	descriptor := object.Descriptor{Size: uint64(len(body)), SHA256: sha256.Sum256(body), ContentType: "text/plain", IsText: true, Inline: body}
	return descriptor.Append(nil)
}

// folderWorkload has folders of six notes, which each commit renames, and a manifest, which it rewrites.
type folderWorkload struct {
	random      *rand.Rand
	renameCount []int
	version     uint64
}

func (w *folderWorkload) generateCommit(folder int) object.Commit {
	prefix := fmt.Sprintf("tenant-%04d/projects/department-%02d/quarterly-planning/folder-%07d/", folder/500, folder/50%10, folder)
	var manifest []byte
	for len(manifest) < 512 {
		manifest = fmt.Appendf(manifest, "entry-%d %x\n", w.random.IntN(100), w.random.IntN(50_000))
	}
	w.version++
	w.renameCount[folder]++
	commit := object.Commit{Version: w.version, Mutations: []object.Mutation{{Key: prefix + "manifest", Descriptor: encodeTextDescriptor(manifest)}}}
	for note := range 6 {
		getKey := func(revision int) string {
			return fmt.Sprintf("%smeeting-notes-%d-revision-%05d.txt", prefix, note, revision)
		}
		commit.Mutations = append(commit.Mutations, object.Mutation{Key: getKey(w.renameCount[folder] - 1)},
			object.Mutation{Key: getKey(w.renameCount[folder]), Descriptor: encodeTextDescriptor(fmt.Appendf(nil, "%d %d", folder, note))})
	}
	return commit
}

// BenchmarkFollow feeds a partition of 700,000 objects with 10,000 commits per second in real time.
// It reports the CPU time of the whole process, without that of generating commits.
// Use -benchtime 200x, which is one minute and includes sweeps and a persist.
func BenchmarkFollow(b *testing.B) {
	const folderCount, roundCommitCount = 100_000, 3000
	env := environment.Environment{
		FS: vfs.Default, Logger: slog.Default(), Server: transport.NewServer(slog.Default()),
		View: topology.NewView(topology.NewMap(&topologypb.ClusterMap{Settings: topology.NewDefaultSettings()})),
	}
	defer env.Server.Close()
	host := &Host{config: Config{Environment: env, Catalog: generation.NewCatalog()}, store: generationstore.NewStore(env, b.TempDir()), backfillSlots: make(semaphore, 2)}
	defer host.config.Catalog.Close()
	registry := prometheus.NewRegistry()
	host.openMemoryBudgets()
	host.metrics = newMetrics(registry, host)
	getWrittenBytes := func() float64 {
		families, _ := registry.Gather()
		for _, family := range families {
			if family.GetName() == "quire_builder_written_bytes_total" {
				return family.Metric[0].Counter.GetValue()
			}
		}
		return 0
	}
	owner := &partition{assignment: assignment{keyRange: keyspace.FullRange}, host: host, logger: env.Logger}
	l := newLineage(owner, owner.getDirectory(0))
	defer l.close(false)
	l.tracker.FinishRound(bindings.NewLoader(host.pages, 0).Finish(), nil)
	l.startServing()
	l.tasks.Start(l.maintainMemory)
	l.tasks.Start(l.maintainDisk)

	workload := folderWorkload{random: rand.New(rand.NewPCG(1, 2)), renameCount: make([]int, folderCount)}
	var changes []bindings.Change
	var generationTime time.Duration
	runRound := func(chooseFolder func(index int) int) {
		startTime := time.Now()
		commits := make([]object.Commit, roundCommitCount)
		for index := range commits {
			commits[index] = workload.generateCommit(chooseFolder(index))
		}
		generationTime += time.Since(startTime)
		var err error
		if changes, err = l.applyPage(changes[:0], l.getCheckpoint().Bindings, shard.Changes{Commits: commits, Through: workload.version}); err != nil {
			b.Fatal(err)
		}
		time.Sleep(maxRoundInterval - time.Since(startTime))
	}
	for start := 0; start < folderCount; start += roundCommitCount {
		runRound(func(index int) int { return (start + index) % folderCount })
	}
	generationTime = 0
	startCPUTime, startBytes := getProcessCPUTime(), getWrittenBytes()
	var maxLagVersions uint64
	for b.Loop() {
		runRound(func(int) int { return workload.random.IntN(folderCount) })
		maxLagVersions = max(maxLagVersions, workload.version-owner.summary.Load().textThrough)
	}
	commitCount := float64(b.N * roundCommitCount)
	b.ReportMetric(float64((getProcessCPUTime()-startCPUTime-generationTime).Microseconds())/commitCount, "cpu-us/commit")
	b.ReportMetric((getWrittenBytes()-startBytes)/commitCount, "disk-B/commit")
	b.ReportMetric(float64(maxLagVersions)/roundCommitCount, "max-text-lag-rounds")
	b.ReportMetric(float64(l.getStatus().MemoryBytes>>20), "MiB")
}
