package builder

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/index/builder/builderpb"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
	"github.com/palisade-docs/quire/internal/ordering/sequencer"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	// nodeCallTimeout bounds the wait for any one node.
	nodeCallTimeout = 3 * time.Second
	// A map change is refused if this node's map is stale, and is tried again with a newer one.
	mapChangeAttemptCount = 20
	mapChangeRetryDelay   = 200 * time.Millisecond
)

var (
	getStatusMethod  = transport.NewMethod[quirev1.GetIndexStatusRequest, quirev1.GetIndexStatusResponse]("index.GetStatus", transport.LaneRead)
	waitForMapMethod = transport.NewMethod[builderpb.WaitForMapRequest, builderpb.WaitForMapResponse]("index.WaitForMap", transport.LaneRead)
)

// Admin answers the operator's index commands for the whole cluster.
type Admin struct {
	env environment.Environment
}

// NewAdmin returns an Admin, which holds no resources between calls.
func NewAdmin(env environment.Environment) *Admin { return &Admin{env: env} }

// GetIndexStatus asks every builder. Without a leader, the version is the newest that this node knows.
func (a *Admin) GetIndexStatus(ctx context.Context, _ *quirev1.GetIndexStatusRequest) (*quirev1.GetIndexStatusResponse, error) {
	state := a.env.View.GetState()
	var builders []topology.NodeID
	for _, entry := range state.Map.IndexPartitions {
		builders = append(builders, entry.Builder)
	}
	var mutex sync.Mutex
	answers := map[topology.NodeID]*quirev1.GetIndexStatusResponse{}
	a.callNodes(ctx, builders, func(ctx context.Context, id topology.NodeID) {
		if answer, err := getStatusMethod.Call(ctx, a.env.Peers.GetPeer(id), &quirev1.GetIndexStatusRequest{}); err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			answers[id] = answer
		}
	})
	response := &quirev1.GetIndexStatusResponse{Version: a.readVersion(ctx)}
	principal, _ := auth.GetPrincipal(ctx)
	for _, entry := range state.Map.IndexPartitions {
		status := &quirev1.IndexPartitionStatus{Id: entry.Id, State: stateUnreachable}
		if answer := answers[entry.Builder]; answer != nil {
			status.State = stateLoading
			if index := slices.IndexFunc(answer.Partitions, func(other *quirev1.IndexPartitionStatus) bool { return other.Id == entry.Id }); index >= 0 {
				status = answer.Partitions[index].CloneVT()
			}
		}
		// The bounds derive from stored keys.
		if status.Range = nil; principal.Rights.Has(auth.RightRead) && principal.Prefix == "" {
			status.Range = &quirev1.KeyRange{Start: entry.Range.GetStart(), End: entry.Range.GetEnd()}
		}
		status.Builder, status.Standby = entry.Builder, entry.Standby
		response.Version = max(response.Version, status.Path.GetThrough())
		response.Partitions = append(response.Partitions, status)
	}
	return response, nil
}

func (a *Admin) readVersion(ctx context.Context) uint64 {
	ctx, cancel := context.WithTimeout(ctx, nodeCallTimeout)
	defer cancel()
	leader := sequencer.NewClient(a.env)
	defer leader.Close()
	// A read round ends only with the client.
	defer context.AfterFunc(ctx, leader.Close)()
	_, _ = leader.ReadVersion(ctx)
	return leader.GetKnownVersion()
}

// DropIndexes returns when every reachable node has deleted its generations and copies. Any other
// node deletes them when it receives the cluster map.
func (a *Admin) DropIndexes(ctx context.Context, _ *quirev1.DropIndexesRequest) (*quirev1.DropIndexesResponse, error) {
	return &quirev1.DropIndexesResponse{}, a.changeMap(ctx, func(next *topologypb.ClusterMap) { next.IndexDropCount++ })
}

// RebuildIndexes returns when every reachable builder has begun to rebuild.
func (a *Admin) RebuildIndexes(ctx context.Context, _ *quirev1.RebuildIndexesRequest) (*quirev1.RebuildIndexesResponse, error) {
	return &quirev1.RebuildIndexesResponse{}, a.changeMap(ctx, func(next *topologypb.ClusterMap) { next.IndexRebuildCount++ })
}

// changeMap logs a changed map and waits for the reachable nodes to act on it. After a lost reply
// it may apply change twice.
func (a *Admin) changeMap(ctx context.Context, change func(next *topologypb.ClusterMap)) error {
	leader := sequencer.NewClient(a.env)
	defer leader.Close()
	for attempt := 1; ; attempt++ {
		next := a.env.View.GetState().Map.CloneVT()
		next.Epoch++
		change(next)
		err := leader.ApplyCommand(ctx, &certifierpb.Command{Kind: &certifierpb.Command_SetMap{SetMap: &certifierpb.SetMap{Map: next}}})
		if err == nil {
			a.waitForMap(ctx, next)
			return nil
		}
		if !errcode.Has(err, errcode.InvalidArgument) {
			return err
		}
		if attempt == mapChangeAttemptCount || !lifetime.Sleep(ctx, mapChangeRetryDelay) {
			return errcode.New(errcode.Unavailable, "node %d does not have the current cluster map: %s", a.env.NodeID, errcode.From(err).Message)
		}
	}
}

func (a *Admin) waitForMap(ctx context.Context, clusterMap *topologypb.ClusterMap) {
	var ids []topology.NodeID
	for _, node := range clusterMap.Nodes {
		ids = append(ids, node.Id)
	}
	a.callNodes(ctx, ids, func(ctx context.Context, id topology.NodeID) {
		_, _ = waitForMapMethod.Call(ctx, a.env.Peers.GetPeer(id), &builderpb.WaitForMapRequest{Epoch: clusterMap.Epoch})
	})
}

// callNodes runs call in parallel, once for each distinct id that is not known to be down, and waits
// for at most nodeCallTimeout.
func (a *Admin) callNodes(ctx context.Context, ids []topology.NodeID, call func(context.Context, topology.NodeID)) {
	ctx, cancel := context.WithTimeout(ctx, nodeCallTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, id := range slices.Compact(slices.Sorted(slices.Values(ids))) {
		if id == a.env.NodeID || !a.env.View.GetState().IsDown(id) {
			calls.Go(func() { call(ctx, id) })
		}
	}
	calls.Wait()
}
