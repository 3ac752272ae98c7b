package consensus_test

import (
	"fmt"
	"io"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/cluster/environment/environmenttest"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/ordering/consensus"
)

// discardMachine keeps no state and never takes a checkpoint.
type discardMachine struct{}

func (discardMachine) SetEntryTerm(uint64)                                {}
func (discardMachine) Prepare(uint64, []byte)                             {}
func (discardMachine) Apply(uint64, []byte) (any, error)                  { return nil, nil }
func (discardMachine) GetCheckpointIndex() uint64                         { return 1 }
func (discardMachine) SummarizeState() []byte                             { return nil }
func (discardMachine) OpenSnapshot([]byte) (uint64, io.ReadCloser, error) { return 0, nil, io.EOF }
func (discardMachine) RestoreSnapshot(uint64, io.Reader) error            { return io.EOF }

// startBenchmarkLeader starts three voters on the real disk and the in-memory network.
func startBenchmarkLeader(b *testing.B) *consensus.Node {
	cluster := environmenttest.NewCluster(b, &topologypb.ClusterMap{Nodes: []*topologypb.Node{{Id: 1}, {Id: 2}, {Id: 3}}})
	var nodes []*consensus.Node
	for _, env := range cluster.Environments {
		env.FS, env.Logger = vfs.Default, slog.New(slog.DiscardHandler)
		node, err := consensus.Open(consensus.Config{
			Environment: env, Directory: b.TempDir(), Machine: discardMachine{}, InitialVoters: []uint64{1, 2, 3}, IsFirstStart: true,
		})
		if err != nil {
			b.Fatal(err)
		}
		b.Cleanup(func() { _ = node.Close() })
		nodes = append(nodes, node)
	}
	for i := 0; ; i++ {
		if node := nodes[i%len(nodes)]; node.ReadIndex(b.Context()) == nil {
			b.ReportAllocs()
			b.ResetTimer()
			return node
		}
		time.Sleep(time.Millisecond)
	}
}

func BenchmarkPropose(b *testing.B) {
	for _, proposerCount := range []int{1, 8} {
		b.Run(fmt.Sprint("proposers=", proposerCount), func(b *testing.B) {
			leader, data := startBenchmarkLeader(b), make([]byte, 2<<10)
			var proposers sync.WaitGroup
			for range proposerCount {
				proposers.Go(func() {
					for range b.N / proposerCount {
						if _, err := leader.Propose(b.Context(), data); err != nil {
							b.Error(err)
							return
						}
					}
				})
			}
			proposers.Wait()
		})
	}
}

func BenchmarkReadIndex(b *testing.B) {
	leader := startBenchmarkLeader(b)
	for b.Loop() {
		if err := leader.ReadIndex(b.Context()); err != nil {
			b.Fatal(err)
		}
	}
}
