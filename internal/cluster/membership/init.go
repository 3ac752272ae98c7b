package membership

import (
	"context"
	"crypto/rand"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/membership/membershippb"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const maxInitialNodeCount = 1000

// InitCluster makes a new cluster from the nodes at request.Endpoints. It changes nothing unless
// all of them answer and none has an identity, other than that of an interrupted initialization.
func (m *Member) InitCluster(ctx context.Context, request *quirev1.InitClusterRequest) (*quirev1.InitClusterResponse, error) {
	if len(request.Endpoints) > maxInitialNodeCount {
		return nil, errcode.New(errcode.TooLarge, "there are %d endpoints; the limit is %d", len(request.Endpoints), maxInitialNodeCount)
	}
	if identity := m.getIdentity(); identity.GetMap().GetEpoch() > 1 {
		return nil, newAlreadyMemberError(m.config.Node.Address, identity.Map)
	}
	settings := topology.NewDefaultSettings()
	if err := placement.ApplySettings(settings, request.Settings); err != nil {
		return nil, err
	}
	nodes, err := m.describeNodes(ctx, request.Endpoints)
	if err != nil {
		return nil, err
	}
	initialMap, err := placement.NewInitialMap(strings.ToLower(rand.Text()), nodes, request.FaultTolerance, settings)
	if err != nil {
		return nil, err
	}
	if m.config.GetActiveKey != nil {
		initialMap.ActiveKey = m.config.GetActiveKey(initialMap.ClusterId)
	}
	initialMap.NeedsInitialGap = !request.CountFromOne
	initialMap.ClusterVersion = uint32(m.findCommonClusterVersion(request.Endpoints))
	offer := &membershippb.Identity{InitialMap: initialMap, Map: initialMap}
	err = m.callEach(context.WithoutCancel(ctx), request.Endpoints, func(ctx context.Context, _ int, peer *transport.Peer) error {
		_, err := adoptMethod.Call(ctx, peer, offer)
		return err
	})
	if err != nil {
		return nil, errcode.New(errcode.Internal, "the cluster was created on only some nodes (%v); start the others, and repeat `quire cluster init` unless they join it", err)
	}
	faultTolerance, _ := placement.DescribeTolerance(initialMap)
	return &quirev1.InitClusterResponse{ClusterId: initialMap.ClusterId, FaultTolerance: faultTolerance}, nil
}

func newAlreadyMemberError(address string, clusterMap *topologypb.ClusterMap) error {
	advice := ""
	if clusterMap.GetEpoch() == 1 {
		advice = "; if its `quire cluster init` was interrupted and it has never had a leader, stop all nodes, empty their data directories, and repeat"
	}
	return errcode.New(errcode.AlreadyExists, "node %s already belongs to cluster %s%s", address, clusterMap.GetClusterId(), advice)
}

func (m *Member) describeNodes(ctx context.Context, endpoints []string) ([]*topologypb.Node, error) {
	nodes, responses := make([]*topologypb.Node, len(endpoints)), make([]*membershippb.DescribeResponse, len(endpoints))
	err := m.callEach(ctx, endpoints, func(ctx context.Context, index int, peer *transport.Peer) error {
		response, err := describeMethod.Call(ctx, peer, &membershippb.DescribeRequest{IsForInit: true})
		if err != nil {
			return errcode.New(errcode.Unavailable, "node %s does not answer: %s", endpoints[index], errcode.From(err).Message)
		}
		nodes[index], responses[index] = response.Node, response
		return nil
	})
	if err == nil {
		err = m.requireEmptyNodes(ctx, endpoints, responses)
	}
	if err != nil {
		return nil, err
	}
	endpointByAddress := map[string]string{}
	for index, node := range nodes {
		if other, isDuplicate := endpointByAddress[node.GetAddress()]; isDuplicate {
			return nil, errcode.New(errcode.InvalidArgument, "endpoints %s and %s both advertise %s", other, endpoints[index], node.Address)
		}
		endpointByAddress[node.GetAddress()] = endpoints[index]
	}
	return nodes, nil
}

func (m *Member) callEach(ctx context.Context, endpoints []string, call func(context.Context, int, *transport.Peer) error) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var group errgroup.Group
	for index, endpoint := range endpoints {
		group.Go(func() error { return call(ctx, index, m.config.Pool.GetPeer(transport.Target{Address: endpoint})) })
	}
	return group.Wait()
}
