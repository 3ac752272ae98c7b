package feed

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/environment/environmenttest"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/ordering/feed/feedpb"
)

func TestUnwrittenPagesOmitTheBundlesBeyondTheBudget(t *testing.T) {
	const replicaCount, memoryBytes = 24, 512 << 20
	synctest.Test(t, func(t *testing.T) {
		nodes := []*topologypb.Node{{Id: 1, IsVoter: true}}
		for index := range uint64(replicaCount) {
			nodes = append(nodes, &topologypb.Node{Id: index + 2})
		}
		cluster := environmenttest.NewCluster(t, &topologypb.ClusterMap{ClusterId: "test", Epoch: 1, Nodes: nodes})
		server, log, bundle, resumed := NewServer(), testLog{}, make([]byte, maxAttachedBytes), make(chan struct{})
		server.Reset(keyspace.InitialVersion)
		log.publishCommit(server, 2, "a/x")
		cluster.Environments[1].Server.SetPeerMemory(memoryBytes)
		server.Serve(cluster.Environments[1].Server, log, func([]object.BundleRef) [][]byte {
			<-resumed
			return [][]byte{bundle}
		})
		var callers sync.WaitGroup
		var bundleCount atomic.Int64
		for _, node := range nodes[1:] {
			callers.Go(func() {
				request := &feedpb.FetchRequest{Ranges: topology.EncodeRangeSet(keyspace.NewRangeSet(keyspace.FullRange)), After: keyspace.InitialVersion, NeedsBundles: true}
				response, err := fetchMethod.Call(t.Context(), cluster.Environments[node.Id].Peers.GetPeer(1), request)
				if len(response.GetCommits()) == 0 {
					t.Errorf("the poll of node %d returned no commit, and error %v", node.Id, err)
				}
				bundleCount.Add(int64(len(response.GetBundles())))
			})
		}
		setBlocked := func(isBlocked bool) {
			time.Sleep(100 * time.Millisecond)
			for _, node := range nodes[1:] {
				cluster.Network.SetBlocked(environmenttest.GetAddress(1), environmenttest.GetAddress(node.Id), isBlocked)
			}
		}
		setBlocked(true)
		close(resumed)
		setBlocked(false)
		callers.Wait()
		if expected := int64(memoryBytes / 8 / maxAttachedBytes); bundleCount.Load() != expected {
			t.Errorf("%d pages had their bundle, expected %d", bundleCount.Load(), expected)
		}
	})
}
